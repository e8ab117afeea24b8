//! Clients that will not flush, or that take all they can.

use std::time::Duration;

use baton_protocol::message::{Reach, Request, Rights, ToClient, ToShard};
use baton_protocol::store::Delayed;
use baton_protocol::*;
use baton_shard::{Canary, Event, Input, Limits};

use crate::stage::*;

const WRITER: Client = Client(1);
const OTHER: Client = Client(2);
const SECOND: Duration = Duration::from_secs(1);

/// A writer that renews its hold every second, while another client has asked for its file.
struct Standoff {
    stage: Stage,
    id: Id,
    token: Token,
}

impl Standoff {
    fn new(wanted: impl Fn(Id) -> Op) -> (Standoff, Request) {
        let mut stage = Stage::new();
        let reply = stage.call(WRITER, A, create(Id::ROOT, "frame", Kind::File, true));
        let (token, id) = (Token(reply.seq.0), created(reply).id);
        let request = stage.ask(OTHER, A, wanted(id));
        (Standoff { stage, id, token }, request)
    }

    /// Returns after how long the writer was evicted, if it was.
    fn last(
        &mut self,
        time: Duration,
        canary: &Canary,
        answer: impl Fn(&ToClient) -> Option<ToShard>,
    ) -> Option<Duration> {
        let Standoff { stage, id, token } = self;
        (1..=time.as_secs()).map(Duration::from_secs).find(|_| {
            stage.ask(WRITER, A, Op::RenewHold { id: *id, token: *token });
            while let Some(message) = stage.take(WRITER, A, &answer) {
                stage.send(WRITER, A, message);
            }
            if stage.status(A).overdue_flushes > 0 {
                stage.tell(A, Input::Canary(canary.clone()));
            }
            stage.pass(SECOND);
            stage.events.contains(&Event::Defaulted { session: SessionId(WRITER.0), file: *id })
        })
    }
}

fn read(id: Id) -> Op {
    Op::Layout { id, offset: 0, len: 1, neighbours: false }
}

fn write(id: Id) -> Op {
    Op::Acquire { id, token: None, write_to: Some(1), to_keep: false }
}

fn prompt(took: Duration, delayed: &[Client]) -> Canary {
    let sessions = delayed.iter().map(|client| SessionId(client.0)).collect();
    Canary::Prompt { took, delayed: Delayed { sessions, is_incomplete: false } }
}

fn ready() -> Canary {
    prompt(Duration::ZERO, &[])
}

#[track_caller]
fn assert_about(evicted: Option<Duration>, time: Duration) {
    assert!(evicted.is_some_and(|it| (time..=time + 3 * LEASES.read).contains(&it)), "{evicted:?}");
}

#[test]
fn a_writer_that_renews_and_ignores_a_flush_request_or_a_recall_loses_its_hold() {
    for wanted in [read, write] {
        let (mut it, request) = Standoff::new(wanted);
        assert_about(it.last(2 * LEASES.write, &ready(), |_| None), LEASES.write);
        assert!(it.stage.await_reply(OTHER, A, &request).0.outcome.is_ok());
    }
}

#[test]
fn answering_flush_requests_does_not_meet_a_recall() {
    let (mut it, _) = Standoff::new(write);
    it.stage.ask(Client(3), A, read(it.id));
    let done = |message: &ToClient| match *message {
        ToClient::FlushRequest { id, nonce } => Some(ToShard::FlushDone { id, nonce }),
        _ => None,
    };
    assert_about(it.last(2 * LEASES.write, &ready(), done), LEASES.write);
}

#[test]
fn a_writer_cannot_drag_a_flush_out_by_answering_for_one_reader_at_a_time() {
    let (mut it, _) = Standoff::new(read);
    let id = it.id;
    let first = it.stage.take(WRITER, A, |message| match *message {
        ToClient::FlushRequest { nonce, .. } => Some(nonce),
        _ => None,
    });
    (0..10).for_each(|_| _ = it.stage.ask(Client(3), A, read(id)));
    let is_evicted = (first.unwrap()..).take(3).any(|nonce| {
        let evicted = it.last(LEASES.write * 3 / 4, &ready(), |_| None);
        it.stage.send(WRITER, A, ToShard::FlushDone { id, nonce });
        evicted.is_some()
    });
    assert!(is_evicted);
}

