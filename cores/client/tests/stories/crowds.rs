//! A client with very many open files.

use baton_client_core::{Access, Handle, Ticket, Write};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Grant, Ino, Op, Outcome, Renewal, Timestamp, Token};

use crate::story::*;

const FILES: u64 = 1500;

/// Answers as a shard would, and returns the operations.
fn serve(story: &mut Story, renewal: Renewal) -> Vec<Op> {
    let (grant, mut served) = (Some(Grant { buffer: false, ..BUFFERING }), Vec::new());
    while let said = story.said()
        && !said.is_empty()
    {
        for (shard, message) in said {
            if let ToShard::Renew { nonce } = message {
                story.hear(shard, ToClient::Renewed { nonce, lease: LEASE });
            }
            let ToShard::Request(request) = message else { continue };
            let (mtime, watched) = (Timestamp(9), false);
            let outcome = match &request.op {
                Op::Acquire { .. } => Outcome::Held { token: Token(request.seq.0), grant },
                Op::RenewHold { token, .. } => Outcome::Held { token: *token, grant },
                Op::RenewHolds { holds, .. } => Outcome::Renewed(vec![renewal; holds.len()]),
                Op::Flush(_) => {
                    Outcome::Flushed { offset: 0, size: 1, mtime, data_version: 1, watched }
                }
                _ => Outcome::Done,
            };
            story.reply(shard, &request, outcome, Vec::new());
            served.push(request.op);
        }
    }
    served
}

fn write_to_many(story: &mut Story) -> Vec<Handle> {
    let write = |number| {
        let handle = story.act(|core| core.open(shot().file(Ino(10 + number)), Access::Write));
        let write = Write::At(0, "x".into());
        story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
        serve(story, Renewal::Done);
        handle
    };
    (0..FILES).map(write).collect()
}

#[test]
fn very_many_holds_are_renewed_by_few_requests() {
    let mut story = Story::new();
    write_to_many(&mut story);
    let mut requests = 0;
    for _ in 0..120 {
        story.wait(100);
        requests += serve(&mut story, Renewal::Done).len();
    }
    assert!(requests < 40, "{requests} requests");
    story.freeze(10_000);
    assert!(!story.act(|core| core.is_in_doubt()), "each was renewed twice");
}

#[test]
fn a_hold_that_a_batch_has_not_renewed_is_not_counted_on() {
    let mut story = Story::new();
    write_to_many(&mut story);
    for _ in 0..160 {
        story.wait(100);
        serve(&mut story, Renewal::Elsewhere);
    }
    assert!(story.act(|core| core.is_in_doubt()));
}

#[test]
fn a_call_does_not_wait_behind_the_releases_of_very_many_files() {
    let mut story = Story::new();
    for handle in write_to_many(&mut story) {
        story.act(|core| core.close(handle));
    }
    story.begin(|core, ticket| core.call(ticket, Op::Sync { id: shot() }));
    let place =
        serve(&mut story, Renewal::Done).iter().position(|op| matches!(op, Op::Sync { .. }));
    assert!(place.is_some_and(|place| place < 200), "{place:?}");
}

#[test]
fn a_client_that_is_seldom_run_still_renews_very_many_holds_in_time() {
    let mut story = Story::new();
    write_to_many(&mut story);
    for _ in 0..6 {
        story.freeze(8000);
        assert!(!story.act(|core| core.is_in_doubt()));
        story.act(|core| core.poll());
        serve(&mut story, Renewal::Done);
    }
}

/// As the upper cache does when it catches up with each of its files.
fn ask_about_many(story: &mut Story, first: u64, count: u64) {
    story.act(|core| {
        for number in first..first + count {
            let op = Op::GetAttr { id: shot().file(Ino(10 + number)), whole: false };
            core.call(Ticket(1_000_000 + number), op);
        }
    });
}

#[test]
fn very_many_requests_that_have_yet_to_leave_are_seldom_looked_at() {
    let mut story = Story::new();
    for batch in 0..40 {
        ask_about_many(&mut story, batch * 500, 500);
        story.freeze(10);
    }
    story.wait(600);
    let before = story.polls;
    story.wait(2000);
    assert!(story.polls - before < 20, "{} polls", story.polls - before);
}

#[test]
fn a_call_does_not_wait_while_the_upper_cache_catches_up_with_very_many_files() {
    for op in [Op::Sync { id: shot() }, Op::GetAttr { id: shot(), whole: false }] {
        let mut story = Story::new();
        ask_about_many(&mut story, 0, FILES);
        story.begin(|core, ticket| core.call(ticket, op.clone()));
        let place = serve(&mut story, Renewal::Done).iter().position(|it| *it == op);
        assert!(place.unwrap() < 500, "{op:?} waits behind {place:?} requests");
    }
}
