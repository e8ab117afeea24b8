//! What a crowd must be told is paced, and nothing overtakes it.

use std::time::Duration;

use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::*;
use baton_shard::Limits;

use crate::leases::revocation;
use crate::stage::*;

const WRITER: Client = Client(1);
const WINDOW: usize = 4;

/// A file that twenty clients cache.
fn crowd() -> (Stage, Id, Vec<Client>) {
    let mut stage = Stage::with(Limits { notices: WINDOW, ..Limits::default() });
    let dir = stage.make(A, Id::ROOT, "assets", Kind::Directory).id;
    let id = stage.make(A, dir, "settings", Kind::File).id;
    let readers = Vec::from_iter((100..120).map(Client));
    for &reader in &readers {
        stage.call(reader, A, Op::GetAttr { id, whole: false });
        inbox(&mut stage, reader, A);
    }
    (stage, id, readers)
}

fn inbox(stage: &mut Stage, client: Client, from: usize) -> Vec<ToClient> {
    std::iter::from_fn(|| stage.take(client, from, |it| Some(it.clone()))).collect()
}

#[test]
fn a_crowd_is_asked_a_window_at_a_time_and_as_fast_as_it_answers() {
    let (mut stage, id, readers) = crowd();
    let change = stage.ask(WRITER, A, chmod(id, 0o600));
    for _ in 0..readers.len() / WINDOW {
        assert_eq!(stage.reply(WRITER, A, &change), None);
        let asked = readers.iter().filter_map(|&it| Some((it, stage.take(it, A, revocation)?.0)));
        let asked = Vec::from_iter(asked);
        assert_eq!(asked.len(), WINDOW);
        asked.into_iter().for_each(|(it, number)| stage.send(it, A, ToShard::Revoked { number }));
    }
    assert!(stage.reply(WRITER, A, &change).is_some());
}

#[test]
fn readers_that_do_not_answer_keep_nobody_from_being_asked() {
    let (mut stage, id, readers) = crowd();
    stage.ask(WRITER, A, chmod(id, 0o600));
    stage.pass(LEASES.read / 8);
    assert!(readers.iter().all(|&it| stage.take(it, A, revocation).is_some()));
}

#[test]
fn no_renewal_overtakes_a_revocation_that_is_held_back() {
    for idle in [Duration::ZERO, LEASES.read] {
        let (mut stage, id, readers) = crowd();
        stage.pass(idle);
        let (change, last) = (stage.ask(WRITER, A, chmod(id, 0o600)), readers[19]);
        assert_eq!(stage.reply(WRITER, A, &change).is_some(), !idle.is_zero());
        assert_eq!(inbox(&mut stage, last, A), []);

        stage.send(last, A, ToShard::Renew { nonce: 0 });
        let told = inbox(&mut stage, last, A);
        assert!(matches!(told[..], [ToClient::Revoke { .. }, ToClient::Renewed { .. }]));
    }
}

#[test]
fn a_move_tells_a_writer_at_once_and_a_reader_before_its_next_renewal() {
    let (mut stage, id, readers) = crowd();
    let last = readers[19];
    stage.send(last, B, ToShard::Renew { nonce: 0 });
    stage.pass(LEASES.read / 2);
    inbox(&mut stage, last, B);
    stage.call(WRITER, A, create(id.home(), "log", Kind::File, true));

    stage.hand_over(id.home(), A, B);
    assert!(matches!(inbox(&mut stage, WRITER, A)[..], [.., ToClient::Moved { .. }]));
    let [by_exporter, by_importer] = [A, B].map(|shard| {
        assert_eq!(inbox(&mut stage, last, shard), []);
        stage.send(last, shard, ToShard::Renew { nonce: 0 });
        inbox(&mut stage, last, shard)
    });
    assert!(matches!(by_exporter[..], [ToClient::Moved { .. }, ToClient::Renewed { .. }]));
    assert!(matches!(by_importer[..], [ToClient::Adopted { .. }, ToClient::Renewed { .. }]));
}
