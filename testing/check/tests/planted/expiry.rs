//! A client that has expired, and carries on.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Absent, Done, Failed, Records, Value};
use baton_check::history::*;
use baton_check::promise::Promise;
use libc::EIO;

use crate::story::*;

const JOB: File = File::Job(ANN, Job::Idle);
const OWNER: Key = Key::JobOwner(ANN, Job::Idle);

/// Ann is frozen from 1 s to 30 s with her lock and her file, and Bob gets the lock at 22 s. The
/// stamps are those of his write and his `fchown`.
fn succeeded() -> (Story, Stamp, Stamp) {
    let mut story = Story::new().and(ANN, 0, Lock(job_lock(ANN)), Done);
    story.does(ANN, 10, Open(JOB));
    story.does(ANN, 10, Open(LOG));
    story.does(BOB, 22_000, Lock(job_lock(ANN)));
    story.does(BOB, 22_010, Open(JOB));
    let write = story.does(BOB, 22_020, Write(JOB, 0..1));
    let chown = story.does(BOB, 22_030, Chown(JOB));
    story.does(BOB, 22_040, Sync(JOB));
    (story.under(Effect::Silent(ANN), 1000, 30_000), write, chown)
}

#[test]
fn a_lock_that_a_revoked_client_could_not_release_lasts_as_long_as_its_lease() {
    let failed = Story::new().and(ANN, 0, Lock(0), Done).and(ANN, 1000, Unlock(0), Failed(EIO));
    let revoked = failed.under(Effect::Revoked(ANN), 500, 8000);
    let refused = |story: &Story, when| story.and(BOB, when, Lock(0), Reply::Taken);
    refused(&revoked, 24_000).is_lawful();
    refused(&revoked, 25_000).breaks(Promise::Locks);
    let outage = |story: &Story| story.under(Effect::Outage, 10_000, 40_000);
    refused(&outage(&revoked), 45_000).is_lawful();
    refused(&outage(&revoked), 69_000).breaks(Promise::Locks);
    let evicted = failed.under(Effect::Evicted(ANN), 500, 600);
    refused(&outage(&evicted), 45_000).breaks(Promise::Locks);
}

#[test]
fn a_read_waits_for_a_revoked_mounts_buffer_until_its_lease_ends_and_no_longer() {
    let reads = |revoked_until, begin, end| {
        let mut story = Story::new();
        let record = story.does(ANN, 900, Append(LOG));
        story.long(BOB, begin, end, Tail(LOG, 0), Reply::Records(vec![record]));
        story.under(Effect::Revoked(ANN), 1000, revoked_until)
    };
    reads(5000, 12_000, 21_000).is_lawful();
    reads(5000, 21_100, 26_000).breaks(Promise::NoHang);
    reads(60_000, 21_100, 26_000).breaks(Promise::NoHang);
}

#[test]
fn a_descriptor_from_before_an_expiry_is_refused_and_a_new_one_works() {
    let (story, ..) = succeeded();
    for change in [Write(JOB, 0..1), Truncate(JOB), Punch(JOB), Chown(JOB), Chmod(JOB)] {
        story.and(ANN, 31_000, change.clone(), Failed(EIO)).is_lawful();
        story.and(ANN, 31_000, change.clone(), Done).breaks(Promise::Leased);
        story.and(ANN, 30_500, Open(JOB), Done).and(ANN, 31_000, change, Done).is_lawful();
    }
}

#[test]
fn a_lock_that_was_let_go_proves_no_expiry() {
    let (story, ..) = succeeded();
    let story = story.and(ANN, 500, Unlock(job_lock(ANN)), Done);
    story.and(ANN, 31_000, Truncate(JOB), Done).is_lawful();
}

#[test]
fn an_eviction_fences_what_was_open_once_the_client_can_have_heard() {
    let story = Story::new().and(ANN, 0, Open(JOB), Done).under(Effect::Evicted(ANN), 100, 200);
    story.and(ANN, 5000, Write(JOB, 0..1), Done).breaks(Promise::Leased);
    let mut early = story.clone();
    let write = early.does(ANN, 300, Write(JOB, 0..1));
    early.and(BOB, 400, Read(JOB, 0), Absent).is_lawful();
    early.and(BOB, 400, Read(JOB, 0), Value(write)).breaks(Promise::Leased);
}

