//! The reads that come to the [gate](baton_fuse::ReadGate) while it is shut.
//!
//! One whose file is in doubt passes after a catch-up that has begun since it came, as `read` does after
//! asking for attributes. So it needs no cover, and waits only for its own file's shard.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use baton_fuse::{Errno, HeldRead, Session};
use baton_kernel_cache::Verdict;
use baton_net::clock::tick as now;
use tokio::time::sleep;

use super::Files;
use super::reads::READS;
use crate::caller::{self, stacks};
use crate::convert::Failure;
use crate::threads::Pool;

/// Nothing tells us that a waiting caller has been killed, and until we answer it keeps the mount busy.
const LOOK_FOR_DEATH_EVERY: Duration = Duration::from_millis(250);
const LOOK_FOR_SLEEP_EVERY: Duration = Duration::from_millis(1);

enum Admission {
    Pass,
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
            for (read, least, is_in_doubt) in held {
                let Some(files) = files.upgrade() else { return };
                runtime.spawn(files.hold(read, least, is_in_doubt));
            }
        })?;
        let rule = self.deadlines.rule.clone();
        session.put_up_read_gate(move |read, open| {
            let mut rule = rule.lock();
            match rule.judge(read.node, read.number, now()) {
                Verdict::Open => open(),
                Verdict::Pass => {}
                Verdict::Hold { least, is_in_doubt } => {
                    _ = hold.send((read, least, is_in_doubt));
                    return false;
                }
            }
            true
        })
    }

    async fn hold(self: Arc<Self>, read: HeldRead, least: u64, is_in_doubt: bool) {
        let has_died = async {
            sleep(LOOK_FOR_DEATH_EVERY).await;
            while read.thread == 0 || caller::is_dying(read.thread) == Some(false) {
                sleep(LOOK_FOR_DEATH_EVERY).await;
            }
        };
        let outcome = tokio::select! {
            outcome = self.admit(read, least, is_in_doubt) => outcome,
            () = has_died => Err(Errno::IO),
        };
        let gate = self.deadlines.gate.clone();
        Pool::Requests.run(move || match outcome {
            Ok(Admission::Again) => gate.send_back(read),
            outcome => gate.answer(read, outcome.map(drop)),
        });
    }

    async fn admit(
        &self,
        read: HeldRead,
        least: u64,
        is_in_doubt: bool,
    ) -> Result<Admission, Errno> {
        let HeldRead { node, thread, .. } = read;
        if is_in_doubt
            && let Ok(id) = self.caches.id(node)
            && let Err(Failure(error)) = self.show_latest(node, id, true).await
        {
            // These ask for attributes themselves, and so get the true error on any kernel.
            let call = caller::system_call(thread).await;
            return call
                .filter(|it| READS.contains(&it.number))
                .map(|_| Admission::Pass)
                .ok_or(error);
        }
        let has_grown = self.caches.size(node, |size| size.may_seem_longer_than(least));
        Ok(if has_grown && may_be_copying(thread).await {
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
