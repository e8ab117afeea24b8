//! The judge must be able to fail. For every promise, a history that breaks it is condemned, and its
//! nearest lawful neighbour is not. Times are in milliseconds.

mod expiry;
mod fast_names;
mod losses;
mod programs;
mod refusals;
mod snapshots;
mod story;

use baton_check::history::Call::*;
use baton_check::history::Reply::{Absent, Done, Failed, Records, Taken, Value};
use baton_check::history::*;
use baton_check::judge::OpenBug;
use baton_check::load::CROWD;
use baton_check::load::tree::SLOTS;
use baton_check::promise::Promise;
use story::*;

#[test]
fn a_synced_write_survives_a_crash() {
    for sync in [Sync(CELLS), SyncAll] {
        let (story, old, new) = overwritten();
        let story = story.and(ANN, 110, sync, Done).under(Effect::Killed(ANN), 200, 200);
        story.and_reads(BOB, 300, new).is_lawful();
        story.and_reads(BOB, 300, old).breaks(Promise::Durable);
        story.and(BOB, 300, Read(CELLS, 0), Absent).breaks(Promise::Durable);
    }
}

#[test]
fn a_synced_append_survives_a_crash() {
    let mut story = Story::new();
    let record = story.does(ANN, 0, Append(LOG));
    let story = story.and(ANN, 10, Sync(LOG), Done).under(Effect::Takeover, 20, 30);
    story.and(BOB, 50, Tail(LOG, 0), Records(vec![record])).is_lawful();
    story.and(BOB, 50, Tail(LOG, 0), Records(vec![])).breaks(Promise::Durable);
}

#[test]
fn a_read_after_an_fsync_is_fresh_even_on_a_frozen_client() {
    let (story, old, _) = overwritten();
    let story = story.and(ANN, 110, Sync(CELLS), Done).under(Effect::Silent(BOB), 50, 9000);
    story.and_reads(BOB, 100, old).is_lawful();
    story.and_reads(BOB, 120, old).breaks(Promise::Fresh);
}

#[test]
fn readers_agree_on_the_order_of_racing_writes() {
    let mut story = Story::new();
    let [one, other] = [ANN, BOB].map(|who| story.long(who, 0, 100, Write(CELLS, 0..1), Done));
    let story = story.and_reads(CAT, 10, one).and_reads(CAT, 20, other);
    story.and_reads(CAT, 30, other).is_lawful();
    story.and_reads(CAT, 30, one).breaks(Promise::Fresh);
}

#[test]
fn not_even_the_writers_own_mount_sees_a_write_ahead_of_the_rest() {
    let (mut story, _, old) = overwritten();
    let new = story.long(BOB, 200, 300, Write(CELLS, 0..1), Done);
    let story = story.and_reads(BOB, 210, new);
    story.and_reads(CAT, 220, new).is_lawful();
    assert!(story.and_reads(CAT, 220, old).verdict().0.contains(&Promise::Coherent));
}

#[test]
fn not_even_a_rename_of_a_contested_directory_may_find_it_stale() {
    let moved = Story::new().and(BOB, 0, Tangle, Done);
    moved.and(ANN, 100, Tangle, Absent).is_lawful();
    for who in [ANN, BOB, CAT] {
        moved.and(who, 100, Tangle, Failed(libc::ESTALE)).breaks(Promise::NoFailure);
    }
}

#[test]
fn a_loss_is_reported_until_it_is_mended_even_if_its_handle_was_closed() {
    let story = Story::new().and(ANN, 0, Open(CELLS), Done).and(ANN, 10, Close(CELLS), Done);
    let reopen_and_fail = |story: &Story, when| {
        story.and(ANN, when, Open(CELLS), Done).and(ANN, when + 10, Sync(CELLS), Failed(libc::EIO))
    };
    reopen_and_fail(&story, 40_000).breaks(Promise::NoFailure);
    let told = reopen_and_fail(&story.under(Effect::Silent(ANN), 100, 30_000), 40_000);
    reopen_and_fail(&told, 50_000).is_lawful();
    for mend in [Truncate(CELLS), Write(CELLS, 0..SLOTS), Sync(CELLS)] {
        reopen_and_fail(&told.and(ANN, 45_000, mend, Done), 50_000).breaks(Promise::NoFailure);
    }
    let syncs = told.and(ANN, 50_000, SyncAll, Failed(libc::EIO));
    syncs.and(ANN, 60_000, SyncAll, Failed(libc::EIO)).is_lawful();
    let mended = syncs.and(ANN, 55_000, SyncAll, Done);
    mended.and(ANN, 60_000, SyncAll, Failed(libc::EIO)).breaks(Promise::NoFailure);
}

#[test]
fn a_synchronous_write_vouches_as_fsync_does_and_may_report_an_earlier_loss() {
    let synchronous = |story: &Story, when, reply: Reply| {
        let mut story = story.and(ANN, when, Open(CELLS), Done);
        let write = story.begin(ANN, when + 10, Write(CELLS, 0..1));
        let sync = story.begin(ANN, when + 11, Sync(CELLS));
        story.lines.push(Line::Implies(write, sync));
        story.lines.extend([write, sync].map(|call| Line::End(call, at(when + 20), reply.clone())));
        (story, write)
    };
    let (story, write) = synchronous(&Story::new(), 0, Done);
    let story = story.under(Effect::Killed(ANN), 50, 50);
    story.and_reads(BOB, 100, write).is_lawful();
    story.and(BOB, 100, Read(CELLS, 0), Absent).breaks(Promise::Durable);

    let evicted = Story::new().and(ANN, 0, Open(CELLS), Done).under(Effect::Evicted(ANN), 100, 200);
    synchronous(&evicted, 9000, Failed(libc::EIO)).0.is_lawful();
    let mended = evicted.and(ANN, 7000, Open(CELLS), Done).and(ANN, 8000, Sync(CELLS), Done);
    synchronous(&mended, 9000, Failed(libc::EIO)).0.breaks(Promise::NoFailure);
}

