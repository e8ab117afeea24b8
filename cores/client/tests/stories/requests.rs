use baton_protocol::message::{IN_FLIGHT_MAX, ToClient};
use baton_protocol::{Op, Outcome};

use crate::story::*;

fn unlink() -> Op {
    Op::Unlink { dir: shot(), name: name("frame"), entry: frame() }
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
