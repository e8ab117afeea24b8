//! A mapping's stores go ahead of the write for which its pages are dropped.

use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::*;

use crate::leases::revocation;
use crate::stage::*;

const MAPPER: Client = Client(1);
const WRITER: Client = Client(2);
const SECOND_MAPPER: Client = Client(3);

fn acquire(id: Id, to_keep: bool) -> Op {
    Op::Acquire { id, token: None, write_to: Some(1), to_keep }
}

/// The mappers have the file's pages, and say that they are storing when the writer wants it.
fn contest(stage: &mut Stage, mappers: &[Client]) -> (Id, Request, u64) {
    let id = stage.make(A, Id::ROOT, "index", Kind::File).id;
    mappers.iter().for_each(|it| assert!(inode_in(&stage.call(*it, A, Op::Map { id })).1));
    let (write, mut number) = (stage.ask(WRITER, A, acquire(id, false)), 0);
    for mapper in mappers {
        (number, _) = stage.take(*mapper, A, revocation).unwrap();
        stage.send(*mapper, A, ToShard::Storing { number });
    }
    (id, write, number)
}

#[test]
fn a_storing_client_holds_up_writes_and_new_pages_but_not_its_own_write_back_or_a_chmod() {
    let mut stage = Stage::new();
    let (id, write, number) = contest(&mut stage, &[MAPPER]);
    let map = stage.ask(SECOND_MAPPER, A, Op::Map { id });
    let change = stage.ask(Client(4), A, chmod(id, 0o600));
    let held = stage.ask(MAPPER, A, acquire(id, true));
    assert!(
        stage.reply(Client(4), A, &change).is_some() && stage.reply(MAPPER, A, &held).is_some()
    );
    assert_eq!([stage.reply(WRITER, A, &write), stage.reply(SECOND_MAPPER, A, &map)], [None, None]);

    stage.send(MAPPER, A, ToShard::Revoked { number });
    let stores = flush(id, Token(held.seq.0), vec![Extent::inline(0, "stores".into())]);
    stage.call(MAPPER, A, Op::Flush(Flush { then: Some(Release::Buffer), ..stores }));
    stage.send(Client(4), A, ToShard::Goodbye);
    assert!(stage.await_reply(WRITER, A, &write).0.outcome.is_ok());
}

#[test]
fn clients_that_are_both_storing_do_not_wait_for_each_other() {
    let mut stage = Stage::new();
    let (id, write, _) = contest(&mut stage, &[MAPPER, SECOND_MAPPER]);
    let held = stage.ask(SECOND_MAPPER, A, acquire(id, true));
    assert!(stage.reply(SECOND_MAPPER, A, &held).is_some());
    assert_eq!(stage.reply(WRITER, A, &write), None);
}

#[test]
fn a_client_that_never_ends_its_storing_holds_a_writer_up_for_one_read_lease() {
    let mut stage = Stage::new();
    let (_, write, _) = contest(&mut stage, &[MAPPER]);
    let (_, waited) = stage.await_reply(WRITER, A, &write);
    assert!((LEASES.read / 2..LEASES.read + LEASES.read / 4).contains(&waited), "{waited:?}");
}

#[test]
fn a_mapping_recalls_a_buffer_and_waits_for_a_silent_writer_no_longer_than_a_reader_does() {
    let mut stage = Stage::new();
    let id = created(stage.call(WRITER, A, create(Id::ROOT, "index", Kind::File, true))).id;
    let map = stage.ask(MAPPER, A, Op::Map { id });
    assert!(stage.take(WRITER, A, |it| (*it == ToClient::Recall { id }).then_some(())).is_some());
    let (reply, waited) = stage.await_reply(MAPPER, A, &map);
    assert!(reply.facts.is_empty() && waited < LEASES.read + LEASES.read / 4, "{waited:?}");
}