#[test]
fn an_unsynced_write_is_seen_unless_its_own_client_is_in_trouble() {
    let (story, old, new) = overwritten();
    let stale = story.and_reads(BOB, 200, old);
    stale.breaks(Promise::Coherent);
    stale.under(Effect::Takeover, 150, 900).breaks(Promise::Coherent);
    stale.under(Effect::Silent(CAT), 150, 900).breaks(Promise::Coherent);
    let excused = stale.under(Effect::Silent(ANN), 150, 900);
    excused.and_reads(ANN, 160, new).and_reads(BOB, 1000, new).is_lawful();
    excused.and_reads(CAT, 160, new).breaks(Promise::Fresh);
}

#[test]
fn an_expired_writers_bytes_never_land_on_its_successors() {
    let (story, _, late) = overwritten();
    let mut story = story.under(Effect::Silent(ANN), 150, 30_000);
    let next = story.writes(BOB, 25_000);
    story.does(BOB, 25_010, Sync(CELLS));
    story.and_reads(CAT, 31_000, next).is_lawful();
    story.and_reads(CAT, 31_000, late).breaks(Promise::Leased);
}

#[test]
fn size_and_mtime_only_rise() {
    let mut story = Story::new().and(BOB, 0, Stat(CELLS), stat(512, 7));
    story.and(CAT, 10, Stat(CELLS), stat(512, 7)).is_lawful();
    story.and(CAT, 10, Stat(CELLS), stat(0, 7)).breaks(Promise::Monotonic);
    story.and(CAT, 10, Stat(CELLS), stat(512, 6)).breaks(Promise::Monotonic);
    story.writes(ANN, 20);
    story.does(ANN, 30, Sync(CELLS));
    story.and(CAT, 40, Stat(CELLS), stat(512, 8)).is_lawful();
    story.and(CAT, 40, Stat(CELLS), stat(512, 7)).breaks(Promise::Monotonic);
    story.and(CAT, 40, Stat(LOG), stat(64, 7)).breaks(Promise::Monotonic);
}

#[test]
fn a_truncate_lowers_only_a_size_that_was_seen_before_it_ended_and_no_mtime() {
    const CUT: File = File::Cut(0);
    let seen = Story::new().and(BOB, 20, Stat(CUT), stat(512, 7));
    let cut = |begin, end, now| {
        let mut story = seen.and(CAT, 40, Stat(CUT), now);
        story.long(ANN, begin, end, Truncate(CUT), Done);
        story
    };
    for (begin, end) in [(10, 20), (25, 30), (40, 50)] {
        cut(begin, end, stat(0, 8)).is_lawful();
        cut(begin, end, stat(0, 6)).breaks(Promise::Monotonic);
    }
    cut(10, 15, stat(0, 8)).breaks(Promise::Monotonic);
    cut(45, 50, stat(0, 8)).breaks(Promise::Monotonic);

    let refused = Story::new().and(ANN, 10, Truncate(CUT), Failed(libc::ENOSPC));
    let made_after = |when| {
        let story = refused.under(Effect::StoreFull, 0, 5000);
        story.and(BOB, when, Stat(CUT), stat(512, 7)).and(CAT, 20_000, Stat(CUT), stat(0, 8))
    };
    made_after(8900).is_lawful();
    made_after(9100).breaks(Promise::Monotonic);
}

#[test]
fn a_flush_past_its_grant_is_refused() {
    Story::new().and(ANN, 0, Overrun(0), Taken).is_lawful();
    Story::new().and(ANN, 0, Overrun(0), Done).breaks(Promise::Granted);
}

#[test]
fn a_sync_keeps_its_bound() {
    let takes = |millis: u64| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done);
        story.long(ANN, 100, 100 + millis, Sync(CELLS), Done);
        story
    };
    takes(3900).under(Effect::Takeover, 100, 60_000).is_lawful();
    takes(4100).under(Effect::Takeover, 100, 60_000).breaks(Promise::Bounded);
    takes(33_900).under(Effect::Outage, 100, 30_100).is_lawful();
    takes(34_100).under(Effect::Outage, 100, 30_100).breaks(Promise::Bounded);
    takes(23_900).under(Effect::Killed(BOB), 100, 100).is_lawful();
    takes(24_100).under(Effect::Killed(BOB), 100, 100).breaks(Promise::Bounded);
    takes(4100).under(Effect::Killed(CAT), 100, 100).breaks(Promise::Bounded);
}

#[test]
fn only_a_path_on_a_mount_waits_its_turn_behind_a_rename() {
    let behind_rename = |who, rename_ends, call, ends| {
        let mut story = Story::new();
        story.long(who, 0, rename_ends, Tangle, Done);
        story.long(who, 10, ends, call, Done);
        story
    };
    behind_rename(ANN, 3900, Tangle, 7800).is_lawful();
    behind_rename(ANN, 3900, ReadAsset(0), 7800).is_lawful();
    behind_rename(ANN, 3900, Tangle, 8000).breaks(Promise::Prompt);
    behind_rename(ANN, 6100, Tangle, 6200).breaks(Promise::NoHang);
    behind_rename(ANN, 3900, Tangle, 10_000).breaks(Promise::NoHang);
    behind_rename(ANN, 3900, ReadAsset(0), 8000).breaks(Promise::NoHang);
    behind_rename(ANN, 400, ReadAsset(0), 4300).breaks(Promise::NoHang);
    behind_rename(ANN, 3000, Sync(CELLS), 4100).breaks(Promise::Bounded);
    behind_rename(CAT, 3000, ReadAsset(0), 4100).breaks(Promise::NoHang);
}

