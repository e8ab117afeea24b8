use std::time::Duration;

use baton_protocol::message::{Cap, Fact, ToClient, ToShard};
use baton_protocol::*;
use baton_shard::Event;

use crate::stage::*;

const READER: Client = Client(1);
const WRITER: Client = Client(2);

pub fn revocation(message: &ToClient) -> Option<(u64, Cap)> {
    if let ToClient::Revoke { number, cap } = message { Some((*number, *cap)) } else { None }
}

#[test]
fn a_change_goes_ahead_the_moment_its_readers_answer() {
    let mut stage = Stage::new();
    let id = stage.make(A, Id::ROOT, "texture", Kind::File).id;
    assert!(inode_in(&stage.call(READER, A, Op::GetAttr { id, whole: false })).1);

    let change = stage.ask(WRITER, A, chmod(id, 0o600));
    assert_eq!(stage.reply(WRITER, A, &change), None);
    let latecomer = stage.call(Client(3), A, Op::GetAttr { id, whole: false });
    assert!(!inode_in(&latecomer).1, "a new reader is served, but restarts nothing");

    let (number, cap) = stage.take(READER, A, revocation).unwrap();
    assert_eq!(cap, Cap::Inode(id));
    stage.send(READER, A, ToShard::Revoked { number });
    assert_eq!(inode_in(&stage.reply(WRITER, A, &change).unwrap()).0.mode, 0o600);
}

#[test]
fn a_reader_that_renews_but_never_answers_costs_one_lease() {
    let mut stage = Stage::new();
    let id = stage.make(A, Id::ROOT, "texture", Kind::File).id;
    let lease = stage.call(READER, A, Op::GetAttr { id, whole: false }).lease;

    let change = stage.ask(WRITER, A, chmod(id, 0o600));
    let mut waited = Duration::ZERO;
    while stage.reply(WRITER, A, &change).is_none() {
        stage.send(READER, A, ToShard::Renew { nonce: 0 });
        stage.pass(Duration::from_millis(10));
        waited += Duration::from_millis(10);
        assert!(waited < LEASES.read + Duration::from_millis(100));
    }
    assert!(waited >= lease);
}

#[test]
fn a_reader_whose_lease_was_about_to_end_is_not_called_slow() {
    for (idle, is_slow) in [(Duration::ZERO, true), (LEASES.read * 7 / 8, false)] {
        let mut stage = Stage::new();
        let id = stage.make(A, Id::ROOT, "texture", Kind::File).id;
        stage.call(READER, A, Op::GetAttr { id, whole: false });
        stage.pass(idle);

        let change = stage.ask(WRITER, A, chmod(id, 0o600));
        assert!(!stage.await_reply(WRITER, A, &change).1.is_zero());
        assert_eq!(stage.events.iter().any(|it| matches!(it, Event::SlowReader { .. })), is_slow);
    }
}

#[test]
fn a_reader_whose_link_broke_is_asked_again_on_its_next() {
    let mut stage = Stage::new();
    let id = stage.make(A, Id::ROOT, "texture", Kind::File).id;
    stage.call(READER, A, Op::GetAttr { id, whole: false });
    let change = stage.ask(WRITER, A, chmod(id, 0o600));
    stage.break_link(READER, A);

    stage.send(READER, A, ToShard::Renew { nonce: 0 });
    assert_eq!(stage.reply(WRITER, A, &change), None, "its kernel may still have the file");
    let mut next = || stage.take(READER, A, |message| Some(message.clone())).unwrap();
    let (_map, resumed, revoke) = (next(), next(), next());
    assert_eq!(resumed, ToClient::Resumed);
    stage.send(READER, A, ToShard::Revoked { number: revocation(&revoke).unwrap().0 });
    assert!(stage.reply(WRITER, A, &change).is_some());
}

