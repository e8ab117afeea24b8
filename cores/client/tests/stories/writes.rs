use baton_client_core::{Access, Error, Handle, Write};
use baton_protocol::message::{Greeting, Request, ToClient, ToShard};
use baton_protocol::{
    AttrChange, Error as Refusal, Extent, Flush, Grant, Lock, LockKind, LockMode, Op, Outcome,
    Release, Timestamp, Token, WINDOW,
};

use crate::story::*;

#[track_caller]
fn flush(request: &Request) -> &Flush {
    let Op::Flush(flush) = &request.op else { panic!("not a flush: {request:?}") };
    flush
}

fn flush_and_wait(story: &mut Story) -> baton_client_core::Ticket {
    story.begin(|core, ticket| core.flush_and_wait(ticket, frame().id))
}

#[test]
fn a_log_is_buffered_and_then_flushed_and_released_in_one_request() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    let second = story.append(handle, "two");
    assert_eq!((story.outcome(second), story.cached_size()), (Some(Ok(3)), Some(6)));
    assert_eq!(story.requests(), []);

    story.act(|core| core.close(handle));
    let last = story.request(A);
    assert_eq!(flush(&last).extents, [Extent::inline(0, "onetwo".into())]);
    assert_eq!(flush(&last).then, Some(Release::Hold));
}

#[test]
fn a_closed_image_rests_for_a_moment_unless_somebody_wants_it() {
    let wants = [
        ToClient::FlushRequest { id: frame().id, nonce: 5 },
        ToClient::Recall { id: frame().id, nonce: 1 },
    ];
    for want in wants.map(Some).into_iter().chain([None]) {
        let mut story = Story::new();
        let (handle, _) = story.start_writing(BUFFERING);
        story.append(handle, "too many pixels to travel inline");
        story.act(|core| core.close(handle));
        story.wait(60);
        assert_eq!((story.uploads.len(), story.requests()), (0, vec![]));

        match want {
            Some(want) => story.hear(A, want),
            None => story.wait(65),
        }
        let block = story.uploads[0];
        story.act(|core| core.uploaded(frame().id, block, Ok(Default::default())));
        assert_eq!(flush(&story.request(A)).then, Some(Release::Hold));
    }
}

#[test]
fn a_buffer_is_flushed_within_a_second_and_still_read_from_the_cache() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.wait(1000);
    let first = story.request(A);
    story.append(handle, "two");
    story.commit(&first, 0, 3, 1);
    let view = story.act(|core| core.cached_view(frame().id, 0..99)).unwrap();
    assert_eq!(view.extents, [Extent::inline(0, "one".into()), Extent::inline(3, "two".into())]);
}

#[test]
fn a_flush_request_is_answered_after_the_flush_and_the_writer_goes_on_buffering() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.hear(A, ToClient::FlushRequest { id: frame().id, nonce: 5 });
    let flush_requested = story.request(A);
    let later = story.append(handle, "two");
    assert_eq!((story.outcome(later), story.said()), (Some(Ok(3)), vec![]));

    story.commit(&flush_requested, 0, 3, 1);
    assert_eq!(story.said(), [(A, ToShard::FlushDone { id: frame().id, nonce: 5 })]);
}

/// Readers wait only for a writer that their shard hears from.
#[test]
fn a_flush_that_waits_at_the_wrong_shard_goes_to_the_one_that_asks_for_it() {
    let mut story = Story::new();
    story.start_writing(BUFFERING);
    story.wait(1000);
    let seq = story.request(A).seq;
    story.hear(A, ToClient::Redirect { seq, subtree: shot(), shard: B });
    assert_eq!(story.request(B).seq, seq);

    story.hear(A, ToClient::FlushRequest { id: frame().id, nonce: 5 });
    assert_eq!(story.request(A).seq, seq);
}