#[test]
fn it_is_the_steps_of_calls_that_wait_for_each_other() {
    let two = |calls: [(&[u64], u64); 2]| {
        let mut story = Story::new();
        for (steps, end) in calls {
            let call = story.long(ANN, 0, end, Tangle, Done);
            story.lines.extend(steps.iter().map(|&when| Line::Step(call, at(when))));
        }
        story
    };
    two([(&[3900], 4400), (&[], 4300)]).is_lawful();
    // Neither steps that were quick, nor one that ended later, nor the call's own excuse anything.
    two([(&[400, 800], 1200), (&[], 4300)]).breaks(Promise::Prompt);
    two([(&[4200], 4400), (&[], 4300)]).breaks(Promise::Prompt);
    two([(&[4200], 4400), (&[], 100)]).breaks(Promise::Prompt);
}

#[test]
fn a_path_waits_only_for_a_directory_that_it_passes_or_a_rename_for_a_rename() {
    let behind = |change: &Call, call| {
        let mut story = filled_frame();
        story.long(ANN, 100, 4000, change.clone(), Done);
        let reply = if call == Roll { Reply::Count(CROWD) } else { Done };
        story.long(ANN, 110, 7900, call, reply);
        story
    };
    let in_crowd = Jostle(Stamp(1), true);
    behind(&in_crowd, Roll).is_lawful();
    behind(&in_crowd, Jostle(Stamp(2), true)).is_lawful();
    behind(&in_crowd, ReadAsset(1)).breaks(Promise::NoHang);
    behind(&in_crowd, Tangle).breaks(Promise::NoHang);

    let in_a = Put(Key::Link(0));
    behind(&in_a, ReadAsset(0)).is_lawful();
    behind(&in_a, ReadAsset(4)).is_lawful();
    behind(&in_a, ReadAsset(1)).breaks(Promise::NoHang);
    behind(&Put(Key::Link(4)), ReadAsset(0)).breaks(Promise::NoHang);

    // These share no directory, but both are renames between directories.
    behind(&Put(Key::Link(5)), Tangle).is_lawful();
    behind(&Tangle, in_crowd).breaks(Promise::NoHang);
    // A race for a name that has no steps did not rename.
    behind(&Claim(0), Tangle).breaks(Promise::NoHang);

    let mut story = Story::new();
    story.long(ANN, 100, 4000, in_a, Done);
    let read = story.long(ANN, 110, 7900, Read(CELLS, 0), Absent);
    story.is_lawful();
    story.lines.push(Line::Pathless(read));
    story.breaks(Promise::NoHang);
}

#[test]
fn a_stream_of_changes_that_overtake_a_read_does_not_excuse_it() {
    let behind_changes_of = |millis| {
        let mut story = Story::new();
        story.long(ANN, 0, 7800, ReadAsset(0), Done);
        for begin in [1000, 4000] {
            story.long(ANN, begin, begin + millis, Tangle, Done);
        }
        story
    };
    behind_changes_of(600).breaks(Promise::NoHang);
    behind_changes_of(2500).is_lawful();
}

#[test]
fn a_client_without_the_store_works_on_and_holds_nobody_up() {
    let detour = |story: &Story| story.under(Effect::Detour, 50, 30_000);
    let takes = |who, call, millis: u64| {
        let mut story = Story::new().and(ANN, 0, Open(CELLS), Done);
        story.long(who, 100, 100 + millis, call, Done);
        detour(&story)
    };
    takes(ANN, Sync(CELLS), 3900).is_lawful();
    takes(ANN, Sync(CELLS), 4100).breaks(Promise::Bounded);
    takes(BOB, Open(CELLS), 4100).breaks(Promise::NoHang);
    let (story, old, _) = overwritten();
    detour(&story).and_reads(BOB, 200, old).breaks(Promise::Coherent);
    detour(&story).and(ANN, 29_000, Sync(CELLS), Failed(libc::EIO)).breaks(Promise::NoFailure);
}

#[test]
fn each_change_within_a_call_has_its_own_bound() {
    let renames_at = |when| {
        let mut story = Story::new();
        let put = story.long(CAT, 0, 7000, Put(Key::Link(0)), Done);
        story.lines.push(Line::Step(put, at(when)));
        story
    };
    renames_at(3500).is_lawful();
    renames_at(900).breaks(Promise::NoHang);
    renames_at(6100).breaks(Promise::NoHang);
}

#[test]
fn a_call_that_never_returns_is_late_unless_its_client_died() {
    let mut story = Story::new().and(BOB, 60_000, ReadAsset(0), Done);
    story.begin(ANN, 0, Stat(CELLS));
    story.breaks(Promise::NoHang);
    story.under(Effect::Killed(ANN), 1000, 1000).is_lawful();
    story.under(Effect::Killed(ANN), 9000, 9000).breaks(Promise::NoHang);
}

#[test]
fn appends_land_once_and_in_order() {
    let mut story = Story::new();
    story.does(ANN, 0, Open(LOG));
    let [a, b] = [10, 20].map(|when| story.does(ANN, when, Append(LOG)));
    let story = story.under(Effect::Killed(ANN), 50, 50);
    let holds = |records: &[Stamp]| story.and(BOB, 100, Tail(LOG, 0), Records(records.into()));
    for lawful in [&[a, b][..], &[a], &[]] {
        holds(lawful).is_lawful();
    }
    for wrong in [&[a, b, b][..], &[b, a], &[b]] {
        holds(wrong).breaks(Promise::ExactlyOnce);
    }
    holds(&[a, Stamp::GARBAGE]).breaks(Promise::Intact);
    holds(&[a, b]).and(CAT, 200, Stat(LOG), stat(64, 0)).breaks(Promise::Fresh);
    holds(&[a]).and(CAT, 200, Tail(LOG, 0), Records(vec![b])).breaks(Promise::ExactlyOnce);
}

