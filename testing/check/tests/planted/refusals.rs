//! A store that is full or refuses: it fails calls in time, and drops nothing.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Done, Failed, Records};
use baton_check::history::*;
use baton_check::judge::OpenBug;
use baton_check::promise::Promise;
use libc::{EIO, ENOSPC};

use crate::story::*;

const REFUSALS: [(Effect, i32); 3] =
    [(Effect::StoreFull, ENOSPC), (Effect::ReserveOnly, ENOSPC), (Effect::StoreRefuses, EIO)];

#[test]
fn a_write_that_was_accepted_is_never_dropped_or_read_past() {
    for (effect, errno) in REFUSALS {
        let (story, old, new) = overwritten();
        let story = story.under(effect, 50, 9000).and(ANN, 200, Sync(CELLS), Failed(errno));
        for when in [1000, 20_000] {
            for who in [ANN, BOB] {
                story.and_reads(who, when, new).is_lawful();
                story.and_reads(who, when, old).breaks(Promise::Coherent);
            }
        }
    }
}

#[test]
fn a_kept_write_is_still_lost_with_its_lease() {
    let (story, old, _) = overwritten();
    let story = story.under(Effect::StoreFull, 50, 9000).and(ANN, 200, Sync(CELLS), Failed(ENOSPC));
    let story = story.under(Effect::Killed(ANN), 5000, 5000).and_reads(BOB, 40_000, old);
    story.is_lawful();
}

#[test]
fn a_read_fails_only_if_it_needs_writes_that_are_being_kept() {
    for (effect, errno) in REFUSALS {
        let story = overwritten().0.under(effect, 5000, 9000);
        let fails = |story: &Story, call| story.and(BOB, 6000, call, Failed(errno));
        fails(&story, Read(CELLS, 0)).is_lawful();
        fails(&story, Tail(LOG, 0)).breaks(Promise::FullStore);
        fails(&story, ReadAsset(0)).breaks(Promise::FullStore);
        fails(&story.and(ANN, 200, Sync(CELLS), Done), Read(CELLS, 0)).breaks(Promise::FullStore);
    }
}

#[test]
fn a_stat_fails_rather_than_miss_writes_that_are_being_kept() {
    let mut story = Story::new();
    let record = story.does(ANN, 100, Append(LOG));
    let story = story.and(CAT, 30_000, Tail(LOG, 0), Records(vec![record]));
    let story = story.under(Effect::StoreFull, 50, 9000);
    story.and(BOB, 1000, Stat(LOG), Failed(ENOSPC)).is_lawful();
    story.and(BOB, 1000, Stat(LOG), stat(0, 0)).breaks(Promise::Coherent);
    story.and(BOB, 1000, Tail(LOG, 0), Records(vec![])).breaks(Promise::Coherent);
    story.and(BOB, 14_000, Stat(LOG), stat(0, 0)).breaks(Promise::Coherent);
}

#[test]
fn a_call_that_takes_a_stat_fails_only_for_a_file_whose_writes_may_be_kept() {
    let job = |job| (Write(File::Job(ANN, job), 0..1), Get(Key::JobOwner(ANN, Job::Owning)));
    let frame = |frame| (Fill(frame), Probe(FrameName(FRAME, 0)));
    let spot = |made, seen| (Plant(Spot(7, made)), Look(Spot(7, seen)));
    let fails = |(change, read)| {
        let story = Story::new().under(Effect::ReserveOnly, 5000, 9000);
        story.and(ANN, 5100, change, Done).and(CAT, 6000, read, Failed(ENOSPC))
    };
    for calls in [job(Job::Owning), frame(FRAME), spot(1, 1)] {
        fails(calls).is_lawful();
    }
    // The last is a symbolic link, which has no writes.
    for calls in [job(Job::Idle), frame(Stamp(78)), spot(1, 2), spot(4, 4)] {
        fails(calls).breaks(Promise::FullStore);
    }
}