#[test]
fn after_a_recall_an_append_lands_where_the_shard_puts_it() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.hear(A, ToClient::Recall { id: frame().id, nonce: 1 });
    let recalled = story.request(A);
    assert_eq!(flush(&recalled).then, Some(Release::Buffer));

    let (second, third) = (story.append(handle, "two"), story.append(handle, "three"));
    story.commit(&recalled, 0, 3, 1);
    let through = story.request(A);
    assert!(flush(&through).append && story.outcome(second).is_none());
    story.commit(&through, 100, 108, 3);
    assert_eq!((story.outcome(second), story.outcome(third)), (Some(Ok(100)), Some(Ok(103))));
}

#[test]
fn an_append_past_the_grant_asks_for_more_and_goes_again() {
    let mut story = Story::new();
    story.start_writing(Grant { size: 10, buffer: false, delegation: None });
    let refused = story.request(A);
    story.refuse(&refused, Refusal::PastGrant);
    let more = story.request(A);
    assert!(matches!(more.op, Op::Acquire { write_to: Some(11..), token: Some(_), .. }));

    let grant = Some(Grant { size: 1000, buffer: false, delegation: None });
    story.reply(A, &more, Outcome::Held { token: Token(1), grant }, Vec::new());
    assert_eq!(story.request(A).op, refused.op);
}

#[test]
fn blocks_upload_side_by_side_and_commit_in_order() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    for window in 0..2 {
        let write = Write::At(window * WINDOW, vec![7; WINDOW as usize].into());
        story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
    }
    let [first, second] = story.uploads[..] else { panic!("{:?}", story.uploads) };
    story.act(|core| core.uploaded(frame().id, second, Ok(Default::default())));
    assert_eq!(story.requests(), []);
    story.act(|core| core.uploaded(frame().id, first, Ok(Default::default())));
    let blocks: Vec<_> = flush(&story.request(A)).extents.iter().map(Extent::block).collect();
    assert_eq!(blocks, [Some(first), Some(second)]);
}

#[test]
fn blocks_that_a_full_store_keeps_from_being_committed_are_deleted_only_if_they_are_cut_off() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    for (window, len) in (1..).zip([WINDOW, WINDOW / 4, WINDOW / 4, WINDOW / 4]) {
        let write = Write::At(window * WINDOW - len, vec![7; len as usize].into());
        story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
    }
    let [sent, refused, early, late] = story.uploads[..] else { panic!("{:?}", story.uploads) };
    for (block, result) in [(sent, Ok(())), (early, Ok(())), (refused, Err(Error::StoreFull))] {
        story.act(|core| core.uploaded(frame().id, block, result.map(|()| Default::default())));
    }
    let first = story.request(A);
    story.refuse(&first, Refusal::NoSpace);
    assert_eq!(story.discards, []);

    let change = AttrChange { size: Some(1), ..AttrChange::default() };
    let truncate = story.ask(A, Op::SetAttr { id: frame().id, change });
    story.reply(A, &truncate, Outcome::Done, vec![frame_fact(1, 1)]);
    story.act(|core| core.uploaded(frame().id, late, Ok(Default::default())));
    assert_eq!(story.discards, [early, late]);

    flush_and_wait(&mut story);
    let left = story.request(A);
    let [extent] = &flush(&left).extents[..] else { panic!("{left:?}") };
    assert_eq!((extent.block(), extent.len), (Some(sent), 1));
}

#[test]
fn a_writer_waits_while_too_much_is_buffered() {
    let mut story = Story::with(|config| config.dirty_bytes = 1);
    let (handle, _) = story.start_writing(BUFFERING);
    let second = story.append(handle, "two");
    assert_eq!(story.outcome(second), None);
    let making_room = story.request(A);
    story.commit(&making_room, 0, 3, 1);
    assert_eq!(story.outcome(second), Some(Ok(3)));
}

