//! All that comes before a term's first swap: read the index, have it vouched for, and close its segment.

use baton_log::{Answer, Event, Output, Tag};
use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::store::Version;
use bytes::Bytes;

use super::closing::Closing;
use super::context::{Context, FOREIGN, MISSING, WENT_BACK};
use super::setup::Wait;
use crate::index::Index;
use crate::message::{KeeperName, Life, Records};
use crate::notes::{Comparison, Look, Seen};

pub(super) enum Takeover {
    Reading { tag: Tag, look: Look },
    Read(Box<Read>),
}

pub(super) struct Read {
    /// An empty one with no version, if the store has none.
    index: Index,
    version: Option<Version>,
    look: Look,
    /// The store's index names no keepers, so the listed ones stand in.
    has_no_keepers: bool,
    /// It begins once the index has been vouched for, so that a copy of a store seals nothing.
    closing: Option<Closing>,
}

/// What the term's first swap builds on.
pub(super) struct Inherited {
    pub index: Index,
    pub version: Option<Version>,
    pub undrained: Vec<Bytes>,
}

pub(super) enum Step {
    Wait(Option<Tick>),
    Done(Box<Inherited>),
}

impl Takeover {
    pub fn begin(cx: &mut Context, out: &mut Vec<Output>) -> Takeover {
        Takeover::Reading { look: cx.notes.begin_look(), tag: cx.get_index(out) }
    }

    pub fn keepers(&self) -> &[KeeperName] {
        match self {
            Takeover::Reading { .. } => &[],
            Takeover::Read(read) => &read.index.keepers,
        }
    }

    pub fn stored(&mut self, answered: Tag, answer: Answer, cx: &mut Context) -> Result<(), Event> {
        let &mut Takeover::Reading { tag, look } = self else { return Ok(()) };
        if tag != answered {
            return Ok(());
        }
        let (index, version) = match answer {
            Answer::Found(body, version) => (
                Index::open(cx.setup.shard, &body).map_err(|why| cx.damaged_index(why))?,
                Some(version),
            ),
            _ => (Index::default(), None),
        };
        if index.stamp.writer.term >= cx.setup.term {
            return Err(Event::Deposed);
        }
        cx.talk_to(&index.keepers);
        let has_no_keepers = index.keepers.is_empty();
        *self =
            Takeover::Read(Box::new(Read { index, version, look, has_no_keepers, closing: None }));
        Ok(())
    }

    pub fn heard(&mut self, from: &KeeperName, life: Life, records: Records) {
        if let Takeover::Read(read) = self
            && let Some(closing) = &mut read.closing
        {
            closing.heard(from, life, records);
        }
    }

    pub fn poll(
        &mut self,
        now: Tick,
        cx: &mut Context,
        out: &mut Vec<Output>,
    ) -> Result<Step, Event> {
        let Takeover::Read(read) = self else { return Ok(Step::Wait(None)) };
        let Read { index, version, look, has_no_keepers, closing } = &mut **read;
        if *has_no_keepers {
            index.keepers = cx.listed_names().collect();
        }
        if cx.notes.are_most_foreign(&index.keepers) {
            return Err(cx.damaged_index(FOREIGN));
        }
        match cx.notes.compare(Seen { stamp: index.stamp, look: *look }) {
            Comparison::Agrees => {}
            Comparison::WentBack => return Err(cx.damaged_index(WENT_BACK)),
            Comparison::LookAgain => {
                *self = Takeover::begin(cx, out);
                return Ok(Step::Wait(None));
            }
        }
        match (cx.setup.first, version.is_some()) {
            (None, false) => return Err(cx.damaged_index(MISSING)),
            (Some(first), false) => index.stamp.end = first,
            (Some(first), true) if first != index.positions().start => {
                return Err(cx.damaged_index("it does not begin where the earlier records end"));
            }
            (_, true) => {}
        }
        if !cx.notes.have_enough_answered(&index.keepers, version.is_none()) {
            return Ok(Step::Wait(None));
        }
        // Its writer may have died before the keepers could refuse it, and a second term on top would hide the fork.
        let is_a_first_swap =
            version.is_some() && index.stamp.swaps == index.stamp.writer.first_swap;
        if is_a_first_swap && !is_off(Defence::SuccessorsNoteAFirstSwap) {
            cx.notes.publish(Seen { stamp: index.stamp, look: *look });
            if !cx.notes.have_enough_noted(&index.keepers, index.stamp) {
                return Ok(Step::Wait(None));
            }
        }
        if let Some(members) = index.members.as_ref().filter(|_| !is_off(Defence::SuccessorsClose))
        {
            let closing = closing
                .get_or_insert_with(|| Closing::new(index.stamp, members.clone(), index.noted));
            if !closing.is_done(cx) {
                return Ok(Step::Wait(Some(closing.poll(now, cx))));
            }
        }
        let undrained = closing.take().map(|it| it.found).unwrap_or_default();
        Ok(Step::Done(Box::new(Inherited {
            index: index.clone(),
            version: version.clone(),
            undrained,
        })))
    }

    pub fn waits(&self, cx: &Context) -> Wait {
        let Takeover::Read(read) = self else { return Wait::Store };
        let keepers = &read.index.keepers;
        match &read.closing {
            _ if keepers.is_empty() => Wait::NoKeepers,
            Some(closing) if cx.notes.have_enough_answered(keepers, false) => {
                Wait::Closing { silent: closing.silent() }
            }
            _ => Wait::Vouching(cx.notes.doubt(keepers)),
        }
    }
}
