use baton_client_core::{Access, Borrower, Write};
use baton_protocol::message::Request;
use baton_protocol::{Error as Refusal, Machine, Op, Origin, Outcome, Timestamp, Token};

use crate::story::*;

fn grant_and_expect_a_mark(story: &mut Story) -> Request {
    let acquire = story.request(A);
    assert!(matches!(acquire.op, Op::Acquire { .. }), "{acquire:?}");
    let held = Outcome::Held { token: Token(1), grant: Some(BUFFERING) };
    story.reply(A, &acquire, held, vec![frame_fact(0, 0)]);
    let mark = story.request(A);
    assert!(matches!(mark.op, Op::Mark { .. }), "{mark:?}");
    mark
}

/// The first builds of level 18 answer so if they inherit a lapsed grant.
#[test]
fn a_mark_that_is_called_invalid_where_marks_exist_is_asked_for_again() {
    let mut story =
        Story::with(|config| config.origin = Some(Origin { machine: Machine(1), place: 1 }));
    let handle = story.act(|core| core.open(frame().id, Access::Write));
    let write = |story: &mut Story, offset| {
        let write = Write::At(offset, vec![1; 10].into());
        story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)))
    };
    write(&mut story, 0);
    let first = grant_and_expect_a_mark(&mut story);
    story.reply(A, &first, Outcome::Marked, Vec::new());
    story.begin(|core, ticket| core.flush_and_wait(ticket, frame().id));
    let flush = story.request(A);
    story.commit(&flush, 0, 10, 1);

    let later = write(&mut story, 100);
    let refused = story.request(A);
    story.refuse(&refused, Refusal::Invalid);
    let again = grant_and_expect_a_mark(&mut story);
    assert_eq!(story.outcome(later), None);
    story.reply(A, &again, Outcome::Marked, Vec::new());
    assert_eq!(story.outcome(later), Some(Ok(100)));
}

/// A server of release 0.2.1 answers so below level 14.
#[test]
fn pages_are_lent_unmarked_once_their_mark_has_been_called_invalid_twice() {
    let mut story = Story::with(|config| {
        config.origin = Some(Origin { machine: Machine(1), place: 1 });
        config.has_upper_cache = true;
    });
    story.learn(vec![frame_fact(0, 0)]);
    story.act(|core| core.open(frame().id, Access::Write));
    let fetch = story.begin(|core, ticket| core.borrow_pages(ticket, frame().id, Borrower::Fetch));
    for _ in 0..2 {
        assert_eq!(story.outcome(fetch), None);
        let mark = grant_and_expect_a_mark(&mut story);
        story.refuse(&mark, Refusal::Invalid);
    }
    assert_eq!(story.outcome(fetch), Some(Ok(0)));
}