#[test]
fn one_listing_covers_a_directory_and_loses_only_the_name_that_changes() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "lib", Kind::Directory).id;
    stage.make(A, dir, "a.so", Kind::File);
    stage.pass(LEASES.read);

    let reply = stage.call(READER, A, Op::Lookup { dir, name: name("missing.so"), whole: true });
    assert!(matches!(reply.facts[..], [Fact::Listing { granted: true, .. }]));

    stage.ask(WRITER, A, create(dir, "b.so", Kind::File, false));
    let (_, cap) = stage.take(READER, A, revocation).unwrap();
    assert_eq!(cap, Cap::Name(dir, name("b.so").hashed()));
    assert_eq!(stage.take(READER, A, revocation), None);
}

#[test]
fn a_reader_waits_for_a_buffering_writer_to_flush() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);

    let read = stage.ask(READER, A, Op::GetAttr { id, whole: false });
    assert_eq!(stage.reply(READER, A, &read), None);
    let flush_request = |message: &ToClient| match message {
        ToClient::FlushRequest { nonce, .. } => Some(*nonce),
        _ => None,
    };
    let nonce = stage.take(WRITER, A, flush_request).unwrap();
    let line = flush(id, token, vec![Extent::inline(0, "frame 1\n".into())]);
    stage.call(WRITER, A, Op::Flush(line));
    stage.send(WRITER, A, ToShard::FlushDone { id, nonce });

    let (inode, granted) = inode_in(&stage.reply(READER, A, &read).unwrap());
    assert_eq!((inode.size, granted), (8, false));
}

#[test]
fn a_writer_hears_that_its_file_is_watched_and_can_wait_for_the_watcher_to_catch_up() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    stage.call(READER, A, Op::Acquire { id, token: None, write_to: None, to_keep: false });
    let line = flush(id, token, vec![Extent::inline(0, "frame 1\n".into())]);
    let flushed = stage.call(WRITER, A, Op::Flush(line)).outcome;
    assert!(matches!(flushed, Ok(Outcome::Flushed { watched: true, .. })), "{flushed:?}");

    // Nobody waits for a holder that is silent.
    stage.send(READER, A, ToShard::Renew { nonce: 0 });
    let first = stage.ask(WRITER, A, Op::CatchUp { id });
    assert_eq!(stage.reply(WRITER, A, &first), None);
    let question = |message: &ToClient| match message {
        ToClient::CatchUp { nonce, .. } => Some(*nonce),
        _ => None,
    };
    let nonce = stage.take(READER, A, question).unwrap();
    let second = stage.ask(WRITER, A, Op::CatchUp { id });
    assert_eq!(stage.reply(WRITER, A, &second), None);
    stage.send(READER, A, ToShard::CaughtUp { id, nonce });
    assert!(stage.reply(WRITER, A, &first).is_some());

    // The answer is older than the second request, and the watcher never gives another.
    assert_eq!(stage.reply(WRITER, A, &second), None);
    let (_, waited) = stage.await_reply(WRITER, A, &second);
    assert!(waited < LEASES.read + LEASES.read / 4, "{waited:?}");
}

#[test]
fn a_session_that_has_announced_its_hold_counts_as_a_watcher_for_a_read_lease() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    let is_watched = |stage: &mut Stage| {
        let line = flush(id, token, vec![Extent::inline(0, "frame 1\n".into())]);
        let flushed = stage.call(WRITER, A, Op::Flush(line)).outcome;
        matches!(flushed, Ok(Outcome::Flushed { watched: true, .. }))
    };
    stage.send(READER, A, ToShard::Watching { id });
    assert!(is_watched(&mut stage));

    let sync = stage.ask(WRITER, A, Op::CatchUp { id });
    assert_eq!(stage.reply(WRITER, A, &sync), None);
    let question = |message: &ToClient| match message {
        ToClient::CatchUp { nonce, .. } => Some(*nonce),
        _ => None,
    };
    let nonce = stage.take(READER, A, question).unwrap();
    stage.send(READER, A, ToShard::CaughtUp { id, nonce });
    assert!(stage.reply(WRITER, A, &sync).is_some());

    stage.pass(2 * LEASES.read);
    assert!(!is_watched(&mut stage));
}

