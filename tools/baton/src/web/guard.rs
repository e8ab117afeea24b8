//! The names that the page answers to.
//!
//! A site that the operator visits can point its own name at the page's address, and then read the
//! page through the operator's browser (DNS rebinding). Such requests carry that site's name, so the
//! page answers only to its own.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

#[derive(clap::Args)]
pub struct GuardArgs {
    /// A name by which browsers reach the page. It always answers to IP addresses, to localhost and
    /// to this machine's own name
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
}

pub struct Guard {
    hosts: Vec<String>,
}

impl Guard {
    pub fn new(GuardArgs { mut hosts }: GuardArgs) -> Guard {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        hosts.extend([machine, "localhost".into()]);
        Guard { hosts }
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
    next.run(request).await
}
