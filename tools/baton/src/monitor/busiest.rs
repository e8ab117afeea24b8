//! The clients that are asking the most of the servers now.

use std::collections::HashMap;
use std::time::Instant;

use serde::Serialize;

use crate::clients::Client;

#[derive(Clone, Debug, Serialize)]
pub struct Busy {
    #[serde(flatten)]
    pub client: Client,
    pub requests_per_s: f64,
}

/// When the clients were last listed, and the requests of each session until then.
#[derive(Default)]
pub struct Busiest(Option<(Instant, HashMap<String, u64>)>);

impl Busiest {
    /// Those that have asked anything since the last list, the busiest first.
    pub fn rank(&mut self, now: Instant, clients: &[Client]) -> Vec<Busy> {
        let counts = clients.iter().map(|it| (it.session.clone(), it.requests));
        let Some((then, earlier)) = self.0.replace((now, counts.collect())) else {
            return Vec::new();
        };
        let mut busy = Vec::from_iter(clients.iter().filter_map(|client| {
            let before = earlier.get(&client.session).copied().unwrap_or(0);
            let requests = client.requests.checked_sub(before).filter(|it| *it > 0)?;
            let requests_per_s = requests as f64 / (now - then).as_secs_f64();
            Some(Busy { client: client.clone(), requests_per_s })
        }));
        busy.sort_by(|a, b| b.requests_per_s.total_cmp(&a.requests_per_s));
        busy
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_new_flood_comes_ahead_of_a_client_that_has_asked_more_in_all() {
        let (mut busiest, start) = (Busiest::default(), Instant::now());
        let mut rank = |seconds, counts: &[(&str, u64)]| {
            let clients = Vec::from_iter(counts.iter().map(|&(session, requests)| Client {
                session: session.into(),
                requests,
                ..Client::default()
            }));
            let busy = busiest.rank(start + Duration::from_secs(seconds), &clients);
            Vec::from_iter(
                busy.iter().map(|it| format!("{} {}", it.client.session, it.requests_per_s)),
            )
        };
        assert!(rank(0, &[("old", 9000), ("idle", 500), ("taken over", 70)]).is_empty());
        let later = [("old", 9010), ("idle", 500), ("taken over", 3), ("new", 100)];
        assert_eq!(rank(5, &later), ["new 20", "old 2"]);
    }
}
