//! What one session can make a shard hold is bounded, and nothing is kept for ever.

use std::time::Duration;

use baton_protocol::flow::{REPLY_WINDOW_BYTES, REQUEST_WINDOW_BYTES};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::*;
use bytes::Bytes;

use crate::stage::*;

const GREEDY: Client = Client(1);

fn set_xattr(id: Id, bytes: usize) -> Op {
    let xattr = Some(("user.big".into(), Some(Bytes::from(vec![7; bytes])), XattrMode::Any));
    Op::SetAttr { id, change: AttrChange { xattr, ..AttrChange::default() } }
}

#[test]
fn a_session_that_ignores_the_window_is_kept_to_it_in_bytes() {
    let mut stage = Stage::new();
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    stage.stalled = vec![A];
    stage.pass(LEASES.read * 2);

    let megabyte = Extent::inline(0, vec![7; 1 << 20].into());
    for _ in 0..100 {
        stage.ask(GREEDY, A, Op::Flush(flush(id, Token(1), vec![megabyte.clone()])));
    }
    assert_eq!(stage.status(A).waiting as usize, REQUEST_WINDOW_BYTES >> 20);
    let is_refusal =
        |it: &ToClient| matches!(it, ToClient::Parked { kept: false, .. }).then_some(());
    let refused = std::iter::from_fn(|| stage.take(GREEDY, A, is_refusal)).count();
    assert_eq!(refused, 100 - (REQUEST_WINDOW_BYTES >> 20));
}

#[test]
fn large_replies_wait_for_their_reader_and_its_renewals_do_not_wait_for_them() {
    let mut stage = Stage::new();
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    assert!(stage.call_once(A, set_xattr(id, 64 << 10)).outcome.is_ok());
    stage.behind = vec![GREEDY];
    let mut asked: Vec<_> =
        (0..90).map(|_| stage.ask(GREEDY, A, Op::GetAttr { id, whole: false })).collect();
    stage.send(GREEDY, A, ToShard::Renew { nonce: 1 });
    let is_renewal = |it: &ToClient| matches!(it, ToClient::Renewed { .. }).then_some(());
    assert!(stage.take(GREEDY, A, is_renewal).is_some());

    while !asked.is_empty() {
        let answered = asked.extract_if(.., |it| stage.reply(GREEDY, A, it).is_some()).count();
        assert!((1..=REPLY_WINDOW_BYTES >> 16).contains(&answered), "{answered} came at once");
        let total = |it: &ToClient| match it {
            ToClient::AckRequest { bytes } => Some(*bytes),
            _ => None,
        };
        if let Some(bytes) = std::iter::from_fn(|| stage.take(GREEDY, A, total)).last() {
            stage.send(GREEDY, A, ToShard::Ack { bytes });
        }
    }
}

#[test]
fn a_shard_that_cannot_finish_its_replay_keeps_nothing_of_broken_links() {
    let mut stage = Stage::new();
    // It will be the third start, and will never get its fence written.
    stage.stalled = vec![2];
    let successor = stage.start(ShardId(0));
    for _ in 0..50 {
        stage.ask(GREEDY, successor, Op::GetAttr { id: Id::ROOT, whole: false });
        stage.break_link(GREEDY, successor);
    }
    stage.pass(Duration::from_millis(100));
    assert!(!stage.status(successor).serving);
    assert_eq!(stage.status(successor).waiting, 0);
}

#[test]
fn a_removed_directory_stops_being_a_subtree_root_however_many_offers_are_lost() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory);
    stage.hand_over(shot.id, A, B);
    let rmdir = Op::Unlink { dir: Id::ROOT, name: name("shot"), entry: shot, grounds: None };
    assert_eq!(stage.call_once(A, rmdir).outcome, Ok(Outcome::Done));

    stage.losing = Some("offer");
    stage.pass(LEASES.write * 2);
    assert_eq!(stage.status(B).subtrees, [shot.id]);
    stage.losing = None;
    stage.pass(LEASES.read);
    assert_eq!(stage.status(B).subtrees, []);
    assert_eq!(stage.inode(A, shot.id), Err(Error::Stale));
}
