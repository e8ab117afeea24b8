//! Signals that reach a thread while it waits for us.
//!
//! Once we have read a request, the kernel holds its thread until we answer, through any signal. It
//! tells us of the first by an interrupt, which does not say whether the signal is fatal. No thread
//! waits for a write-back, a read-ahead or a release, so those are never interrupted.

use std::sync::Arc;

use baton_fuse::RequestId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::SetOnce;

/// The requests that could not be answered at once. The kernel's threads bound their number.
#[derive(Default)]
pub struct Signals(Mutex<FxHashMap<RequestId, Arc<Heard>>>);

#[derive(Default)]
struct Heard {
    interrupt: SetOnce<()>,
    /// The mount is pausing for a handover.
    pause: SetOnce<()>,
}

/// Listens for the interrupt of one request, until it is dropped.
pub struct Listener {
    signals: Arc<Signals>,
    request: RequestId,
    heard: Arc<Heard>,
}

impl Signals {
    pub fn listen(self: &Arc<Self>, request: RequestId) -> Listener {
        let heard = Arc::<Heard>::default();
        let earlier = self.0.lock().insert(request, heard.clone());
        assert!(earlier.is_none(), "a request has one listener");
        Listener { signals: self.clone(), request, heard }
    }

    /// Returns whether anybody was listening. If not, the interrupt has overtaken its request or
    /// missed its answer.
    #[must_use]
    pub fn interrupt(&self, request: RequestId) -> bool {
        self.0.lock().get(&request).map(|it| it.interrupt.set(())).is_some()
    }

    pub fn pause_all(&self) {
        self.0.lock().values().for_each(|it| _ = it.pause.set(()));
    }
}

impl Listener {
    pub async fn until_interrupted(&self) {
        self.heard.interrupt.wait().await;
    }

    pub async fn until_interrupted_or_paused(&self) {
        tokio::select! {
            _ = self.heard.interrupt.wait() => {}
            _ = self.heard.pause.wait() => {}
        }
    }

    /// Stops listening, and returns whether a pause has come and no interrupt.
    pub fn end_for_a_pause(self) -> bool {
        let heard = self.heard.clone();
        drop(self);
        heard.pause.initialized() && !heard.interrupt.initialized()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.signals.0.lock().remove(&self.request);
    }
}

/// Whether the thread has been killed or is exiting. `None` if we cannot see it.
pub fn is_dying(thread: u32) -> Option<bool> {
    const FLAGS: usize = 9;
    const PF_EXITING: u64 = 4;
    const PENDING_SIGNALS: usize = 31;
    let stat = super::processes::read_about(thread, "stat")?;
    let field = |number| super::processes::field(&stat, number)?.parse::<u64>().ok();
    // The kernel turns most fatal signals into a pending `SIGKILL`.
    let is_killed = field(PENDING_SIGNALS)? & (1 << (libc::SIGKILL - 1)) != 0;
    let is_doomed = || has_fatal_signal(&super::processes::read_about(thread, "status")?);
    Some(is_killed || field(FLAGS)? & PF_EXITING != 0 || is_doomed() == Some(true))
}

/// Linux leaves a fatal signal pending as it is if it dumps a core, or comes after one that has a
/// handler. The thread dies of it before its call returns, unless a debugger steps in.
fn has_fatal_signal(status: &str) -> Option<bool> {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let field = |name| u64::from_str_radix(super::processes::entry(status, name)?, 16).ok();
    let harmless = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
    let harmless = harmless.into_iter().fold(0, |all, signal| all | 1 << (signal - 1));
    let survived = harmless | field("SigBlk")? | field("SigIgn")? | field("SigCgt")?;
    Some((field("SigPnd")? | field("ShdPnd")?) & !survived != 0 && field("TracerPid")? == 0)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_interrupt_is_taken_only_while_its_own_request_is_listened_for() {
        let (signals, [first, second]) = (Arc::<Signals>::default(), [2, 4].map(RequestId));
        assert!(!signals.interrupt(first));
        let listeners = [first, second].map(|request| signals.listen(request));
        assert!(signals.interrupt(first));
        let heard = listeners.map(|it| it.until_interrupted().now_or_never().is_some());
        assert_eq!(heard, [true, false]);
        assert!(!signals.interrupt(first));
    }
}
