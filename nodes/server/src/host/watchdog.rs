//! Leaves a trace in the store of the work that kills a server, so that its successor can refuse it.
//!
//! A death alone says nothing: a server that is killed from outside is also in the middle of
//! something. So a task gets a **strike** only if the shard's thread is seen to panic or abort in it,
//! or to be stuck in it, or if the process swells meanwhile. If such a task ends after all, its strike is withdrawn.
//!
//! A shard is given up long before its task counts as stuck. That task first gets a strike that is not
//! yet proven, for which a successor neither tries nor refuses it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_net::clock;
use baton_net::problems::Kind;
use baton_protocol::ShardId;
use baton_shard::{CurrentTask, Task};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::node::Node;
use crate::process::resident_bytes;
use crate::stored::quarantine::{Strike, Strikes};

/// Time is counted in glances, which stand still while the whole process is paused.
const GLANCE: Duration = Duration::from_millis(50);
/// Well before a stuck shard ends the process.
const STUCK_GLANCES: u32 = 200;
/// A strike that has been neither proven nor withdrawn in so long has lost its watchdog, and is ignored.
const SUSPICION: Duration = Duration::from_secs(20);
/// How often the strikes are read again, in case an operator has cleared them.
const REVIEW: Duration = Duration::from_secs(2);
/// How long a dying thread keeps its process alive for the strike to be written.
const LAST_WORDS: Duration = Duration::from_secs(3);

const ALIVE: u8 = 0;
const DYING: u8 = 1;
const RECORDED: u8 = 2;

/// What the store says of a shard's tasks.
#[derive(Clone, Default)]
pub struct Verdicts {
    pub fatal: Vec<Task>,
    pub suspects: Vec<Task>,
}

/// Both are numbers of attempts, as [`CurrentTask`] gives them.
#[derive(Default)]
pub struct Suspicion {
    raised: AtomicU64,
    recorded: AtomicU64,
}

impl Suspicion {
    /// Has the attempt given a strike, and returns whether the store has that yet.
    pub fn raise(&self, attempt: u64) -> bool {
        self.raised.store(attempt, SeqCst);
        self.recorded.load(SeqCst) == attempt
    }
}

thread_local! {
    /// It has no destructor, so that a signal handler may read it.
    static FATE: Cell<Option<&'static AtomicU8>> = const { Cell::new(None) };
}

/// To be called by a thread that is about to abort the process, also from a signal handler. If it
/// is a shard's thread, this returns once the task that it was working on has been recorded.
pub fn record_last_task() {
    let Some(fate) = FATE.take() else { return };
    fate.store(DYING, SeqCst);
    for _ in 0..LAST_WORDS.as_millis() {
        if fate.load(SeqCst) == RECORDED {
            break;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Watches the shard that runs on this thread, from the server's main runtime. Gives the tasks that
/// the shard must refuse, and ends when the receiver is dropped.
pub fn start(
    node: Arc<Node>,
    shard: ShardId,
    current: CurrentTask,
    suspicion: Arc<Suspicion>,
) -> watch::Receiver<Verdicts> {
    let fate = &*Box::leak(Box::new(AtomicU8::new(ALIVE)));
    FATE.set(Some(fate));
    let (publish, fatal) = watch::channel(Verdicts::default());
    let main = node.main.clone();
    main.spawn(review(node.clone(), shard, publish.clone()));
    main.spawn(async move {
        watch_over(&node, shard, (current, fate, &suspicion), || publish.is_closed()).await
    });
    fatal
}

async fn review(node: Arc<Node>, shard: ShardId, publish: watch::Sender<Verdicts>) {
    let mut first_seen = BTreeMap::new();
    while !publish.is_closed() {
        match Strikes::read(&*node.spare_store, shard).await {
            Ok(strikes) => {
                let fatal = strikes.fatal(clock::wall());
                for task in &fatal {
                    let detail = "it has killed a server, and is refused";
                    node.problems.raise_for(
                        3 * REVIEW,
                        Kind::Quarantined,
                        &task.to_string(),
                        detail,
                    );
                }
                let now = clock::tick();
                let since = |it: &Strike| (it.number, *first_seen.get(&it.number).unwrap_or(&now));
                first_seen = strikes.unproven(clock::wall()).map(since).collect();
                let live = strikes
                    .unproven(clock::wall())
                    .filter(|it| now - first_seen[&it.number] < SUSPICION);
                publish
                    .send_replace(Verdicts { fatal, suspects: live.map(|it| it.task).collect() });
            }
            // They may be a later release's, and then the guarded store ends the server.
            Err(error @ baton_store::StoreError::Refused(_)) => {
                let _ = Strikes::read(&*node.store, shard).await;
                tracing::debug!(%shard, %error, "cannot read the quarantine");
            }
            Err(error) => tracing::debug!(%shard, %error, "cannot read the quarantine"),
        }
        sleep(REVIEW).await;
    }
}

async fn watch_over(
    node: &Node,
    shard: ShardId,
    (current, fate, suspicion): (CurrentTask, &AtomicU8, &Suspicion),
    has_stopped: impl Fn() -> bool,
) {
    let (mut last_seen, mut glances, mut recorded) = (None, 0, None);
    // The strikes of this watchdog that the store may have, since a write that fails may have landed.
    let (mut number, mut at, mut written) = (0, clock::wall(), Vec::new());
    // The process's size at the second glance at the task in hand. Few tasks last so long.
    let mut size = None;
    while !written.is_empty() || !has_stopped() {
        sleep(GLANCE).await;
        let is_dying = fate.load(SeqCst) == DYING;
        let seen = current.get();
        if std::mem::replace(&mut last_seen, seen) != seen {
            (glances, number, at, size) = (0, fastrand::u64(..), clock::wall(), None);
        }
        glances += 1;
        let now = seen.filter(|_| glances > 1).and_then(|_| resident_bytes());
        size = size.or(now);
        let swells =
            now.zip(size).is_some_and(|(now, was)| now > was + node.memory.runaway_bytes());
        let is_proven = is_dying || glances > STUCK_GLANCES || swells;
        let due =
            seen.filter(|(attempt, _)| is_proven || *attempt == suspicion.raised.load(SeqCst));
        let due = due.map(|(_, task)| Strike { number, task, at, is_proven });
        if due != recorded || (due.is_none() && !written.is_empty()) {
            written.extend(due.map(|strike| strike.number).filter(|it| !written.contains(it)));
            if let Err(error) = Strikes::replace(&*node.spare_store, shard, &written, due).await {
                tracing::warn!(%shard, %error, "cannot write the quarantine");
                continue;
            }
            (recorded, written) = (due, Vec::from_iter(due.map(|strike| strike.number)));
            if let Some(Strike { task, is_proven: true, .. }) = due {
                tracing::error!(%shard, %task, "this task is fatal, and will be refused");
            }
        }
        if let Some(((attempt, _), _)) = seen.zip(recorded) {
            suspicion.recorded.store(attempt, SeqCst);
        }
        if is_dying {
            fate.store(RECORDED, SeqCst);
            return;
        }
    }
}