#[test]
fn a_refusal_is_reported_while_it_lasts_and_no_longer() {
    for (effect, errno) in REFUSALS {
        let story = overwritten().0.under(effect, 50, 9000);
        for sync in [Sync(CELLS), SyncAll] {
            story.and(ANN, 12_000, sync.clone(), Failed(errno)).is_lawful();
            story.and(ANN, 14_000, sync, Failed(errno)).breaks(Promise::FullStore);
        }
    }
}

#[test]
fn a_store_that_says_no_holds_up_no_call_even_if_a_server_is_lost_meanwhile() {
    for effect in [Effect::StoreFull, Effect::StoreRefuses] {
        let takes = |call, end| {
            let mut story = Story::new().under(effect, 0, 20_000);
            story.long(ANN, 100, end, call, Done);
            story
        };
        takes(Sync(CELLS), 4000).is_lawful();
        takes(Sync(CELLS), 4200).breaks(Promise::Bounded);
        // Only a change that a server may have accepted before it met the refusal waits for its end.
        takes(Discard(FRAME), 20_000).is_lawful();
        takes(Discard(FRAME), 25_000).breaks(Promise::Prompt);
        takes(Discard(FRAME), 27_000).breaks(Promise::NoHang);
        let mut later = Story::new().under(effect, 0, 20_000);
        later.long(ANN, 4200, 20_000, Discard(FRAME), Done);
        later.breaks(Promise::NoHang);
        takes(Sync(CELLS), 20_000).under(Effect::Takeover, 50, 5000).breaks(Promise::Bounded);
    }
}

#[test]
fn a_read_waits_for_the_store_only_if_it_writes_a_copy_that_a_server_may_have_accepted() {
    let reads = |means, begin, end| {
        let mut story = Story::new().under(Effect::StoreRefuses, 0, 20_000);
        let read = story.long(ANN, begin, end, Tail(LOG, 0), Records(vec![]));
        story.lines.push(Line::By(read, means));
        story
    };
    reads(Means::CopyFileRange, 100, 20_000).is_lawful();
    reads(Means::CopyFileRange, 100, 25_000).breaks(Promise::NoHang);
    reads(Means::CopyFileRange, 4200, 20_000).breaks(Promise::NoHang);
    reads(Means::Sendfile, 100, 20_000).breaks(Promise::NoHang);
}

#[test]
fn a_later_change_waits_for_the_store_only_if_it_may_have_gone_to_a_second_server() {
    use Effect::*;
    let waits = |refusal| {
        let mut story = Story::new().under(refusal, 0, 60_000);
        story.long(ANN, 10_000, 60_000, Discard(FRAME), Done);
        story
    };
    for refusal in [StoreFull, StoreRefuses] {
        for other in [Takeover, Outage, Hindered(ANN), CutOff(ANN), Stopped(ANN)] {
            waits(refusal).under(other, 9000, 11_000).is_lawful();
            waits(refusal).under(other, 1000, 2000).breaks(Promise::NoHang);
        }
        for other in [Detour, Hindered(BOB), CutOff(BOB), Stopped(BOB), Evicted(BOB), Killed(BOB)] {
            waits(refusal).under(other, 9000, 11_000).breaks(Promise::NoHang);
        }
    }
    waits(ReserveOnly).under(Takeover, 9000, 11_000).breaks(Promise::NoHang);
}

#[test]
fn any_read_may_fail_once_a_server_is_lost_whose_successor_cannot_write_the_log() {
    let fails = Story::new().and(ANN, 16_000, ReadAsset(0), Failed(ENOSPC));
    let lost = |effect, when| {
        fails.under(effect, 10_000, 20_000).under(Effect::Takeover, when, when + 100)
    };
    lost(Effect::StoreFull, 11_000).shows_only(OpenBug::H67);
    lost(Effect::StoreFull, 1000).breaks(Promise::FullStore);
    lost(Effect::StoreFull, 17_000).breaks(Promise::FullStore);
    lost(Effect::ReserveOnly, 11_000).breaks(Promise::FullStore);
}

