//! The password of the page, or of `/metrics`.
//!
//! Those that come from one address are judged in turn, and a wrong one holds up the next. So guessing is slow,
//! and yet nobody is ever refused the right password.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use baton_net::security::secret_file;
use tokio::sync::Mutex;
use tokio::time::Instant;

const PAUSE: Duration = Duration::from_secs(1);
/// Addresses share these, which also bounds the guesses of all together.
const QUEUES: usize = 64;

pub struct Password {
    /// Hashes are compared in constant time.
    hash: blake3::Hash,
    /// When each may next be judged.
    queues: [Mutex<Instant>; QUEUES],
    spread: RandomState,
}

impl Password {
    pub fn read(file: &Path) -> Result<Password> {
        let shown = file.display();
        let text = secret_file::read(file).with_context(|| format!("cannot read {shown}"))?;
        let line = text.trim_start_matches('\u{feff}').lines().next();
        let password = line.unwrap_or_default().trim_ascii_end();
        ensure!(!password.is_empty(), "{shown} is empty; put a password in its first line");
        let queues = std::array::from_fn(|_| Mutex::new(Instant::now()));
        Ok(Password { hash: blake3::hash(password.as_bytes()), queues, spread: RandomState::new() })
    }

    /// The routes must be served with their callers' addresses.
    pub fn protect<S: Clone + Send + Sync + 'static>(self, routes: Router<S>) -> Router<S> {
        routes.layer(axum::middleware::from_fn_with_state(Arc::new(self), check))
    }

    async fn is(&self, guess: blake3::Hash, from: SocketAddr) -> bool {
        let mut due = self.queues[self.spread.hash_one(from.ip()) as usize % QUEUES].lock().await;
        tokio::time::sleep_until(*due).await;
        if guess != self.hash {
            *due = Instant::now() + PAUSE;
        }
        guess == self.hash
    }
}

async fn check(
    State(password): State<Arc<Password>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    if let Some(guess) = password_of(&request)
        && password.is(guess, from).await
    {
        return next.run(request).await;
    }
    let challenge = [(WWW_AUTHENTICATE, "Basic realm=\"batonfs\", charset=\"UTF-8\"")];
    (StatusCode::UNAUTHORIZED, challenge, "This page wants a password.\n").into_response()
}

fn password_of(request: &Request) -> Option<blake3::Hash> {
    let (scheme, encoded) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let pair =
        BASE64_STANDARD.decode(encoded).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    pair.splitn(2, |byte| *byte == b':').nth(1).map(|it| blake3::hash(it.trim_ascii_end()))
}
