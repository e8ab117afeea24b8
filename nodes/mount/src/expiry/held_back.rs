//! The calls that Linux holds back through an expiry: behind the lock of a directory or a file, behind the
//! one that all renames between directories share, for want of a processor, or on their way through another
//! FUSE file system.
//!
//! Such a call has no request with us, or has had its answer decided already. But its thread shows in `/proc`. So before any old request is
//! failed, which would let the next call go, we note each thread that is held up or wants a processor.
//! Its requests are old until it is seen to have left that call. No time that it has run proves that.
//!
//! On a crowded machine that look takes long. So it begins with those who have used the mount, and a call
//! that is known to be new waits for its end.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_client::Generation;
use baton_fuse::{Caller, Operation};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::caller::processes::{self, Activity, Moment, call_of};
use crate::caller::running::{is_between_calls, may_wait_for_fuse};
use crate::threads::Pool;

/// How often we look whether those threads have gone on.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// During the look, the threads that have been noted are looked at again after so many others.
const REVIEW_EVERY: usize = 256;
const CALLERS_REMEMBERED: usize = 4096;

/// What a thread shows of the call that has sent a request.
pub enum Began {
    /// In this generation at the latest.
    By(Generation),
    /// After this generation did.
    After(Generation),
    Unknown,
}

#[derive(Clone, PartialEq)]
enum Note {
    /// It may be in an old call, which is this one if we have seen which.
    HeldUp(Option<String>),
    /// Its next call is new.
    Past,
}

/// What is known of the threads since an expiry. Those of the machine bound it.
struct Look {
    before: Generation,
    after: Generation,
    since: Moment,
    notes: Mutex<FxHashMap<u32, Note>>,
}

/// The threads that may still be in a call from before the last expiry, each with that call if it is known.
#[derive(Serialize, Deserialize)]
pub struct HeldBackEstate {
    before: Generation,
    after: Generation,
    since: Moment,
    threads: Vec<(u32, Option<String>)>,
}

pub struct HeldBack {
    /// Threads that have sent requests, each in the place that its number gives.
    callers: Box<[AtomicU32]>,
    look: Mutex<Option<Arc<Look>>>,
}

impl HeldBack {
    pub fn new() -> HeldBack {
        let callers = (0..CALLERS_REMEMBERED).map(|_| AtomicU32::new(0)).collect();
        HeldBack { callers, look: Mutex::default() }
    }

    pub fn bequeath(&self) -> Option<HeldBackEstate> {
        let look = self.look.lock().clone()?;
        let threads =
            look.notes.lock().clone().into_iter().filter_map(|(thread, note)| match note {
                Note::HeldUp(call) => Some((thread, call)),
                Note::Past => None,
            });
        let Look { before, after, since, .. } = *look;
        Some(HeldBackEstate { before, after, since, threads: threads.collect() })
    }

    pub fn inherit(&self, HeldBackEstate { before, after, since, threads }: HeldBackEstate) {
        let notes = threads.into_iter().map(|(thread, call)| (thread, Note::HeldUp(call)));
        let look = Arc::new(Look { before, after, since, notes: Mutex::new(notes.collect()) });
        *self.look.lock() = Some(look.clone());
        tokio::spawn(look.watch());
    }

    pub fn remember(&self, caller: u32) {
        let place = &self.callers[caller as usize % CALLERS_REMEMBERED];
        if place.load(Relaxed) != caller {
            place.store(caller, Relaxed);
        }
    }

    /// The generation `after` has begun. The calls that are held up now began in `before` at the latest.
    pub async fn note_all(&self, before: Generation, after: Generation) {
        let look = Arc::new(Look { before, after, since: Moment::now(), notes: Mutex::default() });
        *self.look.lock() = Some(look.clone());
        let callers = self.callers.iter().map(|it| it.load(Relaxed));
        let callers = Vec::from_iter(callers.filter(|it| *it != 0));
        let this = look.clone();
        let runtime = tokio::runtime::Handle::current();
        let note = move || {
            let _context = runtime.enter();
            callers.iter().for_each(|thread| this.note(*thread, Some(Note::Past)));
            for (count, thread) in processes::other_threads().enumerate() {
                if count % REVIEW_EVERY == 0 {
                    this.review(|_| false);
                }
                this.note(thread, None);
            }
        };
        Pool::Looks.run(|| processes::in_haste(note)).await;
        tokio::spawn(look.watch());
    }

