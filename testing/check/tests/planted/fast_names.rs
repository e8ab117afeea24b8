//! Names that are buffered, and early answers that are lost with three servers.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Absent, Done, Failed, Value};
use baton_check::history::*;
use baton_check::promise::Promise;
use libc::{EIO, ENOENT};

use crate::story::*;

const NAME: FrameName = FrameName(FRAME, 0);

#[test]
fn a_buffered_create_is_missed_only_while_its_client_is_in_trouble_and_has_not_synced() {
    let missed = |who| {
        Story::new().and(who, 0, Open(File::Frame(FRAME)), Done).and(CAT, 500, Probe(NAME), Absent)
    };
    missed(BOB).breaks(Promise::Names);
    missed(ANN).under(Effect::Silent(ANN), 100, 3000).breaks(Promise::Names);
    let silent = missed(BOB).under(Effect::Silent(BOB), 100, 3000);
    silent.and(BOB, 50, Probe(NAME), Done).is_lawful();
    silent.and(ANN, 50, Probe(NAME), Done).breaks(Promise::Names);
    silent.and(BOB, 50, SyncAll, Done).breaks(Promise::Names);
}

#[test]
fn a_buffered_create_is_lost_only_with_its_lease() {
    let lost = [
        (Claim(1), CAT, Claim(1), Done, Promise::Names),
        (Settle(1), CAT, Raze(1), Done, Promise::Names),
        (Stock(FRAME), BOB, Discard(FRAME), Failed(ENOENT), Promise::NoFailure),
    ];
    for (create, who, then, reply, promise) in lost {
        let story = Story::new().and(BOB, 0, create, Done).and(who, 50_000, then, reply);
        story.under(Effect::Silent(BOB), 100, 3000).breaks(promise);
        let expired = story.under(Effect::Silent(BOB), 100, 30_000);
        expired.is_lawful();
        expired.and(BOB, 31_000, SyncAll, Done).breaks(promise);
    }
}

#[test]
fn a_change_waits_out_a_write_lease_only_where_the_silent_client_has_just_created() {
    let waits = |who, created, call| {
        let mut story = Story::new().and(who, created, Jostle(Stamp(1), true), Done);
        story.long(CAT, 20_100, 40_000, call, Done);
        story.under(Effect::Killed(who), 20_000, 20_000)
    };
    waits(BOB, 19_000, Jostle(Stamp(2), true)).is_lawful();
    waits(BOB, 11_000, Jostle(Stamp(2), true)).breaks(Promise::NoHang);
    waits(ANN, 19_000, Jostle(Stamp(2), true)).breaks(Promise::NoHang);
    waits(BOB, 19_000, Stock(FRAME)).breaks(Promise::NoHang);
}

/// Three servers die at 10 s, and are back at 20 s.
fn lose_three(story: &Story) -> Story {
    story.under(Effect::Outage, 10_000, 20_000).under(Effect::WitnessesLost, 10_000, 10_010)
}

/// The client wins a name, and Cat wins it again at 30 s.
fn won_twice(who: u8, when: u64) -> Story {
    Story::new().and(who, when, Claim(1), Done).and(CAT, 30_000, Claim(1), Done)
}

fn reported(story: &Story, who: u8) -> Story {
    story.and(who, 21_000, SyncAll, Failed(EIO)).and(who, 22_000, SyncAll, Done)
}

#[test]
fn an_early_answer_is_lost_only_with_three_servers_and_only_if_it_was_among_their_last() {
    reported(&lose_three(&won_twice(ANN, 9900)), ANN).is_lawful();
    reported(&lose_three(&won_twice(ANN, 8900)), ANN).breaks(Promise::Names);
    let afterwards = won_twice(ANN, 20_500).and(ANN, 9900, Claim(2), Done);
    reported(&lose_three(&afterwards), ANN).breaks(Promise::Names);
    let stalled = won_twice(ANN, 5100).under(Effect::Outage, 5000, 15_000);
    reported(&lose_three(&stalled), ANN).is_lawful();
    won_twice(ANN, 9900).under(Effect::Outage, 10_000, 20_000).breaks(Promise::Names);
    // Bob has `dirsync`, and so gets no early answers.
    lose_three(&won_twice(BOB, 9900)).breaks(Promise::Names);
}

#[test]
fn a_lost_answer_was_not_synced_and_is_reported_unless_its_client_died() {
    let story = lose_three(&won_twice(ANN, 9900));
    story.under(Effect::Killed(ANN), 10_000, 10_000).is_lawful();
    story.and(ANN, 21_000, SyncAll, Done).breaks(Promise::Names);
    let too_late = story.and(ANN, 20_500, SyncAll, Done).and(ANN, 21_000, SyncAll, Failed(EIO));
    assert_eq!(too_late.verdict().0, [Promise::Names, Promise::NoFailure].into());
    reported(&story.and(ANN, 9950, Sync(LOG), Done), ANN).breaks(Promise::Names);
}

