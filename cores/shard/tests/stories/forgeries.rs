//! Clients that use a number twice, come back with another credential, or leave much behind.

use std::time::Duration;

use baton_protocol::message::{Cap, Request, Rights, ToClient, ToShard};
use baton_protocol::permission::Identities;
use baton_protocol::*;
use baton_shard::{Input, Limits};

use crate::stage::*;

const HONEST: Client = Client(1);
const DEAF: Client = Client(2);
const THIEF: Client = Client(100);
const STOLEN: u64 = 7;
const MOMENT: Duration = Duration::from_millis(500);

fn squashed(credential: u64) -> Rights {
    Rights { credential, ..Rights::confined_to(Identities::all_but_root()) }
}

/// The clients from 100 on share a stolen credential.
fn with_thieves(limits: Limits) -> Stage {
    let mut stage = Stage::with(limits);
    stage.rights.extend((100..1000).map(|it| (Client(it), squashed(STOLEN))));
    stage
}

fn made(stage: &mut Stage, dir: Id, called: &str, kind: Kind, mode: u16) -> Entry {
    let entry = stage.make(A, dir, called, kind);
    stage.call_once(A, chmod(entry.id, mode)).outcome.unwrap();
    entry
}

fn numbered(seq: u64, op: Op) -> Request {
    Request {
        seq: Seq(seq),
        answered_below: Seq(0),
        age: 0,
        handled: Vec::new(),
        permit: None,
        has_locks: false,
        op,
    }
}

fn rename(from: (Id, &str), entry: Entry, to: (Id, &str)) -> Rename {
    Rename::plain((from.0, name(from.1)), entry, (to.0, name(to.1)))
}

fn long_watermark(stragglers: u64) -> ToShard {
    let below = Seq((1 << 63) + stragglers);
    ToShard::Answered(Watermark { below, stragglers: (1 << 63..below.0).map(Seq).collect() })
}

#[test]
fn a_transaction_cannot_skip_a_part_by_having_the_number_of_another() {
    let mut stage = with_thieves(Limits::default());
    let film = made(&mut stage, Id::ROOT, "film", Kind::Directory, 0o700).id;
    let victim = made(&mut stage, film, "final", Kind::File, 0o600);
    let [second, target, first] =
        ["a", "b", "c"].map(|it| made(&mut stage, Id::ROOT, it, Kind::Directory, 0o777).id);
    let [bait, moved] = [second, first].map(|it| made(&mut stage, it, "x", Kind::File, 0o666));
    // The victim's part comes after the trial of the name that is said to lead to it.
    stage.hand_over(film, A, B);
    stage.hand_over(first, A, B);

    // A transaction waits for a deaf reader only at its second attempt.
    let lawful = rename((first, "x"), moved, (target, "x"));
    stage.call(DEAF, B, Op::GetAttr { id: moved.id, whole: false });
    let attempt = stage.call(THIEF, B, Op::Rename(Box::new(lawful.clone())));
    assert_eq!(attempt.outcome, Err(Error::Delegated));
    stage.call(THIEF, B, Op::AwaitRecall { dir: first });
    stage.pass(LEASES.read);

    stage.call(DEAF, B, Op::GetAttr { id: moved.id, whole: false });
    let lawful = numbered(5, Op::Rename(Box::new(lawful)));
    stage.send(THIEF, B, ToShard::Request(lawful.clone()));
    stage.pass(MOMENT);
    let forged = Rename { replaced: Some(victim), ..rename((second, "x"), bait, (target, "y")) };
    let forged = numbered(5, Op::Rename(Box::new(forged)));
    stage.send(THIEF, A, ToShard::Request(forged.clone()));

    let outcome = stage.await_reply(THIEF, A, &forged).0.outcome;
    assert_eq!(stage.inode(B, victim.id).unwrap().nlink, 1);
    assert_eq!(outcome, Err(Error::Raced));
    assert_eq!(stage.await_reply(THIEF, B, &lawful).0.outcome, Ok(Outcome::Done));
    assert_eq!(stage.names(A, target), ["x"]);
}