#[test]
fn a_change_that_was_refused_has_no_effect_either() {
    let (story, write, _) = succeeded();
    for change in [Write(JOB, 0..1), Store(JOB)] {
        let mut story = story.clone();
        let late = story.long(ANN, 31_000, 31_001, change, Failed(EIO));
        story.and(CAT, 32_000, Read(JOB, 0), Value(write)).is_lawful();
        story.and(CAT, 32_000, Read(JOB, 0), Value(late)).breaks(Promise::Leased);
    }
    let mut story = story.clone();
    let late = story.long(ANN, 31_000, 31_001, Append(LOG), Failed(EIO));
    story.and(CAT, 32_000, Tail(LOG, 0), Records(vec![])).is_lawful();
    story.and(CAT, 32_000, Tail(LOG, 0), Records(vec![late])).breaks(Promise::Leased);
}

#[test]
fn a_call_in_flight_at_an_expiry_never_lands_on_the_successors_work() {
    let (story, write, chown) = succeeded();
    for reply in [Done, Failed(EIO)] {
        for cut in [Truncate(JOB), TruncatePath(JOB), Punch(JOB)] {
            let mut story = story.clone();
            story.long(ANN, 1500, 30_100, cut, reply.clone());
            story.and(CAT, 31_000, Read(JOB, 0), Value(write)).is_lawful();
            story.and(CAT, 31_000, Read(JOB, 0), Absent).breaks(Promise::Leased);
        }
        let mut story = story.clone();
        let late = story.long(ANN, 1500, 30_100, Chown(JOB), reply);
        story.and(CAT, 31_000, Get(OWNER), Value(chown)).is_lawful();
        story.and(CAT, 31_000, Get(OWNER), Value(late)).breaks(Promise::Leased);
    }
    let afterwards = story.and(ANN, 30_500, TruncatePath(JOB), Done);
    afterwards.and(CAT, 31_000, Read(JOB, 0), Absent).is_lawful();
}

#[test]
fn a_dirty_page_is_due_at_its_sync_and_never_after_an_expiry() {
    let mut story = Story::new().and(ANN, 0, Open(JOB), Done);
    story.does(ANN, 10, Store(JOB));
    story.and(CAT, 100, Read(JOB, 0), Absent).is_lawful();
    story.and(ANN, 20, Sync(JOB), Done).and(CAT, 100, Read(JOB, 0), Absent).breaks(Promise::Fresh);

    let (mut story, write, _) = succeeded();
    let dirty = story.does(ANN, 900, Store(JOB));
    story.and(CAT, 31_000, Read(JOB, 0), Value(write)).is_lawful();
    story.and(CAT, 31_000, Read(JOB, 0), Value(dirty)).breaks(Promise::Leased);
}

#[test]
fn a_store_and_another_clients_write_never_leave_a_mixture() {
    let written = Story::new().and(ANN, 0, Open(JOB), Done).and(BOB, 5000, Write(JOB, 0..1), Done);
    let mixed = written.and(ANN, 4500, Store(JOB), Done);
    mixed.and(CAT, 31_000, Read(JOB, 0), Value(Stamp::GARBAGE)).breaks(Promise::Intact);
}

#[test]
fn an_unsynced_append_does_not_appear_after_the_expiry_though_nobody_overwrote_it() {
    let (mut story, ..) = succeeded();
    let append = story.does(ANN, 900, Append(LOG));
    let appears = story.and(CAT, 31_000, Tail(LOG, 0), Records(vec![append]));
    appears.and(CAT, 21_000, Tail(LOG, 0), Records(vec![])).is_lawful();
    appears.and(CAT, 23_000, Tail(LOG, 0), Records(vec![])).breaks(Promise::Leased);
}

#[test]
fn a_truncate_that_failed_or_whose_client_died_excuses_no_empty_read_for_ever() {
    let emptied_after = |story: &Story, when| {
        let story = story.and(BOB, when, Write(CELLS, 0..1), Done);
        story.and(CAT, when + 100, Read(CELLS, 0), Absent)
    };
    let failed = Story::new().and(ANN, 100, Truncate(CELLS), Failed(libc::ENOSPC));
    emptied_after(&failed.under(Effect::StoreFull, 0, 200), 9000).breaks(Promise::Coherent);

    let mut killed = Story::new().under(Effect::Killed(ANN), 200, 200);
    killed.begin(ANN, 100, Truncate(CELLS));
    emptied_after(&killed, 9000).is_lawful();
    emptied_after(&killed, 25_000).breaks(Promise::Coherent);
}