#[test]
fn a_client_that_only_saw_a_lost_change_reports_it_too() {
    let (mut story, key) = (Story::new(), Key::Link(0));
    let [old, new] = [0, 9900].map(|when| story.does(ANN, when, Put(key)));
    let story = story.and(CAT, 9950, Get(key), Value(new)).and(BOB, 30_000, Get(key), Value(old));
    let story = reported(&lose_three(&story), ANN);
    reported(&story, CAT).is_lawful();
    assert!(story.and(CAT, 21_000, SyncAll, Done).verdict().0.contains(&Promise::Coherent));
}

#[test]
fn three_servers_take_a_write_or_fail_a_call_only_of_a_client_that_may_have_lost_an_answer() {
    let (story, _, last) = overwritten();
    let synced = lose_three(&story.and(ANN, 9000, SyncAll, Done));
    let write_is_missed = |story: &Story| {
        let story = story.and(ANN, 20_100, Write(CELLS, 0..1), Done);
        reported(&story, ANN).and_reads(CAT, 20_200, last)
    };
    let [opened, looked] = [Open(LOG), Stat(LOG)].map(|call| synced.and(ANN, 9900, call, Done));
    write_is_missed(&opened).is_lawful();
    write_is_missed(&looked).breaks(Promise::Coherent);

    reported(&looked, ANN).is_lawful();
    reported(&synced, ANN).breaks(Promise::NoFailure);
    let denied = opened.and(ANN, 20_500, SyncAll, Done);
    denied.and(ANN, 20_600, Unlock(0), Failed(EIO)).breaks(Promise::NoFailure);
}

#[test]
fn a_publication_misses_its_own_link_only_if_three_servers_took_that() {
    let publishes = |how, linked: Option<u64>| {
        let draft = Stamp::new(CAT.into(), 500);
        let mut story = Story::new().and(CAT, 5000, Open(File::Draft(draft)), Done);
        story.does(CAT, 6000, SyncAll);
        story.lines.push(Line::Begin(draft, 0, at(9900), Put(Key::Saved(how))));
        story.lines.extend(linked.map(|when| Line::Step(draft, at(when))));
        story.lines.push(Line::End(draft, at(20_500), Failed(ENOENT)));
        story
    };
    let lost = |story| reported(&lose_three(&story), CAT);
    lost(publishes(Publication::Link, Some(9950))).is_lawful();
    lost(publishes(Publication::Link, Some(20_400))).breaks(Promise::NoFailure);
    lost(publishes(Publication::Link, None)).breaks(Promise::NoFailure);
    lost(publishes(Publication::Exchange, Some(9950))).breaks(Promise::NoFailure);
    let linked = publishes(Publication::Link, Some(9950));
    lose_three(&linked).and(CAT, 21_000, SyncAll, Done).breaks(Promise::NoFailure);
    linked.under(Effect::Outage, 10_000, 20_000).breaks(Promise::NoFailure);
}

#[test]
fn three_servers_take_no_synced_bytes_and_no_inode_number_and_fail_no_later_call() {
    let (story, old, _) = overwritten();
    let story = reported(&lose_three(&story.and(ANN, 9900, Sync(CELLS), Done)), ANN);
    story.and_reads(BOB, 30_000, old).breaks(Promise::Durable);
    story.and(ANN, 25_000, Stock(FRAME), Failed(EIO)).breaks(Promise::NoFailure);

    let other = Stamp(78);
    let numbered = story
        .and(ANN, 9910, Open(File::Frame(FRAME)), Done)
        .and(ANN, 9920, Probe(NAME), Value(Stamp(9)))
        .and(ANN, 30_000, Open(File::Frame(other)), Done);
    numbered.and(ANN, 30_010, Probe(FrameName(other, 0)), Value(Stamp(8))).is_lawful();
    numbered.and(ANN, 30_010, Probe(FrameName(other, 0)), Value(Stamp(9))).breaks(Promise::Names);
}

#[test]
fn a_mount_without_early_answers_reports_no_loss_even_if_the_log_was_refused() {
    let opened = Story::new().and(BOB, 0, Open(CELLS), Done);
    let refused = |effect| lose_three(&opened.under(effect, 9000, 12_000));
    let fails = |story: &Story, when, call| story.and(BOB, when, call, Failed(EIO));
    let story = refused(Effect::StoreRefuses);
    fails(&story, 58_000, Sync(CELLS)).breaks(Promise::FullStore);
    fails(&story, 58_000, Close(CELLS)).breaks(Promise::FullStore);
    fails(&story, 21_000, Stock(FRAME)).breaks(Promise::NoFailure);
    let reopened = story.and(BOB, 30_000, Open(LOG), Done);
    fails(&reopened, 31_000, Sync(LOG)).breaks(Promise::NoFailure);
    fails(&lose_three(&opened), 21_000, Sync(CELLS)).breaks(Promise::NoFailure);
    fails(&refused(Effect::ReserveOnly), 21_000, Sync(CELLS)).breaks(Promise::FullStore);
    let won = won_twice(BOB, 8900).under(Effect::StoreRefuses, 9000, 12_000);
    lose_three(&won).breaks(Promise::Names);
}