/// Writes so much at the start of each new window, until a write has to wait. Then stores and commits
/// all of it quickly. Returns how many writes were buffered.
fn fill_and_flush(story: &mut Story, handle: Handle, len: u64) -> usize {
    let (data, first) = (bytes::Bytes::from(vec![7; len as usize]), story.cached_size().unwrap());
    let offsets = (first.div_ceil(WINDOW)..).map(|window| window * WINDOW);
    let buffered = offsets.take_while(|offset| {
        let write = Write::At(*offset, data.clone());
        let ticket = story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
        story.outcome(ticket).is_some()
    });
    let buffered = buffered.count();
    story.freeze(10);
    let size = (first.div_ceil(WINDOW) + buffered as u64 + 1) * WINDOW;
    // The write that had to wait needs a second round.
    for _ in 0..2 {
        let flushed = flush_and_wait(story);
        while story.outcome(flushed).is_none() {
            for block in std::mem::take(&mut story.uploads) {
                story.act(|core| core.uploaded(frame().id, block, Ok(Default::default())));
            }
            for (_, request) in story.requests() {
                story.commit(&request, 0, size, size);
            }
        }
    }
    buffered
}

#[test]
fn a_writer_buffers_only_what_it_has_shown_that_it_can_flush_in_a_quarter_of_a_write_lease() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(Grant { size: 1 << 40, ..BUFFERING });
    let mut round = |len| fill_and_flush(&mut story, handle, len);
    assert_eq!([round(WINDOW), round(WINDOW)], [2, 16]);
    assert!(round(100) < 4096, "each small block takes time too");
}

#[test]
fn a_truncate_follows_the_writes_before_it() {
    let mut story = Story::new();
    story.start_writing(BUFFERING);
    let change = AttrChange { size: Some(1), ..AttrChange::default() };
    let first = story.ask(A, Op::SetAttr { id: frame().id, change });
    story.commit(&first, 0, 3, 1);
    assert!(matches!(story.request(A).op, Op::SetAttr { .. }));
}

#[test]
fn a_writer_frozen_past_its_lease_learns_of_the_loss_and_the_client_carries_on() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.freeze(30_000);
    let late = story.append(handle, "two");
    assert_eq!(story.outcome(late), None, "without a lease it cannot know, so it must not buffer");
    let refused = story.request(A);
    story.refuse(&refused, Refusal::Expired);

    assert_eq!(story.outcome(late), Some(Err(Error::Lost)));
    assert_eq!(story.core.report_loss(handle), Err(Error::Lost));
    assert_eq!(
        (story.core.report_any_loss(), story.core.report_any_loss()),
        (Err(Error::Lost), Ok(()))
    );

    let (reopened, write) = story.start_writing(BUFFERING);
    assert_eq!(story.outcome(write), Some(Ok(0)));
    assert_eq!(story.core.report_loss(reopened), Err(Error::Lost), "an append repairs nothing");
    let again = Write::At(0, "one".into());
    let write = story.begin(|core, ticket| core.write(ticket, reopened, again, Timestamp(9)));
    assert_eq!((story.outcome(write), story.core.report_loss(reopened)), (Some(Ok(0)), Ok(())));
    let still_lost = story.append(handle, "three");
    assert_eq!(story.outcome(still_lost), Some(Err(Error::Lost)));
}