#[test]
fn a_late_flush_undoes_neither_truncate_nor_utimensat() {
    let (story, _, new) = overwritten();
    let story = story.and(BOB, 200, Truncate(CELLS), Done);
    story.and(CAT, 300, Read(CELLS, 0), Absent).is_lawful();
    story.and_reads(CAT, 300, new).breaks(Promise::ExactlyOnce);

    let story = filled_frame().and(ANN, 20, Backdate(FRAME), Done);
    story.and(BOB, 30, Fetch(FrameName(FRAME, 0)), frame(true, true)).breaks(Promise::ExactlyOnce);
}

fn filled_frame() -> Story {
    Story::new().and(ANN, 0, Open(File::Frame(FRAME)), Done).and(ANN, 10, Fill(FRAME), Done)
}

fn frame(intact: bool, whole: bool) -> Reply {
    Reply::Frame { intact, whole, backdated: false }
}

#[test]
fn bytes_come_from_earlier_writes() {
    let (story, _, new) = overwritten();
    story.and_reads(BOB, 50, new).breaks(Promise::Intact);
    story.and_reads(BOB, 100, Stamp::GARBAGE).breaks(Promise::Intact);
    story.and(BOB, 0, ReadAsset(0), Value(Stamp::GARBAGE)).breaks(Promise::Intact);
    let fetched = |reply| filled_frame().and(BOB, 20, Fetch(FrameName(FRAME, 0)), reply);
    fetched(frame(true, true)).is_lawful();
    fetched(frame(true, false)).breaks(Promise::Coherent);
    fetched(frame(false, false)).breaks(Promise::Intact);
}

#[test]
fn a_rename_is_atomic() {
    let mut story = filled_frame();
    story.long(ANN, 100, 200, Advance(FRAME, 1), Done);
    let [old, new] = [0, 1].map(|hop| Probe(FrameName(FRAME, hop)));
    let sees = |first: &Call, then: &Call, reply: Reply| {
        story.and(BOB, 120, first.clone(), reply.clone()).and(CAT, 140, then.clone(), reply)
    };
    sees(&old, &new, Done).is_lawful();
    sees(&new, &old, Done).breaks(Promise::Names);
    sees(&new, &old, Absent).is_lawful();
    sees(&old, &new, Absent).breaks(Promise::Names);
    story.and(BOB, 300, old, Done).breaks(Promise::Names);
    story.and(BOB, 300, new, Absent).breaks(Promise::Names);
}

#[test]
fn a_listing_misses_doubles_and_invents_nothing() {
    let name = FrameName(FRAME, 0);
    let lists = |names: &[FrameName]| {
        filled_frame().and(BOB, 50, List(name.shot()), Reply::Names(names.into()))
    };
    lists(&[name]).is_lawful();
    for wrong in [&[][..], &[name, name], &[name, FrameName(Stamp(5), 0)]] {
        lists(wrong).breaks(Promise::Names);
    }
    Story::new().and(ANN, 0, Census, Reply::Count(0)).breaks(Promise::Names);
}

#[test]
fn a_published_name_is_never_missing_or_old() {
    let (mut story, key) = (Story::new(), Key::Published(0));
    let [old, new] = [0, 10].map(|when| story.does(ANN, when, Put(key)));
    story.and(BOB, 20, Get(key), Value(new)).is_lawful();
    story.and(BOB, 20, Get(key), Value(old)).breaks(Promise::Coherent);
    story.and(BOB, 10, Get(key), Absent).breaks(Promise::Coherent);
}

#[test]
fn a_race_for_a_name_has_one_winner() {
    let race =
        |first, second| Story::new().and(ANN, 0, Claim(1), first).and(BOB, 0, Claim(1), second);
    race(Done, Taken).is_lawful();
    race(Done, Done).breaks(Promise::Names);
    race(Taken, Taken).breaks(Promise::ExactlyOnce);
}

#[test]
fn a_lock_has_one_holder_until_its_lease_ends() {
    let story = Story::new().and(ANN, 0, Lock(0), Done).and(BOB, 25_000, Lock(0), Done);
    story.and(ANN, 100, Unlock(0), Done).is_lawful();
    story.breaks(Promise::Locks);
    story.under(Effect::Silent(ANN), 100, 30_000).is_lawful();
    story.under(Effect::Silent(ANN), 100, 3000).breaks(Promise::Locks);
    story.under(Effect::Outage, 100, 24_000).breaks(Promise::Locks);
}

#[test]
fn only_expiry_and_a_full_store_fail_a_call() {
    let story = Story::new().and(ANN, 0, Open(CELLS), Done).and(
        ANN,
        31_000,
        Sync(CELLS),
        Failed(libc::EIO),
    );
    story.under(Effect::Silent(ANN), 100, 30_000).is_lawful();
    story.under(Effect::StoreFull, 100, 30_000).breaks(Promise::FullStore);
    for effect in [Effect::Outage, Effect::Hindered(ANN), Effect::Silent(BOB)] {
        story.under(effect, 100, 30_000).breaks(Promise::NoFailure);
    }
    story.under(Effect::Silent(ANN), 100, 3000).breaks(Promise::NoFailure);
}

#[test]
fn a_crash_is_a_failure() {
    let mut story = Story::new();
    story.lines.push(Line::Damage { what: "server-0 died unasked".into(), at: 0 });
    story.breaks(Promise::Sound);
}

#[test]
fn clocks_that_disagree_condemn_only_what_their_error_cannot_explain() {
    let (story, old, _) = overwritten();
    let story = Story { clock_error: 20_000_000, ..story };
    story.and_reads(BOB, 130, old).is_lawful();
    story.and_reads(BOB, 150, old).breaks(Promise::Coherent);
}

