//! Accepts connections and checks their credentials, for servers, gateways and keepers alike.
//!
//! A caller waits in the [lobby](super::lobby) until it has begun its handshake, then for its turn in a **lane**,
//! and then for a place among the [greetings](super::greetings). Sessions with claims have a lane and places of
//! their own. They are known by their cards, which prove nothing, so a card earns no more than that, and an
//! excuse for the time in which we keep its caller waiting.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_net::greeting::{Arrival, Opening, Purpose, Welcome};
use baton_net::security::{Admission, Answered, Applicant};
use baton_net::{Cluster, Connection, Dialer, Error, clock};
use baton_protocol::{SessionId, Tick};
use futures::FutureExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};

use super::greetings::{Greetings, source_of};
use super::lobby::{Lobby, Stage, Visit};
use super::overload::{CROWD, LONG_WAIT, Overload};
use crate::process::seats::Seats;
use crate::process::{Pool, memory};

pub const GREETING: Duration = Duration::from_secs(5);
/// That is fewer than the seats that strangers may have, so the last address still finds one.
const RELAYS_PER_GREETING: usize = 4;
const GREETERS_MAX: usize = 4;
/// So many of a lane's handshakes may wait for a greeter to begin them. With more, those that have begun would
/// wait behind them, and all would end together, after their callers had given up.
const LANE_WIDTH: usize = 16;
/// This part of the places is for sessions with claims.
const CLAIMS_SHARE: usize = 4;
/// A session may have so many calls in that lane, so whoever has seen its card cannot fill it.
const CALLS_PER_CARD: usize = 8;
/// So many callers may have had to give way and not be closed yet. Nobody then waits for each.
const LEAVING_MAX: usize = 256;
/// A flood's callers that say too little are kept for so many greetings. Each that is closed calls again at once.
const FLOOD_GREETINGS: usize = 6;
/// No client waits longer for its turn.
const QUEUE_MAX: Duration = Duration::from_secs(15);
/// How often a caller that waits, or an empty port, is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(400);
/// Those without claims take turns, or the looks at a flood would be all that a slow server does.
const LOOKS_APART: Duration = Duration::from_millis(1);
/// What Linux lets wait for `accept`, unless it has been told otherwise.
const BACKLOG: usize = 4096;

/// A caller's place among the greetings.
pub struct Place {
    _permit: Option<OwnedSemaphorePermit>,
    /// The earliest that it may have reached this machine.
    pub since: Tick,
}

/// What a server's shards know of their clients, and must be told.
pub trait Shards: Send + Sync {
    fn have_claims_of(&self, session: SessionId) -> bool;

    /// A caller with this card is being kept waiting.
    fn keep_out(&self, session: SessionId);
}

/// What the greeter knows of its process, and tells of its queues.
#[derive(Default)]
pub struct Onlookers {
    pub overload: Arc<Overload>,
    pub seats: Option<Seats>,
    pub shards: Option<Arc<dyn Shards>>,
}

struct Greeter {
    admission: Arc<Admission>,
    onlookers: Arc<Onlookers>,
    threads: Handle,
    lobby: Arc<Lobby>,
    /// The descriptors that it has besides those of free seats, and the most callers that its memory allows.
    lobby_room: Range<usize>,
    ordinary: Lane,
    for_claims: Lane,
    cards: Cards,
    /// Whoever asks for a relay shows no credential, so addresses share those as credentials do seats.
    relays: Seats,
}

struct Lane {
    turns: Arc<Semaphore>,
    greetings: Greetings,
}

impl Lane {
    fn of(places: usize) -> Lane {
        Lane { turns: Arc::new(Semaphore::new(LANE_WIDTH)), greetings: Greetings::new(places) }
    }
}

/// How many calls with each card are in the lane for claims.
#[derive(Default)]
struct Cards(parking_lot::Mutex<baton_protocol::Holdings>);

struct ShownCard<'a>(&'a Cards, SessionId);

impl Cards {
    fn show(&self, session: SessionId) -> Option<ShownCard<'_>> {
        let mut shown = self.0.lock();
        (shown.of(session.0) < CALLS_PER_CARD).then(|| {
            shown.take(session.0, 1);
            ShownCard(self, session)
        })
    }
}