#[test]
fn syncfs_vouches_for_a_dirty_page() {
    let unseen = |who, sync| {
        let story = Story::new().and(who, 10, Store(JOB), Done).and(who, 20, sync, Done);
        story.and(CAT, 100, Read(JOB, 0), Absent)
    };
    unseen(ANN, SyncAll).breaks(Promise::Fresh);
    unseen(BOB, SyncAll).breaks(Promise::Fresh);
    unseen(BOB, Sync(JOB)).breaks(Promise::Fresh);
}

#[test]
fn an_expiry_makes_stale_only_an_open_file_that_can_be_removed() {
    let fails = |call| {
        let story = Story::new().and(ANN, 31_000, call, Failed(libc::ESTALE));
        story.under(Effect::Silent(ANN), 1000, 31_000)
    };
    fails(Fetch(FrameName(FRAME, 0))).is_lawful();
    for call in [Probe(FrameName(FRAME, 0)), Open(JOB), Read(JOB, 0), Tangle, Claim(1)] {
        fails(call).breaks(Promise::NoFailure);
    }
}

#[test]
fn only_a_path_on_a_mount_that_waited_through_an_expiry_fails_with_enomem() {
    let fails = |who, when, call| {
        let story =
            Story::new().and(who, 0, Open(JOB), Done).and(who, when, call, Failed(libc::ENOMEM));
        story.under(Effect::Silent(who), 1000, 30_000)
    };
    fails(ANN, 30_000, TruncatePath(JOB)).is_lawful();
    fails(ANN, 35_000, TruncatePath(JOB)).breaks(Promise::NoFailure);
    fails(ANN, 30_000, Truncate(JOB)).breaks(Promise::NoFailure);
    fails(CAT, 30_000, TruncatePath(JOB)).breaks(Promise::NoFailure);
}

#[test]
fn a_truncate_by_path_is_old_although_another_call_held_its_path_through_the_expiry() {
    let (mut story, ..) = succeeded();
    story.long(ANN, 1400, 30_050, Chmod(JOB), Failed(EIO));
    story.long(ANN, 1500, 30_100, TruncatePath(JOB), Done);
    assert!(story.and(CAT, 31_000, Read(JOB, 0), Absent).verdict().0.contains(&Promise::Leased));
}

#[test]
fn a_new_change_may_fail_only_while_its_process_holds_a_lock_that_it_has_lost() {
    let fails_lawfully = |unlocked_at, call| {
        let story = succeeded().0.and(ANN, unlocked_at, Unlock(job_lock(ANN)), Done);
        !story.and(ANN, 90_000, call, Failed(EIO)).verdict().0.contains(&Promise::NoFailure)
    };
    let spare = || Stock(Stamp::new(ANN.into(), 1000));
    assert!(fails_lawfully(91_000, spare()));
    assert!(!fails_lawfully(89_000, spare()));
    assert!(!fails_lawfully(91_000, ReadAsset(0)));
}

#[test]
fn of_a_queue_that_a_kill_ends_only_the_first_call_is_late() {
    let queue = |first_begins| {
        let mut story = Story::new().under(Effect::Killed(ANN), 20_000, 20_000);
        story.begin(ANN, first_begins, Write(CELLS, 0..1));
        let copy = story.begin(ANN, 3000, Read(CELLS, 0));
        story.lines.push(Line::By(copy, Means::CopyFileRange));
        story.and(CAT, 30_000, Stat(LOG), stat(0, 0))
    };
    let behind_a_dead_writer =
        |story: Story| story.and(BOB, 0, Open(CELLS), Done).under(Effect::Killed(BOB), 500, 500);
    behind_a_dead_writer(queue(1000)).is_lawful();
    behind_a_dead_writer(queue(3100)).breaks(Promise::NoHang);
    queue(1000).breaks(Promise::NoHang);
}