#[test]
fn a_truncate_overtakes_kept_writes() {
    let story = overwritten().0.under(Effect::ReserveOnly, 50, 9000);
    story.and(BOB, 1000, Truncate(CELLS), Failed(ENOSPC)).breaks(Promise::FullStore);
    story.and(CAT, 1000, Truncate(CELLS), Failed(ENOSPC)).breaks(Promise::FullStore);
    story.and(BOB, 1000, Truncate(LOG), Failed(ENOSPC)).breaks(Promise::FullStore);
}

#[test]
fn a_client_with_locks_may_fail_to_read_only_a_file_whose_change_is_stuck() {
    let story = |effect, locker, frame| {
        let story = Story::new().under(effect, 5000, 9000).and(locker, 1000, Lock(0), Done);
        let story = story.and(ANN, 5100, Advance(frame, 5), Failed(ENOSPC));
        story.and(BOB, 6000, Reread(FrameName(FRAME, 2)), Failed(ENOSPC))
    };
    story(Effect::StoreFull, BOB, FRAME).shows_only(OpenBug::L69);
    story(Effect::StoreFull, ANN, FRAME).breaks(Promise::FullStore);
    story(Effect::StoreFull, BOB, Stamp(78)).breaks(Promise::FullStore);
    story(Effect::ReserveOnly, BOB, FRAME).breaks(Promise::FullStore);
}

#[test]
fn a_lock_that_was_given_up_long_ago_excuses_no_read() {
    let story = Story::new().and(BOB, 1000, Lock(0), Done).and(BOB, 1100, Unlock(0), Done);
    let story = story.under(Effect::StoreFull, 25_000, 29_000);
    let story = story.and(ANN, 25_100, Advance(FRAME, 5), Failed(ENOSPC));
    story.and(BOB, 26_000, Reread(FrameName(FRAME, 2)), Failed(ENOSPC)).breaks(Promise::FullStore);
}

#[test]
fn no_mount_fails_beside_another_name_that_is_stuck() {
    let story = |effect, reader, frame: Stamp| {
        let story = Story::new().under(effect, 5000, 9000);
        let story = story.and(CAT, 5100, Open(File::Frame(frame)), Done);
        story.and(reader, 6000, Probe(FrameName(FRAME, 0)), Failed(ENOSPC))
    };
    let shots = (FRAME.0 + 1..).map(Stamp);
    let is_beside = |it: &Stamp| FrameName(*it, 0).shot() == FrameName(FRAME, 0).shot();
    let (beside, apart) = (shots.clone().find(is_beside), shots.clone().find(|it| !is_beside(it)));
    story(Effect::StoreFull, BOB, beside.unwrap()).breaks(Promise::FullStore);
    story(Effect::StoreFull, ANN, beside.unwrap()).breaks(Promise::FullStore);
    story(Effect::StoreFull, BOB, apart.unwrap()).breaks(Promise::FullStore);
    story(Effect::ReserveOnly, BOB, beside.unwrap()).breaks(Promise::FullStore);
}

#[test]
fn an_open_file_whose_removal_is_stuck_can_be_read_though_its_stat_may_fail() {
    let mut story = Story::new().under(Effect::StoreFull, 5000, 9000);
    let reread = story.long(BOB, 6000, 6010, Reread(FrameName(FRAME, 2)), Failed(ENOSPC));
    let stuck = |story: &Story| story.and(ANN, 5100, Advance(FRAME, 5), Failed(ENOSPC));
    stuck(&story).breaks(Promise::FullStore);
    story.lines.push(Line::Step(reread, at(6009)));
    stuck(&story).is_lawful();
    story.breaks(Promise::FullStore);
}

#[test]
fn a_removal_a_truncate_or_a_lock_fails_only_once_the_reserve_is_gone() {
    for call in [Discard(FRAME), Truncate(CELLS), TruncatePath(CELLS), Chmod(CELLS), Lock(0)] {
        let fails = Story::new().and(ANN, 100, call, Failed(ENOSPC));
        fails.under(Effect::StoreFull, 0, 9000).is_lawful();
        fails.under(Effect::ReserveOnly, 0, 9000).breaks(Promise::FullStore);
    }
}

