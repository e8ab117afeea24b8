//! An open file's writers must know of this client, so that their syncs make its kernel catch up.

use baton_client_core::{Access, Handle, Ticket};
use baton_protocol::message::{Cap, Request, ToClient, ToShard};
use baton_protocol::{Op, Outcome, Token};

use crate::story::*;

fn mount() -> Story {
    Story::with(|config| config.has_upper_cache = true)
}

fn open(story: &mut Story) -> (Handle, Ticket) {
    let handle = story.act(|core| core.open(frame().id, Access::Read));
    (handle, story.begin(|core, ticket| core.watch(ticket, frame().id)))
}

#[track_caller]
fn grant_the_hold(story: &mut Story) {
    let acquire = story.request(A);
    assert!(matches!(acquire.op, Op::Acquire { write_to: None, .. }), "{acquire:?}");
    let held = Outcome::Held { token: Token(acquire.seq.0), grant: None };
    story.reply(A, &acquire, held, Vec::new());
}

/// Returns the release that is then on its way.
fn open_and_close(story: &mut Story) -> Request {
    let (handle, _) = open(story);
    grant_the_hold(story);
    story.act(|core| core.close(handle));
    story.request(A)
}

#[test]
fn a_file_that_is_opened_again_while_its_hold_is_being_released_waits_for_a_new_one() {
    let mut story = mount();
    let release = open_and_close(&mut story);
    let (_, opening) = open(&mut story);
    story.reply(A, &release, Outcome::Done, Vec::new());
    assert!(story.outcome(opening).is_none());
    grant_the_hold(&mut story);
    assert!(story.outcome(opening).is_some());
}

#[test]
fn the_shard_hears_that_a_file_is_open_before_its_revocation_is_acknowledged() {
    let mut story = mount();
    open_and_close(&mut story);
    story.act(|core| core.open(frame().id, Access::Read));
    story.said();
    story.hear(A, ToClient::Revoke { number: 1, cap: Cap::Inode(frame().id) });
    let (watching, revoked) =
        (ToShard::Watching { id: frame().id }, ToShard::Revoked { number: 1 });
    assert_eq!(story.said(), [(A, watching), (A, revoked)]);
}

#[test]
fn a_holder_catches_up_by_itself_once_it_is_heard_again_and_not_while_it_stays_in_touch() {
    let mut story = mount();
    open(&mut story);
    grant_the_hold(&mut story);
    for _ in 0..3 {
        story.wait(1100);
        story.renew(A);
    }
    assert_eq!(story.catch_ups, 0);

    story.wait(3000);
    story.renew(A);
    story.wait(500);
    assert_ne!(story.catch_ups, 0);
}

#[test]
fn a_file_without_a_hold_catches_up_when_a_broken_link_has_cost_it_its_capability() {
    let mut story = mount();
    story.learn(vec![listing_fact()]);
    story.act(|core| core.open(frame().id, Access::Read));
    story.break_link(A);
    story.wait(400);
    let again = story.request(A);
    story.reply(A, &again, Outcome::Done, vec![frame_fact(10, 1)]);
    assert_eq!(story.catch_ups, 1);
}

#[test]
fn an_open_file_takes_a_hold_when_our_own_change_leaves_it_without_a_capability() {
    let mut story = mount();
    story.learn(vec![listing_fact()]);
    story.act(|core| core.open(frame().id, Access::Read));
    let link =
        story.ask(A, Op::Link { dir: shot(), name: name("again"), entry: frame(), grounds: None });
    story.reply(A, &link, Outcome::Done, Vec::new());
    grant_the_hold(&mut story);
    assert_eq!(story.catch_ups, 1);
}

#[test]
fn a_holder_whose_link_breaks_finds_out_at_once_that_it_needs_a_new_hold() {
    let mut story = mount();
    open(&mut story);
    grant_the_hold(&mut story);
    story.break_link(A);
    story.wait(400);
    let renewal = story.request(A);
    story.refuse(&renewal, baton_protocol::Error::Expired);
    grant_the_hold(&mut story);
    assert_ne!(story.catch_ups, 0);
}

#[test]
fn a_hold_is_renewed_while_a_question_about_its_file_waits_for_another_clients_flush() {
    let mut story = Story::new();
    story.learn(vec![name_fact("frame", Some(frame()))]);
    story.act(|core| core.open(frame().id, Access::Read));
    story.wait(1200);
    let asked = Vec::from_iter(story.requests().into_iter().map(|(_, request)| request));
    assert!(matches!(asked[0].op, Op::GetAttr { .. }));
    let acquire = asked.iter().find(|it| matches!(it.op, Op::Acquire { .. })).unwrap();
    story.reply(A, acquire, Outcome::Held { token: Token(acquire.seq.0), grant: None }, Vec::new());
    for _ in 0..6 {
        story.wait(1000);
        story.hear(A, ToClient::Renewed { nonce: u64::MAX, lease: LEASE });
    }
    assert!(story.requests().iter().any(|(_, it)| matches!(it.op, Op::RenewHold { .. })));
}

#[test]
fn the_shard_hears_that_a_file_is_open_before_its_whole_directory_is_given_up() {
    let mut story = mount();
    story.learn(vec![listing_fact()]);
    story.act(|core| core.open(frame().id, Access::Read));
    story.said();
    story.hear(A, ToClient::Revoke { number: 1, cap: Cap::Home(shot()) });
    assert_eq!(story.said()[0], (A, ToShard::Watching { id: frame().id }));
}

#[test]
fn a_file_whose_hold_is_late_or_refused_goes_on_being_watched() {
    for is_refused in [false, true] {
        let mut story = mount();
        open(&mut story);
        let acquire = story.request(A);
        if is_refused {
            story.refuse(&acquire, baton_protocol::Error::TooLarge);
        }
        for _ in 0..5 {
            story.wait(1100);
            story.hear(A, ToClient::Renewed { nonce: u64::MAX, lease: LEASE });
            assert!(story.said().contains(&(A, ToShard::Watching { id: frame().id })));
        }
    }
}
