//! Runs a [`Core`] on a [`Host`].
//!
//! There is no task that owns the core. Whoever has input for it takes the lock, steps it, and
//! carries out its effects, so a request reaches the socket from the caller's own thread.

mod announcements;
mod guesses;
mod packs;
mod watched;

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use baton_client_core::{Answer, Config, Core, Effect, LinkId, Moment, Stale, Ticket, Urgency};
use baton_net::problems::{self, Report};
use baton_protocol::message::{Rights, ToShard};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{BlockHash, BlockId, Id, Op, Outcome, SessionId, Tick};
use futures::channel::oneshot;
use futures::future::{AbortHandle, Either, OptionFuture, abortable, select};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};

pub(crate) use self::guesses::TINY_FILE;
use self::watched::Watched;
use crate::cork::Cork;
use crate::transfers::{Store, UploadQueue, Uploader, Writer};
use crate::{BlockCache, Error, Host, Options, Result, Stats, call};

const BLOCK_CACHE_BYTES: usize = 64 << 20;
/// A check of the invariants looks at every open file, so a busy client checks only now and then.
const STEPS_ALL_CHECKED: u64 = 4096;
/// While more files than this are catching up, each does so once at a time.
const CATCHING_UP_FEW: usize = 256;
/// And only so many of the further ones begin together, so that no call or renewal queues behind thousands.
const CATCH_UPS_BEGUN: usize = 32;
/// The answers to so many messages that have come together share a packet.
const ANSWERED_TOGETHER: usize = 8;

/// What a client leaves to its heir.
#[derive(Clone, Serialize, Deserialize)]
pub struct Estate {
    pub(crate) core: baton_client_core::Estate,
    /// The files with which other mounts have yet to catch up.
    pub(crate) unannounced: Vec<Id>,
}

pub(crate) struct Driver {
    pub host: Arc<dyn Host>,
    pub options: Options,
    pub session: SessionId,
    pub blocks: BlockCache,
    pub store: Arc<Store>,
    packs_rest_until: Mutex<Tick>,
    pub watched: Watched,
    uploads: Arc<UploadQueue>,
    catch_up_turns: Semaphore,
    pub rights: Rights,
    /// Notified whenever a write is lost.
    pub lost: Notify,
    checks_invariants: bool,
    state: Mutex<State>,
    /// The core wants to be polled sooner than the timer is set for.
    earlier: Notify,
}

struct State {
    core: Core,
    links: FxHashMap<LinkId, LinkEnd>,
    callers: FxHashMap<Ticket, oneshot::Sender<Result<Answer>>>,
    last_ticket: u64,
    lock_waiters: FxHashMap<(Id, u64), Weak<Notify>>,
    /// The files that the upper cache is catching up with of its own accord, and whether it must do so again.
    catching_up: FxHashMap<Id, bool>,
    /// Whoever waits for the session to end.
    ending: Vec<oneshot::Sender<()>>,
    /// The session is to end even if the store refuses what is left.
    gives_up: bool,
    timer_set_for: Option<Tick>,
    steps: u64,
    stopped: bool,
    /// The session is still another process's, so no effect may be carried out.
    is_asleep: bool,
}

struct LinkEnd {
    /// `None` while it is being dialled.
    send: Option<Box<dyn FnMut(ToShard) -> bool + Send>>,
    task: AbortHandle,
}

