//! The events that requests cause, and questions about them.

use baton_protocol::events::{Action, Actor, Question, SegmentId, Summary};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{AttrChange, Error, Flush, Id, Kind, Level, Op, Outcome, Release};

use super::{Handler, Response};
use crate::events::{self, dentry};
use crate::namespace::{Change, Plan};
use crate::state::{Edit, EventEdit, Lsn, Step};
use crate::waiting::{Admitted, Halt};

impl Handler<'_> {
    /// `None` unless the request's volume is being recorded.
    fn actor(&self, admitted: &Admitted) -> Option<Actor> {
        self.cx.state.own.events.recorded(admitted.request.op.target())?;
        Some(self.clients.sessions.actor(self.cx, admitted.principal(), admitted.author.user))
    }

    /// The event of a change that ends a right to write, in a volume that is being recorded.
    pub(super) fn end_of_writing(&self, admitted: &Admitted, change: &Change) -> Option<Action> {
        let own = &self.cx.state.own;
        let (Op::Release { id: file, release, .. }
        | Op::Flush(Flush { id: file, then: Some(release), .. })) = admitted.request.op
        else {
            return None;
        };
        own.events.recorded(file).filter(|_| release != Release::Buffer)?;
        own.holds.get(&(file, admitted.session))?.grant?;
        // A mount of wire 19 does not say that it was cut short, but its mark may.
        let has_lost = change.edits.iter().any(|it| matches!(it, Edit::MarkedLoss { .. }));
        Some(if admitted.author.is_cut_short || has_lost {
            Action::Abandon { file }
        } else {
            Action::Write { file }
        })
    }

    pub(super) fn plan_event(&self, admitted: &Admitted, plan: &mut Plan) {
        let op = &admitted.request.op;
        if let Some(actor) = self.actor(admitted)
            && let Some(action) = events::action_of(op)
        {
            plan.entry(op.target())
                .or_default()
                .insert(0, Step::Event(actor.into(), action.into()));
        }
    }

    /// The request's change has just been logged.
    pub(super) fn add_events(
        &mut self,
        admitted: &Admitted,
        outcome: &Outcome,
        end_of_writing: Option<Action>,
    ) {
        let Some(actor) = self.actor(admitted) else { return };
        let (op, own) = (&admitted.request.op, &self.cx.state.own);
        let (id, mut actions) = (op.target(), Vec::new());
        match (op, outcome) {
            (Op::Create { dir, name, .. }, &Outcome::Created { entry, .. }) => {
                actions.push(Action::Create { at: dentry(*dir, name), entry });
            }
            (Op::CreateMany { dir, files }, _) => {
                for name in files.iter().map(|it| &it.name) {
                    let made = self.draft().name(*dir, name.hashed()).ok().flatten();
                    let (_, entry) = made.expect("it is dirty, and nothing hides it");
                    actions.push(Action::Create { at: dentry(*dir, name), entry });
                    actions.extend(
                        (entry.kind == Kind::File).then_some(Action::Write { file: entry.id }),
                    );
                }
            }
            (Op::UnlinkMany { dir, names }, _) => actions.extend(
                names
                    .iter()
                    .map(|(name, entry)| Action::Remove { at: dentry(*dir, name), entry: *entry }),
            ),
            _ if let Some(action) = events::action_of(op) => actions.push(action),
            (&Op::SetAttr { change: AttrChange { size: Some(size), .. }, .. }, _)
                if !own.orphans.contains_key(&id) =>
            {
                actions.push(Action::Truncate { file: id, size });
            }
            _ => actions.extend(end_of_writing),
        }
        actions.into_iter().for_each(|action| events::add(self.cx, id, actor.clone(), action));
    }

    pub(super) fn answer_about_events(
        &mut self,
        volume: Id,
        question: Question,
    ) -> Result<Response, Halt> {
        if !volume.is_volume() {
            return Err(Error::Invalid.into());
        }
        let outcome = match question {
            Question::Read { began, from } => {
                let id =
                    SegmentId { shard: self.cx.config.id, volume, began, number: from.segment };
                Outcome::Events(self.archive.read(self.cx, id, from.index)?)
            }
            Question::Record(_) if self.cx.io.level() < Level::L18 => Err(Error::Invalid)?,
            Question::Record(recording) => {
                if self.cx.state.own.events.recordings.get(&volume) < Some(&recording) {
                    self.cx.may_change()?;
                    self.cx.log(Edit::Event(volume, EventEdit::Record(recording)));
                }
                self.summarize_events(volume)
            }
            Question::Summary | Question::StoredSummary => self.summarize_events(volume),
        };
        let mut response = self.after_all_edits(Ok(outcome));
        if is_off(Defence::EventsWaitForTheLog) {
            response.after = Lsn::default();
        }
        Ok(response)
    }

    fn summarize_events(&self, volume: Id) -> Outcome {
        let events = &self.cx.state.own.events;
        let stream = events.streams.get(&volume);
        let last = self.routing.peers().iter().copied().fold(self.cx.config.id, Ord::max);
        Outcome::EventSummary(Box::new(Summary {
            recording: events.recordings.get(&volume).copied(),
            is_volume_removed: self.accounts.has_removed(volume),
            expired: stream.and_then(|it| it.expired),
            stored: stream.map_or(0, |it| it.stored),
            end: stream.map(|it| it.end()).unwrap_or_default(),
            now: self.cx.wall(),
            generation: self.cx.config.generation,
            shards: last.0 + 1,
            level: self.cx.io.level(),
        }))
    }
}