#[test]
fn a_silent_writer_loses_its_hold_after_the_write_lease_and_is_then_refused() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "frame", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);

    let rival =
        stage.ask(Client(3), A, Op::Acquire { id, token: None, write_to: Some(1), to_keep: false });
    let (_, waited) = stage.await_reply(Client(3), A, &rival);
    assert!((LEASES.write..LEASES.write + LEASES.read).contains(&waited), "{waited:?}");

    let late = flush(id, token, vec![Extent::inline(0, "late".into())]);
    assert_eq!(stage.call(WRITER, A, Op::Flush(late)).outcome, Err(Error::Expired));
}

#[test]
fn nobody_caches_a_file_whose_writer_a_successor_would_still_let_buffer() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    stage.pass(LEASES.write - LEASES.read / 4);

    // The hold expires, but that never reaches the log.
    stage.stalled = vec![A];
    stage.pass(LEASES.read / 2);
    assert!(stage.events.contains(&Event::Expired { session: SessionId(WRITER.0), file: id }));
    let read = stage.ask(READER, A, Op::GetAttr { id, whole: false });
    let may_cache = stage.reply(READER, A, &read).is_some_and(|reply| inode_in(&reply).1);

    stage.paused = vec![A];
    let successor = stage.start(ShardId(0));
    let keep = stage.ask(WRITER, successor, Op::RenewHold { id, token });
    let may_buffer = stage.reply(WRITER, successor, &keep).is_some_and(|reply| inode_in(&reply).1);
    assert!(!(may_cache && may_buffer), "the reader would miss what is written from now on");
}

/// It then writes through. The change may be refused in the end, and nothing would wake the writer.
#[test]
fn a_writer_is_not_kept_waiting_by_a_change_that_waits_for_somebody_else() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
    let (token, entry) = (Token(reply.seq.0), created(reply));
    stage.call(READER, A, Op::Lookup { dir: Id::ROOT, name: name("log"), whole: false });
    let unlink = stage.ask(
        Client(3),
        A,
        Op::Unlink { dir: Id::ROOT, name: name("log"), entry, grounds: None },
    );
    while let Some((number, _)) = stage.take(WRITER, A, revocation) {
        stage.send(WRITER, A, ToShard::Revoked { number });
    }
    assert_eq!(stage.reply(Client(3), A, &unlink), None);

    let keep = stage.ask(WRITER, A, Op::RenewHold { id: entry.id, token });
    assert_eq!(stage.reply(WRITER, A, &keep).map(|reply| inode_in(&reply).1), Some(false));
}

#[test]
fn a_write_past_the_granted_size_is_refused() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "frame", Kind::File, true));
    let Ok(Outcome::Created { entry, grant: Some(grant) }) = reply.outcome else { panic!() };

    let greedy = flush(entry.id, Token(reply.seq.0), vec![Extent::inline(grant.size, "x".into())]);
    assert_eq!(stage.call(WRITER, A, Op::Flush(greedy)).outcome, Err(Error::PastGrant));
}

#[test]
fn readers_keep_their_leases_while_the_log_stalls_and_until_the_shard_is_claimed() {
    let mut stage = Stage::new();
    let renew = |stage: &mut Stage| {
        stage.send(READER, A, ToShard::Renew { nonce: 0 });
        stage.take(READER, A, |message| match message {
            ToClient::Renewed { lease, .. } => Some(*lease),
            _ => None,
        })
    };
    stage.stalled = vec![A];
    stage.pass(LEASES.read * 3);
    let lease = renew(&mut stage).unwrap();
    assert!((LEASES.read / 2..=LEASES.read).contains(&lease), "{lease:?}");

    stage.paused = vec![A];
    let successor = stage.start(ShardId(0));
    stage.call_once(successor, chmod(Id::ROOT, 0o700));
    stage.paused.clear();
    stage.pass(Duration::from_millis(10));
    assert_eq!(renew(&mut stage), None);
}

