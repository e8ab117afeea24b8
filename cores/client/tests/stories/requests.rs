use baton_protocol::flow::REQUEST_WINDOW_BYTES;
use baton_protocol::message::{Fate, IN_FLIGHT_MAX, ToClient, ToShard};
use baton_protocol::{Ino, Kind, NewInode, Op, Outcome};

use crate::story::*;

fn unlink() -> Op {
    Op::Unlink { dir: shot(), name: name("frame"), entry: frame(), grounds: None }
}

#[test]
fn a_change_is_sent_again_under_its_own_number_until_it_is_answered() {
    let mut story = Story::new();
    let change = story.ask(A, unlink());
    story.break_link(A);
    story.wait(600);
    story.renew(A);
    story.wait(9400);
    let resent = story.requests();
    assert!(resent.iter().all(|(_, again)| (again.seq, &again.op) == (change.seq, &change.op)));
    assert_eq!(
        resent.iter().map(|(_, again)| again.age).collect::<Vec<_>>(),
        [0, 0, 1, 3, 5, 7, 9]
    );
    assert_eq!(story.look_up(A).answered_below, change.seq);
}

#[test]
fn a_change_fails_at_a_stand_in_only_if_no_shard_that_ran_has_had_it() {
    for has_run in [false, true] {
        let mut story = Story::new();
        let ticket = story.begin(|core, ticket| core.call(ticket, unlink()));
        let seq = story.request(A).seq;
        if !has_run {
            story.hear(A, ToClient::NeverRan);
        }
        story.break_link(A);
        story.wait(600);
        for fate in [Fate::Unmade, Fate::Void] {
            story.renew(A);
            story.hear(A, ToClient::StoreRefuses { seq, is_full: false, fate });
        }
        assert_eq!(story.outcome(ticket).map(|it| it.is_err()), (!has_run).then_some(true));
    }
}

#[test]
fn a_listing_that_crosses_our_own_change_says_nothing_of_that_name() {
    let mut story = Story::new();
    let lookup = story.look_up(A);
    story.ask(A, unlink());
    story.reply(A, &lookup, Outcome::Done, vec![listing_fact()]);
    assert_eq!((story.cached("frame"), story.cached("other")), (None, Some(false)));
    assert_eq!(story.cached_size(), None);
}

#[test]
fn shards_that_point_at_each_other_cause_no_flood() {
    let mut story = Story::new();
    story.begin(|core, ticket| core.call(ticket, unlink()));
    for _ in 0..5000 {
        for (to, request) in story.requests() {
            let shard = if to == A { B } else { A };
            story.hear(to, ToClient::Redirect { seq: request.seq, subtree: shot(), shard });
        }
        story.wait(1);
    }
    assert!((10..30).contains(&story.core.stats().redirects), "{:?}", story.core.stats());
}

#[test]
fn a_flush_gets_through_however_many_reads_are_waiting() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    for _ in 0..1000 {
        story.begin(|core, ticket| core.call(ticket, Op::GetAttr { id: shot(), whole: false }));
    }
    assert!(story.requests().len() < IN_FLIGHT_MAX);
    story.act(|core| core.close(handle));
    assert!(matches!(story.request(A).op, Op::Flush(_)));
}

/// Asks for a hundred creates of a mebibyte each.
fn ask_in_bulk(story: &mut Story) {
    let new =
        NewInode { kind: Kind::Symlink, target: vec![7; 1 << 20].into(), ..Default::default() };
    for number in 0..100 {
        let (name, new) = (name(&number.to_string()), new.clone());
        let create = Op::Create { dir: shot(), name, new, write: false };
        story.begin(|core, ticket| core.call(ticket, create));
    }
}

#[test]
fn bulk_is_sent_a_window_at_a_time_and_once_on_each_link() {
    let mut story = Story::new();
    ask_in_bulk(&mut story);
    let sent = story.requests();
    assert_eq!(sent.len(), REQUEST_WINDOW_BYTES >> 20);
    story.refuse(&sent[0].1, baton_protocol::Error::Exists);
    story.request(A);
    story.wait(5000);
    assert!(story.requests().is_empty(), "copies pile up behind the originals");

    story.said();
    story.break_link(A);
    story.wait(10);
    assert!(matches!(story.said()[..], [(A, ToShard::Renew { .. }), _, _, _, _]));
}

#[test]
fn a_small_request_does_not_wait_for_room_for_bulk() {
    let mut story = Story::new();
    ask_in_bulk(&mut story);
    story.requests();
    story.look_up(A);
}

#[test]
fn a_request_that_the_shard_could_not_keep_gives_way_and_is_sent_again() {
    let mut story = Story::new();
    for number in 0..200 {
        let op = Op::GetAttr { id: shot().file(Ino(number)), whole: false };
        story.begin(|core, ticket| core.call(ticket, op));
    }
    let first = story.requests().remove(0).1;
    story.hear(A, ToClient::Parked { seq: first.seq, kept: false });
    let mut next = story.request(A);
    story.wait(100);
    while next.seq != first.seq {
        story.reply(A, &next, Outcome::Done, Vec::new());
        next = story.request(A);
    }
    assert_eq!(story.core.stats().requests, 200, "it went behind those that had not been sent");
}