#[test]
fn neither_a_permit_nor_a_hold_serves_another_credential() {
    let mut stage = with_thieves(Limits::default());
    let [opened, held] = ["a", "b"].map(|it| made(&mut stage, Id::ROOT, it, Kind::File, 0o666).id);
    let write = |id| Op::Acquire { id, token: None, write_to: Some(1), to_keep: false };
    let permit = stage.call(THIEF, A, Op::OpenForWriting { id: opened }).outcome;
    let Ok(Outcome::Permitted(permit)) = permit else { panic!("{permit:?}") };
    let token = Token(stage.call(THIEF, A, write(held)).seq.0);
    [opened, held].into_iter().for_each(|id| _ = stage.call_once(A, chmod(id, 0o444)));

    stage.break_link(THIEF, A);
    stage.rights.insert(THIEF, squashed(STOLEN + 1));
    stage.permit = Some(permit);
    let spoil = Op::Flush(flush(held, token, vec![Extent::inline(0, "spoilt".into())]));
    for op in [write(opened), write(held), spoil] {
        assert!(stage.call(THIEF, A, op.clone()).outcome.is_err(), "{op:?}");
    }
    for _ in 0..LEASES.write.as_secs() + 2 {
        stage.call(THIEF, A, Op::RenewHold { id: held, token });
        stage.pass(Duration::from_secs(1));
    }
    assert_eq!(stage.status(A).holds, 0);
}

#[test]
fn a_change_of_attributes_is_refused_once_what_it_presumes_has_changed() {
    let mut stage = Stage::new();
    let id = made(&mut stage, Id::ROOT, "tool", Kind::File, 0o755).id;
    let attempts = [
        (Presumed { uid: Some(5), ..Presumed::default() }, Err(Error::Raced)),
        (Presumed { gid: Some(5), ..Presumed::default() }, Err(Error::Raced)),
        (Presumed { mode: (0o6000, 0o4000), ..Presumed::default() }, Err(Error::Raced)),
        (Presumed { acl: Some(5), ..Presumed::default() }, Err(Error::Raced)),
        (
            Presumed { uid: Some(0), gid: Some(0), mode: (0o7777, 0o755), acl: None },
            Ok(Outcome::Done),
        ),
    ];
    for (presumed, outcome) in attempts {
        let change = AttrChange { mode: Some(0o4755), presumed, ..AttrChange::default() };
        assert_eq!(stage.call_once(A, Op::SetAttr { id, change }).outcome, outcome);
    }
}

/// Moves the directory, and returns the length of its bundle.
fn bundle(stage: &mut Stage, dir: Id, (from, to): (usize, usize)) -> usize {
    stage.peer_bytes.clear();
    stage.hand_over(dir, from, to);
    stage.pass(MOMENT);
    assert!(stage.inode(to, dir).is_ok());
    stage.peer_bytes["bundle"].0
}

#[test]
fn long_watermarks_leave_a_bundle_small_and_go_with_their_credential() {
    let mut stage = with_thieves(Limits::default());
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    for (client, shard) in (100..300).map(Client).zip([A, B].into_iter().cycle()) {
        stage.send(client, shard, long_watermark(Watermark::STRAGGLERS_MAX as u64));
    }
    for way in [(A, B), (B, A)] {
        let bytes = bundle(&mut stage, shot, way);
        assert!(bytes < 32 << 20, "{bytes}");
    }
    [A, B].into_iter().for_each(|at| stage.revoke(at, STOLEN));
    let bytes = bundle(&mut stage, shot, (A, B));
    assert!(bytes < 1000, "{bytes}");
}