#[test]
fn a_writer_cannot_put_off_a_recall_by_always_having_another_hold_on_its_way() {
    let (Standoff { mut stage, id, token }, _) = Standoff::new(|_| LOCATE);
    let renewal = Op::Acquire { id, token: Some(token), write_to: None, to_keep: false };
    stage.is_store_slow = true;
    stage.ask(WRITER, A, renewal.clone());
    stage.ask(OTHER, A, write(id));
    for _ in 0..2 * LEASES.read.as_millis() / 10 {
        (0..2).for_each(|_| _ = stage.ask(WRITER, A, renewal.clone()));
        stage.pass(Duration::from_millis(10));
    }
    assert_eq!(stage.status(A).overdue_flushes, 1);
}

#[test]
fn a_claim_that_the_store_is_full_holds_only_while_it_is() {
    let (mut it, request) = Standoff::new(read);
    let keeps = |message: &ToClient| match *message {
        ToClient::FlushRequest { id, nonce } => {
            Some(ToShard::Keeping { id, nonce, is_full: true, end: 0, gives_way: true })
        }
        _ => None,
    };
    for canary in [&Canary::Refused, &ready()].repeat(4) {
        assert_eq!(it.last(LEASES.write * 3 / 4, canary, keeps), None);
    }
    let refusal = it.stage.reply(OTHER, A, &request).unwrap().outcome;
    assert_eq!(refusal, Err(Error::Kept { is_full: true }));
    assert_about(it.last(LEASES.write, &ready(), keeps), LEASES.write / 4);
}

#[test]
fn time_in_which_the_store_is_slow_does_not_count() {
    let (mut it, _) = Standoff::new(read);
    assert_eq!(it.last(20 * LEASES.write, &Canary::Slow, |_| None), None);
    assert_about(it.last(2 * LEASES.write, &ready(), |_| None), LEASES.write);
}

#[test]
fn the_time_that_a_prompt_store_needs_for_full_buffers_does_not_count() {
    let (mut it, _) = Standoff::new(read);
    let evicted = it.last(20 * LEASES.write, &prompt(SECOND, &[]), |_| None);
    assert_about(evicted, LEASES.write + 64 * SECOND);
}

#[test]
fn a_gateway_excuses_only_the_writer_that_it_keeps_waiting_and_for_sixteen_leases_at_most() {
    let with_delay_of = |client| prompt(Duration::ZERO, &[client]);
    let (mut it, _) = Standoff::new(read);
    assert_about(it.last(2 * LEASES.write, &with_delay_of(OTHER), |_| None), LEASES.write);

    let (mut it, _) = Standoff::new(read);
    assert_eq!(it.last(10 * LEASES.write, &with_delay_of(WRITER), |_| None), None);
    assert_about(it.last(2 * LEASES.write, &ready(), |_| None), LEASES.write);

    let (mut it, _) = Standoff::new(read);
    assert_about(it.last(20 * LEASES.write, &with_delay_of(WRITER), |_| None), 16 * LEASES.write);
}

fn is_flushing(message: &ToClient) -> Option<ToShard> {
    let ToClient::Reminder { id } = *message else { return None };
    Some(ToShard::Flushing { id, end: 1, is_uploading: false })
}

#[test]
fn a_writer_that_answers_keeps_its_hold_and_those_who_wait_get_an_error_instead() {
    let truncate =
        |id| Op::SetAttr { id, change: AttrChange { size: Some(0), ..AttrChange::default() } };
    for (canary, leases) in [(ready(), 1), (prompt(Duration::ZERO, &[WRITER]), 16)] {
        for wanted in [read, write, truncate] {
            let (mut it, request) = Standoff::new(wanted);
            assert_eq!(it.last(leases * LEASES.write, &canary, is_flushing), None);
            assert_eq!(it.stage.reply(OTHER, A, &request), None);
            assert_eq!(it.last(3 * LEASES.read, &canary, is_flushing), None);
            let refusal = it.stage.reply(OTHER, A, &request).map(|it| it.outcome);
            assert_eq!(refusal, Some(Err(Error::Kept { is_full: false })));
            assert_eq!(it.last(20 * LEASES.write, &canary, is_flushing), None);

            let (id, token) = (it.id, it.token);
            it.stage.call(WRITER, A, Op::Release { id, token, release: Release::Buffer });
            assert!(it.stage.call(OTHER, A, wanted(id)).outcome.is_ok());
        }
    }
}

