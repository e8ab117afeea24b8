//! Keeps work that has killed one server from killing the next.
//!
//! The shard shows what it is working on in a [`CurrentTask`], where its driver can see it even if
//! the work never returns. The driver keeps the tasks that have proved fatal in the store, and gives
//! them to each later start of the shard, which refuses them untried. A task that has only been
//! spinning for a moment is a **suspect**: it waits until its first attempt has ended, or proved fatal.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use baton_protocol::{Error, Id, Seq, SessionId, sabotage};
use serde::{Deserialize, Serialize};

use crate::state::Call;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Read,
    Change,
    /// A participant's vote in a transaction.
    Prepare,
    /// A participant's commit or abort. The verdict cannot be refused, so it waits.
    Finish,
    WriteBack,
    Compact,
    Reap,
    /// Any other background job, or the release of a hold.
    Maintain,
    /// To refuse one of these stops much, so each is refused only once it has been fatal in two terms.
    Replay,
    Import,
    Checkpoint,
}

/// Names one piece of work, in the same way on every server that tries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub action: Action,
    pub target: Id,
    /// The request that it is done for. A background job has none, and the work of a term has that
    /// term for a number.
    pub call: Option<(SessionId, Seq)>,
}

impl Task {
    pub(crate) fn for_call(action: Action, target: Id, call: Call) -> Task {
        Task { action, target, call: Some((call.session, call.seq)) }
    }

    pub(crate) fn background(action: Action, target: Id) -> Task {
        Task { action, target, call: None }
    }

    pub fn of_term(action: Action, target: Id, term: u64) -> Task {
        Task { action, target, call: Some((SessionId(0), Seq(term))) }
    }

    /// Only these have no budget, so that one step may well take seconds.
    pub fn is_of_a_term(&self) -> bool {
        matches!(self.action, Action::Replay | Action::Import | Action::Checkpoint)
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} of {}", self.action, self.target)?;
        match self.call {
            Some((SessionId(0), Seq(term))) => write!(f, " in term {term}"),
            Some((session, seq)) => write!(f, " for request {seq} of {session}"),
            None => Ok(()),
        }
    }
}

/// What a shard is working on at this instant, for another thread to look at.
#[derive(Clone, Default)]
pub struct CurrentTask(Arc<Mutex<(u64, Option<Task>)>>);

impl CurrentTask {
    /// The task, with a number that differs for each attempt at any task.
    pub fn get(&self) -> Option<(u64, Task)> {
        let (attempt, task) = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        Some((attempt, task?))
    }

    fn set(&self, task: Option<Task>) {
        let mut current = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *current = (current.0 + 1, task);
    }
}

#[derive(Default)]
pub struct Quarantine {
    current: CurrentTask,
    fatal: Vec<Task>,
    suspects: Vec<Task>,
}

impl Quarantine {
    pub fn current(&self) -> CurrentTask {
        self.current.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.fatal.is_empty() && self.suspects.is_empty()
    }

    pub fn set_fatal(&mut self, fatal: Vec<Task>) {
        self.fatal = fatal;
    }

    pub fn set_suspects(&mut self, suspects: Vec<Task>) {
        self.suspects = suspects;
    }

    /// Whether it is not refused, and would be if the suspects were fatal.
    pub fn suspects(&self, task: Task) -> bool {
        !self.suspects.is_empty()
            && !self.refuses(task)
            && is_covered(task, self.fatal.iter().chain(&self.suspects))
    }

    fn refuses(&self, task: Task) -> bool {
        is_covered(task, self.fatal.iter())
    }

    /// The directories whose dirty keys may not be written back.
    pub fn unwritable_homes(&self) -> impl Iterator<Item = Id> {
        self.fatal.iter().filter(|task| task.action == Action::WriteBack).map(|task| task.target)
    }

    /// Refuses a change to these directories if it could never be written back.
    pub fn check_writable(&self, mut homes: impl Iterator<Item = Id>) -> Result<(), Error> {
        let is_unwritable = |home| self.refuses(Task::background(Action::WriteBack, home));
        if homes.any(is_unwritable) { Err(Error::Quarantined) } else { Ok(()) }
    }

    /// A client keeps the writes of a refused flush, and sends them again unasked in a new request.
    /// So that is refused once any of its changes to the file has been fatal.
    pub fn check_flush(&self, file: Id, session: SessionId) -> Result<(), Error> {
        let mut alike =
            self.fatal.iter().filter(|it| (it.action, it.target) == (Action::Change, file));
        let was_fatal = alike.any(|it| it.call.is_some_and(|(by, _)| by == session));
        if was_fatal { Err(Error::Quarantined) } else { Ok(()) }
    }

    /// `Ok` if the task may be tried. It is then shown until [`Quarantine::end`].
    pub fn begin(&self, task: Task) -> Result<(), Error> {
        if self.refuses(task) {
            return Err(Error::Quarantined);
        }
        self.show(task);
        Ok(())
    }

    /// For the later stages of a task that has been let begin.
    pub fn show(&self, task: Task) {
        self.current.set(Some(task));
        sabotage::die_if_poisoned(task);
    }

    pub fn end(&self) {
        self.current.set(None);
    }
}

/// A program that tries again sends a new request. So once two requests have been fatal with
/// the same action on the same file, all such requests are refused.
fn is_covered<'a>(task: Task, fatal: impl Iterator<Item = &'a Task> + Clone) -> bool {
    let mut alike = fatal.filter(|it| (it.action, it.target) == (task.action, task.target));
    match task.is_of_a_term() {
        // A strike in this very term is for a step that was slow, and has ended after all.
        true => alike.filter(|it| **it != task).nth(1).is_some(),
        false => alike.clone().any(|it| *it == task) || alike.nth(1).is_some(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fatal_flush_is_not_tried_again_under_another_number() {
        let (mut quarantine, call) =
            (Quarantine::default(), Call { session: SessionId(1), seq: Seq(7) });
        quarantine.set_fatal(vec![Task::for_call(Action::Change, Id::ROOT, call)]);
        assert_eq!(quarantine.check_flush(Id::ROOT, SessionId(1)), Err(Error::Quarantined));
        assert_eq!(quarantine.check_flush(Id::ROOT, SessionId(2)), Ok(()));
    }
}
