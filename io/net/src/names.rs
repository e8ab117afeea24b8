//! Connecting to `HOST:PORT`, however slow the name servers are.
//!
//! A name is resolved on a thread that no caller's timeout ends, and its last addresses are used
//! meanwhile. So only the first connection to a name waits for the resolver.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use baton_protocol::Tick;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::clock;

/// A name is resolved again if it is used this long after the last time.
const FRESH: Duration = Duration::from_secs(1);
/// The head start of each of a name's addresses over the next.
const STAGGER: Duration = Duration::from_millis(50);
/// Several times what a roster can have. Beyond it, all are resolved anew.
const NAMES_MAX: usize = 8192;
/// What every network that carries IP must take.
const SMALL_SEGMENT: u32 = 536;

static NAMES: Names = Names::new(|name| Ok(name.to_socket_addrs()?.collect()));

struct Names {
    known: Mutex<BTreeMap<String, watch::Sender<Resolution>>>,
    resolve: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

#[derive(Default)]
struct Resolution {
    /// From the last time that it succeeded.
    addresses: Vec<SocketAddr>,
    is_under_way: bool,
    fresh_until: Tick,
}

impl Names {
    const fn new(resolve: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Names {
        Names { known: Mutex::new(BTreeMap::new()), resolve }
    }

    fn refresh(&self, name: &str) -> watch::Receiver<Resolution> {
        let mut known = self.known.lock();
        if known.len() > NAMES_MAX {
            known.clear();
        }
        let resolution = known.entry(name.into()).or_default();
        let is_due = resolution.send_if_modified(|it| {
            let is_stale = it.addresses.is_empty() || it.fresh_until <= clock::tick();
            is_stale && !std::mem::replace(&mut it.is_under_way, true)
        });
        if is_due {
            let (name, resolve, publish) = (name.to_owned(), self.resolve, resolution.clone());
            let thread = std::thread::Builder::new().name("resolver".into()).spawn(move || {
                let found = resolve(&name).inspect_err(|error| tracing::debug!(name, %error));
                publish.send_modify(|it| {
                    (it.is_under_way, it.fresh_until) = (false, clock::tick() + FRESH);
                    found.into_iter().for_each(|addresses| it.addresses = addresses);
                });
            });
            if thread.is_err() {
                resolution.send_modify(|it| it.is_under_way = false);
            }
        }
        resolution.subscribe()
    }

    async fn addresses_of(&self, name: &str) -> Vec<SocketAddr> {
        if let Ok(address) = name.parse() {
            return vec![address];
        }
        let mut resolution = self.refresh(name);
        let known = resolution.wait_for(|it| !it.addresses.is_empty() || !it.is_under_way).await;
        known.map(|it| it.addresses.clone()).unwrap_or_default()
    }
}

/// Begins to resolve a name that may soon be needed.
pub fn prepare(name: &str) {
    if name.parse::<SocketAddr>().is_err() && !NAMES.known.lock().contains_key(name) {
        NAMES.refresh(name);
    }
}

/// Returns once the name has addresses, or the resolver has said that it has none.
pub async fn resolved(name: &str) {
    NAMES.addresses_of(name).await;
}

/// How large a connection's packets may be, in both directions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Packets {
    Any,
    Small,
}

impl Packets {
    pub fn to(name: &str, narrowed: &[String]) -> Packets {
        if narrowed.iter().any(|it| it == name) { Packets::Small } else { Packets::Any }
    }
}

/// Takes the first of the name's addresses to accept. It is refused only if all of them refuse.
pub async fn connect(name: &str) -> io::Result<TcpStream> {
    connect_with(name, Packets::Any).await
}

pub async fn connect_with(name: &str, packets: Packets) -> io::Result<TcpStream> {
    let attempt = async |(turn, address): (u32, SocketAddr)| {
        if turn > 0 {
            sleep(STAGGER * turn).await;
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if packets == Packets::Small {
            socket2::SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT)?;
        }
        socket.connect(address).await
    };
    let addresses = NAMES.addresses_of(name).await;
    let mut attempts: FuturesUnordered<_> = (0..).zip(addresses).map(attempt).collect();
    let mut failure: Option<io::Error> = None;
    while let Some(result) = attempts.next().await {
        match result {
            Ok(stream) => return Ok(stream),
            Err(error) => {
                let other = failure.filter(|it| it.kind() != io::ErrorKind::ConnectionRefused);
                failure = other.or(Some(error));
            }
        }
    }
    Err(failure.unwrap_or_else(|| io::Error::other(format!("{name} cannot be resolved"))))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_slow_answer_outlives_its_caller_and_is_used_while_the_next_is_awaited() {
        static ANSWER: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| {
            loop {
                match ANSWER.swap(0, SeqCst) {
                    0 => std::thread::sleep(Duration::from_millis(1)),
                    port => return Ok(vec![([127, 0, 0, 1], port).into()]),
                }
            }
        });
        let port = || Some(names.addresses_of("server:1").now_or_never()?[0].port());
        let answer = async |answer| {
            ANSWER.store(answer, SeqCst);
            while port() != Some(answer) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        assert_eq!(port(), None);
        answer(1).await;
        sleep(FRESH).await;
        assert_eq!([port(), port()], [Some(1); 2]);
        answer(2).await;
    }
}