impl Drop for LinkEnd {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl State {
    /// The session's locks are about to go, and no change may come after them.
    fn check_not_ending(&self) -> Result<()> {
        if self.ending.is_empty() { Ok(()) } else { Err(Error::ShutDown) }
    }
}

impl Driver {
    pub fn start(host: Arc<dyn Host>, options: Options, estate: Option<Estate>) -> Arc<Driver> {
        let session = estate.as_ref().map_or_else(|| host.new_session(), |it| it.core.session);
        let config = Config {
            session,
            leases: host.leases(),
            cached_facts: options.cached_facts,
            dirty_bytes: options.dirty_bytes,
            inline_bytes: options.inline_bytes,
            write_through: options.write_through,
            has_upper_cache: options.upper_cache.is_some(),
            origin: options
                .machine
                .map(|machine| baton_protocol::Origin { machine, place: options.place }),
            began: host.now(),
            clock_lead: host.clock_lead(),
        };
        let is_asleep = estate.is_some();
        let (core, unannounced) = match estate {
            Some(Estate { core, unannounced }) => (Core::inherit(config, core), unannounced),
            None => (Core::new(config), Vec::new()),
        };
        let state = State {
            core,
            is_asleep,
            links: FxHashMap::default(),
            callers: FxHashMap::default(),
            last_ticket: 0,
            lock_waiters: FxHashMap::default(),
            catching_up: FxHashMap::default(),
            ending: Vec::new(),
            gives_up: false,
            timer_set_for: None,
            steps: 0,
            stopped: false,
        };
        let driver = Arc::new(Driver {
            rights: host.rights(),
            blocks: options.blocks.clone().unwrap_or_else(|| BlockCache::new(BLOCK_CACHE_BYTES)),
            store: Arc::new(Store::new(host.clone(), options.reads_afresh)),
            packs_rest_until: Mutex::default(),
            watched: Watched::default(),
            uploads: Arc::default(),
            catch_up_turns: Semaphore::new(CATCH_UPS_BEGUN),
            lost: Notify::new(),
            checks_invariants: host.checks_invariants(),
            state: Mutex::new(state),
            earlier: Notify::new(),
            host,
            options,
            session,
        });
        driver.host.spawn(driver.clone().keep_time().boxed());
        unannounced.into_iter().for_each(|id| driver.announce_after(id, Default::default()));
        driver
    }

    pub fn with<T>(self: &Arc<Self>, act: impl FnOnce(&mut Core) -> T) -> T {
        self.with_state(|state| act(&mut state.core))
    }

    /// Runs `act` under the lock, and carries out no effects. `None` if the session is ending.
    pub fn stand_still<T>(&self, act: impl FnOnce(&mut Core) -> Option<T>) -> Option<T> {
        let state = &mut *self.state.lock();
        (!state.stopped && state.ending.is_empty()).then(|| act(state.core.at(self.host.now())))?
    }

    pub fn wake(self: &Arc<Self>) {
        self.with_state(|state| state.is_asleep = false);
    }

    /// Looks at the core without stepping it. Fails once the client has stopped.
    pub fn look<T>(&self, look: impl FnOnce(&Core) -> T) -> Result<T> {
        let state = self.state.lock();
        if state.stopped { Err(Error::ShutDown) } else { Ok(look(&state.core)) }
    }

    pub fn stats(&self) -> Stats {
        Stats {
            blocks_fetched: self.store.blocks_fetched.load(Relaxed),
            ..self.state.lock().core.stats()
        }
    }

    /// Starts a call at once. The future only waits for its answer, and may be dropped.
    pub fn begin<T, F: FnOnce(&mut Core, Ticket) -> T>(
        self: &Arc<Self>,
        call: F,
    ) -> (T, impl Future<Output = Result<Answer>> + use<T, F>) {
        let (begun, answer) = self.begin_if(false, call);
        (begun.expect("only a guarded call is refused"), answer)
    }

    /// As `begin`, but a guarded change is refused if the client has expired since its call began.
    pub fn begin_if<T, F: FnOnce(&mut Core, Ticket) -> T>(
        self: &Arc<Self>,
        is_guarded: bool,
        call: F,
    ) -> (Result<T>, impl Future<Output = Result<Answer>> + use<T, F>) {
        let (sender, answer) = oneshot::channel();
        let begun = self.with_state(|state| {
            if is_guarded {
                state.check_not_ending()?;
                call::check(&state.core)?;
                call::note(Ticket(state.last_ticket + 1));
            }
            state.last_ticket += 1;
            state.callers.insert(Ticket(state.last_ticket), sender);
            Ok(call(&mut state.core, Ticket(state.last_ticket)))
        });
        (begun, answer.map(|answer| answer.unwrap_or(Err(Error::ShutDown))))
    }

    /// As `begin`, for a change through a handle, which has a generation of its own.
    pub fn begin_change<F: FnOnce(&mut Core, Ticket)>(
        self: &Arc<Self>,
        change: F,
    ) -> Result<(Ticket, impl Future<Output = Result<Answer>> + use<F>)> {
        let (sender, answer) = oneshot::channel();
        let ticket = self.with_state(|state| {
            state.check_not_ending()?;
            call::check_caller()?;
            state.last_ticket += 1;
            let ticket = Ticket(state.last_ticket);
            call::note(ticket);
            state.callers.insert(ticket, sender);
            change(&mut state.core, ticket);
            Ok::<_, Error>(ticket)
        })?;
        Ok((ticket, answer.map(|answer| answer.unwrap_or(Err(Error::ShutDown)))))
    }

