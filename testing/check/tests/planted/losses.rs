//! Lost writes, a full store, a lost object, and calls that check their own answers.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Done, Failed, Records, Taken, Value, Wrong};
use baton_check::history::*;
use baton_check::promise::Promise;
use libc::{EIO, ENOSPC};

use crate::story::*;

/// Ann's second write is lost while she is frozen, as Bob finds at 40 s.
fn lost() -> Story {
    let (story, old, _) = overwritten();
    story.under(Effect::Silent(ANN), 150, 30_000).and_reads(BOB, 40_000, old)
}

#[test]
fn no_error_that_was_reported_lets_a_later_sync_hide_the_loss() {
    for first in [SyncAll, Sync(CELLS)] {
        let told = lost().and(ANN, 30_100, first, Failed(EIO));
        for second in [SyncAll, Sync(CELLS)] {
            told.and(ANN, 31_000, second.clone(), Failed(EIO)).is_lawful();
            told.and(ANN, 31_000, second, Done).breaks(Promise::Reported);
        }
        told.and(ANN, 31_000, Sync(LOG), Done).is_lawful();
    }
    lost().and(ANN, 30_100, SyncAll, Done).breaks(Promise::Fresh);
}

#[test]
fn an_fsync_vouches_for_writes_through_other_descriptors() {
    let reopened = lost().and(ANN, 120, Close(CELLS), Done).and(ANN, 30_100, Open(CELLS), Done);
    reopened.and(ANN, 30_200, Sync(CELLS), Failed(EIO)).is_lawful();
    reopened.and(ANN, 30_200, Sync(CELLS), Done).breaks(Promise::Fresh);
}

#[test]
fn a_client_whose_syncs_fail_must_still_show_its_later_writes() {
    let (story, old, _) = overwritten();
    let story = story.under(Effect::Silent(ANN), 150, 30_000);
    let mut story = story.and(ANN, 30_100, SyncAll, Failed(EIO));
    let new = story.writes(ANN, 40_000);
    let story =
        story.and(ANN, 40_100, SyncAll, Failed(EIO)).under(Effect::Killed(ANN), 41_000, 41_000);
    story.and_reads(BOB, 42_000, new).is_lawful();
    story.and_reads(BOB, 42_000, old).breaks(Promise::Coherent);
}

#[test]
fn a_draft_is_published_whole_or_not_at_all() {
    let key = Key::Saved(Publication::Link);
    let mut story = Story::new();
    let saved = story.does(ANN, 0, Put(key));
    story.and(BOB, 10, Get(key), Value(saved)).is_lawful();
    story.and(BOB, 10, Get(key), Value(Stamp::GARBAGE)).breaks(Promise::Reported);
    story.and(ANN, 10, Put(key), Wrong("empty".into())).breaks(Promise::Reported);
}

#[test]
fn only_a_loss_of_its_own_lets_a_rename_fail() {
    let renames = |opened| {
        let story = Story::new().and(ANN, opened, Open(File::Frame(FRAME)), Done);
        story.and(ANN, 50_000, Advance(FRAME, 1), Failed(EIO)).under(
            Effect::Silent(ANN),
            100,
            30_000,
        )
    };
    renames(0).is_lawful();
    renames(40_000).breaks(Promise::NoFailure);
}

#[test]
fn a_full_store_says_so_and_holds_up_no_read_or_removal() {
    let full = |call, end, reply| {
        let mut story = Story::new().under(Effect::ReserveOnly, 0, 20_000);
        story.long(ANN, 100, end, call, reply);
        story
    };
    full(Stock(FRAME), 200, Failed(ENOSPC)).is_lawful();
    full(Stock(FRAME), 200, Failed(EIO)).breaks(Promise::FullStore);
    full(Stock(FRAME), 20_000, Done).breaks(Promise::NoHang);
    for call in [Discard(FRAME), ReadAsset(0)] {
        full(call.clone(), 4000, Done).is_lawful();
        full(call.clone(), 200, Failed(ENOSPC)).breaks(Promise::FullStore);
        full(call, 20_000, Done).breaks(Promise::NoHang);
    }
}

#[test]
fn a_lost_object_is_an_error_for_what_it_held_while_it_is_lost() {
    let answers = |when, call, reply| {
        Story::new().under(Effect::RelicLost, 0, 9000).and(ANN, when, call, reply)
    };
    answers(100, ReadRelic, Failed(EIO)).is_lawful();
    answers(100, ReadRelic, Wrong("empty".into())).breaks(Promise::Contained);
    answers(14_000, ReadRelic, Failed(EIO)).breaks(Promise::Contained);
    answers(100, ReadAsset(0), Failed(EIO)).breaks(Promise::NoFailure);
}

