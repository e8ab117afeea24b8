//! Real programs, which check themselves.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Absent, Complaint, Done, Records, Taken, Wrong};
use baton_check::history::*;
use baton_check::promise::Promise;

use crate::story::*;

const DATABASE: Program = Program::Wal(ANN);
const COUNTER: Program = Program::Counter(ANN);

fn complains(story: &Story, when: u64, call: Call) -> Story {
    story.and(ANN, when, call, Complaint("Input/output error (os error 5)".into()))
}

#[test]
fn a_commit_that_was_acknowledged_is_there_whatever_happens() {
    for program in [Program::Rollback, DATABASE, COUNTER] {
        let mut story = Story::new();
        let acknowledged = story.does(ANN, 0, Commit(program));
        let unanswered = story.long(ANN, 10, 11, KilledCommit(program), Absent);
        let story = story.under(Effect::Silent(ANN), 50, 30_000).under(Effect::StoreFull, 50, 900);
        let lists =
            |records: &[Stamp]| story.and(BOB, 500, Verify(program), Records(records.into()));
        lists(&[acknowledged]).is_lawful();
        lists(&[acknowledged, unanswered]).is_lawful();
        lists(&[unanswered]).breaks(Promise::Programs);
        lists(&[acknowledged, FRAME]).breaks(Promise::Programs);
    }
}

#[test]
fn a_program_fails_only_while_the_store_says_no_or_if_it_began_before_an_expiry() {
    for call in [Start(DATABASE), Commit(DATABASE), Verify(DATABASE), Run(Tool::Git)] {
        let story = complains(&Story::new().and(ANN, 50_000, Start(DATABASE), Done), 51_000, call);
        story.breaks(Promise::Programs);
        story.under(Effect::Outage, 50_500, 51_000).breaks(Promise::Programs);
        story.under(Effect::StoreFull, 50_500, 51_000).is_lawful();
        story.under(Effect::Evicted(ANN), 50_500, 51_000).is_lawful();
        story.under(Effect::StoreFull, 0, 40_000).breaks(Promise::Programs);
        story.under(Effect::Silent(ANN), 0, 40_000).breaks(Promise::Programs);
    }
    let old =
        Story::new().and(ANN, 0, Start(DATABASE), Done).under(Effect::Silent(ANN), 10, 40_000);
    complains(&old, 51_000, Commit(DATABASE)).is_lawful();
}

#[test]
fn a_database_is_locked_only_while_another_process_uses_it() {
    let locked = |when| Story::new().and(ANN, when, Commit(Program::Rollback), Taken);
    locked(100).and(BOB, 100, Commit(Program::Rollback), Done).is_lawful();
    locked(100).and(BOB, 50, Commit(Program::Rollback), Done).breaks(Promise::Programs);
    locked(100).and(BOB, 100, Commit(Program::Wal(BOB)), Done).breaks(Promise::Programs);
    let behind_the_dead = |when| {
        let mut story = locked(when).under(Effect::Killed(BOB), 100, 100);
        story.begin(BOB, 50, Commit(Program::Rollback));
        story
    };
    behind_the_dead(24_000).is_lawful();
    behind_the_dead(24_200).breaks(Promise::Programs);
}

#[test]
fn a_counters_sync_may_report_a_loss_until_one_has_succeeded() {
    let story = Story::new().under(Effect::Silent(ANN), 10, 40_000);
    let story = story.and(ANN, 50_000, Start(COUNTER), Done);
    complains(&story, 52_000, Commit(COUNTER)).is_lawful();
    let mended = story.and(ANN, 51_000, Commit(COUNTER), Done);
    complains(&mended, 52_000, Commit(COUNTER)).breaks(Promise::Programs);
    story
        .and(ANN, 52_000, Commit(COUNTER), Complaint("signal: 7".into()))
        .breaks(Promise::Programs);
}

#[test]
fn nothing_excuses_a_mapping_that_goes_back() {
    let story =
        Story::new().and(ANN, 0, Start(COUNTER), Done).under(Effect::Silent(ANN), 10, 40_000);
    story.and(ANN, 40_000, Commit(COUNTER), Complaint("signal: 7".into())).is_lawful();
    story.and(ANN, 40_000, Commit(COUNTER), Wrong("it went back".into())).breaks(Promise::Programs);
}