    /// Withdraws those of these changes that are still unanswered.
    pub fn withdraw(self: &Arc<Self>, changes: impl FnOnce() -> Vec<Ticket>) {
        self.with_state(|state| {
            for ticket in changes().into_iter().filter(|it| state.callers.contains_key(it)) {
                state.core.withdraw(ticket);
            }
        });
    }

    pub async fn ask(self: &Arc<Self>, op: Op) -> Result<Answer> {
        if let Some(answer) = self.answer_from_pack(&op).await {
            return Ok(answer);
        }
        let last_moment = call::last_moment_for(&op);
        let (checked, answer) = self.begin_if(op.is_guarded(), |core, ticket| match last_moment {
            Some(last_moment) => core.call_by(ticket, op, last_moment),
            None => core.call(ticket, op),
        });
        checked?;
        answer.await
    }

    /// Returns once every write to the file that has returned is committed or lost. Fails if the
    /// store refuses them.
    pub async fn flush_and_wait(self: &Arc<Self>, id: Id) -> Result<()> {
        self.begin(|core, ticket| core.flush_and_wait(ticket, id)).1.await.map(drop)
    }

    /// Asks about a file that has been `flushed` for reading. If its writes are being kept, this also
    /// returns when it asked, because the caller must then lay them over the answer.
    pub async fn ask_about(
        self: &Arc<Self>,
        flushed: &Answer,
        op: Op,
    ) -> Result<(Answer, Option<Moment>)> {
        let (asked, answer) = self.begin(|core, ticket| {
            let asked = core.moment();
            core.call(ticket, op);
            asked
        });
        Ok((answer.await?, matches!(flushed.outcome, Outcome::Kept { .. }).then_some(asked)))
    }

    /// Returns once every write to the file that has returned is committed, lost or kept.
    pub async fn flush_for_reading(self: &Arc<Self>, id: Id) -> Result<Answer> {
        self.begin(|core, ticket| core.flush_for_reading(ticket, id)).1.await
    }

    /// Notified when it is the owner's turn to take a lock on the file.
    pub fn unlocks_of(&self, id: Id, owner: u64) -> Arc<Notify> {
        let waiters = &mut self.state.lock().lock_waiters;
        if waiters.len() == waiters.capacity() {
            waiters.retain(|_, notify| notify.strong_count() > 0);
        }
        let notify = waiters.get(&(id, owner)).and_then(Weak::upgrade).unwrap_or_default();
        waiters.insert((id, owner), Arc::downgrade(&notify));
        notify
    }

    /// Starts to end the session in good order. The future ends when it has. Unless it `gives_up`, it
    /// goes on keeping whatever the store refuses.
    pub fn end(self: &Arc<Self>, gives_up: bool) -> impl Future<Output = ()> + use<> {
        let (sender, ended) = oneshot::channel();
        self.with_state(|state| {
            state.ending.push(sender);
            state.gives_up |= gives_up;
        });
        ended.map(drop)
    }

    pub fn abandon(self: &Arc<Self>) {
        self.with_state(|state| state.stopped = true);
    }

    fn with_state<T>(self: &Arc<Self>, act: impl FnOnce(&mut State) -> T) -> T {
        let cork = Cork::new();
        let state = &mut *self.state.lock();
        // Read under the lock, so that a caller who had to wait for it cannot use an old lease.
        state.core.at(self.host.now());
        if let Some(user) = call::user().or(self.options.user) {
            state.core.act_for(user);
        }
        let result = act(state);
        let ended =
            !state.ending.is_empty() && !state.stopped && state.core.wind_down(state.gives_up);
        while !state.is_asleep
            && let effects = state.core.effects()
            && !effects.is_empty()
            && !state.stopped
        {
            effects.into_iter().for_each(|effect| self.carry_out(state, effect));
        }
        state.stopped |= ended;
        state.steps += 1;
        let is_checked = state.steps < STEPS_ALL_CHECKED || state.steps.is_multiple_of(256);
        if self.checks_invariants && is_checked && !state.stopped {
            state.core.check_invariants();
        }
        if state.stopped {
            self.store.close();
            // The goodbyes must have left before anybody hears of the end, and ends the process.
            cork.pull();
            // Without links the core caches and buffers nothing. Otherwise a write could fail here,
            // and yet be shown to the next read.
            std::mem::take(&mut state.links).into_keys().for_each(|it| state.core.unlinked(it));
            if state.core.stop() && !ended {
                self.lost.notify_one();
            }
            state.callers.clear();
            state.ending.clear();
            self.earlier.notify_one();
        } else if let Some(wake) = state.core.wake()
            && state.timer_set_for.is_none_or(|set_for| wake < set_for)
        {
            state.timer_set_for = Some(wake);
            self.earlier.notify_one();
        }
        result
    }

