//! A change is not called visible while a mount may still show its old pages.

use std::time::Duration;

use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::*;
use baton_shard::Input;

use crate::stage::*;

const MAPPER: Client = Client(1);
const WRITER: Client = Client(2);

/// A file in a directory of its own that `WRITER` may buffer and `MAPPER` holds, and the tokens of both.
fn held_file(stage: &mut Stage) -> (Id, [Token; 2]) {
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let reply = stage.call(WRITER, A, create(shot, "cache", Kind::File, true));
    let (writers, id) = (Token(reply.seq.0), created(reply).id);
    let held =
        stage.call(MAPPER, A, Op::Acquire { id, token: None, write_to: None, to_keep: false });
    (id, [writers, Token(held.seq.0)])
}

fn answer(stage: &mut Stage, id: Id) {
    let answer = |message: &ToClient| match *message {
        ToClient::CatchUp { nonce, .. } => Some(ToShard::CaughtUp { id, nonce }),
        ToClient::Warn { nonce, .. } => Some(ToShard::Warned { id, nonce }),
        _ => None,
    };
    while let Some(message) = stage.take(MAPPER, A, answer) {
        stage.send(MAPPER, A, message);
    }
}

fn is_answered_within(stage: &mut Stage, request: &Request, time: Duration) -> bool {
    stage.pass(time);
    stage.reply(WRITER, A, request).is_some()
}

#[test]
fn a_mount_that_talks_is_waited_for_until_it_answers_or_falls_silent() {
    for (warns, answers) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut stage = Stage::new();
        stage.send(MAPPER, A, ToShard::Origin(Origin { machine: Machine(1), place: 1 }));
        let (id, _) = held_file(&mut stage);
        let request =
            stage.ask(WRITER, A, if warns { Op::Warn { id } } else { Op::CatchUp { id } });
        for _ in 0..8 {
            stage.send(MAPPER, A, ToShard::Renew { nonce: 0 });
            assert!(!is_answered_within(&mut stage, &request, LEASES.read / 2));
        }
        if answers {
            answer(&mut stage, id);
        }
        assert!(is_answered_within(
            &mut stage,
            &request,
            LEASES.read / if answers { 4 } else { 1 }
        ));
    }
}

#[test]
fn a_silent_mount_is_waited_for_as_long_as_its_tethered_hold_lasts_whatever_happens() {
    for fault in ["none", "warning", "move", "takeover", "eviction", "no tether"] {
        let mut stage = Stage::new();
        let (id, [_, token]) = held_file(&mut stage);
        if fault != "no tether" {
            stage.call(MAPPER, A, Op::Tether { id, token }).outcome.unwrap();
        }
        let mut owner = A;
        match fault {
            "move" => {
                stage.hand_over(id.home(), A, B);
                owner = B;
            }
            "takeover" => {
                stage.paused = vec![A];
                owner = stage.start(ShardId(0));
            }
            "eviction" => {
                let (session, step) = (SessionId(MAPPER.0), Eviction::Order(Default::default()));
                stage.tell(A, Input::Evict { session, step, number: 0 });
            }
            _ => {}
        }
        let op = if fault == "warning" { Op::Warn { id } } else { Op::CatchUp { id } };
        let request = stage.ask(WRITER, owner, op);
        let (_, waited) = stage.await_reply(WRITER, owner, &request);
        let expected = if fault == "no tether" { LEASES.read } else { LEASES.write };
        assert!(waited.abs_diff(expected) < LEASES.read / 2, "{fault}: {waited:?}");
    }
}

#[test]
fn a_holder_of_a_large_file_can_ask_which_bytes_have_changed() {
    let mut stage = Stage::new();
    let (id, [token, _]) = held_file(&mut stage);
    for offset in [LARGE_FILE, 5, 9000] {
        let write = flush(id, token, vec![Extent::inline(offset, "x".into())]);
        stage.call(WRITER, A, Op::Flush(write)).outcome.unwrap();
    }
    let mut changed = |from| stage.call(MAPPER, A, Op::Changed { id, from, to: 3 }).outcome;
    assert_eq!(changed(1), Ok(Outcome::Changed([5..6, 9000..9001].into_iter().collect())));
    assert_eq!(changed(0), Ok(Outcome::Done));
}

/// W4503.
#[test]
fn no_hold_is_tethered_beside_a_server_that_would_not_wait_for_it() {
    let mut stage = Stage::new();
    let (id, [_, token]) = held_file(&mut stage);
    stage.set_oldest_wire(A, 20);
    assert_eq!(stage.call(MAPPER, A, Op::Tether { id, token }).outcome, Err(Error::Raced));
    stage.set_oldest_wire(A, 21);
    stage.call(MAPPER, A, Op::Tether { id, token }).outcome.unwrap();
}
