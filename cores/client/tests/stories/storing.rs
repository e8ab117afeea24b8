//! What a client says and does while its kernel writes a mapping back for another writer.

use baton_client_core::{Access, Write};
use baton_protocol::message::{Cap, ToClient, ToShard};
use baton_protocol::{Flush, Op, Outcome, Release, Timestamp, Token};

use crate::story::*;

/// The client has two write-backs in its buffer, and has been asked to give that up.
fn recalled_while_storing() -> Story {
    let (mut story, id) = (Story::with(|config| config.has_upper_cache = true), frame().id);
    story.learn(Vec::new());
    let handle = story.act(|core| core.open(id, Access::Write));
    story.hear(A, ToClient::Revoke { number: 7, cap: Cap::Inode(id) });
    let (number, _) = story.forgets.pop().expect("pages go even if no inode is cached");
    let watch = story.request(A);
    let token = Token(watch.seq.0);
    story.reply(A, &watch, Outcome::Held { token, grant: None }, Vec::new());
    story.said();
    story.act(|core| (core.begin_storing(id), core.forgotten(number)));
    assert_eq!(story.said(), [(A, ToShard::Storing { number: 7 })]);

    let write_back = |story: &mut Story, at| {
        let runs = Write::Back(vec![(at, "store".into())]);
        story.begin(|core, ticket| core.write(ticket, handle, runs, Timestamp(1)))
    };
    let first = write_back(&mut story, 0);
    let acquire = story.request(A);
    assert!(matches!(acquire.op, Op::Acquire { to_keep: true, .. }), "{acquire:?}");
    story.reply(A, &acquire, Outcome::Held { token, grant: Some(BUFFERING) }, Vec::new());
    story.hear(A, ToClient::Recall { id });
    let second = write_back(&mut story, 4096);
    assert!(story.outcome(first).is_some() && story.outcome(second).is_some());
    assert_eq!(story.said(), []);
    story
}

#[test]
fn a_storing_client_takes_the_buffer_and_heeds_no_recall_before_its_last_write_back() {
    let mut story = recalled_while_storing();
    story.act(|core| core.end_storing(frame().id));
    let said = story.said();
    let [(A, ToShard::Revoked { number: 7 }), (A, ToShard::Request(flush))] = &said[..] else {
        panic!("{said:?}")
    };
    assert!(matches!(flush.op, Op::Flush(Flush { then: Some(Release::Buffer), .. })), "{flush:?}");
}

#[test]
fn a_storing_client_gives_the_buffer_up_long_before_it_would_be_evicted() {
    let mut story = recalled_while_storing();
    story.wait(1100);
    let flush = story.requests().into_iter().find(|(_, it)| matches!(it.op, Op::Flush(_))).unwrap();
    story.commit(&flush.1, 0, 4101, 1);
    let has_released = |story: &mut Story| {
        story.requests().iter().any(|(_, it)| matches!(it.op, Op::Release { .. }))
    };
    for is_due in [false, false, false, true] {
        story.renew(A);
        story.wait(1100);
        assert_eq!(has_released(&mut story), is_due);
    }
}