    /// The request would otherwise count as one of the generation `stamp`.
    pub async fn began(&self, caller: Caller, operation: &Operation, stamp: Generation) -> Began {
        if is_a_call_by_itself(operation) {
            self.end(caller.thread);
        }
        let look = is_by_path(operation).then(|| self.look.lock().clone()).flatten();
        let (Some(look), thread) = (look, caller.thread) else { return Began::Unknown };
        let note = look.notes.lock().get(&thread).cloned();
        let is_in_doubt = stamp < look.after || matches!(note, Some(Note::HeldUp(_)));
        if !is_in_doubt || thread == 0 || caller.is_the_mount() {
            return Began::Unknown;
        } else if note == Some(Note::Past) || processes::start_of(thread) > Some(look.since) {
            return Began::After(look.after);
        }
        let Some(Note::HeldUp(noted)) = note else { return Began::Unknown };
        // We may have read the thread's request before it has gone to sleep.
        let call = loop {
            match call_of(thread) {
                Some(call) => break call,
                None => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        };
        if noted.is_some_and(|it| !call.is_empty() && it != call) {
            self.end(thread);
            return Began::After(look.after);
        }
        look.note_call(thread, call);
        Began::By(look.before)
    }

    /// The thread is about to have an answer. If that ends its call, its next must not be taken for this one.
    pub fn note_call(&self, thread: u32) {
        let Some(look) = self.look.lock().clone() else { return };
        call_of(thread).into_iter().for_each(|call| look.note_call(thread, call));
    }

    /// The thread's call is over, or is about to fail. So its next is a new one, however like this it is.
    pub fn end(&self, thread: u32) {
        let Some(look) = self.look.lock().clone() else { return };
        look.notes.lock().entry(thread).and_modify(|note| *note = Note::Past);
    }
}

impl Look {
    /// Only the first look at a thread counts, since a later one may find it in a new call.
    fn note(self: &Arc<Self>, thread: u32, if_asleep: Option<Note>) {
        if self.notes.lock().contains_key(&thread) {
            return;
        }
        let Some(activity) = activity(thread) else { return };
        let note = if activity == Activity::Asleep { if_asleep } else { Some(Note::HeldUp(None)) };
        self.notes.lock().extend(note.map(|note| (thread, note)));
        if activity == Activity::HeldUp {
            // This can wait for an `execve`, which may be waiting for the end of the look.
            let this = self.clone();
            drop(Pool::Callers.run(move || call_of(thread).map(|it| this.note_call(thread, it))));
        }
    }

    /// If that is the thread's next call already, it fails in the place of the old one.
    fn note_call(&self, thread: u32, seen: String) {
        if let Some(Note::HeldUp(call @ None)) = self.notes.lock().get_mut(&thread) {
            *call = Some(seen).filter(|it| !it.is_empty());
        }
    }

    /// Goes on while any thread may be held up, and no later look has taken this one's place.
    async fn watch(self: Arc<Self>) {
        let (look, began) = (Arc::downgrade(&self), tokio::time::Instant::now());
        let is_held_up = |note: &Note| matches!(note, Note::HeldUp(_));
        drop(self);
        loop {
            // A thread can be held up for good.
            tokio::time::sleep((began.elapsed() / 100).clamp(LOOK_EVERY, 5 * LOOK_EVERY)).await;
            let look = look.upgrade().filter(|it| it.notes.lock().values().any(is_held_up));
            let Some(look) = look else { return };
            let review = move || processes::in_haste(|| look.review(is_between_calls));
            Pool::Callers.run(review).await;
        }
    }

    /// Finds the threads that have left their calls. `has_left` says that of one that wants a processor.
    fn review(&self, has_left: fn(u32) -> bool) {
        let mut notes = self.notes.lock().clone();
        notes.retain(|&thread, note| {
            *note != Note::Past
                && match activity(thread) {
                    Some(Activity::Runnable) => has_left(thread),
                    Some(Activity::HeldUp) => false,
                    Some(Activity::Asleep) | None => true,
                }
        });
        self.notes.lock().extend(notes.into_keys().map(|thread| (thread, Note::Past)));
    }
}

/// A thread that waits for an answer sleeps as an idle one does.
fn activity(thread: u32) -> Option<Activity> {
    let activity = processes::activity(thread)?;
    let is_waiting = activity == Activity::Asleep && may_wait_for_fuse(thread);
    Some(if is_waiting { Activity::HeldUp } else { activity })
}

/// No call by path sends these. It can fetch the page in which its path lies.
fn is_a_call_by_itself(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Flush { .. } | Fsync { .. } | ReadDir { .. } | SetLock { .. })
        || matches!(operation, Read { .. } | GetAttr { handle: Some(_) })
        || matches!(operation, Write { .. } | Fallocate { .. } | CopyRange { .. })
}

/// Any other request has a descriptor, which has a generation of its own.
fn is_by_path(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Lookup { .. } | GetAttr { handle: None } | GetXattr { .. } | ReadLink)
        || operation.changes_names()
        || matches!(operation, Open { .. } | SetAttr(_) | SetXattr { .. } | RemoveXattr { .. })
}