#[test]
fn a_close_fails_only_if_it_is_a_sync() {
    let story = Story::new().under(Effect::StoreFull, 0, 9000);
    story.and(ANN, 100, Close(CELLS), Failed(ENOSPC)).breaks(Promise::FullStore);
    let mut story = story;
    let [sync, close] = [Sync(CELLS), Close(CELLS)].map(|call| story.begin(ANN, 100, call));
    story.lines.push(Line::Implies(close, sync));
    story.lines.extend([close, sync].map(|call| Line::End(call, at(101), Failed(ENOSPC))));
    story.is_lawful();
}

#[test]
fn a_read_of_names_fails_only_if_a_change_of_them_is_stuck() {
    let (link, name) = (Key::Link(0), FrameName(FRAME, 0));
    let reads = [
        (Put(link), Get(link), Get(Key::Published(0))),
        (Put(Key::Owner(0)), Get(Key::Owner(0)), Get(Key::Owner(1))),
        (Open(File::Frame(FRAME)), Probe(name), Probe(FrameName(Stamp(78), 0))),
        (Open(File::Frame(FRAME)), List(name.shot()), List((name.shot() + 1) % 6)),
        (Jostle(FRAME, true), Roll, Survey(7)),
    ];
    for (change, needs_it, other) in reads {
        let fails = |effect, changed, read: &Call| {
            let story = Story::new().under(effect, 5000, 9000);
            let story = story.and(ANN, changed, change.clone(), Done);
            story.and(CAT, 6000, read.clone(), Failed(ENOSPC))
        };
        fails(Effect::StoreFull, 4900, &needs_it).is_lawful();
        fails(Effect::StoreFull, 4900, &other).breaks(Promise::FullStore);
        fails(Effect::StoreFull, 3900, &needs_it).breaks(Promise::FullStore);
        fails(Effect::StoreFull, 6100, &needs_it).breaks(Promise::FullStore);
        fails(Effect::ReserveOnly, 4900, &needs_it).breaks(Promise::FullStore);
    }
}

#[test]
fn a_name_that_was_made_keeps_nobody_from_listing_it() {
    let story =
        Story::new().and(BOB, 100, Plant(Spot(7, 1)), Done).under(Effect::ReserveOnly, 0, 9000);
    story.and(CAT, 500, Survey(7), Failed(ENOSPC)).breaks(Promise::FullStore);
    story.and(CAT, 500, Survey(8), Failed(ENOSPC)).breaks(Promise::FullStore);
    story.and(CAT, 20_000, Survey(7), Records(vec![])).breaks(Promise::Buffered);
}

#[test]
fn a_change_that_was_refused_may_wait_at_its_server_and_fail_the_reads_of_its_file() {
    let read_fails_after = |truncated| {
        let story = Story::new().and(ANN, 100, Truncate(CELLS), truncated);
        let story = story.and(ANN, 200, Sync(CELLS), Done).under(Effect::StoreFull, 0, 9000);
        story.and(BOB, 6000, Read(CELLS, 0), Failed(ENOSPC))
    };
    read_fails_after(Failed(ENOSPC)).is_lawful();
    read_fails_after(Done).breaks(Promise::FullStore);
}

#[test]
fn only_a_page_fault_fails_without_saying_that_the_store_is_full() {
    let fails =
        |call| Story::new().and(ANN, 100, call, Failed(EIO)).under(Effect::StoreFull, 0, 9000);
    fails(Store(CELLS)).is_lawful();
    fails(Write(CELLS, 0..1)).breaks(Promise::FullStore);
    fails(Peek(CELLS, 0)).breaks(Promise::FullStore);
}