#[test]
fn a_crowd_gets_the_files_it_asks_for_and_their_neighbours_only_while_there_is_room() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "lib", Kind::Directory).id;
    let mut id = dir;
    for module in 0..60 {
        let reply = stage.call(WRITER, A, create(dir, &format!("{module}.so"), Kind::File, true));
        let token = Token(reply.seq.0);
        id = created(reply).id;
        let write = Op::Flush(flush(id, token, vec![Extent::inline(0, vec![7; 16_000].into())]));
        stage.ask_handling(WRITER, A, write, vec![Cap::Inode(id)]);
        stage.call(WRITER, A, Op::Release { id, token, release: Release::Hold });
    }
    stage.pass(LEASES.read * 2);

    let gets_neighbours = |stage: &mut Stage| {
        let reply = stage.call(READER, A, Op::Layout { id, offset: 0, len: 1, neighbours: true });
        assert!(matches!(reply.facts[0], Fact::Inode { layout: Some(_), .. }));
        reply.facts.len() > 1
    };
    let served = (0..100).filter(|_| gets_neighbours(&mut stage)).count();
    assert!((30..60).contains(&served), "{served} megabytes in a moment");
    stage.pass(LEASES.read);
    assert!(gets_neighbours(&mut stage));
}

#[test]
fn a_link_makes_no_change_until_it_has_carried_a_deadline() {
    let (mut stage, client) = (Stage::new(), Client(7));
    stage.send(client, A, ToShard::Visiting);
    let request = stage.ask(client, A, create(Id::ROOT, "late", Kind::File, false));
    assert_eq!(stage.reply(client, A, &request).unwrap().outcome, Err(Error::Overdue));

    stage.send(client, A, ToShard::Deadline(message::Deadline::UNLIMITED));
    stage.send(client, A, ToShard::Request(request.clone()));
    assert!(stage.reply(client, A, &request).unwrap().outcome.is_ok());
}

#[test]
fn a_watcher_catches_up_with_a_flush_whose_writer_has_died_and_is_asked_only_once_otherwise() {
    for dies in [true, false] {
        let mut stage = Stage::new();
        let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
        let (token, id) = (Token(reply.seq.0), created(reply).id);
        stage.call(READER, A, Op::Acquire { id, token: None, write_to: None, to_keep: false });
        stage.call(WRITER, A, Op::Flush(flush(id, token, vec![Extent::inline(0, "x".into())])));
        stage.send(READER, A, ToShard::Renew { nonce: 0 });
        let question = |message: &ToClient| match message {
            ToClient::CatchUp { nonce, .. } => Some(*nonce),
            _ => None,
        };
        if !dies {
            stage.ask(WRITER, A, Op::CatchUp { id });
            let nonce = stage.take(READER, A, question).unwrap();
            stage.send(READER, A, ToShard::CaughtUp { id, nonce });
        }
        stage.pass(LEASES.read * 3 / 4);
        assert_eq!(stage.take(READER, A, question).is_some(), dies);
    }
}

