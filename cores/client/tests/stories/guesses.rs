//! Directories that come unasked.

use baton_protocol::message::{Fact, Listing, ToShard};
use baton_protocol::{Id, Ino, Op, Outcome, codec};

use crate::story::*;

#[test]
fn a_grant_that_crosses_the_giving_back_of_its_directory_is_not_taken() {
    let mut story = Story::new();
    let ask = |story: &mut Story, id| {
        story.begin(|core, ticket| core.call(ticket, Op::GetAttr { id, whole: true }));
        story.request(A)
    };
    let first = ask(&mut story, Id::ROOT);
    story.reply(A, &first, Outcome::Done, vec![listing_fact()]);
    story.wait(4900);

    let crossing = ask(&mut story, shot());
    story.wait(200);
    assert!(story.said().contains(&(A, ToShard::GiveBack { dirs: vec![shot()] })));
    story.reply(A, &crossing, Outcome::Done, vec![listing_fact()]);
    assert!(!story.core.has_listing(shot()));

    let later = ask(&mut story, shot());
    story.reply(A, &later, Outcome::Done, vec![listing_fact()]);
    story.wait(10_000);
    assert!(story.core.has_listing(shot()));
}

#[test]
fn a_flush_that_crosses_the_giving_back_of_another_directory_leaves_no_old_size_behind() {
    let mut story = Story::new();
    let ask = |story: &mut Story| {
        story.said();
        story.ask(A, Op::GetAttr { id: Id::ROOT, whole: true })
    };
    let _never_answered = ask(&mut story);
    let first = ask(&mut story);
    story.reply(A, &first, Outcome::Done, vec![listing_fact()]);
    story.wait(1000);
    let (second, dir) = (ask(&mut story), Id::ROOT.subdirectory(2, Ino(4)));
    let listing = codec::encode(&Listing::default()).into();
    story.reply(A, &second, Outcome::Done, vec![Fact::Listing { dir, listing, granted: true }]);
    story.wait(4900);
    assert!(story.said().contains(&(A, ToShard::GiveBack { dirs: vec![shot()] })));

    let (handle, _) = story.start_writing(BUFFERING);
    story.begin(|core, ticket| core.flush_and_wait(ticket, frame().id));
    let flush = story.request(A);
    story.wait(200);
    assert!(story.said().contains(&(A, ToShard::GiveBack { dirs: vec![dir] })));
    story.commit(&flush, 0, 3, 1);
    assert_eq!(story.cached_size(), Some(3));
    let next = story.append(handle, "two");
    assert_eq!(story.outcome(next), Some(Ok(3)));
}