#[test]
fn a_client_whose_watermark_has_no_room_waits_and_is_not_refused() {
    let mut stage = with_thieves(Limits::default());
    let id = made(&mut stage, Id::ROOT, "frame", Kind::File, 0o666).id;
    (101..200).for_each(|it| stage.send(Client(it), A, long_watermark(60_000)));
    // It shares the credential, and its first hundred changes are waiting for a shard that is away.
    let watermark = |below, stragglers| {
        let stragglers = (0..stragglers).map(Seq).collect();
        ToShard::Answered(Watermark { below: Seq(below), stragglers })
    };
    let change = |seq| numbered(seq, Op::Release { id, token: Token(0), release: Release::Hold });
    let is_waiting = |seq: &u64| {
        if seq % Watermark::LAG_MAX == 100 {
            stage.send(THIEF, A, watermark(*seq, 100));
        }
        stage.send(THIEF, A, ToShard::Request(change(*seq)));
        let reply = stage.reply(THIEF, A, &change(*seq));
        reply.inspect(|it| assert_eq!(it.outcome, Err(Error::Expired))).is_none()
    };
    let waiting = (100..10_000).find(is_waiting).unwrap();
    let parked = ToClient::Parked { seq: Seq(waiting), kept: false };
    assert!(stage.take(THIEF, A, |it| (*it == parked).then_some(())).is_some());

    stage.send(THIEF, A, watermark(waiting, 0));
    stage.send(THIEF, A, ToShard::Request(change(waiting)));
    assert_eq!(stage.reply(THIEF, A, &change(waiting)).unwrap().outcome, Err(Error::Expired));
}

#[test]
fn a_session_is_held_to_the_share_of_its_first_credential() {
    let mut stage = with_thieves(Limits { records: 160, ..Limits::default() });
    let id = stage.make(A, Id::ROOT, "frame", Kind::File).id;
    let is_made = |stage: &mut Stage| {
        let change = Op::Release { id, token: Token(0), release: Release::Hold };
        let request = stage.ask(THIEF, A, change);
        stage.pass(LEASES.read / 4);
        stage.reply(THIEF, A, &request).is_some()
    };
    assert!(is_made(&mut stage));
    stage.break_link(THIEF, A);
    stage.rights.insert(THIEF, squashed(STOLEN + 1));
    assert_eq!((1..200).filter(|_| is_made(&mut stage)).count(), 159);
}

/// A lawful rename at A, whose ancestry goes on to name directories of B's that do not exist.
fn with_invented_ancestors(stage: &mut Stage, count: u64) -> (Id, Op) {
    let film = made(stage, Id::ROOT, "film", Kind::Directory, 0o700).id;
    let [from, to] = ["from", "to"].map(|it| made(stage, Id::ROOT, it, Kind::Directory, 0o777).id);
    let moved = made(stage, from, "moved", Kind::Directory, 0o777);
    stage.hand_over(film, A, B);
    let absent = (100..100 + count).map(|serial| (film.subdirectory(serial, Ino(1)), film));
    let ancestry = absent.chain([(from, Id::ROOT), (to, Id::ROOT)]).collect();
    (film, Op::Rename(Box::new(Rename { ancestry, ..rename((from, "moved"), moved, (to, "x")) })))
}

#[test]
fn a_verdict_does_not_carry_a_long_watermark_to_every_part() {
    let mut stage = with_thieves(Limits::default());
    let (_, rename) = with_invented_ancestors(&mut stage, 100);
    stage.send(THIEF, A, long_watermark(Watermark::STRAGGLERS_MAX as u64));
    let request = numbered(u64::MAX - 1, rename);
    stage.send(THIEF, A, ToShard::Request(request.clone()));
    assert_eq!(stage.await_reply(THIEF, A, &request).0.outcome, Err(Error::Raced));
    let (_, bytes) = stage.peer_bytes["order"];
    assert!(bytes < 100_000, "{bytes}");
}

#[test]
fn the_ancestors_of_a_rename_leave_no_records() {
    let mut stage = with_thieves(Limits::default());
    let (film, rename) = with_invented_ancestors(&mut stage, 1000);
    for _ in 0..5 {
        assert_eq!(stage.call(THIEF, A, rename.clone()).outcome, Err(Error::Raced));
    }
    let bytes = bundle(&mut stage, film, (B, A));
    assert!(bytes < 1000, "{bytes}");
}

