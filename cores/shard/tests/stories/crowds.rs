//! What each of a crowd asks of one file must cost the same, however large the crowd is. Work is
//! counted, never timed.

use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::*;

use crate::stage::*;

const WRITER: Client = Client(1);

struct Crowd {
    stage: Stage,
    id: Id,
    members: Vec<Client>,
}

impl Crowd {
    fn each_asks(&mut self, op: impl Fn(usize) -> Op) -> Vec<Request> {
        let members = self.members.iter().enumerate();
        members.map(|(at, client)| self.stage.ask(*client, A, op(at))).collect()
    }

    fn outcomes(&mut self, requests: &[Request]) -> Vec<Outcome> {
        let asked = self.members.iter().zip(requests);
        asked
            .map(|(client, it)| self.stage.await_reply(*client, A, it).0.outcome.unwrap())
            .collect()
    }

    fn each_takes_a_hold(&mut self, write_to: Option<u64>) -> Vec<Token> {
        let id = self.id;
        let requests =
            self.each_asks(|_| Op::Acquire { id, token: None, write_to, to_keep: false });
        self.outcomes(&requests);
        requests.iter().map(|it| Token(it.seq.0)).collect()
    }

    /// Returns whether any had been asked.
    fn catch_up(&mut self) -> bool {
        let (id, mut was_asked) = (self.id, false);
        for &client in &self.members {
            let question = |message: &ToClient| match message {
                ToClient::CatchUp { nonce, .. } => Some(*nonce),
                _ => None,
            };
            if let Some(nonce) = self.stage.take(client, A, question) {
                self.stage.send(client, A, ToShard::CaughtUp { id, nonce });
                was_asked = true;
            }
        }
        was_asked
    }
}

fn assert_flat(story: impl Fn(&mut Crowd)) {
    let [few, many] = [50, 400].map(|size| {
        let mut stage = Stage::new();
        let id = stage.make(A, Id::ROOT, "hot", Kind::File).id;
        let mut crowd =
            Crowd { stage, id, members: (0..size).map(|it| Client(100 + it)).collect() };
        story(&mut crowd);
        crowd.stage.check_invariants(A);
        let counters = crowd.stage.status(A).counters;
        (counters.tries + counters.keys_visited + counters.messages) / size
    });
    assert!(many <= few + few / 2, "each of a few costs {few}, and each of many {many}");
}

#[test]
fn readers_take_holds_and_read_while_they_wait_for_a_writer() {
    assert_flat(|crowd| {
        let id = crowd.id;
        crowd.stage.call(
            WRITER,
            A,
            Op::Acquire { id, token: None, write_to: Some(1), to_keep: false },
        );
        let reads = crowd.each_asks(|_| Op::Layout { id, offset: 0, len: 1, neighbours: false });
        crowd.each_takes_a_hold(None);
        crowd.stage.send(WRITER, A, ToShard::FlushDone { id, nonce: u64::MAX });
        crowd.outcomes(&reads);
    });
}

#[test]
fn readers_with_holds_read_and_list() {
    assert_flat(|crowd| {
        let id = crowd.id;
        crowd.each_takes_a_hold(None);
        let reads = crowd.each_asks(|_| Op::GetAttr { id, whole: false });
        crowd.outcomes(&reads);
        let reads = crowd.each_asks(|_| Op::Layout { id, offset: 0, len: 1, neighbours: true });
        crowd.outcomes(&reads);
    });
}

#[test]
fn readers_take_holds_while_a_writer_waits_for_them_to_catch_up() {
    assert_flat(|crowd| {
        let id = crowd.id;
        for &client in &crowd.members {
            crowd.stage.send(client, A, ToShard::Watching { id });
        }
        let sync = crowd.stage.ask(WRITER, A, Op::CatchUp { id });
        crowd.each_takes_a_hold(None);
        assert_eq!(crowd.stage.reply(WRITER, A, &sync), None);
        assert!(crowd.catch_up());
        assert!(crowd.stage.reply(WRITER, A, &sync).is_some());
    });
}

