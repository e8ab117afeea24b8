//! A mapping's pages are lent under the right to buffer, which no write or truncate passes.

use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::*;

use crate::stage::*;

const MAPPER: Client = Client(1);
const WRITER: Client = Client(2);
const SECOND_MAPPER: Client = Client(3);

fn acquire(id: Id, to_keep: bool) -> Op {
    Op::Acquire { id, token: None, write_to: Some(1), to_keep }
}

fn truncate(id: Id) -> Op {
    Op::SetAttr { id, change: AttrChange { size: Some(0), ..Default::default() } }
}

fn mapped(stage: &mut Stage) -> (Id, Token) {
    let id = stage.make(A, Id::ROOT, "index", Kind::File).id;
    let held = stage.call(MAPPER, A, acquire(id, true)).outcome;
    let Ok(Outcome::Held { token, grant: Some(Grant { buffer: true, .. }) }) = held else {
        panic!("{held:?}")
    };
    stage.pass(LEASES.read * 2);
    (id, token)
}

fn is_recalled(stage: &mut Stage, id: Id) -> bool {
    stage
        .take(MAPPER, A, |it| {
            matches!(*it, ToClient::Recall { id: of, .. } if of == id).then_some(())
        })
        .is_some()
}

#[test]
fn a_mapper_holds_up_writes_and_other_mappers_but_not_its_own_write_back_or_a_chmod() {
    for to_keep in [false, true] {
        let mut stage = Stage::new();
        let (id, token) = mapped(&mut stage);
        let write = stage.ask(WRITER, A, acquire(id, to_keep));
        let change = stage.ask(Client(4), A, chmod(id, 0o600));
        assert!(stage.reply(Client(4), A, &change).is_some() && is_recalled(&mut stage, id));
        assert_eq!(stage.reply(WRITER, A, &write), None);

        let stores = flush(id, token, vec![Extent::inline(0, "stores".into())]);
        stage.call(MAPPER, A, Op::Flush(Flush { then: Some(Release::Buffer), ..stores }));
        assert!(stage.await_reply(WRITER, A, &write).0.outcome.is_ok());
    }
}

#[test]
fn a_silent_mapper_is_passed_only_once_its_write_backs_would_be_refused() {
    for change in [|id| acquire(id, false), |id| acquire(id, true), truncate] {
        let mut stage = Stage::new();
        let (id, token) = mapped(&mut stage);
        let request = stage.ask(SECOND_MAPPER, A, change(id));
        let (reply, waited) = stage.await_reply(SECOND_MAPPER, A, &request);
        assert!(reply.outcome.is_ok() && waited < LEASES.write, "{reply:?} after {waited:?}");
        let stores = flush(id, token, vec![Extent::inline(0, "stores".into())]);
        assert_eq!(stage.call(MAPPER, A, Op::Flush(stores)).outcome, Err(Error::Expired));
    }
}

fn keep(stage: &mut Stage, id: Id, gives_way: bool) {
    stage.send(
        MAPPER,
        A,
        ToShard::Keeping { id, nonce: u64::MAX, is_full: true, end: 6, gives_way },
    );
}

fn is_waiting(stage: &mut Stage, cut: &Request) -> bool {
    stage.pass(LEASES.read * 2);
    stage.reply(WRITER, A, cut).is_none()
}

#[test]
fn a_truncate_overtakes_kept_writes_only_if_their_writer_gives_way() {
    let mut stage = Stage::new();
    let (id, _) = mapped(&mut stage);
    let cut = stage.ask(WRITER, A, truncate(id));
    keep(&mut stage, id, false);
    assert!(is_waiting(&mut stage, &cut) && is_recalled(&mut stage, id));
    keep(&mut stage, id, true);
    assert!(!is_waiting(&mut stage, &cut));
}

#[test]
fn a_writer_that_has_reconciled_no_longer_gives_way() {
    let mut stage = Stage::new();
    let (id, token) = mapped(&mut stage);
    // The truncate has to revoke this, and that is when the next page is wanted.
    stage.call(MAPPER, A, Op::GetAttr { id, whole: false });
    let cut = stage.ask(WRITER, A, truncate(id));
    keep(&mut stage, id, true);
    let reconciled = stage.call(MAPPER, A, Op::Reconcile { id, token, is_closed: false });
    assert_eq!(reconciled.outcome, Ok(Outcome::Done));
    assert!(is_waiting(&mut stage, &cut));
}