#[test]
fn the_records_of_parts_count_against_their_credential_at_a_shard_that_it_has_no_link_to() {
    let mut stage = with_thieves(Limits { records: 80, ..Limits::default() });
    let [own, film] =
        ["own", "film"].map(|it| made(&mut stage, Id::ROOT, it, Kind::Directory, 0o777).id);
    let entry = made(&mut stage, film, "frame", Kind::File, 0o666);
    stage.hand_over(film, A, B);
    let mut is_linked = |client, seq: u64| {
        let op = Op::Link { dir: own, name: name(&seq.to_string()), entry, grounds: None };
        let request = numbered(seq, op);
        stage.send(client, A, ToShard::Request(request.clone()));
        let outcome = stage.await_reply(client, A, &request).0.outcome;
        // Only the coordinator hears that the answer has come, and a straggler keeps the floor low.
        let stragglers = (0..20).map(Seq).collect();
        stage.send(client, A, ToShard::Answered(Watermark { below: Seq(seq + 1), stragglers }));
        stage.pass(LEASES.read / 4);
        outcome.is_ok()
    };
    let linked = (100..300).filter(|seq| is_linked(THIEF, *seq)).count();
    assert!((70..=80).contains(&linked), "{linked}");
    assert!(is_linked(HONEST, 300));
}

/// Fills the stolen credential's share of the records at that shard.
fn use_up_records(stage: &mut Stage, at: usize, id: Id) {
    for _ in 0..stage.limits.records {
        stage.ask(Client(999), at, Op::Release { id, token: Token(0), release: Release::Hold });
    }
    stage.pass(MOMENT);
}

/// How many of a session's hundred links are made, if all are under way at once and `full` has no
/// room for its records.
fn links_at_once(full: usize, request: impl Fn(u64, Op) -> Request) -> (Stage, usize) {
    let mut stage = with_thieves(Limits { records: 80, ..Limits::default() });
    let film = made(&mut stage, Id::ROOT, "film", Kind::Directory, 0o777).id;
    let pairs = Vec::from_iter((0..100).map(|it| it.to_string()).map(|called| {
        let dir = made(&mut stage, Id::ROOT, &called, Kind::Directory, 0o777).id;
        (dir, made(&mut stage, film, &called, Kind::File, 0o666))
    }));
    // The sessions that made them must leave room for a move.
    stage.revoke(A, 0);
    stage.hand_over(film, A, B);
    use_up_records(&mut stage, full, [Id::ROOT, film][full]);
    stage.send(THIEF, A, ToShard::Renew { nonce: 0 });
    for (_, entry) in &pairs {
        stage.call(DEAF, B, Op::GetAttr { id: entry.id, whole: false });
    }
    for (seq, &(dir, entry)) in (1..).zip(&pairs) {
        let request = request(seq, Op::Link { dir, name: name("x"), entry, grounds: None });
        stage.send(THIEF, A, ToShard::Request(request));
    }
    stage.pass(2 * LEASES.read);
    [A, B].into_iter().for_each(|at| stage.check_invariants(at));
    stage.pass(2 * stage.limits.dirty_age);
    let made = pairs.iter().filter(|(_, it)| stage.inode(B, it.id).unwrap().nlink == 2).count();
    (stage, made)
}

#[test]
fn transactions_that_are_under_way_at_once_cannot_pass_a_share_of_records() {
    for full in [A, B] {
        let honest = |seq, op| Request { answered_below: Seq(1), ..numbered(seq, op) };
        let (_, made) = links_at_once(full, honest);
        assert!((1..=8).contains(&made), "{made} at {full}");
    }
}