/// A file that `READER` holds, or only watches, and the append that a writer is about to make to it.
fn watched_log(stage: &mut Stage, holds: bool) -> (Id, Op) {
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let reply = stage.call(WRITER, A, create(shot, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    stage.call(WRITER, A, Op::Release { id, token, release: Release::Buffer });
    stage.pass(LEASES.read);
    stage.send(READER, A, ToShard::Renew { nonce: 0 });
    stage.send(READER, A, ToShard::Watching { id });
    if holds {
        stage.call(READER, A, Op::Acquire { id, token: None, write_to: None, to_keep: false });
    }
    (id, Op::Flush(Flush { append: true, ..flush(id, token, vec![Extent::inline(0, "x".into())]) }))
}

fn is_asked_to_catch_up(stage: &mut Stage) -> bool {
    stage.take(READER, A, |it| matches!(it, ToClient::CatchUp { .. }).then_some(())).is_some()
}

#[test]
fn a_watcher_catches_up_with_a_dead_writers_append_or_truncate_wherever_the_file_goes() {
    for (holds, truncates, moves) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let mut stage = Stage::new();
        let (id, append) = watched_log(&mut stage, holds);
        let change = AttrChange { size: Some(9), ..AttrChange::default() };
        let op = if truncates { Op::SetAttr { id, change } } else { append };
        let request = stage.ask(WRITER, A, op);
        while let Some((number, _)) = stage.take(READER, A, revocation) {
            stage.send(READER, A, ToShard::Revoked { number });
        }
        stage.reply(WRITER, A, &request).unwrap().outcome.unwrap();
        if moves {
            stage.hand_over(id.home(), A, B);
        }
        stage.pass(LEASES.read * 3 / 4);
        assert!(is_asked_to_catch_up(&mut stage), "{:?}", (holds, truncates, moves));
    }
}

#[test]
fn a_watcher_catches_up_although_the_writer_dies_behind_an_earlier_question() {
    let mut stage = Stage::new();
    let (id, append) = watched_log(&mut stage, false);
    stage.ask(Client(3), A, Op::CatchUp { id });
    assert!(is_asked_to_catch_up(&mut stage));
    stage.call(WRITER, A, append).outcome.unwrap();
    stage.ask(WRITER, A, Op::CatchUp { id });
    [WRITER, Client(3)].into_iter().for_each(|it| stage.break_link(it, A));
    stage.pass(LEASES.read * 3 / 4);
    assert!(is_asked_to_catch_up(&mut stage));
}

#[test]
fn a_watcher_catches_up_with_a_dead_writers_append_once_the_store_has_taken_it() {
    let mut stage = Stage::new();
    let (_, append) = watched_log(&mut stage, true);
    stage.denied = Some("log/");
    stage.ask(WRITER, A, append);
    while let Some((number, _)) = stage.take(READER, A, revocation) {
        stage.send(READER, A, ToShard::Revoked { number });
    }
    stage.pass(3 * LEASES.read);
    while is_asked_to_catch_up(&mut stage) {}
    stage.denied = None;
    stage.pass(2 * LEASES.read);
    assert!(is_asked_to_catch_up(&mut stage));
}

#[test]
fn a_directorys_sync_waits_for_whoever_may_show_its_old_times() {
    let (reader, writer) = (Client(21), Client(22));
    for (is_busy, moves) in [(false, false), (true, false), (true, true)] {
        let mut stage = Stage::new();
        let dir = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
        // While many fill it, its times are not granted, and so no change revokes them.
        for number in 0..10 * u32::from(is_busy) {
            stage.make(A, dir, &number.to_string(), Kind::File);
        }
        stage.call(reader, A, Op::GetAttr { id: dir, whole: false });
        let made = stage.ask(Client(23), A, create(dir, "frame", Kind::File, false));
        let took = stage.await_reply(Client(23), A, &made).1;
        assert_eq!(took >= LEASES.read, !is_busy, "it waits only for times that were granted");
        stage.send(Client(23), A, ToShard::Goodbye);
        if moves {
            stage.hand_over(dir, A, B);
        }
        let at = if moves { B } else { A };
        for least in [LEASES.read / 2 * u32::from(is_busy), Duration::ZERO] {
            let sync = stage.ask(writer, at, Op::CatchUp { id: dir });
            let took = stage.await_reply(writer, at, &sync).1;
            assert!((least..=least * 9 / 4).contains(&took), "{took:?}");
        }
    }
}

/// Each file is made by a session of its own.
fn fill(stage: &mut Stage, dir: Id, names: std::ops::Range<u32>) {
    names.for_each(|number| _ = stage.make(A, dir, &number.to_string(), Kind::File));
}

fn gets_times(stage: &mut Stage, reader: Client, dir: Id) -> bool {
    let reply = stage.call(reader, A, Op::GetAttr { id: dir, whole: false });
    reply.facts.iter().any(|it| matches!(it, Fact::Inode { times_granted: true, .. }))
}

#[test]
fn the_times_of_a_directory_that_was_filled_are_granted_as_soon_as_it_pauses() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "software", Kind::Directory).id;
    fill(&mut stage, dir, 0..10);
    assert!(!gets_times(&mut stage, READER, dir));
    stage.pass(LEASES.read / 4);
    assert!(gets_times(&mut stage, READER, dir));

    let made = stage.ask(WRITER, A, create(dir, "late", Kind::File, false));
    assert!(!gets_times(&mut stage, Client(3), dir), "a change is waiting for them");
    let (number, cap) = stage.take(READER, A, revocation).expect("they are revoked");
    assert_eq!((cap, stage.reply(WRITER, A, &made).is_some()), (Cap::Times(dir), false));
    stage.send(READER, A, ToShard::Revoked { number });
    assert!(stage.await_reply(WRITER, A, &made).1 < LEASES.read / 2);
}

