//! One caller's connections to the keepers.
//!
//! They are polled by the caller's own task, so a commit crosses no thread. The cores repeat what matters, so a
//! message is dropped whenever its keeper cannot take it.

use std::collections::BTreeMap;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use baton_keeper::{FromKeeper, KeeperName, ToKeeper};
use baton_net::keepers::{Keeper, call};
use baton_net::security::Credential;
use baton_net::{Error, Receiver, Sender, clock};
use baton_protocol::{Identity, Tick};
use futures::FutureExt;
use futures::future::BoxFuture;

/// A connection is given up if it has not been made, or has answered nothing that it was asked, after this long.
const PATIENCE: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(50);
/// More than a log may have undrained.
const BACKLOG_MAX: usize = 16 << 20;
/// So many messages wait for a connection to be made.
const EARLY_MAX: usize = 16;

pub enum News {
    Heard(KeeperName, FromKeeper),
    /// What was on its way to or from this keeper may be lost.
    Unlinked(KeeperName),
}

pub struct KeeperLinks {
    identity: Identity,
    credential: Credential,
    links: BTreeMap<KeeperName, Link>,
}

struct Link {
    keeper: Keeper,
    state: State,
    /// Why the last call failed. It is logged only when it changes.
    failure: Option<String>,
}

enum State {
    Closed { redial_at: Tick },
    Dialling { call: BoxFuture<'static, Result<Halves, Error>>, early: Vec<ToKeeper> },
    Open { halves: Halves, unanswered_since: Option<Tick> },
}

type Halves = (Sender<ToKeeper>, Receiver<FromKeeper>);

impl KeeperLinks {
    /// Keepers admit only a `credential` that a process has signed for itself.
    pub fn new(identity: Identity, credential: Credential) -> KeeperLinks {
        KeeperLinks { identity, credential, links: BTreeMap::new() }
    }

    /// A keeper that has moved is dialled anew.
    pub fn set_keepers(&mut self, keepers: &[Keeper]) {
        let mut known = std::mem::take(&mut self.links);
        for keeper in keepers.iter().filter(|it| !it.address.is_empty()) {
            let name = KeeperName::from(&*keeper.name);
            let link = known.remove(&name).filter(|it| it.keeper.address == keeper.address);
            let state = State::Closed { redial_at: Tick(0) };
            self.links.insert(
                name,
                link.unwrap_or(Link { keeper: keeper.clone(), state, failure: None }),
            );
        }
    }

    /// The caller must poll afterwards.
    pub fn send(&mut self, to: &KeeperName, message: ToKeeper) {
        let Some(link) = self.links.get_mut(to) else { return };
        let now = clock::tick();
        match &mut link.state {
            State::Closed { redial_at } if now < *redial_at => {}
            State::Closed { .. } => {
                let (keeper, identity, credential) =
                    (link.keeper.clone(), self.identity.clone(), self.credential.clone());
                let call = async move {
                    tokio::time::timeout(PATIENCE, call(&keeper, &identity, &credential)).await?
                };
                link.state = State::Dialling { call: call.boxed(), early: vec![message] };
            }
            State::Dialling { early, .. } => {
                early.extend((early.len() < EARLY_MAX).then_some(message))
            }
            State::Open { halves: (sender, _), unanswered_since } => {
                unanswered_since.get_or_insert(now);
                if sender.backlog() < BACKLOG_MAX {
                    sender.send(&message);
                }
            }
        }
    }

    pub fn poll_news(&mut self, cx: &mut Context) -> Poll<News> {
        let mut polled = self.links.iter_mut().map(|(name, link)| link.poll_news(name, cx));
        polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
    }
}

impl Link {
    fn poll_news(&mut self, name: &KeeperName, cx: &mut Context) -> Poll<News> {
        if let State::Dialling { call, early } = &mut self.state {
            match ready!(call.poll_unpin(cx)) {
                Ok(halves) => {
                    early.iter().for_each(|message| halves.0.send(message));
                    self.state = State::Open { halves, unanswered_since: Some(clock::tick()) };
                }
                Err(error) => self.close(&error),
            }
        }
        let State::Open { halves: (_, receiver), unanswered_since } = &mut self.state else {
            return Poll::Pending;
        };
        let error = match receiver.poll_recv(cx) {
            Poll::Ready(Ok(message)) => {
                *unanswered_since = None;
                if self.failure.take().is_some() {
                    tracing::info!(keeper = %name, "a keeper answers again");
                }
                return Poll::Ready(News::Heard(name.clone(), message));
            }
            Poll::Ready(Err(error)) => error,
            Poll::Pending if unanswered_since.is_some_and(|it| clock::tick() - it > PATIENCE) => {
                Error::Silent
            }
            Poll::Pending => return Poll::Pending,
        };
        self.close(&error);
        Poll::Ready(News::Unlinked(name.clone()))
    }

    fn close(&mut self, error: &Error) {
        self.state = State::Closed { redial_at: clock::tick() + REDIAL };
        let (keeper, why) = (&self.keeper.name, error.to_string());
        if self.failure.as_ref() != Some(&why) {
            tracing::warn!(%keeper, "cannot reach a keeper: {why}");
            self.failure = Some(why);
        }
    }
}