#[test]
fn a_writer_is_not_late_while_the_log_is_slow_although_blocks_are_not() {
    let (mut it, request) = Standoff::new(read);
    let (id, token) = (it.id, it.token);
    for _ in 0..2 * LEASES.write.as_secs() {
        it.stage.stalled.push(A);
        it.stage.ask(WRITER, A, Op::RenewHold { id, token });
        it.stage.send(WRITER, A, ToShard::Flushing { id, end: 1, is_uploading: false });
        it.stage.ask(OTHER, A, chmod(Id::ROOT, 0o700));
        it.stage.pass(SECOND / 2);
        it.stage.tell(A, Input::Canary(ready()));
        it.stage.stalled.clear();
        it.stage.pass(SECOND / 2);
    }
    assert_eq!(it.stage.reply(OTHER, A, &request), None);
}

#[test]
fn a_writer_that_goes_on_committing_is_waited_for_but_for_sixteen_leases_at_most() {
    let (mut it, request) = Standoff::new(read);
    let (id, token) = (it.id, it.token);
    let halves = (1..40).find(|_| {
        assert_eq!(it.last(LEASES.write / 2, &ready(), is_flushing), None);
        it.stage.call(WRITER, A, Op::Flush(flush(id, token, Vec::new())));
        it.stage.reply(OTHER, A, &request).is_some()
    });
    assert_eq!(halves, Some(33));
}

#[test]
fn a_writer_that_was_cut_off_has_its_time_from_its_first_answer() {
    let (mut it, request) = Standoff::new(read);
    assert_eq!(it.last(LEASES.write - LEASES.read, &ready(), |_| None), None);
    assert_eq!(it.last(LEASES.write - LEASES.read, &ready(), is_flushing), None);
    assert_eq!(it.stage.reply(OTHER, A, &request), None);
    assert_eq!(it.last(2 * LEASES.read, &ready(), is_flushing), None);
    assert!(it.stage.reply(OTHER, A, &request).unwrap().outcome.is_err());
}

#[test]
fn a_writer_that_has_had_no_link_is_reminded_as_soon_as_it_has_one() {
    let (mut it, _) = Standoff::new(write);
    it.stage.break_link(WRITER, A);
    it.stage.pass(LEASES.read * 9 / 4);
    it.stage.send(WRITER, A, ToShard::Renew { nonce: 0 });
    it.stage.pass(LEASES.read / 4);
    assert!(it.stage.take(WRITER, A, is_flushing).is_some());
}

#[test]
fn a_writer_is_not_late_for_the_time_that_the_log_takes_to_confirm_a_change() {
    let (mut it, request) = Standoff::new(read);
    for mode in 0..12 {
        it.stage.unwritable = Some("end/");
        let change = it.stage.ask(Client(3), A, chmod(Id::ROOT, mode));
        it.stage.pass(SECOND / 2);
        assert_eq!(it.last(3 * SECOND, &ready(), is_flushing), None);
        it.stage.unwritable = None;
        it.stage.await_reply(Client(3), A, &change).0.outcome.unwrap();
    }
    assert_eq!(it.stage.reply(OTHER, A, &request), None);
}