#[test]
fn appenders_each_wait_for_all_the_others_to_catch_up() {
    assert_flat(|crowd| {
        let id = crowd.id;
        // With a second writer, none buffers.
        let first = crowd.stage.call(
            WRITER,
            A,
            Op::Acquire { id, token: None, write_to: Some(1), to_keep: false },
        );
        let token = Token(first.seq.0);
        crowd.stage.call(WRITER, A, Op::Release { id, token, release: Release::Buffer });
        let tokens = crowd.each_takes_a_hold(Some(1));
        crowd.stage.call(WRITER, A, Op::Release { id, token, release: Release::Hold });
        let mut syncs = Vec::new();
        for (&client, token) in crowd.members.iter().zip(tokens) {
            let line = flush(id, token, vec![Extent::inline(0, "line".into())]);
            crowd.stage.ask(client, A, Op::Flush(line));
            syncs.push(crowd.stage.ask(client, A, Op::CatchUp { id }));
        }
        assert_eq!(crowd.stage.reply(crowd.members[0], A, &syncs[0]), None);
        while crowd.catch_up() {}
        for (client, sync) in crowd.members.iter().zip(&syncs) {
            assert!(crowd.stage.reply(*client, A, sync).is_some());
        }
    });
}

fn whole_file(mode: LockMode) -> Lock {
    Lock { kind: LockKind::Flock, mode, owner: 1, pid: 1, first: 0, last: u64::MAX }
}

#[test]
fn readers_take_and_give_up_shared_locks() {
    assert_flat(|crowd| {
        let (id, tokens) = (crowd.id, crowd.each_takes_a_hold(None));
        for mode in [LockMode::Shared, LockMode::Unlock] {
            let locks =
                crowd.each_asks(|at| Op::Lock { id, token: tokens[at], lock: whole_file(mode) });
            crowd.outcomes(&locks);
        }
    });
}

#[test]
fn readers_give_up_shared_locks_while_somebody_waits() {
    assert_flat(|crowd| {
        let (id, tokens) = (crowd.id, crowd.each_takes_a_hold(None));
        let lock = |mode| move |token| Op::Lock { id, token, lock: whole_file(mode) };
        let queue = Op::QueueForLock {
            id,
            lock: whole_file(LockMode::Exclusive),
            waited: Default::default(),
        };
        crowd.each_asks(|at| lock(LockMode::Shared)(tokens[at]));
        assert_eq!(crowd.stage.call(WRITER, A, queue.clone()).outcome, Err(Error::Locked));
        crowd.each_asks(|at| lock(LockMode::Unlock)(tokens[at]));
        assert_eq!(crowd.stage.call(WRITER, A, queue).outcome, Ok(Outcome::Done));
    });
}

#[test]
fn a_lock_passes_through_a_long_queue() {
    assert_flat(|crowd| {
        let (id, tokens) = (crowd.id, crowd.each_takes_a_hold(None));
        let lock = whole_file(LockMode::Exclusive);
        crowd.each_asks(|_| Op::QueueForLock { id, lock, waited: Default::default() });
        for (at, (&client, token)) in crowd.members.iter().zip(tokens).enumerate() {
            let notice = |it: &ToClient| matches!(it, ToClient::Unlocked { .. }).then_some(());
            assert_eq!(crowd.stage.take(client, A, notice).is_some(), at > 0);
            for lock in [lock, whole_file(LockMode::Unlock)] {
                crowd.stage.ask(client, A, Op::Lock { id, token, lock });
            }
        }
    });
}

#[test]
fn a_busy_directory_is_listed_without_grants_until_its_lister_looks_its_names_up() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "frames", Kind::Directory).id;
    let names = Vec::from_iter((0..50).map(|number| format!("frame{number}")));
    for frame in &names {
        stage.make(A, dir, frame, Kind::File);
        stage.pass(LEASES.read / 20);
    }
    let list = Op::ReadDir { dir, after: NameHash(0) };
    assert_eq!(stage.call(WRITER, A, list.clone()).facts, []);
    for frame in &names {
        stage.call(WRITER, A, Op::Lookup { dir, name: name(frame), whole: false });
    }
    assert!(stage.call(WRITER, A, list).facts.len() > names.len());
}