#[test]
fn transactions_with_one_number_cannot_all_count_as_their_sessions_oldest_change() {
    let mut stage = with_thieves(Limits { records: 80, ..Limits::default() });
    let film = made(&mut stage, Id::ROOT, "film", Kind::Directory, 0o777).id;
    let entry = made(&mut stage, film, "frame", Kind::File, 0o666);
    let dirs =
        (0..20).map(|it| made(&mut stage, Id::ROOT, &it.to_string(), Kind::Directory, 0o777));
    let dirs = Vec::from_iter(dirs);
    stage.revoke(A, 0);
    stage.hand_over(film, A, B);
    use_up_records(&mut stage, A, Id::ROOT);
    stage.call(DEAF, B, Op::GetAttr { id: entry.id, whole: false });
    for dir in dirs {
        let request = numbered(5, Op::Link { dir: dir.id, name: name("x"), entry, grounds: None });
        stage.send(THIEF, A, ToShard::Request(Request { answered_below: Seq(5), ..request }));
        stage.break_link(THIEF, A);
    }
    assert_eq!(stage.status(A).transactions_in_flight, 8);
}

#[test]
fn a_watermark_that_is_raised_too_soon_leaves_no_records_behind_it() {
    let early = |seq, op| Request { answered_below: Seq(seq), ..numbered(seq, op) };
    let (mut stage, _) = links_at_once(A, early);
    let (mut without, _) = links_at_once(A, |_, _| numbered(1, Op::Sync { id: Id::ROOT }));
    let [bytes, least] = [&mut stage, &mut without].map(|it| bundle(it, Id::ROOT, (A, B)));
    assert!(bytes < least + 100, "{bytes} bytes, against {least}");
}

#[test]
fn invented_blocks_cannot_pile_up_as_garbage_without_bound() {
    let mut stage = with_thieves(Limits { holds: 1000, ..Limits::default() });
    let id = made(&mut stage, Id::ROOT, "frame", Kind::File, 0o666).id;
    let write = Op::Acquire { id, token: None, write_to: Some(1), to_keep: false };
    let token = Token(stage.call(THIEF, A, write).seq.0);
    // The store deletes nothing meanwhile, as one that is slower than the thief.
    stage.away = Some("data/i");
    for first in (0..200_000).step_by(200) {
        let extent = |number| {
            let block = BlockId { session: SessionId(THIEF.0), token, number };
            let source = Source::Block { block, at: 0, block_len: 1, hash: BlockHash::default() };
            stage.plant(block.key(id));
            Extent { offset: 0, len: 1, source }
        };
        let flush = flush(id, token, (first..first + 200).map(extent).collect());
        stage.call(THIEF, A, Op::Flush(flush)).outcome.unwrap();
    }
    stage.away = None;
    stage.pass(LEASES.write);
    // The shard has remembered no more than it has now deleted. The sweep finds the rest.
    let deleted = 200_000 - stage.keys("data/i");
    assert!((60_000..70_000).contains(&deleted), "{deleted}");
}

#[test]
fn removed_files_are_freed_no_faster_than_the_store_deletes_and_leave_no_block() {
    let mut stage = Stage::with(Limits { holds: 1000, ..Limits::default() });
    stage.away = Some("data/i");
    for called in (0..1200).map(|it| it.to_string()) {
        let reply = stage.call(HONEST, A, create(Id::ROOT, &called, Kind::File, true));
        let (token, entry) = (Token(reply.seq.0), created(reply));
        let extent = |number| {
            let block = BlockId { session: SessionId(HONEST.0), token, number };
            let source = Source::Block { block, at: 0, block_len: 1, hash: BlockHash::default() };
            stage.plant(block.key(entry.id));
            Extent { offset: number, len: 1, source }
        };
        let flush = flush(entry.id, token, (0..60).map(extent).collect());
        let flush = Flush { then: Some(Release::Hold), ..flush };
        let handled = vec![Cap::Inode(entry.id)];
        stage.ask_handling(HONEST, A, Op::Flush(flush), handled);
        stage.send(HONEST, A, ToShard::Goodbye);
        stage.break_link(HONEST, A);
        let unlink = Op::Unlink { dir: Id::ROOT, name: name(&called), entry, grounds: None };
        stage.call_once(A, unlink).outcome.unwrap();
    }
    stage.pass(2 * LEASES.write);
    stage.away = None;
    stage.pass(LEASES.write);
    assert_eq!(stage.keys("data/i"), 0);
}

