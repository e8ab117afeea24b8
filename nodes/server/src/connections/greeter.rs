//! Accepts connections and checks their credentials, for servers, gateways and keepers alike.

use std::sync::Arc;
use std::time::Duration;

use baton_net::greeting::{Arrival, Welcome};
use baton_net::security::Admission;
use baton_net::{Cluster, Connection, Dialer, Error, clock};
use baton_protocol::Tick;
use futures::FutureExt;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::{JoinHandle, unconstrained};
use tokio::time::{sleep, timeout};

use super::greetings::{Greeting, Greetings, source_of};
use super::overload::{CROWD, LONG_WAIT, Overload};
use crate::process::Pool;
use crate::process::seats::Seats;

pub const GREETING: Duration = Duration::from_secs(5);
/// That is fewer than the seats that strangers may have, so the last address still finds one.
const RELAYS_PER_GREETING: usize = 4;
const GREETERS_MAX: usize = 4;

/// A caller's place among the greetings.
pub struct Place {
    _permit: OwnedSemaphorePermit,
    /// The kernel's queue of callers was last empty then.
    pub since: Tick,
    /// The callers that were being greeted when this one got in.
    pub others: usize,
}

/// Runs `admit` in a task of its own for each caller that passes the admission check. It is given the caller's
/// place among the greetings, which it must give up before it waits for long.
///
/// Handshakes have threads of their own. Behind thousands of them, the process would be late with everything
/// by which others judge whether it is well.
pub fn greet_callers<F: Future<Output = Result<(), Error>> + Send + 'static>(
    admission: Arc<Admission>,
    listener: TcpListener,
    places: usize,
    overload: Arc<Overload>,
    admit: impl Fn(Arrival, Place) -> F + Clone + Send + Sync + 'static,
) -> std::io::Result<()> {
    let threads = Handle::current().metrics().num_workers().min(GREETERS_MAX);
    let greeters = Pool::start("greeter", threads)?;
    tokio::spawn(accept(admission, listener, greeters, places, overload, admit));
    Ok(())
}

async fn accept<F: Future<Output = Result<(), Error>> + Send + 'static>(
    admission: Arc<Admission>,
    listener: TcpListener,
    greeters: Pool,
    places: usize,
    overload: Arc<Overload>,
    admit: impl Fn(Arrival, Place) -> F + Clone + Send + Sync + 'static,
) {
    // Whoever asks for a relay shows no credential, so addresses share those as credentials do seats.
    let (greetings, relays) = (Greetings::new(places), Seats::new(RELAYS_PER_GREETING * places));
    let (mut since, mut watch) = (clock::tick(), None::<JoinHandle<()>>);
    loop {
        let accepted = match unconstrained(listener.accept()).now_or_never() {
            Some(queued) => queued,
            None => listener.accept().inspect(|_| since = clock::tick()).await,
        };
        match accepted {
            Ok((stream, from)) => {
                let (admit, admission, relays) = (admit.clone(), admission.clone(), relays.clone());
                let (_permit, greeting, gives_way) = greetings.enter(source_of(from)).await;
                if watch.as_ref().is_none_or(JoinHandle::is_finished)
                    && greetings.under_way() > CROWD
                {
                    let (greeters, greetings) = (greeters.handle().clone(), greetings.clone());
                    watch = Some(tokio::spawn(watch_queue(greeters, greetings, overload.clone())));
                }
                let judged = greeters.handle().spawn(async move {
                    tokio::select! {
                        biased;
                        judged = judge(&admission, stream, greeting) => judged,
                        () = await_greetings_end() => Err(Error::Silent),
                        _ = gives_way => Err(Error::Closed),
                    }
                });
                tokio::spawn(async move {
                    let greet = async {
                        let (arrival, others) = judged.await.map_err(|_| Error::Closed)??;
                        let is_relay = matches!(arrival, Arrival::Relay(_));
                        let _relay = is_relay.then(|| relays.take(source_of(from))).transpose()?;
                        admit(arrival, Place { _permit, since, others }).await
                    };
                    match greet.await {
                        Ok(()) | Err(Error::Io(_) | Error::Closed) => {}
                        Err(error) => tracing::warn!(%from, %error, "turned a caller away"),
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Times the wait for a greeter while a crowd is being greeted. Handshakes share the greeters, so in a
/// long queue none may end for seconds.
async fn watch_queue(greeters: Handle, greetings: Greetings, overload: Arc<Overload>) {
    while greetings.under_way() > CROWD {
        let (mut turn, mut was_late) = (greeters.spawn(async {}), false);
        while timeout(LONG_WAIT, &mut turn).await.is_err() {
            was_late = true;
            overload.note_crowd(clock::tick());
        }
        match was_late {
            true => overload.note_entry(clock::tick()),
            false => sleep(LONG_WAIT / 3).await,
        }
    }
}

/// Also returns how many others were being greeted when the caller got in.
async fn judge(
    admission: &Admission,
    stream: TcpStream,
    greeting: Greeting,
) -> Result<(Arrival, usize), Error> {
    stream.peek(&mut [0]).await?;
    // Behind a long queue, handshakes for those that have given up would make all others give up too.
    if admission.wants_credentials() && stream.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(Error::Closed);
    }
    greeting.has_spoken();
    let arrival = admission.accept(stream).await?;
    let is_in = matches!(arrival, Arrival::Caller { .. });
    Ok((arrival, if is_in { greeting.has_got_in() } else { 0 }))
}

/// Each step waits its turn for a processor, as each step of a handshake does. So a queue of our own
/// does not end the handshakes that are in it.
async fn await_greetings_end() {
    const STEPS: u32 = 10;
    for _ in 0..STEPS {
        sleep(GREETING / STEPS).await;
    }
}

pub async fn tell_of(dialer: &Dialer, mut connection: Connection) -> Result<(), Error> {
    let cluster = Cluster::clone(&dialer.cluster());
    timeout(GREETING, connection.send(&Welcome::Cluster(cluster))).await?
}

pub async fn refuse(mut connection: Connection, why: &str) -> Result<(), Error> {
    connection.send(&Welcome::Refused(why.into())).await?;
    Err(Error::Refused(why.into()))
}
