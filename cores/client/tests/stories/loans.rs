//! What a client says and does while its kernel has pages that can be stored into.

use baton_client_core::{Access, Borrower, Handle, Ticket, Write};
use baton_protocol::message::{Cap, Request, ToClient, ToShard};
use baton_protocol::{Error, Flush, Op, Outcome, Release, Timestamp, Token};

use crate::story::*;

fn borrow(story: &mut Story, who: Borrower) -> Ticket {
    story.begin(|core, ticket| core.borrow_pages(ticket, frame().id, who))
}

fn write_back(story: &mut Story, handle: Handle, at: u64) {
    let runs = Write::Back(vec![(at, "store".into())]);
    let write = story.begin(|core, ticket| core.write(ticket, handle, runs, Timestamp(1)));
    assert_eq!(story.outcome(write), Some(Ok(at)));
}

fn is_taking_back(story: &mut Story) -> bool {
    story.act(|core| core.is_taking_pages_back(frame().id))
}

fn give_back(story: &mut Story) {
    story.act(|core| core.pages_returned(frame().id));
}

fn lent() -> (Story, Handle) {
    let mut story = Story::with(|config| config.has_upper_cache = true);
    story.learn(vec![frame_fact(0, 0)]);
    let handle = story.act(|core| core.open(frame().id, Access::Write));
    let (fetch, acquire) = (borrow(&mut story, Borrower::Fetch), story.request(A));
    assert!(matches!(acquire.op, Op::Acquire { to_keep: true, .. }), "{acquire:?}");
    assert_eq!(story.outcome(fetch), None, "no page is lent under a mere capability");
    let held = Outcome::Held { token: Token(acquire.seq.0), grant: Some(BUFFERING) };
    story.reply(A, &acquire, held, vec![frame_fact(0, 0)]);
    assert_eq!(story.outcome(fetch), Some(Ok(0)));
    story.said();
    (story, handle)
}

fn recall(story: &mut Story) {
    story.hear(A, ToClient::Recall { id: frame().id, nonce: 1 });
    story.wait(50);
    assert!(is_taking_back(story));
}

fn releases(request: &Request) -> bool {
    matches!(request.op, Op::Release { .. } | Op::Flush(Flush { then: Some(Release::Buffer), .. }))
}

#[test]
fn the_right_to_buffer_goes_only_with_the_last_store_and_fetches_wait_for_the_next() {
    let (mut story, handle) = lent();
    recall(&mut story);
    let fetch = borrow(&mut story, Borrower::Fetch);
    story.hear(A, ToClient::Revoke { number: 7, cap: Cap::Inode(frame().id) });
    [0, 4096].into_iter().for_each(|at| write_back(&mut story, handle, at));
    assert!(story.requests().is_empty());

    give_back(&mut story);
    let flush = story.request(A);
    assert!(releases(&flush), "{flush:?}");
    story.commit(&flush, 0, 4101, 1);
    assert!(matches!(story.request(A).op, Op::Acquire { to_keep: true, .. }));
    assert_eq!(story.outcome(fetch), None);
}

#[test]
fn no_timer_gives_the_right_up_while_pages_are_out() {
    let (mut story, _) = lent();
    recall(&mut story);
    for _ in 0..60 {
        story.wait(1000);
        for (_, request) in story.requests() {
            assert!(!releases(&request), "{request:?}");
            let token = request.op.token().expect("it renews its hold");
            let held = Outcome::Held { token, grant: Some(BUFFERING) };
            story.reply(A, &request, held, vec![frame_fact(0, 0)]);
        }
    }
    give_back(&mut story);
    assert!(releases(&story.request(A)));
}

#[test]
fn a_write_that_has_filled_pages_joins_a_take_back_and_keeps_the_right_until_it_is_done() {
    let (mut story, _) = lent();
    recall(&mut story);
    let write = borrow(&mut story, Borrower::Write);
    assert_eq!(story.outcome(write), Some(Ok(0)));
    give_back(&mut story);
    assert!(story.requests().is_empty() && is_taking_back(&mut story));
    give_back(&mut story);
    assert!(releases(&story.request(A)));
}

#[test]
fn kept_writes_give_way_to_a_truncate_only_between_loans() {
    let ((mut story, handle), id) = (lent(), frame().id);
    let keeping =
        |gives_way| (A, ToShard::Keeping { id, nonce: 1, is_full: true, end: 5, gives_way });
    write_back(&mut story, handle, 0);
    story.hear(A, ToClient::FlushRequest { id, nonce: 1 });
    let flush = story.request(A);
    story.refuse(&flush, Error::NoSpace);
    assert!(story.said().contains(&keeping(false)), "a reader does not disturb the mapping");
    assert!(!is_taking_back(&mut story));

    recall(&mut story);
    assert!(!story.said().contains(&keeping(true)));
    give_back(&mut story);
    assert!(story.said().contains(&keeping(true)));

    let (fetch, reconcile) = (borrow(&mut story, Borrower::Fetch), story.request(A));
    assert!(matches!(reconcile.op, Op::Reconcile { .. }), "{reconcile:?}");
    assert_eq!(story.outcome(fetch), None);
    story.reply(A, &reconcile, Outcome::Truncated { size: 2 }, Vec::new());
    assert_eq!(story.outcome(fetch), Some(Ok(0)));
}