#[test]
fn removed_files_that_cannot_be_freed_yet_do_not_pile_up_without_bound() {
    let mut stage = with_thieves(Limits { holds: 16, ..Limits::default() });
    let [own, film] =
        ["own", "film"].map(|it| made(&mut stage, Id::ROOT, it, Kind::Directory, 0o777).id);
    let far = made(&mut stage, own, "far", Kind::File, 0o666);
    stage
        .call_once(A, Op::Link { dir: film, name: name("far"), entry: far, grounds: None })
        .outcome
        .unwrap();
    let unlink =
        |dir, called: &str, entry| Op::Unlink { dir, name: name(called), entry, grounds: None };
    stage.call_once(A, unlink(own, "far", far)).outcome.unwrap();
    stage.hand_over(film, A, B);
    let mut waiting = None;
    let removed = (0..200).take_while(|_| {
        let entry = stage.make(A, own, "x", Kind::File);
        let request = stage.ask(THIEF, A, unlink(own, "x", entry));
        let is_removed = stage.reply(THIEF, A, &request).is_some();
        stage.send(THIEF, A, ToShard::Goodbye);
        stage.break_link(THIEF, A);
        waiting = Some(request);
        is_removed
    });
    assert_eq!(removed.count(), 64);
    assert_eq!(stage.call_once(B, unlink(film, "far", far)).outcome, Err(Error::Raced));

    stage.pass(LEASES.write + 2 * LEASES.read);
    let waiting = waiting.unwrap();
    stage.send(THIEF, A, ToShard::Request(waiting.clone()));
    assert_eq!(stage.await_reply(THIEF, A, &waiting).0.outcome, Ok(Outcome::Removed));
    assert_eq!(stage.call_once(B, unlink(film, "far", far)).outcome, Ok(Outcome::Done));
}

#[test]
fn sessions_are_forgotten_after_their_hour_however_often_shards_are_taken_over() {
    let mut stage = Stage::with(Limits { log_records: 4, ..Limits::default() });
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    (0..500).for_each(|_| _ = stage.call_once(A, chmod(shot, 0o700)));
    let (mut from, mut to) = ((A, ShardId(0)), (B, ShardId(1)));
    let mut bytes = Vec::new();
    for _ in 0..4 {
        stage.pass_quickly(Duration::from_secs(1000));
        (0..20).for_each(|_| _ = stage.call_once(from.0, chmod(shot, 0o700)));
        // Its successor inherits the move.
        stage.losing = Some("bundle");
        stage.hand_over(shot, from.0, to.0);
        stage.paused.push(from.0);
        stage.losing = None;
        from.0 = stage.start(from.1);
        stage.pass(3 * LEASES.read);
        bytes.push(bundle(&mut stage, shot, (to.0, from.0)));
        stage.hand_over(shot, from.0, to.0);
        (from, to) = (to, from);
    }
    assert!(bytes[2] > bytes[0] && bytes[3] < bytes[0] / 4, "{bytes:?}");
}

#[test]
fn attributes_without_names_cannot_swell_a_listing() {
    let mut stage = Stage::new();
    let xattrs = vec![Default::default(); NEW_XATTRS_MAX];
    for number in 0..2000 {
        let new = NewInode { xattrs: xattrs.clone(), ..NewInode::default() };
        let name = name(&number.to_string());
        stage.call_once(A, Op::Create { dir: Id::ROOT, name, new, write: false }).outcome.unwrap();
    }
    stage.pass(2 * LEASES.read);
    let reply = stage.call_once(A, Op::ReadDir { dir: Id::ROOT, after: NameHash(0) });
    assert_eq!(reply.outcome, Ok(Outcome::Listed));
    assert!(codec::encoded_len(&reply) < 2 * message::Listing::DATA_MAX as usize);
}

/// Whether the directory can be moved to B and back.
fn moves_to_and_fro(stage: &mut Stage, dir: Id, at: usize) -> bool {
    [(at, B), (B, at)].into_iter().all(|(from, to)| {
        let before = stage.status(to).counters.imports;
        stage.hand_over(dir, from, to);
        stage.pass(LEASES.read);
        stage.status(to).counters.imports > before
    })
}

