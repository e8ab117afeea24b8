//! The reads that come to the [gate](baton_fuse::ReadGate) while it is shut.
//!
//! One whose file is unverified passes after a catch-up that has begun since it came, as `read` does after
//! asking for attributes. So it needs no cover, and waits only for its own file's shard.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use baton_fuse::{Errno, HeldRead, NodeId, Session};
use baton_kernel_cache::{Pages, Verdict};
use baton_net::clock::tick as now;
use tokio::time::sleep;

use super::Files;
use crate::caller::{self, READS, TRANSFERS, stacks};
use crate::convert::Failure;
use crate::threads::Pool;

/// Nothing tells us that a waiting caller has been killed, and until we answer it keeps the mount busy.
const LOOK_FOR_DEATH_EVERY: Duration = Duration::from_millis(250);
const LOOK_FOR_SLEEP_EVERY: Duration = Duration::from_millis(1);
/// One read waits while at most so many files get gates of their own.
const GATES_FOR_EACH_READ: usize = 16;

enum Admission {
    Pass,
    /// It is one of the [`TRANSFERS`].
    Fail(Errno),
    /// It is a copy that Linux has cut to an older size.
    Again,
}

impl Files {
    /// Must be called within a Tokio runtime, before any request is served.
    pub fn put_up_read_gate(self: &Arc<Self>, session: &Session) -> io::Result<()> {
        let (files, runtime) = (Arc::downgrade(self), tokio::runtime::Handle::current());
        // Each is a thread that is waiting, so those bound them.
        let (hold, held) = mpsc::channel();
        std::thread::Builder::new().name("held-reads".into()).spawn(move || {
            for (read, least, is_unverified) in held {
                let Some(files) = files.upgrade() else { return };
                runtime.spawn(files.hold(read, least, is_unverified));
            }
        })?;
        let rule = self.deadlines.rule.clone();
        session.put_up_read_gate(move |read, gates| {
            // A gate takes requests to put up, whose threads may be waiting for the rule.
            let wanting = Vec::from_iter(rule.lock().wanting_gates().take(GATES_FOR_EACH_READ));
            for node in wanting {
                gates.put_up_for(node, || rule.lock().has_got_gate(node));
            }
            let mut rule = rule.lock();
            let verdict = rule.judge(read.node, read.thread, now());
            if read.is_at_files_gate() && rule.give_up_gate(read.node) {
                drop(rule);
                gates.take_down_files();
            } else if !read.is_at_files_gate() && rule.may_open(now()) {
                gates.open_mounts();
            }
            if let Verdict::Hold { least, is_unverified } = verdict {
                _ = hold.send((read, least, is_unverified));
            }
            verdict == Verdict::Pass
        })
    }

    /// For after a directory has been removed, opened or closed.
    pub fn gate_if_removed(&self, dir: NodeId, is_open: impl FnOnce() -> bool) {
        if self.caches.ledger().is_dead(dir) {
            let mut rule = self.deadlines.rule.lock();
            if !is_open() {
                rule.close(dir);
            } else if rule.distrust(dir) {
                self.deadlines.gate.shut();
            }
        }
    }

    async fn hold(self: Arc<Self>, read: HeldRead, least: u64, is_unverified: bool) {
        let has_died = async {
            sleep(LOOK_FOR_DEATH_EVERY).await;
            while read.thread == 0 || caller::is_dying(read.thread) == Some(false) {
                sleep(LOOK_FOR_DEATH_EVERY).await;
            }
        };
        let outcome = tokio::select! {
            outcome = self.admit(read, least, is_unverified) => outcome,
            () = has_died => Err(Errno::IO),
        };
        self.deadlines.rule.lock().answer(read.node, read.thread);
        let gate = self.deadlines.gate.clone();
        drop(Pool::Requests.run(move || match outcome {
            Ok(Admission::Again) => gate.send_back(read),
            Ok(Admission::Fail(error)) => gate.fail_call(read, error),
            outcome => gate.answer(read, outcome.map(drop)),
        }));
    }

    async fn admit(
        &self,
        read: HeldRead,
        least: u64,
        is_unverified: bool,
    ) -> Result<Admission, Errno> {
        let HeldRead { node, thread, .. } = read;
        if is_unverified
            && let Ok(id) = self.caches.id(node)
            && let Err(Failure(error)) = self.show_latest(node, id, true).await
        {
            return match caller::system_call(thread).await {
                // These ask for attributes themselves, and so get the true error on any kernel.
                Some(call) if READS.contains(&call.number) => Ok(Admission::Pass),
                Some(call) if TRANSFERS.contains(&call.number) => Ok(Admission::Fail(error)),
                _ => Err(error),
            };
        }
        let has_grown = self.caches.size(node, |size| size.may_seem_longer_than(least));
        Ok(if has_grown && may_be_copying(thread).await {
            self.caches.pages(node, Pages::copy_began_again);
            Admission::Again
        } else {
            Admission::Pass
        })
    }
}

async fn may_be_copying(thread: u32) -> bool {
    loop {
        match stacks::waits_to_copy(thread) {
            None if thread != 0 => sleep(LOOK_FOR_SLEEP_EVERY).await,
            seen => return seen != Some(false),
        }
    }
}
