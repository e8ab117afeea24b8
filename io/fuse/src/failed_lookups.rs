//! What a lookup that has failed must answer.
//!
//! Linux takes all errors but two for the end of the name, and detaches every mount on it or below it, in every
//! namespace. So a name that leads to a mount gets one of those two. The tables do not tell the directory, so any will do.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::mpsc::{Receiver, SendError, Sender, channel};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::{Device, MountView, PAUSE};

/// The mount's device, and the name.
pub(crate) type Sought = (Device, Bytes);

struct Failed {
    sought: Sought,
    error: Errno,
    answer: Box<dyn FnOnce(Errno) + Send>,
}

/// Whether Linux might detach a mount for this error, although the name is still there.
pub(crate) fn may_detach(error: Errno) -> bool {
    let has_gone = [Errno::NOENT, Errno::STALE, Errno::NAMETOOLONG].contains(&error);
    !has_gone && ![Errno::NOMEM, Errno::INTR].contains(&error)
}

/// It takes a look at every process, so one thread does it for all lookups that have failed meanwhile.
pub(crate) fn examine(sought: Sought, error: Errno, answer: impl FnOnce(Errno) + Send + 'static) {
    static EXAMINER: Mutex<Option<Sender<Failed>>> = Mutex::new(None);
    let work = PAUSE.work();
    let answer = Box::new(move |error| (answer(error), drop(work)).0);
    let mut examiner = EXAMINER.lock();
    let queue = examiner.get_or_insert_with(|| {
        let (queue, waiting) = channel();
        _ = std::thread::Builder::new().name("failed-lookups".into()).spawn(|| answer_all(waiting));
        queue
    });
    if let Err(SendError(failed)) = queue.send(Failed { sought, error, answer }) {
        *examiner = None;
        (failed.answer)(Errno::NOMEM);
    }
}

fn answer_all(waiting: Receiver<Failed>) {
    while let Ok(first) = waiting.recv() {
        let all = Vec::from_iter([first].into_iter().chain(waiting.try_iter()));
        let views = MountView::all();
        for Failed { sought, error, answer } in all {
            if views.as_ref().is_ok_and(|it| !it.iter().any(|it| leads_to_a_mount(it, &sought))) {
                answer(error);
            } else {
                tracing::warn!(%error, "a lookup on the way to a mount has failed, and gives ENOMEM");
                answer(Errno::NOMEM);
            }
        }
    }
}

fn leads_to_a_mount(MountView { rows, .. }: &MountView, (device, name): &Sought) -> bool {
    rows.iter().filter(|it| it.device == *device).any(|own| {
        let inner = rows.iter().filter(|it| it.parent == own.id);
        // A bind of a directory leaves the first names out of its paths.
        let below = inner.filter_map(|it| it.point.strip_prefix(&own.point).ok());
        below.flat_map(|it| own.root.iter().chain(it)).any(|it| it == OsStr::from_bytes(name))
    })
}
