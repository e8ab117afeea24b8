//! What every phase of a log works with: its setup, the keepers, and the way to the store.

use baton_log::{Event, Output, Tag};
use baton_protocol::store::StoreOp;

use super::setup::{Listed, Setup};
use crate::index::Index;
use crate::message::{Caller, KeeperName, Subject};
use crate::notes::Notes;

pub const WENT_BACK: &str = "the store has gone back: it has had a later state of this log. Put the \
    newest store back, or try `baton keepers repair`. To give up all that is newer, run `baton adopt`";
pub(super) const MISSING: &str = "it is missing";
pub const FOREIGN: &str = "most keepers belong to another file system, which has replaced this one";

pub(super) struct Context {
    pub setup: Setup,
    /// In the order of their names.
    pub listed: Vec<Listed>,
    pub notes: Notes,
    tags: u64,
}

impl Context {
    pub fn new(setup: Setup) -> Context {
        let Setup { file_system, shard, nonce, limits, .. } = setup;
        let caller = Caller { file_system, subject: Subject::Log(shard), nonce };
        let notes = Notes::new(caller, limits.late, limits.repeat);
        Context { setup, listed: Vec::new(), notes, tags: 0 }
    }

    pub fn store(&mut self, op: StoreOp, out: &mut Vec<Output>) -> Tag {
        self.tags += 1;
        out.push(Output::Store { tag: Tag(self.tags), op });
        Tag(self.tags)
    }

    pub fn get_index(&mut self, out: &mut Vec<Output>) -> Tag {
        self.store(StoreOp::Get { key: Index::key(self.setup.shard) }, out)
    }

    pub fn damaged_index(&self, why: impl ToString) -> Event {
        Event::Damaged { key: Index::key(self.setup.shard), why: why.to_string() }
    }

    pub fn listed_names(&self) -> impl Iterator<Item = KeeperName> {
        self.listed.iter().map(|it| it.name.clone())
    }

    /// Keepers that are only listed get notes too, so that they have caught up when the index names them.
    pub fn talk_to(&mut self, indexed: &[KeeperName]) {
        let names = Vec::from_iter(self.listed_names().chain(indexed.iter().cloned()));
        self.notes.talk_to(&names);
    }
}