#[test]
fn a_trial_and_a_write_that_must_fail_are_judged_by_their_answers() {
    let answers = |call, reply| Story::new().and(ANN, 0, call, reply);
    answers(Try(Trial::Blocks), Done).is_lawful();
    answers(Try(Trial::Blocks), Wrong("no blocks".into())).breaks(Promise::Intact);
    answers(Misfire(LOG), Taken).is_lawful();
    answers(Misfire(LOG), Done).breaks(Promise::Intact);
}

#[test]
fn an_extreme_load_excuses_no_bystander() {
    let bystander = |call, end| {
        let mut story = Story::new().under(Effect::Harmless, 0, 9000);
        let trial = story.long(ANN, 0, 6000, Try(Trial::Fragments(1000)), Done);
        story.lines.push(Line::Step(trial, at(3000)));
        story.long(ANN, 100, end, call, Done);
        story
    };
    bystander(Sync(CELLS), 4000).is_lawful();
    bystander(Sync(CELLS), 4200).breaks(Promise::Bounded);
    bystander(ReadAsset(0), 6100).breaks(Promise::NoHang);
}

/// Ann unmounts at 35 s. Her process then ends well, or with a report that names these paths.
fn unmounts(story: &Story, report: Option<&[&str]>) -> Story {
    let (mut story, stamp) = (story.clone(), Stamp::new(ANN.into(), Stamp::UNMOUNT));
    story.lines.push(Line::Begin(stamp, 0, at(35_100), SyncAll));
    let named = report.map(|paths| paths.iter().map(|path| path.to_string()).collect());
    story.lines.extend(named.map(|paths| Line::Lacking(stamp, paths)));
    story.lines.push(Line::End(stamp, at(35_200), report.map_or(Done, |_| Failed(EIO))));
    story.under(Effect::Killed(ANN), 35_000, 35_300)
}

#[test]
fn an_unmount_vouches_for_every_file_that_its_mount_does_not_name() {
    let told = lost().and(ANN, 30_100, SyncAll, Failed(EIO));
    unmounts(&told, Some(&["a/cells-shared"])).is_lawful();
    for report in [None, Some(&[][..]), Some(&["a", "a/log-shared"])] {
        unmounts(&told, report).breaks(Promise::Reported);
    }
}

#[test]
fn an_unmount_reports_a_loss_only_after_an_expiry_or_while_the_store_says_no() {
    let reports = |story: &Story| unmounts(story, Some(&["a/cells-shared"]));
    let story = overwritten().0;
    reports(&story).breaks(Promise::NoFailure);
    reports(&story.under(Effect::StoreFull, 30_000, 40_000)).is_lawful();
    reports(&story.under(Effect::StoreFull, 20_000, 30_000)).breaks(Promise::NoFailure);
}

#[test]
fn a_mount_is_heard_out_only_if_it_may_have_expired_since_its_last_syncfs() {
    let frozen = |until| Story::new().under(Effect::Silent(ANN), 100, until);
    assert!(frozen(30_000).may_lack_writes(ANN, 50_000));
    assert!(!frozen(30_000).may_lack_writes(BOB, 50_000));
    assert!(!frozen(3000).may_lack_writes(ANN, 50_000));
    assert!(frozen(30_000).and(ANN, 40_000, SyncAll, Failed(EIO)).may_lack_writes(ANN, 50_000));
    assert!(!frozen(30_000).and(ANN, 40_000, SyncAll, Done).may_lack_writes(ANN, 50_000));
}

#[test]
fn a_mount_may_refuse_to_read_only_what_it_may_have_lost() {
    let refused = |story: Story, who, call| story.and(who, 50_000, call, Failed(EIO));
    refused(lost(), ANN, Read(CELLS, 0)).is_lawful();
    refused(lost(), ANN, Tail(LOG, 0)).breaks(Promise::NoFailure);
    refused(lost(), BOB, Read(CELLS, 0)).breaks(Promise::NoFailure);
    let stored = overwritten().0.under(Effect::Silent(ANN), 150, 30_000);
    for sync in [SyncAll, Sync(CELLS)] {
        let synced = stored.and(ANN, 45_000, sync, Done);
        refused(synced, ANN, Read(CELLS, 0)).breaks(Promise::NoFailure);
    }
}

#[test]
fn the_sync_of_an_appender_vouches_for_all_but_what_was_lost_before_its_open() {
    let appends = |opened| {
        let mut story = Story::new().and(ANN, 0, Open(LOG), Done).and(ANN, 100, Append(LOG), Done);
        story = story.under(Effect::Silent(ANN), 150, 30_000);
        if opened {
            story.does(ANN, 40_000, Open(LOG));
        }
        story.and(ANN, 41_000, Sync(LOG), Done).and(BOB, 42_000, Tail(LOG, 0), Records(vec![]))
    };
    appends(true).is_lawful();
    appends(true).and(ANN, 50_000, Tail(LOG, 0), Failed(EIO)).is_lawful();
    assert!(appends(false).verdict().0.contains(&Promise::Fresh));
}