    fn carry_out(self: &Arc<Self>, state: &mut State, effect: Effect) {
        match effect {
            Effect::Dial(link) => {
                let (run, task) = abortable(self.clone().run_link(link));
                state.links.insert(link, LinkEnd { send: None, task });
                self.host.spawn(run.map(drop).boxed());
            }
            Effect::Send(link, message) => {
                tracing::trace!("to shard {}: {message:?}", link.shard);
                let send = state.links.get_mut(&link).and_then(|end| end.send.as_mut());
                if send.is_some_and(|send| !send(message)) {
                    // Nothing may follow a message that was lost.
                    state.links.remove(&link);
                    state.core.unlinked(link);
                }
            }
            Effect::Close(link) => drop(state.links.remove(&link)),
            Effect::Done(ticket, result) => {
                if let Some(caller) = state.callers.remove(&ticket) {
                    let _ = caller.send(result);
                }
            }
            Effect::Upload { file, block, pieces } => {
                self.host.spawn(self.uploader().upload(file, block, pieces).boxed());
            }
            Effect::Copy { file, block, original } => {
                self.host.spawn(self.uploader().copy_block(file, block, original).boxed());
            }
            Effect::Discard { file, block } => {
                self.host.spawn(self.store.clone().discard(file, block).boxed());
            }
            Effect::Watched { file, went_through } => self.flushed_for_watchers(file, went_through),
            Effect::Warn(id, asked) => {
                self.host.spawn(self.clone().heed_warning(id, asked).boxed())
            }
            // No pause is needed, since the store has been slow to refuse.
            Effect::Refused(id) => self.announce_after(id, std::time::Duration::ZERO),
            // An overloaded client loses its cover again and again, which must not add to its load.
            Effect::CatchUp(id, None)
                if state.catching_up.len() > CATCHING_UP_FEW
                    && state.catching_up.contains_key(&id) =>
            {
                state.catching_up.insert(id, true);
            }
            Effect::CatchUp(id, asked) => {
                let driver = self.clone();
                let is_listed = asked.is_none() && !state.catching_up.contains_key(&id);
                state.catching_up.extend(is_listed.then_some((id, false)));
                let is_one_of_many = is_listed && state.catching_up.len() > CATCHING_UP_FEW;
                self.host.spawn(Box::pin(async move {
                    loop {
                        driver.catch_up(id, is_one_of_many).await;
                        let files = &mut driver.state.lock().catching_up;
                        if !is_listed || files.remove(&id) != Some(true) {
                            break;
                        }
                        files.insert(id, false);
                    }
                    asked.into_iter().for_each(|it| driver.with(|core| core.caught_up(id, it)));
                }));
            }
            Effect::TakePagesBack(id) => {
                let driver = self.clone();
                let dropping = self.options.upper_cache.as_ref().map(|it| it.take_pages_back(id));
                self.host.spawn(Box::pin(async move {
                    OptionFuture::from(dropping).await;
                    driver.with(|core| core.pages_returned(id));
                }));
            }
            Effect::Forget { number, stale } => self.forget(number, stale),
            Effect::Expired => {
                tracing::warn!(
                    "this client has expired, because it was unheard for a write lease or evicted, and then its \
                     unsynced writes are gone, or because another mount of its machine has lost an exclusive \
                     lock. Its locks are gone, and files that it had open must be opened again"
                );
                self.options
                    .upper_cache
                    .iter()
                    .for_each(|upper| upper.expired(state.core.generation()));
            }
            Effect::Forgotten { shard } => {
                let detail = format!(
                    "the log of shard {shard} lacks what this client has seen, as when the store has \
                     been put back from a backup; unmount, and mount again"
                );
                tracing::error!("{detail}");
                let subject = self.options.name.clone();
                self.host.report(Report { kind: problems::Kind::LostWrites, subject, detail });
                state.stopped = true;
            }
            Effect::Keeping { why } => {
                tracing::warn!("writes are being kept until the store takes them ({why})");
            }
            Effect::Lost { file, bytes, why } => {
                tracing::error!(%file, bytes, "unsynced changes were lost ({why})");
                self.lost.notify_one();
                // The server that ends a write lease reports that itself.
                if why != Error::Lost {
                    let subject = self.options.name.clone();
                    let detail = format!("{bytes} bytes of {file}, because {why}");
                    self.host.report(Report { kind: problems::Kind::LostWrites, subject, detail });
                }
            }
            Effect::Unlocked { id, owner } => {
                if let Some(notify) = state.lock_waiters.get(&(id, owner)).and_then(Weak::upgrade) {
                    notify.notify_waiters();
                }
            }
        }
    }