#[test]
fn a_lock_is_free_once_its_holder_lets_go_or_its_lease_ends() {
    let held = Story::new().and(ANN, 0, Lock(0), Done);
    let refused = |story: &Story, when| story.and(BOB, when, Lock(0), Taken);
    refused(&held, 60_000).is_lawful();
    refused(&held.and(ANN, 100, Unlock(0), Done), 200).breaks(Promise::Locks);
    for gone in
        [held.under(Effect::Killed(ANN), 100, 100), held.under(Effect::CutOff(ANN), 100, 60_000)]
    {
        refused(&gone, 24_000).is_lawful();
        refused(&gone, 24_200).breaks(Promise::Locks);
    }
}

#[test]
fn a_takeover_does_not_begin_a_dead_clients_lease_again() {
    let dead = Story::new().and(ANN, 0, Lock(0), Done).under(Effect::Killed(ANN), 100, 100);
    let taken_over = dead.under(Effect::Takeover, 18_000, 19_000);
    taken_over.and(BOB, 33_000, Lock(0), Taken).is_lawful();
    taken_over.and(BOB, 33_200, Lock(0), Taken).breaks(Promise::Locks);
}

#[test]
fn a_reader_waits_for_a_silent_writer_only_if_that_may_have_writes_in_its_buffer() {
    let after = |written, looks| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done);
        story = story.and(BOB, written, Write(CELLS, 0..1), Done);
        if looks {
            story = story.and(BOB, 5050, Stat(CELLS), SEEN);
        }
        story.long(ANN, 5200, 25_000, Stat(CELLS), SEEN);
        story.under(Effect::Killed(BOB), 5100, 5100)
    };
    const SEEN: Reply = Reply::Attributes { size: SLOTS as u64 * 4096, mtime: 5 };
    after(5000, false).is_lawful();
    after(5000, true).breaks(Promise::NoHang);
    after(100, false).breaks(Promise::NoHang);
}

#[test]
fn no_path_waits_behind_a_lookup_of_a_silent_writers_file() {
    const BELOW: File = File::Cells(1, None);
    let beside = |[is_first, is_buffered]: [bool; 2], who, call, ends| {
        let mut story = Story::new().and(BOB, 0, Open(BELOW), Done);
        if is_buffered {
            story = story.and(BOB, 70, Write(BELOW, 0..1), Done);
        }
        if !is_first {
            story = story.and(ANN, 10, Open(BELOW), Done).and(ANN, 50, Close(BELOW), Done);
        }
        story.long(ANN, 150, 20_000, Open(BELOW), Done);
        story.long(who, 200, ends, call, Done);
        story.under(Effect::Killed(BOB), 100, 100)
    };
    beside([true, true], ANN, ReadAsset(1), 20_000).breaks(Promise::NoHang);
    beside([true, true], ANN, ReadAsset(1), 30_000).breaks(Promise::NoHang);
    beside([true, true], ANN, ReadAsset(2), 20_000).breaks(Promise::NoHang);
    beside([true, true], CAT, ReadAsset(1), 20_000).breaks(Promise::NoHang);
    beside([true, false], ANN, ReadAsset(1), 20_000).breaks(Promise::NoHang);
    beside([false, true], ANN, ReadAsset(1), 20_000).breaks(Promise::NoHang);
}

#[test]
fn a_syncfs_waits_for_a_silent_writer_only_behind_a_page_that_its_mount_is_fetching() {
    let beside = |call| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done).and(ANN, 0, Open(CELLS), Done);
        story.long(ANN, 150, 20_000, call, Done);
        story.long(ANN, 200, 20_000, SyncAll, Done);
        story.under(Effect::Killed(BOB), 100, 100)
    };
    beside(Write(CELLS, 0..1)).breaks(Promise::Bounded);
    beside(Store(CELLS)).shows_only(OpenBug::H25);
}

#[test]
fn a_process_that_dies_with_its_mount_leaves_its_lock_to_the_lease() {
    let refused = |lock, killed, when| {
        let mut story = Story::new().and(ANN, 0, Lock(lock), Done);
        story.long(ANN, 100, 200, Unlock(lock), Done);
        story.under(Effect::Killed(ANN), killed, killed).and(BOB, when, Lock(lock), Taken)
    };
    refused(PROCESS_LOCK, 199, 300).is_lawful();
    refused(PROCESS_LOCK, 199, 24_300).breaks(Promise::Locks);
    refused(PROCESS_LOCK, 201, 300).breaks(Promise::Locks);
    refused(0, 199, 300).breaks(Promise::Locks);
}

#[test]
fn nobody_waits_long_for_a_free_lock() {
    let story = Story::new().and(ANN, 0, Lock(0), Done).and(ANN, 60_000, Unlock(0), Done);
    let served_at = |when| {
        let mut story = story.clone();
        for (who, when) in [(BOB, when), (CAT, when + 100)] {
            story.long(who, 10, when, AwaitLock(0), Done);
            story.does(who, when + 10, Unlock(0));
        }
        story
    };
    served_at(63_900).is_lawful();
    served_at(69_000).breaks(Promise::Locks);
    served_at(30_000).breaks(Promise::Locks);
}

#[test]
fn an_unpacked_name_stays_and_its_file_is_whole_once_synced() {
    const SPOT: Spot = Spot(7, 1);
    let planted_by = |who| {
        let mut story = Story::new();
        let stamp = story.does(who, 0, Plant(SPOT));
        (story, stamp)
    };
    let seen = |story: &Story, reply| story.and(CAT, 500, Look(SPOT), reply);
    let (story, stamp) = planted_by(BOB);
    seen(&story, Value(stamp)).is_lawful();
    for wrong in [Absent, Done, Value(Stamp::GARBAGE)] {
        seen(&story, wrong).breaks(Promise::Buffered);
    }
    story.and(CAT, 500, Survey(7), Records(vec![])).breaks(Promise::Buffered);

    let killed = story.under(Effect::Killed(BOB), 100, 100);
    seen(&killed, Absent).breaks(Promise::Buffered);
    seen(&killed.and(ANN, 200, Look(SPOT), Done), Absent).breaks(Promise::Buffered);
    seen(&killed.and(BOB, 50, SyncDir(7), Done), Done).is_lawful();
    seen(&killed.and(BOB, 50, SyncDir(7), Done), Absent).breaks(Promise::Buffered);
    seen(&killed.and(BOB, 50, SyncAll, Done), Done).breaks(Promise::Buffered);

    killed.and(CAT, 30_000, Plant(SPOT), Done).breaks(Promise::Buffered);
    story.and(CAT, 500, Plant(SPOT), Done).breaks(Promise::Buffered);
    story
        .under(Effect::Silent(BOB), 100, 3000)
        .and(CAT, 2500, Plant(SPOT), Done)
        .breaks(Promise::Buffered);
}