#[test]
fn a_crowd_that_walks_through_a_directory_of_frames_is_not_granted_its_times_between_frames() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "frames", Kind::Directory).id;
    for frame in 0..12 {
        fill(&mut stage, dir, frame..frame + 1);
        stage.pass(LEASES.read / 8);
    }
    assert!((100..600).all(|reader| !gets_times(&mut stage, Client(reader), dir)));
}

/// Takes the shard over, and lets the successor serve for so long.
fn fail_over(stage: &mut Stage, from: usize, time: Duration) -> usize {
    stage.paused.push(from);
    let successor = stage.start(ShardId(0));
    stage.pass(time);
    successor
}

#[test]
fn takeovers_do_not_begin_a_dead_writers_lease_again() {
    let mut stage = Stage::new();
    stage.call(Client(21), A, create(Id::ROOT, "frame", Kind::File, true));
    stage.pass(LEASES.write / 2);
    let mut at = A;
    for holds in [1, 0] {
        at = fail_over(&mut stage, at, LEASES.write * 9 / 20 + LEASES.read / 2);
        assert_eq!(stage.status(at).holds, holds);
    }
}

#[test]
fn nor_do_servers_that_each_fail_within_a_second_of_their_grace() {
    let mut stage = Stage::new();
    stage.call(Client(21), A, create(Id::ROOT, "frame", Kind::File, true));
    let (mut at, mut terms) = (A, 0);
    while stage.status(at).holds == 1 {
        at = fail_over(&mut stage, at, LEASES.read * 3 / 2);
        terms += 1;
        assert!(terms <= 40, "half of each second must count");
    }
    assert!(terms >= 20, "no more than a second may count");
}

#[test]
fn a_writer_whose_lease_is_all_but_over_has_two_read_leases_to_find_a_successor() {
    let mut stage = Stage::new();
    stage.call(Client(21), A, create(Id::ROOT, "frame", Kind::File, true));
    stage.pass(LEASES.write - LEASES.read / 8);
    let at = fail_over(&mut stage, A, LEASES.read * 23 / 8);
    assert_eq!(stage.status(at).holds, 1);
}

#[test]
fn a_writer_that_falls_silent_behind_a_dead_one_holds_others_up_for_one_lease_from_then() {
    for silent_from in [LEASES.write / 4, LEASES.write - LEASES.read] {
        let (mut stage, waiter, third) = (Stage::new(), Client(22), Client(23));
        let id = created(stage.call(Client(21), A, create(Id::ROOT, "log", Kind::File, true))).id;
        let acquire = Op::Acquire { id, token: None, write_to: Some(1), to_keep: false };
        let mut wait = |client, most| {
            let (request, mut waited) = (stage.ask(client, A, acquire.clone()), Duration::ZERO);
            while waited < most && stage.reply(client, A, &request).is_none() {
                stage.pass(LEASES.read / 4);
                stage.send(client, A, ToShard::Request(request.clone()));
                waited += LEASES.read / 4;
            }
            waited
        };
        wait(waiter, silent_from);
        let waited = wait(third, 2 * LEASES.write);
        assert!((LEASES.write..=LEASES.write + LEASES.read / 4).contains(&waited), "{waited:?}");
    }
}

#[test]
fn a_writer_that_turns_up_after_a_long_silence_has_a_whole_lease_at_a_successor() {
    for is_batch in [false, true] {
        let (mut stage, writer) = (Stage::new(), Client(21));
        let reply = stage.call(writer, A, create(Id::ROOT, "frame", Kind::File, true));
        let (token, id) = (Token(reply.seq.0), created(reply).id);
        stage.pass(LEASES.write * 3 / 4);
        let renewal = match is_batch {
            true => Op::RenewHolds { id, holds: vec![(id, token)] },
            false => Op::RenewHold { id, token },
        };
        assert!(stage.call(writer, A, renewal).outcome.is_ok());
        let at = fail_over(&mut stage, A, LEASES.write);
        assert_eq!(stage.status(at).holds, 1);
    }
}

