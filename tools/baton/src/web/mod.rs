//! `baton web`: the cluster on one read-only page, with everything it needs inside the binary.

mod guard;
pub mod password;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use tokio::net::TcpListener;
use tokio::sync::watch;

use self::guard::{Guard, GuardArgs};
use self::password::Password;
use crate::monitor::{self, Snapshot};
use crate::target::Target;

type Snapshots = watch::Receiver<Snapshot>;

/// Serve a read-only page that shows the cluster
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton web --cluster 10.0.0.1:7420")]
pub struct Args {
    /// Beyond loopback, give --password-file too
    #[arg(long, default_value = "127.0.0.1:7480", value_name = "HOST:PORT", value_parser = crate::input::resolved_address)]
    listen: SocketAddr,
    #[command(flatten)]
    guard: GuardArgs,
    /// Ask for the password in this file's first line, with any user name. It travels in the clear
    /// unless a proxy adds HTTPS
    #[arg(long, env = "BATON_WEB_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { listen, guard, password_file, target }: Args) -> Result<()> {
    let guard = Arc::new(Guard::new(guard));
    let password = password_file.as_deref().map(Password::read).transpose()?;
    let dialer = target.connect().await?;
    let listener = TcpListener::bind(listen)
        .await
        .with_context(|| format!("cannot listen on {listen}; choose another with --listen"))?;
    say!("http://{}/", listener.local_addr()?);
    if !listen.ip().is_loopback() && password.is_none() {
        complain!("Whoever can reach this address can read the names of directories and clients.");
    }
    let snapshot = async |State(latest): State<Snapshots>| Json(latest.borrow().clone());
    let mut routes = Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/page.css", file("text/css", include_str!("page.css")))
        .route("/page.js", file("text/javascript", include_str!("page.js")))
        .route("/snapshot.json", get(snapshot))
        .with_state(monitor::start(dialer));
    if let Some(password) = password {
        routes = password.protect(routes);
    }
    let routes = routes.layer(axum::middleware::from_fn_with_state(guard, guard::check));
    Ok(axum::serve(listener, routes.into_make_service_with_connect_info::<SocketAddr>()).await?)
}

fn file(kind: &'static str, body: &'static str) -> MethodRouter<Snapshots> {
    let policy = "default-src 'self'; img-src data:";
    get((
        [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, policy), (CACHE_CONTROL, "no-cache")],
        body,
    ))
}