#[test]
fn a_mapping_lags_by_a_moment_unless_its_mount_is_frozen() {
    let (story, old, _) = overwritten();
    let peeks = |when| story.and(BOB, when, Peek(CELLS, 0), Value(old));
    peeks(600).is_lawful();
    peeks(800).breaks(Promise::Mapped);
    peeks(800).under(Effect::Silent(BOB), 50, 900).shows_only(OpenBug::W22);
    peeks(800).under(Effect::CutOff(BOB), 50, 900).breaks(Promise::Mapped);
}

#[test]
fn an_unlinked_file_stays_readable_for_a_live_client() {
    let name = FrameName(FRAME, 0);
    let rereads =
        |reply| filled_frame().and(BOB, 20, Grip(name), Done).and(BOB, 60_000, Reread(name), reply);
    rereads(frame(true, true)).is_lawful();
    rereads(frame(true, false)).breaks(Promise::Unlinked);
    rereads(Failed(libc::ESTALE)).under(Effect::Takeover, 100, 30_000).breaks(Promise::Unlinked);
    rereads(Failed(libc::ESTALE)).under(Effect::Silent(BOB), 100, 30_000).is_lawful();
}

#[test]
fn rmdir_takes_only_what_is_empty() {
    let race = |settle, raze| {
        Story::new().and(ANN, 0, Dig(1), Done).and(BOB, 10, Settle(1), settle).and(
            CAT,
            10,
            Raze(1),
            raze,
        )
    };
    race(Done, Taken).is_lawful();
    race(Absent, Done).is_lawful();
    for (settle, raze) in [(Done, Done), (Absent, Taken), (Absent, Absent)] {
        race(settle, raze).breaks(Promise::Names);
    }
}

#[test]
fn a_long_listing_is_whole_and_inode_numbers_are_stable() {
    let story = Story::new().and(ANN, 0, Inode(0), Value(Stamp(9)));
    story
        .and(BOB, 10, Inode(0), Value(Stamp(9)))
        .and(BOB, 20, Roll, Reply::Count(CROWD))
        .is_lawful();
    story.and(BOB, 10, Inode(0), Value(Stamp(8))).breaks(Promise::Names);
    story.and(BOB, 10, Roll, Reply::Count(CROWD - 1)).breaks(Promise::Names);
}

#[test]
fn a_revoked_client_is_served_no_more_and_an_evicted_one_carries_on() {
    let gets = |when, reply| Story::new().and(ANN, when, Get(Key::Link(0)), reply);
    gets(3000, Absent).under(Effect::Revoked(ANN), 0, 9000).is_lawful();
    gets(5000, Failed(libc::EACCES)).under(Effect::Revoked(ANN), 0, 9000).is_lawful();
    gets(5000, Absent).under(Effect::Revoked(ANN), 0, 9000).breaks(Promise::Revoked);
    let mut waiting = Story::new().and(BOB, 9000, ReadAsset(0), Done);
    waiting.begin(ANN, 100, Stat(CELLS));
    waiting.under(Effect::Revoked(ANN), 0, 9000).breaks(Promise::Revoked);
    gets(5000, Failed(libc::EIO)).under(Effect::Evicted(ANN), 0, 10).breaks(Promise::NoFailure);
}

#[test]
fn a_punched_hole_is_seen_at_once_and_may_be_lost_until_it_is_synced() {
    let (story, _, new) = overwritten();
    let story = story.and(ANN, 110, Sync(CELLS), Done).and(BOB, 200, Punch(CELLS), Done);
    story.and(CAT, 300, Read(CELLS, 0), Absent).is_lawful();
    story.and(CAT, 150, Read(CELLS, 0), Absent).breaks(Promise::Fresh);
    story.and_reads(CAT, 300, new).breaks(Promise::ExactlyOnce);
    let lost = story.under(Effect::Killed(BOB), 250, 250).and_reads(CAT, 300, new);
    lost.is_lawful();
    lost.and(BOB, 210, Sync(CELLS), Done).breaks(Promise::ExactlyOnce);
}

#[test]
fn such_a_read_may_miss_an_append_that_another_has_seen_only_until_that_returns() {
    let splices = |when| {
        let mut story = Story::new();
        let record = story.long(ANN, 0, 500, Append(LOG), Done);
        story.long(CAT, 100, 110, Tail(LOG, 0), Records(vec![record]));
        let read = story.long(BOB, when, when + 1, Tail(LOG, 0), Records(vec![]));
        story.lines.push(Line::By(read, Means::Splice));
        story
    };
    splices(490).shows_only(OpenBug::W4);
    splices(510).breaks(Promise::Coherent);
}

#[test]
fn a_shared_lock_keeps_out_only_an_exclusive_one() {
    let after = |held, call, reply| Story::new().and(ANN, 0, held, Done).and(BOB, 10, call, reply);
    after(Share(0), Share(0), Done).is_lawful();
    after(Share(0), Share(0), Taken).breaks(Promise::Locks);
    for (held, call) in [(Share(0), Lock(0)), (Lock(0), Share(0))] {
        after(held.clone(), call.clone(), Taken).is_lawful();
        after(held, call, Done).breaks(Promise::Locks);
    }
    let one_left = after(Share(0), Share(0), Done).and(ANN, 20, Unlock(0), Done);
    one_left.and(CAT, 30, Lock(0), Done).breaks(Promise::Locks);
}