#[test]
fn a_client_that_lies_about_what_it_has_seen_costs_nobody_else_anything() {
    let mut stage = Stage::new();
    stage.call(OTHER, A, LOCATE);
    let successor = stage.start(ShardId(0));
    let lies = [0, 1, 2, 3, u64::MAX].map(|term| [0, u64::MAX].map(|position| (term, position)));
    for (liar, (term, position)) in (10..).map(Client).zip(lies.concat().repeat(2)) {
        let seen = Reach { term, began: Tick(position).into(), position };
        stage.ask(liar, successor, create(Id::ROOT, &liar.0.to_string(), Kind::File, true));
        stage.send(liar, successor, ToShard::Seen(seen));
        stage.check_invariants(successor);
        stage.call(OTHER, successor, chmod(Id::ROOT, liar.0 as u16)).outcome.unwrap();
    }
    assert!(stage.stops.iter().all(|(at, _)| *at != successor));
}

#[test]
fn a_writer_that_stops_answering_is_evicted_a_write_lease_later() {
    let (mut it, _) = Standoff::new(read);
    assert_eq!(it.last(2 * LEASES.write, &ready(), is_flushing), None);
    assert_about(it.last(2 * LEASES.write, &ready(), |_| None), LEASES.write - 2 * LEASES.read);
}

#[test]
fn a_late_flush_or_release_ends_the_debt() {
    for wanted in [read, write] {
        let (mut it, _) = Standoff::new(wanted);
        assert_eq!(it.last(LEASES.write * 3 / 4, &ready(), |_| None), None);
        let (id, token) = (it.id, it.token);
        let obeys = |message: &ToClient| match *message {
            ToClient::FlushRequest { id, nonce } => Some(ToShard::FlushDone { id, nonce }),
            _ => None,
        };
        if matches!(wanted(id), Op::Acquire { .. }) {
            it.stage.call(WRITER, A, Op::Release { id, token, release: Release::Buffer });
        }
        assert_eq!(it.last(2 * LEASES.write, &ready(), obeys), None);
        assert_eq!(it.stage.status(A).overdue_flushes, 0);
    }
}

#[test]
fn a_reader_that_ignores_recalls_on_a_shard_that_is_short_of_capabilities_delays_a_change_once() {
    let mut stage = Stage::with(Limits { capabilities: 0, ..Limits::default() });
    let [cached, changed] = ["a", "b"].map(|called| stage.make(A, Id::ROOT, called, Kind::File).id);
    let read_for = |time: Duration, stage: &mut Stage| {
        for _ in 0..time.as_millis() / 10 {
            stage.ask(WRITER, A, Op::GetAttr { id: cached, whole: false });
            stage.pass(Duration::from_millis(10));
        }
    };
    read_for(SECOND, &mut stage);
    let change = stage.ask(OTHER, A, chmod(changed, 0o600));
    read_for(LEASES.read, &mut stage);
    assert!(stage.reply(OTHER, A, &change).is_some());
}

/// The clients from 100 on share a stolen credential.
fn with_thieves(limits: Limits) -> Stage {
    let mut stage = Stage::with(limits);
    stage
        .rights
        .extend((100..1000).map(|it| (Client(it), Rights { credential: 7, ..Rights::ALL })));
    stage
}

fn hold(stage: &mut Stage, client: Client, id: Id) -> Result<Token, Error> {
    let reply =
        stage.call(client, A, Op::Acquire { id, token: None, write_to: None, to_keep: false });
    reply.outcome.map(|_| Token(reply.seq.0))
}

fn lock(mode: LockMode, byte: u64) -> Lock {
    Lock { kind: LockKind::Range, mode, owner: 1, pid: 1, first: byte, last: byte }
}

fn is_forgotten(stage: &mut Stage, client: Client, request: &Request) -> bool {
    let forgotten = ToClient::Parked { seq: request.seq, kept: false };
    stage.take(client, A, |it| (*it == forgotten).then_some(())).is_some()
}

