use baton_protocol::message::{Cap, ToClient};
use baton_protocol::{Op, Outcome};

use crate::story::*;

/// The shot is cached under A's lease, and one second of that is left when it leaves for B.
fn in_transit() -> Story {
    let mut story = Story::new();
    story.learn(vec![listing_fact()]);
    story.wait(1000);
    story.hear(A, moved(1));
    story
}

#[test]
fn the_cache_follows_a_move_without_a_request() {
    let mut story = in_transit();
    story.wait(500);
    story.hear(B, adopted(1));
    story.renew(B);
    story.wait(1000);
    assert_eq!(story.cached("frame"), Some(true));
    assert_eq!(story.requests(), []);
}

#[test]
fn until_the_importer_adopts_it_no_renewal_keeps_a_moved_home_alive() {
    let mut story = in_transit();
    story.wait(900);
    story.renew(A);
    story.renew(B);
    assert_eq!(story.cached("frame"), Some(true));
    story.wait(100);
    assert_eq!(story.cached("frame"), None);
}

#[test]
fn a_home_is_adopted_only_by_the_very_move_that_took_it() {
    let mut story = in_transit();
    story.wait(500);
    story.renew(B);
    story.hear(B, adopted(2));
    assert_eq!(story.cached("frame"), None);
}

#[test]
fn the_exporter_s_late_grant_does_not_undo_the_importer_s_revocation() {
    let mut story = Story::new();
    story.learn(Vec::new());
    let owners = vec![(frame().id, B)];
    story.hear(
        A,
        ToClient::Greeting(baton_protocol::message::Greeting { owners, ..Default::default() }),
    );
    story.ask(B, Op::Locate { id: frame().id });

    let lookup = story.look_up(A);
    story.hear(B, adopted(1));
    let cap = Cap::Name(shot(), name("frame").hashed());
    story.hear(B, ToClient::Revoke { number: 1, cap });
    story.reply(A, &lookup, Outcome::Done, vec![name_fact("frame", Some(frame()))]);
    assert_eq!(story.cached("frame"), None);
}

#[test]
fn the_old_owner_s_late_grant_does_not_hide_our_own_change() {
    let mut story = Story::new();
    let lookup = story.look_up(A);
    let unlink = story
        .ask(A, Op::Unlink { dir: shot(), name: name("frame"), entry: frame(), grounds: None });
    story.hear(A, ToClient::Redirect { seq: unlink.seq, subtree: shot(), shard: B });
    story.reply(B, &unlink, Outcome::Done, Vec::new());

    story.reply(A, &lookup, Outcome::Done, vec![listing_fact()]);
    assert_eq!(story.cached("frame"), None);
}