#[test]
fn a_read_waits_as_a_write_does_only_on_a_mount_that_has_opened_its_file_for_writing() {
    let reads = |who, opens: bool, end, reply| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done);
        story.does(who, 0, Open(if opens { CELLS } else { LOG }));
        story.long(who, 1100, end, Read(CELLS, 0), reply);
        story
    };
    let waits = |who, opens, end| {
        reads(who, opens, end, Reply::Absent).under(Effect::Killed(BOB), 1000, 1000)
    };
    waits(ANN, true, 21_000).shows_only(OpenBug::H25);
    waits(ANN, true, 26_000).breaks(Promise::NoHang);
    waits(ANN, false, 21_000).breaks(Promise::NoHang);
    waits(CAT, true, 21_000).breaks(Promise::NoHang);
    reads(ANN, true, 21_000, Reply::Absent).breaks(Promise::NoHang);
    waits(ANN, false, 21_000).and(ANN, 500, Misfire(CELLS), Reply::Taken).shows_only(OpenBug::H25);
}

#[test]
fn a_write_waits_for_a_dead_mount_that_has_written_nothing_only_if_its_reads_could_borrow() {
    let waits = |call| {
        let mut story = Story::new().and(BOB, 0, call, Reply::Taken).and(ANN, 0, Open(CELLS), Done);
        story.long(ANN, 1100, 21_000, Write(CELLS, 0..1), Done);
        story.under(Effect::Killed(BOB), 1000, 1000)
    };
    waits(Misfire(CELLS)).shows_only(OpenBug::H25);
    waits(Misfire(LOG)).breaks(Promise::NoHang);
}

#[test]
fn a_read_does_not_wait_or_fail_for_a_descriptor_that_was_closed_long_before() {
    let closed = |when| {
        let story = Story::new().and(BOB, 0, Open(CELLS), Done).and(ANN, 0, Open(CELLS), Done);
        story.and(ANN, when, Close(CELLS), Done)
    };
    let waits = |when| {
        let mut story = closed(when).under(Effect::Killed(BOB), 10_000, 10_000);
        story.long(ANN, 20_000, 30_000, Read(CELLS, 0), Reply::Absent);
        story
    };
    waits(19_500).shows_only(OpenBug::H25);
    waits(18_500).breaks(Promise::NoHang);
    // That read may have left a readahead waiting.
    let behind_a_fetch = |when| waits(when).and(ANN, 11_000, Read(CELLS, 1), Reply::Absent);
    behind_a_fetch(10_500).shows_only(OpenBug::H25);
    behind_a_fetch(9500).breaks(Promise::NoHang);
    let fails = |when| {
        let story = closed(when).under(Effect::StoreFull, 10_000, 20_000);
        story.and(ANN, 11_000, Read(CELLS, 0), Failed(libc::ENOSPC))
    };
    fails(10_500).shows_only(OpenBug::H25);
    fails(7500).breaks(Promise::FullStore);
}

#[test]
fn a_read_that_bypasses_the_page_cache_neither_waits_nor_fails_as_a_write_does() {
    let reads = |end, reply| {
        let mut story = Story::new().and(BOB, 0, Open(CELLS), Done).and(ANN, 0, Open(CELLS), Done);
        let read = story.long(ANN, 11_000, end, Read(CELLS, 0), reply);
        story.lines.push(Line::Direct(read));
        story
    };
    reads(30_000, Reply::Absent).under(Effect::Killed(BOB), 10_000, 10_000).breaks(Promise::NoHang);
    let fails = reads(11_001, Failed(libc::ENOSPC));
    fails.under(Effect::StoreFull, 10_000, 20_000).breaks(Promise::FullStore);
}

#[test]
fn a_refused_log_fails_the_read_of_a_quiet_file_only_on_a_mount_that_has_opened_it_for_writing() {
    let fails = |who, effect| {
        let story = Story::new().and(ANN, 0, Open(CELLS), Done).and(CAT, 0, Open(CELLS), Done);
        story.and(who, 11_000, Read(CELLS, 0), Failed(libc::ENOSPC)).under(effect, 10_000, 20_000)
    };
    fails(ANN, Effect::StoreFull).shows_only(OpenBug::H25);
    fails(ANN, Effect::ReserveOnly).breaks(Promise::FullStore);
    fails(BOB, Effect::StoreFull).breaks(Promise::FullStore);
    fails(CAT, Effect::StoreFull).breaks(Promise::FullStore);
}