#[test]
fn what_a_lock_adds_to_the_log_does_not_grow_with_the_locks_that_are_held() {
    let mut stage = Stage::with(Limits { log_records: u64::MAX / 8, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    let token = hold(&mut stage, WRITER, id).unwrap();
    for byte in 0..500 {
        let shared = Op::Lock { id, token, lock: lock(LockMode::Shared, 2 * byte) };
        for op in [shared, Op::Acquire { id, token: Some(token), write_to: None, to_keep: false }] {
            stage.call(WRITER, A, op).outcome.unwrap();
        }
    }
    let records = stage.store.iter().filter(|(key, _)| key.starts_with("log/"));
    let longest = records.map(|(_, (body, _))| body.len()).max().unwrap();
    assert!(longest < 500, "{longest}");

    let successor = stage.start(ShardId(0));
    let test = Op::TestLock { id, lock: lock(LockMode::Exclusive, 2) };
    let conflict = Outcome::Conflict(Some(lock(LockMode::Shared, 2)));
    assert_eq!(stage.call(OTHER, successor, test).outcome, Ok(conflict));
}

#[test]
fn a_credential_that_has_taken_all_the_holds_leaves_each_other_a_reserve() {
    let mut stage = with_thieves(Limits { holds: 32, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    assert_eq!((100..200).filter(|it| hold(&mut stage, Client(*it), id).is_ok()).count(), 64);
    let successor = stage.start(ShardId(0));
    let mut open = |client, called| {
        stage.call(client, successor, create(Id::ROOT, called, Kind::File, true)).outcome.is_ok()
    };
    assert!(!open(Client(300), "stolen"));
    assert_eq!(["a", "b", "c"].map(|called| open(OTHER, called)), [true, true, false]);
}

#[test]
fn the_requests_that_wait_are_bounded_by_credential() {
    let mut stage = with_thieves(Limits { waiting_bytes: 1 << 20, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    stage.stalled = vec![A];
    stage.pass(LEASES.read * 2);
    let large = Op::Flush(flush(id, Token(1), vec![Extent::inline(0, vec![7; 1 << 18].into())]));
    let mut is_kept = |client| {
        let request = stage.ask(client, A, large.clone());
        !is_forgotten(&mut stage, client, &request)
    };
    assert_eq!((100..200).filter(|it| is_kept(Client(*it))).count(), 4);
    assert!(is_kept(OTHER));
    assert_eq!(stage.status(A).waiting, 5);
}

#[test]
fn completion_records_and_sessions_are_bounded_by_credential() {
    let mut stage = with_thieves(Limits { records: 160, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    let is_made = |stage: &mut Stage, client| {
        let request =
            stage.ask(client, A, Op::Release { id, token: Token(0), release: Release::Hold });
        stage.pass(LEASES.read / 4);
        !is_forgotten(stage, client, &request)
    };
    assert_eq!((0..200).filter(|_| is_made(&mut stage, Client(100))).count(), 160);
    assert_eq!((101..200).filter(|it| is_made(&mut stage, Client(*it))).count(), 19);
    assert!(is_made(&mut stage, OTHER));

    // A session that gives its records back goes on.
    let seq = Seq(1 << 20);
    let (handled, op) = (Vec::new(), chmod(id, 0o600));
    let request =
        Request { seq, answered_below: seq, age: 0, handled, permit: None, has_locks: false, op };
    stage.send(Client(100), A, ToShard::Request(request.clone()));
    assert!(stage.await_reply(Client(100), A, &request).0.outcome.is_ok());
}

const LOCATE: Op = Op::Locate { id: Id::ROOT };

fn is_answered(stage: &mut Stage, client: Client, op: Op) -> bool {
    let request = stage.ask(client, A, op);
    stage.reply(client, A, &request).is_some()
}

#[test]
fn no_reply_is_made_for_a_link_whose_socket_is_behind_until_it_has_caught_up() {
    let mut stage = Stage::new();
    assert!(is_answered(&mut stage, WRITER, LOCATE));
    stage.set_unsent(WRITER, A, 1 << 20);
    let request = stage.ask(WRITER, A, LOCATE);
    stage.pass(SECOND);
    assert!(stage.reply(WRITER, A, &request).is_none());
    assert!(is_answered(&mut stage, OTHER, LOCATE));

    stage.set_unsent(WRITER, A, 0);
    assert!(stage.reply(WRITER, A, &request).is_some());
}

#[test]
fn a_credential_without_room_for_replies_waits_and_holds_up_neither_others_nor_its_flushes() {
    let mut stage = with_thieves(Limits { reply_bytes: 1 << 20, ..Limits::default() });
    let reply = stage.call(Client(100), A, create(Id::ROOT, "frame", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    for client in (101..109).map(Client) {
        assert!(is_answered(&mut stage, client, LOCATE));
        stage.set_unsent(client, A, 64 << 10);
    }
    let request = stage.ask(Client(100), A, LOCATE);
    stage.pass(SECOND);
    assert!(stage.reply(Client(100), A, &request).is_none());
    assert!(is_answered(&mut stage, OTHER, LOCATE));
    assert!(is_answered(&mut stage, Client(100), Op::Flush(flush(id, token, Vec::new()))));

    stage.break_link(Client(101), A);
    assert!(stage.reply(Client(100), A, &request).is_some());
    stage.check_invariants(A);
}

#[test]
fn the_requests_of_many_credentials_that_wait_are_bounded_together() {
    let mut stage = Stage::with(Limits { waiting_bytes: 4 << 20, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    stage.stalled = vec![A];
    stage.pass(LEASES.read * 2);
    let large = Op::Flush(flush(id, Token(1), vec![Extent::inline(0, vec![7; 1 << 18].into())]));
    for client in (100..260).map(Client) {
        stage.rights.insert(client, Rights { credential: client.0 / 20, ..Rights::ALL });
        stage.ask(client, A, large.clone());
    }
    assert!(stage.status(A).waiting <= 32 + 8, "twice the limit, and one for each credential");
}

#[test]
fn large_requests_that_nobody_waits_for_get_little_of_their_credentials_share() {
    let mut stage = with_thieves(Limits { waiting_bytes: 4 << 20, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    stage.stalled = vec![A];
    stage.pass(LEASES.read * 2);
    let xattr = Some(("user.load".into(), Some(vec![7; 60_000].into()), XattrMode::Any));
    let large = Op::SetAttr { id, change: AttrChange { xattr, ..AttrChange::default() } };
    (100..120).for_each(|client| _ = stage.ask(Client(client), A, large.clone()));
    assert_eq!(stage.status(A).waiting, 3);
}

#[test]
fn long_watermarks_count_as_completion_records() {
    let mut stage = with_thieves(Limits { records: 10_000, ..Limits::default() });
    let stragglers = Vec::from_iter((0..40_000).map(Seq));
    let watermark = ToShard::Answered(Watermark { below: Seq(1 << 20), stragglers });
    let mut is_taken_whole = |client| {
        stage.send(client, A, watermark.clone());
        stage.pass(LEASES.read / 4);
        assert!(is_answered(&mut stage, client, LOCATE), "an honest client may send as much");
        let (seq, op) = (Seq(40_000), chmod(Id::ROOT, 0o700));
        let stray = Request {
            seq,
            answered_below: Seq(0),
            age: 0,
            handled: Vec::new(),
            permit: None,
            has_locks: false,
            op,
        };
        stage.send(client, A, ToShard::Request(stray.clone()));
        stage.reply(client, A, &stray).is_some_and(|it| it.outcome == Err(Error::Forgotten))
    };
    assert_eq!((100..110).filter(|it| is_taken_whole(Client(*it))).count(), 2);
    assert!(is_taken_whole(OTHER));
}

#[test]
fn a_read_that_waits_for_a_flush_is_kept_though_changes_have_used_up_its_credentials_share() {
    let mut stage = with_thieves(Limits { waiting_bytes: 64 << 10, ..Limits::default() });
    let id = created(stage.call(OTHER, A, create(Id::ROOT, "frame", Kind::File, true))).id;
    let mut is_kept = |client, op| {
        let request = stage.ask(client, A, op);
        !is_forgotten(&mut stage, client, &request)
    };
    let acquire = Op::Acquire { id, token: None, write_to: Some(1), to_keep: false };
    assert!(!(0..1000).all(|number| is_kept(Client(100 + number % 50), acquire.clone())));
    assert!(is_kept(Client(199), Op::GetAttr { id, whole: false }));
}

/// The store takes a step of the clock for each append, and the clock stands still.
#[test]
fn a_bystanders_change_does_not_wait_for_the_append_that_a_flood_has_in_flight() {
    let mut stage = with_thieves(Limits::default());
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    let change = Op::Release { id, token: Token(0), release: Release::Hold };
    stage.is_store_slow = true;
    (100..400).for_each(|client| _ = stage.ask(Client(client), A, change.clone()));
    let appends = stage.keys("log/");
    stage.ask(Client(400), A, change.clone());
    assert_eq!(stage.keys("log/"), appends);
    stage.ask(OTHER, A, change);
    assert_eq!(stage.keys("log/"), appends + 1);
}

#[test]
fn a_removed_file_is_not_freed_while_a_request_for_its_hold_waits_for_the_store() {
    let mut stage = Stage::with(Limits { dirty_age: SECOND, ..Limits::default() });
    let dir = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let entry = stage.make(A, dir, "frame", Kind::File);
    stage.call_once(A, Op::Unlink { dir, name: name("frame"), entry, grounds: None });
    stage.pass(LEASES.read);
    stage.are_pages_stuck = true;
    stage.hand_over(dir, A, B);
    let hold = Op::Acquire { id: entry.id, token: None, write_to: None, to_keep: false };
    let request = stage.ask(OTHER, B, hold);
    stage.pass(2 * LEASES.write);
    assert_eq!(stage.reply(OTHER, B, &request), None);
    // The request comes again by a new link, and so is behind whatever else waits for the page.
    stage.break_link(OTHER, B);
    stage.send(OTHER, B, ToShard::Request(request.clone()));
    stage.are_pages_stuck = false;
    assert!(stage.await_reply(OTHER, B, &request).0.outcome.is_ok());
}

#[test]
fn time_in_which_a_transaction_keeps_the_flush_waiting_counts_against_nobody() {
    let mut stage = Stage::new();
    let [shot, other] = ["shot", "other"].map(|it| stage.make(A, Id::ROOT, it, Kind::Directory).id);
    let reply = stage.call(WRITER, A, create(shot, "frame", Kind::File, true));
    let (token, entry) = (Token(reply.seq.0), created(reply));
    stage.send(WRITER, A, ToShard::Goodbye);
    stage.break_link(WRITER, A);
    stage.hand_over(other, A, B);
    let id = entry.id;
    stage.losing = Some("prepared");
    stage.ask(Client(3), B, Op::Link { dir: other, name: name("frame"), entry, grounds: None });
    stage.stalled = vec![B];
    stage.pass(LEASES.read);
    let flush = stage.ask(WRITER, A, Op::Flush(flush(id, token, Vec::new())));
    let read = stage.ask(OTHER, A, read(id));

    let mut it = Standoff { stage, id, token };
    assert_eq!(it.last(3 * LEASES.write, &ready(), |_| None), None);
    assert_eq!((it.stage.reply(WRITER, A, &flush), it.stage.reply(OTHER, A, &read)), (None, None));
    (it.stage.losing, it.stage.stalled) = (None, Vec::new());
    assert!(it.stage.await_reply(WRITER, A, &flush).0.outcome.is_ok());
}

#[test]
fn a_batch_renews_only_the_holds_that_it_names_rightly_and_says_which() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let [kept, (forged, token), moved] =
        [(Id::ROOT, "a"), (Id::ROOT, "b"), (shot, "c")].map(|it| {
            let reply = stage.call(WRITER, A, create(it.0, it.1, Kind::File, true));
            (created(reply.clone()).id, Token(reply.seq.0))
        });
    stage.hand_over(shot, A, B);
    let holds = vec![kept, (forged, Token(token.0 + 1)), moved];
    for _ in 0..3 {
        stage.pass(LEASES.write / 2);
        let renewed = stage.call(WRITER, A, Op::RenewHolds { id: kept.0, holds: holds.clone() });
        let expected = vec![Renewal::Done, Renewal::Ended, Renewal::Elsewhere];
        assert_eq!(renewed.outcome, Ok(Outcome::Renewed(expected)));
    }
    assert_eq!(stage.status(A).holds, 1);
}