    fn uploader(self: &Arc<Self>) -> Uploader<Arc<Driver>> {
        Uploader { writer: self.clone(), store: self.store.clone(), queue: self.uploads.clone() }
    }

    fn forget(self: &Arc<Self>, number: u64, stale: Vec<Stale>) {
        let driver = self.clone();
        let stale = stale.into_iter().map(as_told).collect();
        let forgetting = self.options.upper_cache.as_ref().map(|upper| upper.forget(stale));
        self.host.spawn(Box::pin(async move {
            OptionFuture::from(forgetting).await;
            driver.with(|core| core.forgotten(number));
        }));
    }

    /// While many files are catching up, each waits for a turn. One that is slow gives its turn up and goes on.
    async fn catch_up(&self, id: Id, is_one_of_many: bool) {
        let Some(upper) = &self.options.upper_cache else { return };
        if !is_one_of_many || is_off(Defence::CatchUpsTakeTurns) {
            return upper.catch_up(id).await;
        }
        let turn = self.catch_up_turns.acquire().await;
        let mut caught_up = upper.catch_up(id);
        let patience = self.host.sleep(self.host.leases().read / 8);
        if let Either::Right(_) = select(&mut caught_up, patience).await {
            drop(turn);
            caught_up.await;
        }
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            let began = self.host.now();
            let (stopped, wake) = self.with_state(|state| {
                if state.core.wake().is_some_and(|wake| wake <= self.host.now()) {
                    state.core.bear_with(|shard| self.host.is_overloaded(shard));
                    state.core.poll();
                    state.core.seek_holds(|| self.host.shards());
                }
                state.timer_set_for = state.core.wake();
                (state.stopped, state.timer_set_for)
            });
            let earlier = pin!(self.earlier.notified());
            match wake {
                _ if stopped => return self.host.end_session(self.session),
                // Polls that ran back to back would keep the links and the callers from the lock.
                Some(wake) if wake <= self.host.now() && began < self.host.now() => {
                    self.host
                        .sleep((self.host.now() - began).min(self.host.leases().read / 64))
                        .await
                }
                Some(wake) => drop(select(earlier, self.host.sleep(wake - self.host.now())).await),
                None => earlier.await,
            }
        }
    }

    async fn run_link(self: Arc<Self>, id: LinkId) {
        match self.host.dial(id.shard, self.session, &self.options.name).await {
            Ok(link) => {
                if let Some(end) = self.state.lock().links.get_mut(&id) {
                    end.send = Some(link.send);
                }
                self.with(|core| core.connected(id));
                let mut arrivals = link.receive.ready_chunks(ANSWERED_TOGETHER);
                while let Some(messages) = arrivals.next().await {
                    let _cork = Cork::new();
                    for mut message in messages {
                        self.options.top.iter().for_each(|top| top.renumber(&mut message));
                        tracing::trace!("from shard {}: {message:?}", id.shard);
                        self.with(|core| core.receive(id, message));
                    }
                }
            }
            Err(why) => {
                tracing::warn!("cannot reach shard {}, and will keep trying: {why}", id.shard);
                if let Some(denial) = self.host.denial() {
                    self.with(|core| core.turned_away(id, denial));
                }
            }
        }
        self.with(|core| core.unlinked(id));
    }
}

impl Writer for Arc<Driver> {
    fn urgency(&self, file: Id, block: BlockId) -> Result<Urgency> {
        self.look(|core| core.urgency(file, block))
    }

    fn is_awaited(&self, file: Id) -> Result<bool> {
        self.look(|core| core.is_awaited(file))
    }

    fn another_name(&self, file: Id, block: BlockId) -> Option<BlockId> {
        self.with(|core| core.another_name(file, block))
    }

    fn uploaded(&self, file: Id, block: BlockId, result: Result<BlockHash>) {
        self.with(|core| core.uploaded(file, block, result));
    }
}

/// An upper cache has what a stripe has said as the word of its directory.
fn as_told(stale: Stale) -> Stale {
    match stale {
        Stale::Name(dir, name) => Stale::Name(dir.unstriped(), name),
        Stale::Inode(id) => Stale::Inode(id.unstriped()),
    }
}
