//! Snapshots that lack something, hold too much, are torn or change.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Absent, Count, Done, Failed, Names, Records, Value};
use baton_check::history::*;
use baton_check::load::tree::shots;
use baton_check::promise::Promise::{NoFailure, Snapshots as Kept};

use crate::story::*;

const OTHER: File = File::Cells(1, None);

impl Story {
    fn commands(&self, deletes: bool, begin: u64, end: u64, error: Option<&str>) -> Story {
        let (mut story, error) = (self.clone(), error.map(String::from));
        let (begin, end) = (at(begin), at(end));
        story.lines.push(Line::Snapshot(SnapshotCommand {
            snapshot: 1,
            deletes,
            begin,
            end,
            error,
        }));
        story
    }

    /// A snapshot is taken from 200 to 300.
    fn snapped(&self) -> Story {
        self.commands(false, 200, 300, None)
    }

    fn shows(&self, call: Call, reply: Reply) -> Story {
        self.and(BOB, 400 + self.lines.len() as u64, At(1, call.into()), reply)
    }

    fn shows_cell(&self, file: File, value: Stamp) -> Story {
        self.shows(Read(file, 0), Value(value))
    }

    fn shows_names(&self, hops: &[u8]) -> Story {
        shots().fold(self.clone(), |story, shot| {
            let names = hops.iter().map(|&hop| FrameName(FRAME, hop));
            story.shows(List(shot), Names(names.filter(|name| name.shot() == shot).collect()))
        })
    }
}

#[test]
fn a_snapshot_holds_what_was_synced_or_closed_before_it() {
    let (story, old, new) = overwritten();
    for end in [Sync(CELLS), SyncAll, Close(CELLS)] {
        let before = story.and(ANN, 150, end.clone(), Done).snapped();
        before.shows_cell(CELLS, new).is_lawful();
        before.shows_cell(CELLS, old).breaks(Kept);
        story.and(ANN, 250, end, Done).snapped().shows_cell(CELLS, old).is_lawful();
    }
    story.snapped().shows(Read(CELLS, 0), Absent).breaks(Kept);
}

#[test]
fn a_snapshot_may_lack_what_a_silent_client_had_closed_but_not_what_it_had_synced() {
    let (story, old, _) = overwritten();
    let story = story.under(Effect::Silent(ANN), 160, 350).snapped().shows_cell(CELLS, old);
    story.and(ANN, 150, Close(CELLS), Done).is_lawful();
    story.and(ANN, 150, Sync(CELLS), Done).breaks(Kept);
}

#[test]
fn a_snapshot_holds_nothing_that_came_later_or_never() {
    let mut story = Story::new().snapped();
    let [during, later] = [250, 350].map(|when| story.writes(ANN, when));
    story.shows_cell(CELLS, during).is_lawful();
    story.shows_cell(CELLS, later).breaks(Kept);
    story.shows_cell(OTHER, during).breaks(Kept);
    story.shows_cell(CELLS, Stamp::GARBAGE).breaks(Kept);
}

#[test]
fn a_snapshot_has_no_effect_without_its_synced_cause() {
    let mut story = Story::new().snapped();
    story.writes(ANN, 210);
    let effect = story.does(CAT, 250, Write(OTHER, 0..1));
    let lacks_cause = |story: &Story| story.shows(Read(CELLS, 0), Absent);
    for torn in [
        lacks_cause(&story).shows_cell(OTHER, effect),
        lacks_cause(&story.shows_cell(OTHER, effect)),
    ] {
        torn.and(ANN, 260, Sync(CELLS), Done).is_lawful();
        torn.and(ANN, 220, Sync(CELLS), Done).breaks(Kept);
    }
}

#[test]
fn a_snapshot_never_changes() {
    let (story, old, new) = overwritten();
    let story = story.snapped().shows_cell(CELLS, old).shows(Stat(CELLS), stat(512, 7));
    story.shows_cell(CELLS, old).is_lawful();
    story.shows_cell(CELLS, new).breaks(Kept);
    story.shows(Stat(CELLS), stat(512, 8)).breaks(Kept);
    story.shows(Stat(CELLS), Failed(libc::ENOENT)).breaks(NoFailure);

    let deleted = story.commands(true, 390, 900, None);
    deleted.shows(Stat(CELLS), Failed(libc::ENOENT)).is_lawful();
    deleted.shows(Read(CELLS, 0), Absent).breaks(Kept);
    deleted.shows_cell(CELLS, new).breaks(Kept);
}

#[test]
fn a_snapshots_log_is_the_beginning_of_the_live_one() {
    let mut story = Story::new().snapped();
    let [one, two, three] = [10, 20, 30].map(|when| story.does(ANN, when, Append(LOG)));
    let story = story.and(ANN, 25, Sync(LOG), Done);
    let story = story.and(CAT, 900, Tail(LOG, 0), Records(vec![one, two, three]));
    let shows = |records: &[Stamp]| story.shows(Tail(LOG, 0), Records(records.into()));
    shows(&[one, two]).shows(Stat(LOG), stat(128, 1)).is_lawful();
    shows(&[one, two]).shows(Stat(LOG), stat(192, 1)).breaks(Kept);
    shows(&[one]).breaks(Kept);
    shows(&[one, three]).breaks(Kept);
}

#[test]
fn a_snapshot_has_all_of_a_rename_or_none() {
    let (mut story, file) = (Story::new().snapped(), File::Frame(FRAME));
    for (when, call) in [(0, Open(file)), (10, Fill(FRAME)), (20, Close(file))] {
        story.does(ANN, when, call);
    }
    let during = story.and(ANN, 250, Advance(FRAME, 1), Done);
    during.shows_names(&[0]).is_lawful();
    during.shows_names(&[1]).is_lawful();
    during.shows_names(&[0, 1]).breaks(Kept);
    during.shows_names(&[]).breaks(Kept);
    story.and(ANN, 100, Advance(FRAME, 1), Done).shows_names(&[0]).breaks(Kept);
    story.and(ANN, 350, Advance(FRAME, 1), Done).shows_names(&[1]).breaks(Kept);
    story.shows(Census, Count(2)).is_lawful();
    story.shows(Census, Count(1)).breaks(Kept);

    let fetches = |reply| story.shows(Fetch(FrameName(FRAME, 0)), reply);
    fetches(Reply::Frame { intact: true, whole: true, backdated: false }).is_lawful();
    fetches(Reply::Frame { intact: true, whole: false, backdated: false }).breaks(Kept);
    fetches(Absent).breaks(Kept);
}

#[test]
fn a_snapshot_is_listed_from_its_creation_until_its_deletion() {
    let story = Story::new().snapped().commands(true, 500, 600, None);
    for (when, is_there) in [(100, false), (400, true), (700, false)] {
        let lists = |it: bool| Records(Vec::from_iter(it.then_some(Stamp(1))));
        story.and(ANN, when, Snapshots, lists(is_there)).is_lawful();
        story.and(ANN, when, Snapshots, lists(!is_there)).breaks(Kept);
    }
}

#[test]
fn only_a_fault_may_delay_or_fail_a_snapshot() {
    let story = Story::new().and(ANN, 0, SyncAll, Done);
    for story in [story.commands(false, 0, 5000, None), story.commands(false, 0, 9, Some("no"))] {
        story.breaks(Kept);
        story.under(Effect::Takeover, 5, 6).is_lawful();
    }
}