#[test]
fn sessions_that_have_had_transactions_stop_no_move_once_their_credential_is_revoked() {
    let mut stage = with_thieves(Limits { records: 160, ..Limits::default() });
    let [near, far, shot] =
        ["a", "b", "c"].map(|it| made(&mut stage, Id::ROOT, it, Kind::Directory, 0o777).id);
    let files = [far, near].map(|dir| made(&mut stage, dir, "frame", Kind::File, 0o666));
    stage.revoke(A, 0);
    stage.hand_over(far, A, B);
    stage.rights.extend((200..300).map(|it| (Client(it), squashed(STOLEN + 1))));
    // Each shard learns only of the sessions that it coordinates, since those links are refused at once.
    for (at, dir, entry, first) in [(A, near, files[0], 100), (B, far, files[1], 150)] {
        for client in (first..first + 20).chain(first + 100..first + 120).map(Client) {
            stage.ask(client, at, Op::Link { dir, name: name("frame"), entry, grounds: None });
            stage.pass(LEASES.read / 4);
        }
    }
    for at in [A, B] {
        [STOLEN, STOLEN + 1].into_iter().for_each(|it| stage.revoke(at, it));
    }
    let bytes = bundle(&mut stage, shot, (A, B));
    assert!(bytes < 500, "{bytes}");
    assert!(moves_to_and_fro(&mut stage, near, A));
}

#[test]
fn a_stray_command_prepares_nothing_for_a_revoked_credential_wherever_its_part_has_gone() {
    let mut stage = with_thieves(Limits::default());
    let [own, film] =
        ["own", "film"].map(|it| made(&mut stage, Id::ROOT, it, Kind::Directory, 0o777).id);
    let entry = made(&mut stage, film, "frame", Kind::File, 0o666);
    stage.hand_over(film, A, B);
    let link = Op::Link { dir: own, name: name("again"), entry, grounds: None };
    stage.call(THIEF, A, link).outcome.unwrap();
    let prepare = stage.overheard["order"].clone();

    stage.revoke(B, STOLEN);
    stage.hand_over(film, B, A);
    stage.hand_over(own, A, B);
    stage.paused.push(B);
    stage.tell(A, Input::Peer { from: ShardId(1), message: prepare });
    assert_eq!(stage.inode(A, entry.id).unwrap().nlink, 2);
}

#[test]
fn a_successor_knows_whose_sessions_to_forget_when_a_credential_is_revoked() {
    let mut stage = with_thieves(Limits::default());
    let id = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    for client in (100..300).map(Client) {
        stage.call(client, A, Op::Release { id, token: Token(0), release: Release::Hold });
    }
    let successor = stage.start(ShardId(0));
    stage.pass(2 * LEASES.read);
    stage.revoke(successor, STOLEN);
    let bytes = bundle(&mut stage, id, (successor, B));
    assert!(bytes < 1000, "{bytes}");
}

#[test]
fn losers_that_have_gone_keep_a_name_for_one_turn_and_not_for_one_each() {
    let mut stage = with_thieves(Limits::default());
    let dir = made(&mut stage, Id::ROOT, "shot", Kind::Directory, 0o777).id;
    let [latest, next] = ["latest", "next"].map(|it| made(&mut stage, dir, it, Kind::File, 0o666));
    let onto_nothing = rename((dir, "next"), next, (dir, "latest"));
    for client in (100..300).map(Client) {
        let lost = stage.call(client, A, Op::Rename(Box::new(onto_nothing.clone())));
        assert_eq!(lost.outcome, Err(Error::Raced));
    }
    stage.revoke(A, STOLEN);
    let publish = Op::Rename(Box::new(Rename { replaced: Some(latest), ..onto_nothing }));
    let publish = stage.ask(HONEST, A, publish);
    let (reply, took) = stage.await_reply(HONEST, A, &publish);
    assert_eq!(reply.outcome, Ok(Outcome::Removed));
    assert!(took < LEASES.read, "{took:?}");
}