#[test]
fn a_full_store_leaves_no_gap_and_fails_every_sync_and_write_until_it_takes_the_block() {
    let mut story = Story::with(|config| config.inline_bytes = 0);
    let (handle, _) = story.start_writing(BUFFERING);
    let sync = flush_and_wait(&mut story);
    story.append(handle, "two");
    let block = story.uploads[0];
    let refuse = |story: &mut Story| {
        story.act(|core| core.uploaded(frame().id, block, Err(Error::StoreFull)))
    };
    refuse(&mut story);
    let (refused, again) = (story.append(handle, "three"), flush_and_wait(&mut story));
    refuse(&mut story);
    assert!(
        [sync, refused, again].iter().all(|it| story.outcome(*it) == Some(Err(Error::StoreFull)))
    );
    assert_eq!((story.cached_size(), story.requests()), (Some(6), vec![]));

    let sync = flush_and_wait(&mut story);
    assert_eq!(story.uploads, [block; 3]);
    story.act(|core| core.uploaded(frame().id, block, Ok(Default::default())));
    let (first, next) = (story.request(A), story.uploads[3]);
    story.act(|core| core.uploaded(frame().id, next, Ok(Default::default())));
    story.commit(&first, 0, 3, 1);
    let second = story.request(A);
    assert_eq!(story.outcome(sync), None);
    story.commit(&second, 0, 6, 2);
    assert_eq!((story.outcome(sync), story.core.report_loss(handle)), (Some(Ok(0)), Ok(())));
}

#[test]
fn write_backs_that_the_store_refuses_are_all_accepted_but_only_so_many_pages_are_handed_out() {
    let mut story = Story::with(|config| config.dirty_bytes = 1 << 20);
    let (handle, _) = story.start_writing(BUFFERING);
    flush_and_wait(&mut story);
    let first = story.request(A);
    story.refuse(&first, Refusal::NoSpace);
    for number in 0..6 {
        let room = if number < 4 { Ok(()) } else { Err(Refusal::NoSpace.into()) };
        assert_eq!(story.core.check_room_for_stores(), room);
        let page = Write::Back(vec![(number << 20, vec![7; 1 << 20].into())]);
        let ticket = story.begin(|core, ticket| core.write(ticket, handle, page, Timestamp(1)));
        assert_eq!(story.outcome(ticket), Some(Ok(number << 20)));
    }

    let mode = LockMode::Exclusive;
    let lock = Lock { kind: LockKind::Flock, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    story.begin(|core, ticket| core.lock(ticket, handle, lock));
    assert!(matches!(story.request(A).op, Op::Lock { .. }));
}

#[test]
fn a_flush_that_was_sent_before_an_expiry_is_not_kept_and_sent_again_after_it() {
    for refusal in [Refusal::NoSpace, Refusal::PastGrant, Refusal::Truncated] {
        let mut story = Story::new();
        story.start_writing(BUFFERING);
        flush_and_wait(&mut story);
        let old = story.request(A);
        let evicted = Greeting { evicted: Some(Timestamp(1)), ..Greeting::default() };
        story.hear(A, ToClient::Greeting(evicted));
        story.requests();
        story.refuse(&old, refusal);
        assert!(matches!(story.request(A).op, Op::Release { .. }));
        assert_eq!(story.core.check_complete(frame().id), Err(Error::Lost));
    }
}

#[test]
fn a_file_is_suspect_while_a_flush_from_before_an_expiry_is_unanswered() {
    let mut story = Story::new();
    story.start_writing(BUFFERING);
    flush_and_wait(&mut story);
    let old = story.request(A);
    assert!(!story.core.is_suspect(frame().id));
    let evicted = Greeting { evicted: Some(Timestamp(1)), ..Greeting::default() };
    story.hear(A, ToClient::Greeting(evicted));
    story.requests();
    assert!(story.core.is_suspect(frame().id));
    story.refuse(&old, Refusal::Expired);
    assert_eq!(story.core.check_complete(frame().id), Err(Error::Lost));
}

#[test]
fn a_hold_that_expires_with_nothing_unsynced_fails_its_handle_and_no_syncfs() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.begin(|core, ticket| core.flush_and_wait(ticket, frame().id));
    let flush = story.request(A);
    story.commit(&flush, 0, 3, 1);
    story.freeze(30_000);
    story.append(handle, "two");
    let refused = story.request(A);
    story.refuse(&refused, Refusal::Expired);

    assert_eq!(story.core.report_loss(handle), Err(Error::Lost));
    assert_eq!(story.core.report_any_loss(), Ok(()));
}