#[test]
fn a_file_without_a_name_keeps_what_is_written_to_it() {
    const ORPHAN: File = File::Orphan(Stamp(5));
    let mut story = Story::new().and(ANN, 0, Open(ORPHAN), Done);
    let written = story.does(ANN, 10, Write(ORPHAN, 0..1));
    let reads = |reply| story.and(ANN, 60_000, Read(ORPHAN, 0), reply);
    reads(Value(written)).is_lawful();
    reads(Absent).breaks(Promise::Unlinked);
    reads(Failed(libc::ESTALE)).under(Effect::Takeover, 100, 30_000).breaks(Promise::Unlinked);
    reads(Failed(libc::ESTALE)).under(Effect::Silent(ANN), 100, 30_000).is_lawful();
    story.and(ANN, 20, Write(ORPHAN, 0..1), Failed(libc::ENOENT)).breaks(Promise::Unlinked);
}

#[test]
fn an_inode_number_follows_its_file_and_no_other() {
    const OTHER: Stamp = Stamp(78);
    let story = filled_frame()
        .and(BOB, 20, Probe(FrameName(FRAME, 0)), Value(Stamp(9)))
        .and(ANN, 30, Advance(FRAME, 1), Done)
        .and(ANN, 40, Open(File::Frame(OTHER)), Done);
    let finds = |name, number| story.and(CAT, 50, Probe(name), Value(Stamp(number)));
    finds(FrameName(FRAME, 1), 9).is_lawful();
    finds(FrameName(FRAME, 1), 8).breaks(Promise::Names);
    finds(FrameName(OTHER, 0), 8).is_lawful();
    finds(FrameName(OTHER, 0), 9).breaks(Promise::Names);
}

#[test]
fn a_read_that_linux_answers_by_itself_sees_every_synced_write_and_lags_little_behind_others() {
    let (mut story, old, _) = overwritten();
    let record = story.does(ANN, 100, Append(LOG));
    let story = story.and(CAT, 9000, Tail(LOG, 0), Records(vec![record]));
    for (read, stale) in [(Read(CELLS, 0), Value(old)), (Tail(LOG, 0), Records(vec![]))] {
        let splices = |story: &Story, when| {
            let mut story = story.clone();
            let read = story.long(BOB, when, when + 1, read.clone(), stale.clone());
            story.lines.push(Line::By(read, Means::Splice));
            story
        };
        splices(&story, 120).breaks(Promise::Coherent);
        for trouble in [Effect::StoreFull, Effect::CutOff(BOB)] {
            splices(&story, 2500).under(trouble, 0, 900).shows_only(OpenBug::W4);
            splices(&story, 2700).under(trouble, 0, 900).breaks(Promise::Coherent);
        }
        let synced = splices(&story.and(ANN, 110, SyncAll, Done), 120);
        synced.breaks(Promise::Fresh);
        synced.under(Effect::Takeover, 0, 900).breaks(Promise::Fresh);
        synced.under(Effect::CutOff(BOB), 0, 900).breaks(Promise::Fresh);
        synced.under(Effect::Silent(BOB), 0, 900).shows_only(OpenBug::W22);
    }
}

#[test]
fn a_call_that_was_made_again_after_eintr_is_reported_by_the_name_of_its_bug() {
    let mut story = Story::new();
    let stamp = story.does(ANN, 0, Write(CELLS, 0..1));
    story.is_lawful();
    story.lines.push(Line::Interrupted(stamp));
    story.shows_only(OpenBug::L12);
}

#[test]
fn a_mapping_never_lags_behind_a_synced_write() {
    let (story, old, new) = overwritten();
    let story = story.and(ANN, 110, Sync(CELLS), Done);
    story.and(BOB, 120, Peek(CELLS, 0), Value(new)).is_lawful();
    story.and(BOB, 120, Peek(CELLS, 0), Value(old)).breaks(Promise::Mapped);
}

#[test]
fn of_all_reads_only_a_copy_is_taken_on_trust_to_wait_behind_a_write_of_its_own_mount() {
    let reads = |file, means| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done);
        story.long(ANN, 100, 20_000, Write(CELLS, 1..2), Done);
        let read = story.long(ANN, 200, 20_100, Read(file, 0), Absent);
        story.lines.push(Line::By(read, means));
        story.under(Effect::Killed(BOB), 50, 50)
    };
    reads(CELLS, Means::CopyFileRange).is_lawful();
    reads(CELLS, Means::IoUring).breaks(Promise::NoHang);
    reads(File::Cut(0), Means::CopyFileRange).breaks(Promise::NoHang);
}

