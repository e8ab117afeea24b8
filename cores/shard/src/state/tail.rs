//! How a [`SubtreeState`] is stored. The fields of level 12 come first. If a later table has entries,
//! `head_counts` has a [`mark`] that no head can have, and a list of tables follows.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::{ByteRanges, Id, Ino, Mark, SessionId};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::loss::Loss;
use super::snapshots::History;
use super::{Events, Snapshots, SubtreeState, Sums, VolumeTable};

const FIELDS: &[&str] = &[
    "dirty",
    "holds",
    "sessions",
    "revoked",
    "orphans",
    "backlogs",
    "transactions",
    "intents",
    "head_counts",
    "tail",
];

/// A file that cannot exist, with a count that a release of level 12 refuses.
fn mark() -> (Id, u64) {
    (Id::ROOT.file(Ino(0)), u64::MAX)
}

#[derive(Serialize, Deserialize)]
pub enum Table {
    Losses(BTreeMap<(Id, SessionId), Loss>),
    Names(BTreeMap<SessionId, String>),
    Volumes(Arc<VolumeTable>),
    Usage(Sums),
    /// The holds that are [shown](super::Hold::is_shown).
    Shown(Vec<(Id, SessionId)>),
    Snapshots(Snapshots),
    /// Those of the catalogs in `Snapshots`, which comes first.
    Histories(BTreeMap<Id, History>),
    MarksOfHolds(BTreeMap<(Id, SessionId), Arc<Mark>>),
    /// It follows `Losses`.
    MarksOfLosses(BTreeMap<(Id, SessionId), Arc<Mark>>),
    Events(Events),
    /// It follows `Losses`.
    LostWrites(BTreeMap<(Id, SessionId), ByteRanges>),
}

impl SubtreeState {
    pub fn tail(&self) -> Vec<Table> {
        let SubtreeState { holds, losses, names, volumes, usage, snapshots, .. } = self;
        let mut tail = Vec::from_iter((!losses.is_empty()).then(|| Table::Losses(losses.clone())));
        tail.extend((!names.is_empty()).then(|| Table::Names(names.clone())));
        tail.extend((volumes.revision > 0).then(|| Table::Volumes(volumes.clone())));
        tail.extend((!usage.is_empty()).then(|| Table::Usage(usage.clone())));
        let shown = Vec::from_iter(holds.iter().filter(|(_, it)| it.is_shown).map(|(key, _)| *key));
        tail.extend((!shown.is_empty()).then_some(Table::Shown(shown)));
        let has_snapshots = *snapshots != Snapshots::default();
        tail.extend(has_snapshots.then(|| Table::Snapshots(snapshots.clone())));
        tail.extend(Some(snapshots.histories()).filter(|it| !it.is_empty()).map(Table::Histories));
        tail.extend(self.tables_of_marks());
        let has_events = !self.events.recordings.is_empty();
        tail.extend(has_events.then(|| Table::Events(self.events.clone())));
        tail
    }

    pub(super) fn tables_of_marks(&self) -> Vec<Table> {
        let held = self.holds.iter().filter_map(|(key, it)| Some((*key, it.mark.clone()?)));
        let lost = self.losses.iter().filter_map(|(key, it)| Some((*key, it.mark.clone()?)));
        let (held, lost) = (BTreeMap::from_iter(held), BTreeMap::from_iter(lost));
        let held = (!held.is_empty()).then_some(Table::MarksOfHolds(held));
        let lost = (!lost.is_empty()).then_some(Table::MarksOfLosses(lost));
        let written = self.losses.iter().filter_map(|(key, it)| Some((*key, it.written.clone()?)));
        let written = Some(BTreeMap::from_iter(written)).filter(|it| !it.is_empty());
        [held, lost, written.map(Table::LostWrites)].into_iter().flatten().collect()
    }
}

impl Serialize for SubtreeState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let SubtreeState {
            dirty,
            holds,
            sessions,
            revoked,
            orphans,
            backlogs,
            transactions,
            intents,
            head_counts,
            losses: _,
            names: _,
            volumes: _,
            usage: _,
            snapshots: _,
            events: _,
        } = self;
        let tail = self.tail();
        let mut head_counts = Cow::Borrowed(head_counts);
        if !tail.is_empty() {
            head_counts.to_mut().extend([mark()]);
        }
        let mut fields = serializer.serialize_tuple(2)?;
        fields.serialize_element(&(
            dirty,
            holds,
            sessions,
            revoked,
            orphans,
            backlogs,
            transactions,
            intents,
            head_counts,
        ))?;
        if !tail.is_empty() {
            fields.serialize_element(&tail)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for SubtreeState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<SubtreeState, D::Error> {
        struct Fields;

        impl<'de> Visitor<'de> for Fields {
            type Value = SubtreeState;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("the state of a subtree")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<SubtreeState, A::Error> {
                let it = &mut fields;
                let mut state = SubtreeState {
                    dirty: next(it)?,
                    holds: next(it)?,
                    sessions: next(it)?,
                    revoked: next(it)?,
                    orphans: next(it)?,
                    backlogs: next(it)?,
                    transactions: next(it)?,
                    intents: next(it)?,
                    head_counts: next(it)?,
                    ..SubtreeState::default()
                };
                if state.head_counts.remove(&mark().0).is_some() {
                    for table in next::<_, Vec<Table>>(it)? {
                        match table {
                            Table::Losses(losses) => state.losses = losses,
                            Table::Shown(shown) => {
                                for key in shown {
                                    state.holds.adjust(key, |hold| hold.is_shown = true);
                                }
                            }
                            Table::MarksOfHolds(marks) => {
                                for (key, mark) in marks {
                                    state.holds.adjust(key, |hold| hold.mark = Some(mark));
                                }
                            }
                            Table::MarksOfLosses(marks) => {
                                for (key, mark) in marks {
                                    state.losses.entry(key).and_modify(|it| it.mark = Some(mark));
                                }
                            }
                            Table::LostWrites(all) => {
                                for (key, bytes) in all {
                                    state
                                        .losses
                                        .entry(key)
                                        .and_modify(|it| it.written = Some(bytes));
                                }
                            }
                            Table::Names(names) => state.names = names,
                            Table::Volumes(volumes) => state.volumes = volumes,
                            Table::Events(events) => state.events = events,
                            Table::Usage(usage) => state.usage = usage,
                            Table::Snapshots(snapshots) => state.snapshots = snapshots,
                            Table::Histories(all) => state.snapshots.set_histories(all),
                        }
                    }
                }
                Ok(state)
            }
        }

        deserializer.deserialize_struct("SubtreeState", FIELDS, Fields)
    }
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("it is cut short"))
}