impl Drop for ShownCard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().give_back(self.1.0, 1);
    }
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
    onlookers: Arc<Onlookers>,
    admit: impl Fn(Arrival, Place) -> F + Clone + Send + Sync + 'static,
) -> std::io::Result<()> {
    let threads = Handle::current().metrics().num_workers().min(GREETERS_MAX);
    let threads = Pool::start("greeter", threads)?;
    let for_claims = if onlookers.shards.is_some() { places / CLAIMS_SHARE } else { 0 };
    let leaving = LEAVING_MAX.min(memory::files_for_newcomers().div_ceil(4));
    let greeter = Arc::new(Greeter {
        admission,
        onlookers,
        threads: threads.handle().clone(),
        lobby: Lobby::new(leaving),
        lobby_room: memory::files_for_newcomers() - leaving..memory::lobby_for(places),
        ordinary: Lane::of(places - for_claims),
        for_claims: Lane::of(for_claims),
        cards: Cards::default(),
        relays: Seats::new(RELAYS_PER_GREETING * places, usize::MAX / 2),
    });
    tokio::spawn(async move {
        let _threads = threads;
        accept(greeter, listener, admit).await
    });
    Ok(())
}

async fn accept<F: Future<Output = Result<(), Error>> + Send + 'static>(
    greeter: Arc<Greeter>,
    listener: TcpListener,
    admit: impl Fn(Arrival, Place) -> F + Clone + Send + Sync + 'static,
) {
    // All who had called by `since` have been accepted. So have those of `round`, after a backlog more.
    let (mut since, mut round, mut accepted_in_round) = (clock::tick(), clock::tick(), 0);
    let overload = &greeter.onlookers.overload;
    loop {
        overload.note_accepted_until(since);
        let accepted = match unconstrained(listener.accept()).now_or_never() {
            Some(queued) => queued,
            None => {
                let next = timeout(LOOK_EVERY, listener.accept()).await;
                (since, round, accepted_in_round) = (clock::tick(), clock::tick(), 0);
                let Ok(accepted) = next else { continue };
                accepted
            }
        };
        let (stream, from) = match accepted {
            Ok(caller) => caller,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let (greeter, admit) = (greeter.clone(), admit.clone());
        let free = greeter.onlookers.seats.as_ref().map_or(0, Seats::free_sockets);
        let room = (greeter.lobby_room.start + free).min(greeter.lobby_room.end);
        let visit = greeter.lobby.enter(source_of(from), room).await;
        tokio::spawn(async move {
            let greet = async {
                let (arrival, place) = greeter.greet((stream, from), visit, since).await?;
                let is_relay = matches!(arrival, Arrival::Relay(_));
                let _relay = is_relay.then(|| greeter.relays.take(source_of(from))).transpose()?;
                // What a caller takes in the lobby must stay small.
                Box::pin(admit(arrival, place)).await
            };
            match greet.await {
                Ok(()) | Err(Error::Io(_) | Error::Closed | Error::PutOff(_)) => {}
                Err(error) => tracing::warn!(%from, %error, "turned a caller away"),
            }
        });
        accepted_in_round += 1;
        if accepted_in_round == BACKLOG {
            (since, round, accepted_in_round) = (round, clock::tick(), 0);
            overload.note_entry(round);
        }
        if accepted_in_round >= CROWD && clock::tick() - since > LONG_WAIT {
            overload.note_crowd(clock::tick());
        }
    }
}

impl Greeter {
    async fn greet(
        &self,
        (stream, from): (TcpStream, SocketAddr),
        (visit, mut gives_way): (Visit, oneshot::Receiver<()>),
        since: Tick,
    ) -> Result<(Arrival, Place), Error> {
        let patience = async {
            for _ in 0..FLOOD_GREETINGS {
                sleep(GREETING).await;
                if !self.lobby.is_flooded() {
                    break;
                }
            }
            // Its words may have come while we were not running.
            sleep(LONG_WAIT).await;
        };
        let answer = async {
            let opening = Opening::read(stream).await?;
            visit.reach(Stage::Opened);
            self.admission.answer(opening).await
        };
        let applicant = tokio::select! {
            biased;
            answered = answer => match answered? {
                Answered::Relay(relay) => return Ok((Arrival::Relay(relay), Place { _permit: None, since })),
                Answered::Applicant(applicant) => applicant,
            },
            () = patience => return Err(Error::Silent),
            _ = &mut gives_way => return Err(Error::Closed),
        };

        let (card, queued) = (applicant.card, clock::tick());
        let shown =
            card.filter(|it| self.has_claims(*it)).and_then(|session| self.cards.show(session));
        let (stage, lane) = match shown {
            Some(_) => (Stage::Claiming, &self.for_claims),
            None => (Stage::Queued, &self.ordinary),
        };
        visit.reach(stage);
        let enter = async {
            let turn = lane.turns.clone().acquire_owned().await.expect("it is never closed");
            // Handshakes for those that have given up would make all others give up too.
            match self.admission.wants_credentials() && applicant.has_hung_up() {
                true => Err(Error::Closed),
                false => Ok((turn, lane.greetings.enter(source_of(from)).await)),
            }
        };
        let is_waiting = || clock::tick() - queued < QUEUE_MAX && !applicant.has_hung_up();
        let (turn, (permit, greeting, is_displaced)) = tokio::select! {
            biased;
            entered = enter => entered?,
            () = self.tell_of_wait(card, queued, is_waiting) => return Err(Error::Closed),
            _ = gives_way => {
                self.note_late(card, queued);
                return Err(Error::Closed);
            }
        };
        drop(visit);

        let (begin, mut begun) = oneshot::channel::<()>();
        let judge = judge(self.admission.clone(), applicant, (turn, begin));
        let judged = self.threads.spawn(Box::pin(async move {
            tokio::select! {
                biased;
                _ = is_displaced => Err(Error::Closed),
                judged = judge => judged.map(|arrival| (arrival, greeting.has_got_in())),
            }
        }));
        let is_waiting = || clock::tick() - queued < QUEUE_MAX;
        tokio::select! { biased; _ = &mut begun => {}, () = self.tell_of_wait(card, queued, is_waiting) => {} }
        let overload = &self.onlookers.overload;
        if clock::tick() - queued > LONG_WAIT {
            overload.note_entry(clock::tick());
        }

        let judged = judged.await.map_err(|_| Error::Closed)?;
        if let (Err(Error::PutOff(Some(session))), Some(shards)) = (&judged, self.shards()) {
            shards.keep_out(*session);
        }
        let (arrival, others) = judged?;
        let now = clock::tick();
        overload.note_entry(now);
        if others + self.lobby.queued() >= CROWD && now - since > LONG_WAIT {
            overload.note_crowd(now);
        }
        if let (None, Arrival::Caller { hello, .. }) = (card, &arrival)
            && matches!(hello.purpose, Purpose::Link { .. })
        {
            overload.note_client_without_card(now);
        }
        Ok((arrival, Place { _permit: Some(permit), since }))
    }

    fn has_claims(&self, session: SessionId) -> bool {
        self.shards().is_some_and(|all| all.have_claims_of(session))
    }

    fn shards(&self) -> Option<&dyn Shards> {
        self.onlookers.shards.as_deref()
    }

    /// Tells the onlookers again and again of a caller that is waiting for us. Returns once it no longer is.
    async fn tell_of_wait(
        &self,
        card: Option<SessionId>,
        since: Tick,
        is_waiting: impl Fn() -> bool,
    ) {
        sleep(since + LONG_WAIT - clock::tick()).await;
        while is_waiting() {
            self.note_late(card, since);
            let pause = match card.is_some_and(|it| self.has_claims(it)) {
                true => LOOK_EVERY,
                false => LOOK_EVERY.max(LOOKS_APART * self.lobby.queued() as u32),
            };
            sleep(pause.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
        }
    }

    fn note_late(&self, card: Option<SessionId>, since: Tick) {
        let (overload, now) = (&self.onlookers.overload, clock::tick());
        let greeted = self.ordinary.greetings.under_way() + self.for_claims.greetings.under_way();
        if self.lobby.queued() + greeted > CROWD {
            overload.note_crowd(now);
        }
        match card {
            Some(session) => self.shards().into_iter().for_each(|all| all.keep_out(session)),
            None => overload.note_wait_without_card(since, now),
        }
    }
}

/// Drops `until_begun` once it has done what it can without the caller, so a slow caller holds up no other.
async fn judge(
    admission: Arc<Admission>,
    applicant: Applicant,
    until_begun: impl Sized,
) -> Result<Arrival, Error> {
    let (mut judging, mut until_begun) = (pin!(admission.judge(applicant)), Some(until_begun));
    let judging = poll_fn(|cx| (judging.poll_unpin(cx), until_begun.take()).0);
    tokio::select! {
        biased;
        judged = judging => judged,
        () = await_greetings_end() => Err(Error::Silent),
    }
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