#[test]
fn a_read_is_excused_only_while_it_is_seen_at_the_lock_that_a_write_of_its_own_mount_has() {
    let reads = |(writer, write_ends), file, seen: &[(u64, u64)]| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done);
        story.long(writer, 100, write_ends, Write(CELLS, 1..2), Done);
        let read = story.long(ANN, 200, 20_100, Read(file, 0), Absent);
        let seen = seen.iter().flat_map(|&(from, to)| (from..=to).step_by(100));
        story.lines.extend(seen.map(|when| Line::LockedOut(read, at(when))));
        story.under(Effect::Killed(BOB), 50, 50)
    };
    reads((ANN, 20_000), CELLS, &[(800, 19_900)]).is_lawful();
    reads((ANN, 20_200), CELLS, &[(800, 19_900)]).is_lawful();
    reads((ANN, 20_000), CELLS, &[]).breaks(Promise::NoHang);
    reads((ANN, 20_000), CELLS, &[(800, 9000)]).breaks(Promise::NoHang);
    reads((ANN, 20_000), CELLS, &[(9000, 19_900)]).breaks(Promise::NoHang);
    reads((ANN, 9000), CELLS, &[(800, 19_900)]).breaks(Promise::NoHang);
    reads((CAT, 20_000), CELLS, &[(800, 19_900)]).breaks(Promise::NoHang);
    reads((ANN, 20_000), File::Cut(0), &[(800, 19_900)]).breaks(Promise::NoHang);
    // The time before, between and after the sightings is the read's own, and has one bound in all.
    reads((ANN, 20_000), CELLS, &[(2000, 18_100)]).is_lawful();
    reads((ANN, 20_000), CELLS, &[(2400, 18_100)]).breaks(Promise::NoHang);
    reads((ANN, 20_000), CELLS, &[(800, 9000), (15_000, 19_900)]).breaks(Promise::NoHang);
    // Time in an outage is not excused twice.
    let in_outage = |until| reads((ANN, 20_000), CELLS, &[(800, until)]);
    in_outage(13_000).under(Effect::Outage, 1000, 9000).is_lawful();
    in_outage(9000).under(Effect::Outage, 1000, 9000).breaks(Promise::NoHang);
}

#[test]
fn a_kernel_that_nobody_can_reach_may_give_an_old_value_but_no_invented_one() {
    let (story, old, _) = overwritten();
    let story = story.and(ANN, 110, Sync(CELLS), Done).under(Effect::Silent(BOB), 0, 900);
    let splices = |value| {
        let mut story = story.clone();
        let read = story.long(BOB, 120, 121, Read(CELLS, 0), Value(value));
        story.lines.push(Line::By(read, Means::Splice));
        story
    };
    splices(old).shows_only(OpenBug::W22);
    splices(Stamp::GARBAGE).breaks(Promise::Intact);
}

#[test]
fn beside_its_deputy_a_frozen_mount_splices_no_old_bytes() {
    let (story, old, _) = overwritten();
    let story = story.and(ANN, 110, Sync(CELLS), Done);
    let splices = |when, effect| {
        let mut story = story.under(effect, 50, 900);
        let read = story.long(BOB, when, when + 1, Read(CELLS, 0), Value(old));
        story.lines.push(Line::By(read, Means::Splice));
        story
    };
    let beside_a_fetch = |when| {
        let mut story = splices(when, Effect::Stopped(BOB));
        story.long(BOB, 60, 901, Read(CELLS, 9), Reply::Absent);
        story
    };
    splices(120, Effect::Stopped(BOB)).breaks(Promise::Fresh);
    splices(120, Effect::Lossy).breaks(Promise::Fresh);
    beside_a_fetch(120).breaks(Promise::Fresh);
    beside_a_fetch(2500).breaks(Promise::Fresh);
}

#[test]
fn beside_its_deputy_a_frozen_mount_misses_no_append() {
    let story = Story::new().and(ANN, 100, Append(LOG), Done).and(ANN, 110, Sync(LOG), Done);
    let appended = Stamp::new(ANN.into(), 3);
    let story = story.and(CAT, 115, Tail(LOG, 0), Reply::Records(vec![appended]));
    let splices = |when| {
        let mut story = story.under(Effect::Stopped(BOB), 50, 900);
        let read = story.long(BOB, when, when + 1, Tail(LOG, 0), Reply::Records(vec![]));
        story.lines.push(Line::By(read, Means::Splice));
        story
    };
    splices(120).breaks(Promise::Fresh);
    splices(120).and(BOB, 0, Open(LOG), Done).breaks(Promise::Fresh);
    splices(2500).and(BOB, 0, Open(LOG), Done).breaks(Promise::Fresh);
}

#[test]
fn nobody_gets_estale_for_a_name_that_a_rename_has_given() {
    let renames = |mut story: Story, when, reply| {
        let claim = story.long(CAT, when, when + 2, Claim(1), reply);
        story.lines.extend([Line::Bids(claim, Bid::Rename), Line::Step(claim, at(when + 1))]);
        story
    };
    let loses = |story: &Story, who, when| story.and(who, when, Claim(1), Failed(libc::ESTALE));
    let renamed = renames(Story::new(), 0, Done);
    loses(&renamed, BOB, 500).breaks(Promise::NoFailure);
    loses(&renamed, BOB, 1500).breaks(Promise::NoFailure);
    loses(&renamed, ANN, 500).breaks(Promise::NoFailure);
    let made = Story::new().and(CAT, 0, Claim(1), Done);
    loses(&made, BOB, 500).breaks(Promise::NoFailure);
    loses(&renames(made, 100, Reply::Taken), BOB, 500).breaks(Promise::NoFailure);
}

#[test]
fn no_other_way_to_give_a_name_excuses_estale() {
    for bid in [Bid::Mkdir, Bid::Create, Bid::Symlink, Bid::Link] {
        let mut story = Story::new();
        let winner = story.long(CAT, 0, 1, Claim(1), Done);
        story.lines.push(Line::Bids(winner, bid));
        story.long(BOB, 500, 525, Claim(1), Failed(libc::ESTALE));
        story.breaks(Promise::NoFailure);
    }
}

#[test]
fn a_starting_load_is_refused_its_root_only_while_the_store_says_so() {
    let starts = |errno, when| {
        let mut story = Story::new().under(Effect::StoreFull, 10_000, 20_000);
        let (begin, end) = (at(when), at(when + 1));
        story.lines.push(Line::FalseStart(FalseStart { client: ANN.into(), errno, begin, end }));
        story
    };
    starts(libc::ENOSPC, 11_000).is_lawful();
    starts(libc::EIO, 11_000).breaks(Promise::NoFailure);
    starts(libc::ENOSPC, 5000).breaks(Promise::NoFailure);
    starts(libc::ENOSPC, 30_000).breaks(Promise::NoFailure);
}