#[test]
fn after_a_change_of_owner_those_who_cached_the_inode_catch_up_and_lose_its_name() {
    for kind in [Kind::File, Kind::Directory] {
        let mut stage = Stage::new();
        let id = stage.make(A, Id::ROOT, "shot", kind).id;
        let (dir, name) = (Id::ROOT, Name::new("shot").unwrap());
        stage.call(READER, A, Op::Lookup { dir, name: name.clone(), whole: false });
        stage.call(READER, A, Op::GetAttr { id, whole: false });
        let change = AttrChange { uid: Some(5000), ..Default::default() };
        let recall = Op::RecallName { dir, name: name.clone() };
        for (op, cap) in
            [(Op::SetAttr { id, change }, Cap::Inode(id)), (recall, Cap::Name(dir, name.hashed()))]
        {
            let asked = stage.ask(WRITER, A, op);
            assert_eq!(stage.reply(WRITER, A, &asked), None);
            let revoked = Vec::from_iter(std::iter::from_fn(|| stage.take(READER, A, revocation)));
            assert!(revoked.iter().any(|it| it.1 == cap), "{revoked:?}");
            for (number, _) in revoked {
                stage.send(READER, A, ToShard::Revoked { number });
            }
            assert!(stage.await_reply(WRITER, A, &asked).1 < LEASES.read / 4);
        }

        let shown = stage.ask(WRITER, A, Op::CatchUp { id });
        assert_eq!(stage.reply(WRITER, A, &shown), None);
        let question = |message: &ToClient| match message {
            ToClient::CatchUp { nonce, .. } => Some(*nonce),
            _ => None,
        };
        let nonce = stage.take(READER, A, question).unwrap();
        stage.send(READER, A, ToShard::CaughtUp { id, nonce });
        assert!(stage.reply(WRITER, A, &shown).is_some());
    }
}

#[test]
fn a_successor_passes_no_watcher_that_only_its_predecessor_knew() {
    let mut stage = Stage::new();
    let (id, dir) = (stage.make(A, Id::ROOT, "frame", Kind::File).id, Id::ROOT);
    stage.send(READER, A, ToShard::Watching { id });
    let change = AttrChange { uid: Some(5000), ..Default::default() };
    stage.call(WRITER, A, Op::SetAttr { id, change });

    let at = fail_over(&mut stage, A, LEASES.read / 8);
    let asked = [Op::CatchUp { id }, Op::RecallName { dir, name: name("frame") }]
        .map(|op| stage.ask(WRITER, at, op));
    stage.pass(LEASES.read / 8);
    assert!(stage.status(at).serving);
    assert!(asked.iter().all(|it| stage.reply(WRITER, at, it).is_none()));
    asked.iter().for_each(|it| _ = stage.await_reply(WRITER, at, it));
}

#[test]
fn flushes_that_lag_keep_a_hold_whose_silence_a_successor_has_inherited() {
    let mut stage = Stage::new();
    stage.call(WRITER, A, create(Id::ROOT, "idle", Kind::File, true));
    stage.pass(LEASES.write * 7 / 8);
    let reply = stage.call(WRITER, A, create(Id::ROOT, "busy", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    let at = fail_over(&mut stage, A, LEASES.read / 2);
    for _ in 0..2 * LEASES.write.as_secs() {
        let extents = vec![Extent::inline(0, vec![1; 2048].into())];
        stage.ask(WRITER, at, Op::Flush(flush(id, token, extents)));
        stage.pass(Duration::from_secs(1));
    }
    assert_eq!(stage.status(at).holds, 2);
}

#[test]
fn a_reader_that_ignores_every_revocation_does_not_hold_up_every_change() {
    let mut stage = Stage::new();
    let is_held_up = |session: &u64| {
        let id = stage.make(A, Id::ROOT, &session.to_string(), Kind::File).id;
        stage.call(Client(10 + session), A, Op::GetAttr { id, whole: false });
        let change = stage.ask(WRITER, A, chmod(id, 0o600));
        stage.await_reply(WRITER, A, &change).1 > LEASES.read / 2
    };
    let held_up = (0..20).filter(is_held_up).count();
    baton_known_bugs::expect_failure("K57", "each has waited", || {
        assert!(held_up < 20, "each has waited");
    });
}
