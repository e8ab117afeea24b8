//! Who may see the page.
//!
//! A site that the operator visits can point its own name at the page's address, and then read the
//! page through the operator's browser (DNS rebinding). Such requests carry that site's name, so the
//! page answers only to its own.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, HOST, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;

#[derive(clap::Args)]
pub struct GuardArgs {
    /// A name by which browsers reach the page. It always answers to IP addresses, to localhost and
    /// to this machine's own name
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
    /// Ask for the password in this file's first line, with any user name. It travels in the clear
    /// unless a proxy adds HTTPS
    #[arg(long, env = "BATON_WEB_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
}

pub struct Guard {
    hosts: Vec<String>,
    /// Hashes are compared in constant time.
    password: Option<blake3::Hash>,
}

impl Guard {
    pub fn new(GuardArgs { mut hosts, password_file }: GuardArgs) -> Result<Guard> {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        hosts.extend([machine, "localhost".into()]);
        let read = |file: PathBuf| {
            let shown = file.display();
            let text =
                std::fs::read_to_string(&file).with_context(|| format!("cannot read {shown}"))?;
            let password = text
                .trim_start_matches('\u{feff}')
                .lines()
                .next()
                .unwrap_or_default()
                .trim_ascii_end();
            ensure!(!password.is_empty(), "{shown} is empty; put a password in its first line");
            Ok(blake3::hash(password.as_bytes()))
        };
        Ok(Guard { hosts, password: password_file.map(read).transpose()? })
    }

    pub fn has_password(&self) -> bool {
        self.password.is_some()
    }

    /// An IP address is always allowed, since no other site can have it as its name.
    fn knows_host(&self, request: &Request) -> bool {
        let header = request.headers().get(HOST).map(|value| value.as_bytes());
        header.and_then(|bytes| Authority::try_from(bytes).ok()).is_some_and(|authority| {
            let host = authority.host();
            host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || self.hosts.iter().any(|known| known.eq_ignore_ascii_case(host))
        })
    }
}

pub async fn check(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    if !guard.knows_host(&request) {
        let why = "This page does not answer to that name. Start `baton web` with --host NAME.\n";
        return (StatusCode::MISDIRECTED_REQUEST, why).into_response();
    }
    if guard.has_password() && guard.password != password_of(&request) {
        let challenge = [(WWW_AUTHENTICATE, "Basic realm=\"batonfs\", charset=\"UTF-8\"")];
        return (StatusCode::UNAUTHORIZED, challenge, "This page wants a password.\n")
            .into_response();
    }
    next.run(request).await
}

fn password_of(request: &Request) -> Option<blake3::Hash> {
    let (scheme, encoded) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let pair =
        BASE64_STANDARD.decode(encoded).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    pair.splitn(2, |byte| *byte == b':').nth(1).map(|it| blake3::hash(it.trim_ascii_end()))
}