#[test]
fn a_loss_after_close_is_reported_by_the_next_sync_of_the_file() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.act(|core| core.close(handle));
    let last = story.request(A);
    story.refuse(&last, Refusal::Expired);
    let reopened = story.act(|core| core.open(frame().id, Access::Read));
    assert_eq!(story.core.report_loss(reopened), Err(Error::Lost));
}

#[test]
fn a_lock_granted_to_a_caller_who_has_gone_is_taken_back() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    let mode = LockMode::Exclusive;
    let lock = Lock { kind: LockKind::Flock, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    let ticket = story.begin(|core, ticket| core.lock(ticket, handle, lock));
    let writes_first = story.request(A);
    story.commit(&writes_first, 0, 3, 1);

    let locking = story.request(A);
    story.act(|core| core.cancel_lock(ticket, frame().id));
    story.reply(A, &locking, Outcome::Done, Vec::new());
    let unlock = Lock { mode: LockMode::Unlock, ..lock };
    assert!(matches!(story.request(A).op, Op::Lock { lock, .. } if lock == unlock));
}

#[test]
fn a_first_write_outlasts_an_outage_so_long_that_the_shard_distrusts_its_request() {
    let mut story = Story::new();
    let handle = story.act(|core| core.open(frame().id, Access::Write));
    let write = story.append(handle, "one");
    let too_old = story.request(A);
    story.refuse(&too_old, Refusal::Forgotten);
    assert_eq!(story.outcome(write), None);

    let again = story.request(A);
    assert!(again.op == too_old.op && again.seq > too_old.seq);
    let held = Outcome::Held { token: Token(again.seq.0), grant: Some(BUFFERING) };
    story.reply(A, &again, held, vec![frame_fact(0, 0)]);
    assert_eq!(story.outcome(write), Some(Ok(0)));
}

#[test]
fn a_merged_write_that_waits_beyond_its_tenure_is_refused_and_the_runs_go_in_one_flush() {
    let mut story = Story::with(|config| config.dirty_bytes = 1);
    let (handle, _) = story.start_writing(BUFFERING);
    let tenure = story.act(|core| core.tenure(frame().id)).unwrap();
    let merged = Write::Merged(0, "A.A".into(), tenure);
    let merged = story.begin(|core, ticket| core.write(ticket, handle, merged, Timestamp(1)));
    let first = story.request(A);
    story.hear(A, ToClient::Recall { id: frame().id, nonce: 1 });
    story.commit(&first, 0, 3, 1);
    let release = story.request(A);
    story.reply(A, &release, Outcome::Done, vec![]);
    assert_eq!(story.outcome(merged), Some(Err(Refusal::Raced.into())));

    let runs = Write::Back(vec![(0, "A".into()), (2, "A".into())]);
    story.begin(|core, ticket| core.write(ticket, handle, runs, Timestamp(1)));
    let extents = [0, 2].map(|offset| Extent::inline(offset, "A".into()));
    assert_eq!(flush(&story.request(A)).extents, extents);
}

#[test]
fn a_heavy_flush_that_came_too_late_rests_until_a_renewal_is_answered() {
    for is_renewed in [true, false] {
        let mut story = Story::with(|config| config.inline_bytes = 4096);
        let (handle, _) = story.start_writing(BUFFERING);
        let write = Write::At(0, vec![1; 2048].into());
        story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)));
        let pass = |story: &mut Story, seconds| {
            let mut requests = Vec::new();
            for _ in 0..seconds * 4 {
                story.wait(250);
                story.hear(A, ToClient::Renewed { nonce: u64::MAX, lease: LEASE });
                requests.extend(story.requests().into_iter().map(|(_, it)| it));
            }
            requests.into_iter().partition::<Vec<_>, _>(|it| it.op.is_heavy())
        };
        let (flushes, _) = pass(&mut story, 16);
        assert_eq!(flushes.len(), 1);
        story.refuse(&flushes[0], Refusal::Overdue);
        let (flushes, renewals) = pass(&mut story, 3);
        assert_eq!(flushes, []);

        let renewal = renewals.iter().find(|it| matches!(it.op, Op::RenewHold { .. })).unwrap();
        let token = renewal.op.token().unwrap();
        match is_renewed {
            true => {
                story.reply(A, renewal, Outcome::Held { token, grant: Some(BUFFERING) }, vec![])
            }
            false => story.refuse(renewal, Refusal::Expired),
        }
        assert_eq!(pass(&mut story, 1).0.len(), 1);
    }
}

