//! Directories that come unasked.

use baton_protocol::message::ToShard;
use baton_protocol::{Id, Op, Outcome};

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
