//! Ends a command that its cluster turns away until a person acts. Its calls wait out every other outage, and would wait for ever.

use std::time::Duration;

use baton_net::Dialer;
use baton_protocol::Denial;
use tokio::sync::SetOnce;

static REFUSAL: SetOnce<String> = SetOnce::const_new();

pub fn watch(dialer: Dialer) {
    tokio::spawn(async move {
        let why = tokio::select! {
            () = dialer.revoked() => baton_net::Error::Revoked,
            () = expired(&dialer) => baton_net::Error::Expired,
            why = dialer.replaced() => why,
        };
        drop(REFUSAL.set(why.to_string()));
    });
}

async fn expired(dialer: &Dialer) {
    while dialer.denial() != Some(Denial::Expired) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

pub async fn ends(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        biased;
        outcome = command => outcome,
        why = REFUSAL.wait() => anyhow::bail!("{why}"),
    }
}
