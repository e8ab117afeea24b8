//! No fault of a client or of servers excuses an answer about a name that is taken back.

use baton_check::history::Call::*;
use baton_check::history::Reply::{Absent, Done, Failed, Value};
use baton_check::history::*;
use baton_check::promise::Promise;
use libc::{EIO, ENOENT};

use crate::story::*;

const NAME: FrameName = FrameName(FRAME, 0);

#[test]
fn a_create_is_not_missed_even_while_its_client_is_in_trouble() {
    let missed = |who| {
        Story::new().and(who, 0, Open(File::Frame(FRAME)), Done).and(CAT, 500, Probe(NAME), Absent)
    };
    missed(BOB).breaks(Promise::Names);
    missed(ANN).under(Effect::Silent(ANN), 100, 3000).breaks(Promise::Names);
    let silent = missed(BOB).under(Effect::Silent(BOB), 100, 3000);
    silent.and(BOB, 50, Probe(NAME), Done).breaks(Promise::Names);
    silent.and(ANN, 50, Probe(NAME), Done).breaks(Promise::Names);
    silent.and(BOB, 50, SyncAll, Done).breaks(Promise::Names);
}

#[test]
fn a_create_is_not_lost_with_its_clients_lease() {
    let lost = [
        (Claim(1), CAT, Claim(1), Done, Promise::Names),
        (Settle(1), CAT, Raze(1), Done, Promise::Names),
        (Stock(FRAME), BOB, Discard(FRAME), Failed(ENOENT), Promise::NoFailure),
    ];
    for (create, who, then, reply, promise) in lost {
        let story = Story::new().and(BOB, 0, create, Done).and(who, 50_000, then, reply);
        story.under(Effect::Silent(BOB), 100, 3000).breaks(promise);
        let expired = story.under(Effect::Silent(BOB), 100, 30_000);
        expired.breaks(promise);
        expired.and(BOB, 31_000, SyncAll, Done).breaks(promise);
    }
}

#[test]
fn no_change_waits_out_a_write_lease_where_a_silent_client_has_just_created() {
    let waits = |who, created, call| {
        let mut story = Story::new().and(who, created, Jostle(Stamp(1), true), Done);
        story.long(CAT, 20_100, 40_000, call, Done);
        story.under(Effect::Killed(who), 20_000, 20_000)
    };
    waits(BOB, 19_000, Jostle(Stamp(2), true)).breaks(Promise::NoHang);
    waits(BOB, 11_000, Jostle(Stamp(2), true)).breaks(Promise::NoHang);
    waits(ANN, 19_000, Jostle(Stamp(2), true)).breaks(Promise::NoHang);
    waits(BOB, 19_000, Stock(FRAME)).breaks(Promise::NoHang);
}

/// Three servers die at 10 s, and are back at 20 s.
fn lose_three(story: &Story) -> Story {
    story.under(Effect::Outage, 10_000, 20_000)
}

/// The client wins a name, and Cat wins it again at 30 s.
fn won_twice(who: u8, when: u64) -> Story {
    Story::new().and(who, when, Claim(1), Done).and(CAT, 30_000, Claim(1), Done)
}

#[test]
fn three_servers_take_no_answer_and_fail_no_sync() {
    let story = lose_three(&won_twice(ANN, 9900));
    story.breaks(Promise::Names);
    story.under(Effect::Killed(ANN), 10_000, 10_000).breaks(Promise::Names);
    let won = lose_three(&Story::new().and(ANN, 9900, Claim(1), Done));
    won.is_lawful();
    won.and(ANN, 21_000, SyncAll, Failed(EIO)).breaks(Promise::NoFailure);
}

#[test]
fn three_servers_take_no_synced_bytes_and_no_inode_number_and_fail_no_later_call() {
    let (story, old, _) = overwritten();
    let story = lose_three(&story.and(ANN, 9900, Sync(CELLS), Done));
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
fn a_mount_reports_no_loss_even_if_the_log_was_refused() {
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