#[test]
fn a_write_whose_caller_has_gone_is_dropped_while_its_block_waits_and_withdrawn_after_that() {
    for has_left in [false, true] {
        let mut story = Story::new();
        let (handle, _) = story.start_writing(Grant { buffer: false, ..BUFFERING });
        let first = story.request(A);
        story.commit(&first, 0, 3, 1);
        let write = Write::At(0, "too many pixels to travel inline".into());
        let write = story.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(2)));
        let block = story.uploads[0];
        let upload = |story: &mut Story| {
            story.act(|core| core.uploaded(frame().id, block, Ok(Default::default())));
        };
        if has_left {
            upload(&mut story);
            assert!(!story.request(A).is_withdrawn());
            story.act(|core| core.withdraw(write));
            let again = story.request(A);
            assert!(again.is_withdrawn() && story.act(|core| core.may_orphans_be_made()));
            story.refuse(&again, Refusal::Withdrawn);
        } else {
            story.act(|core| core.withdraw(write));
            upload(&mut story);
        }
        assert_eq!((story.outcome(write), story.requests()), (Some(Err(Error::Lost)), vec![]));
        assert_eq!(story.discards, [block]);
        assert!(!story.act(|core| core.may_orphans_be_made()));
    }
}

#[test]
fn a_warning_lasts_until_somebody_reads_and_for_a_read_lease_at_most() {
    let (mut story, id) = (Story::new(), frame().id);
    let (handle, _) = story.start_writing(BUFFERING);
    let warns = |story: &mut Story| {
        story.wait(1);
        story.act(|core| core.must_warn(id).map(|asked| core.has_warned(id, asked)).is_some())
    };
    assert!(!warns(&mut story));
    story.hear(A, ToClient::Watched { id });
    let second = story.append(handle, "two");
    assert_eq!((story.outcome(second), story.requests()), (Some(Ok(3)), vec![]));
    assert!(warns(&mut story) && !warns(&mut story));

    story.hear(A, ToClient::FlushRequest { id, nonce: 1 });
    let overtaken = story.act(|core| core.must_warn(id)).unwrap();
    story.wait(1);
    story.hear(A, ToClient::FlushRequest { id, nonce: 2 });
    story.act(|core| core.has_warned(id, overtaken));
    assert!(warns(&mut story) && !warns(&mut story));
    story.freeze(2000);
    assert!(warns(&mut story));
}

#[test]
fn a_write_that_begins_a_page_of_a_file_that_is_open_elsewhere_returns_only_with_its_result() {
    let mut story = Story::new();
    let (handle, _) = story.start_writing(BUFFERING);
    story.hear(A, ToClient::Watched { id: frame().id });
    let second = story.append(handle, "o".repeat(4094).leak());
    let older = story.request(A);
    let (mtime, watched) = (Timestamp(9), true);
    let flushed = Outcome::Flushed { offset: 0, size: 3, mtime, data_version: 1, watched };
    story.reply(A, &older, flushed, vec![frame_fact(3, 1)]);
    let own = story.request(A);
    assert_eq!(story.outcome(second), None);
    story.commit(&own, 3, 4097, 2);
    assert_eq!(story.outcome(second), Some(Ok(3)));
}