/// The client is frozen, and then hears that the hold under which it had lent pages has ended.
fn lapsed() -> (Story, Ticket) {
    let (mut story, handle) = lent();
    story.freeze(60_000);
    let bytes = Write::At(0, "write".into());
    let write = story.begin(|core, ticket| core.write(ticket, handle, bytes, Timestamp(1)));
    for (_, request) in story.requests().into_iter().filter(|(_, it)| it.op.token().is_some()) {
        story.refuse(&request, Error::Expired);
    }
    assert!(is_taking_back(&mut story) && story.act(|core| core.is_in_doubt()));
    assert_eq!((expiries(&mut story), story.outcome(write)), (0, None));
    (story, write)
}

fn expiries(story: &mut Story) -> u64 {
    story.act(|core| core.generation().0)
}

#[test]
fn a_hold_that_ends_under_pages_that_were_only_loaded_from_expires_nothing() {
    let (mut story, _) = lapsed();
    give_back(&mut story);
    assert!(expiries(&mut story) == 0 && !story.act(|core| core.is_in_doubt()));
    let acquires = |op: &Op| matches!(op, Op::Acquire { token: None, write_to: Some(_), .. });
    assert!(story.requests().iter().any(|(_, request)| acquires(&request.op)));
}

#[test]
fn nor_does_it_if_they_are_only_slow_to_come_back() {
    let (mut story, _) = lent();
    story.freeze(60_000);
    story.wait(50);
    for (_, request) in story.requests().into_iter().filter(|(_, it)| it.op.token().is_some()) {
        story.refuse(&request, Error::Expired);
    }
    assert!(is_taking_back(&mut story));
    story.wait(30_000);
    give_back(&mut story);
    assert!(expiries(&mut story) == 0 && !story.act(|core| core.is_in_doubt()));
}

#[test]
fn a_store_in_one_of_them_expires_the_client_and_so_do_pages_that_do_not_come_back() {
    for has_stores in [true, false] {
        let (mut story, write) = lapsed();
        match has_stores {
            true => _ = borrow(&mut story, Borrower::Write),
            false => story.wait(15_000),
        }
        assert_eq!(expiries(&mut story), 1);
        assert_eq!(story.outcome(write), Some(Err(baton_client_core::Error::Lost)));
    }
}

#[test]
fn the_merged_pages_of_a_take_back_share_a_commit_though_the_file_is_open_elsewhere() {
    for is_revoked in [false, true] {
        let (mut story, handle) = lent();
        story.hear(A, ToClient::Watched { id: frame().id });
        recall(&mut story);
        if is_revoked {
            story.hear(A, ToClient::Revoke { number: 7, cap: Cap::Inode(frame().id) });
        }
        let tenure = story.act(|core| core.tenure(frame().id)).unwrap();
        for at in [0, 4096] {
            let page = Write::Merged(at, "A.A".into(), tenure);
            let write = story.begin(|core, ticket| core.write(ticket, handle, page, Timestamp(1)));
            assert_eq!(story.outcome(write), Some(Ok(at)));
        }
        assert!(story.requests().is_empty());
        give_back(&mut story);
        assert!(releases(&story.request(A)));
    }
}

#[test]
fn a_client_that_ends_takes_its_pages_back_with_their_stores_and_lends_no_more() {
    let (mut story, handle) = lent();
    assert!(!story.act(|core| core.come_to_rest_for_good()) && is_taking_back(&mut story));
    let (fetch, cover) = (borrow(&mut story, Borrower::Fetch), borrow(&mut story, Borrower::Write));
    assert_eq!(story.outcome(fetch), Some(Err(baton_client_core::Error::ShutDown)));
    assert_eq!(story.outcome(cover), Some(Ok(0)));
    write_back(&mut story, handle, 0);
    give_back(&mut story);
    assert!(!story.act(|core| core.come_to_rest_for_good()));

    give_back(&mut story);
    let fetch = borrow(&mut story, Borrower::Fetch);
    assert_eq!(story.outcome(fetch), Some(Err(baton_client_core::Error::ShutDown)));
    assert!(story.act(|core| core.come_to_rest_for_good()));
}
