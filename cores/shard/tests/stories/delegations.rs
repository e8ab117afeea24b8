//! No delegation is granted. Those that a shard inherits are honoured, recalled, and no use to a forger.

use baton_protocol::message::{Rights, ToClient, ToShard};
use baton_protocol::permission::Identities;
use baton_protocol::store::Version;
use baton_protocol::*;

use crate::stage::*;

const HONEST: Client = Client(1);
const THIEF: Client = Client(100);

#[derive(Clone, Copy)]
struct Inherited {
    dir: Id,
    token: Token,
    grant: Grant,
}

/// Starts on a store whose shard died with three delegations in its log, and returns one of them.
///
/// [`HONEST`] may make files and directories in `job`, and remove the file `take` from `old`.
/// [`THIEF`] may make files in `tmp`. Each line of `delegations.txt` is a key, and its object in hex.
fn inherit(called: &str) -> (Stage, Inherited) {
    let mut stage = Stage::default();
    for (key, hex) in include_str!("delegations.txt").lines().filter_map(|it| it.split_once(' ')) {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let body = (0..hex.len()).step_by(2).map(byte).collect();
        stage.store.insert(key.into(), (body, Version("inherited".into())));
    }
    let squashed = Rights::confined_to(Identities::all_but_root());
    stage.rights.insert(THIEF, Rights { credential: 7, ..squashed });
    [0, 1].into_iter().for_each(|it| _ = stage.start(ShardId(it)));
    stage.pass(2 * LEASES.read);
    let (holder, token) = match called {
        "job" => (HONEST, Token(1_000_000)),
        "tmp" => (THIEF, Token(1_000_001)),
        _ => (HONEST, Token(1_000_002)),
    };
    let dir = entry_of(&mut stage, holder, Id::ROOT, called).id;
    let held = stage.call(holder, A, Op::RenewHold { id: dir, token }).outcome;
    let Ok(Outcome::Held { grant: Some(grant), .. }) = held else { panic!("{held:?}") };
    (stage, Inherited { dir, token, grant })
}

fn entry_of(stage: &mut Stage, client: Client, dir: Id, called: &str) -> Entry {
    let listed = stage.call(client, A, Op::ReadDir { dir, after: NameHash(3) }).outcome;
    let Ok(Outcome::Names { names, .. }) = listed else { panic!("{listed:?}") };
    names.into_iter().find(|(it, _)| *it == name(called)).unwrap().1
}

impl Inherited {
    fn create(self, called: &str, index: u64) -> AsyncCreate {
        AsyncCreate {
            dir: self.dir,
            token: self.token,
            name: name(called),
            new: NewInode { uid: 5000, gid: 5000, ..NewInode::default() },
            ino: self.grant.delegation.unwrap().ino(index),
            at: Timestamp(1),
            write: false,
            is_shown: false,
            subdirectory: None,
        }
    }
}

fn register(create: AsyncCreate) -> Op {
    Op::Register(Box::new(create))
}

#[test]
fn neither_a_new_directory_nor_an_old_one_is_delegated() {
    let mut stage = Stage::new();
    let reply = stage.call(HONEST, A, create(Id::ROOT, "job", Kind::Directory, true));
    let Ok(Outcome::Created { entry, grant: None }) = reply.outcome else { panic!("{reply:?}") };
    let ask = Op::Acquire { id: entry.id, token: None, write_to: Some(0), to_keep: false };
    assert_eq!(stage.call(HONEST, A, ask).outcome, Err(Error::Raced));
}

#[test]
fn a_buffered_create_keeps_its_date_and_ends_its_delegation() {
    let (mut stage, job) = inherit("job");
    let at = Timestamp(200 * 365 * 24 * 3600 * 1_000_000_000);
    let file =
        created(stage.call(HONEST, A, register(AsyncCreate { at, ..job.create("frame", 0) })));
    let is_recall = |it: &ToClient| matches!(it, ToClient::Recall { id, .. } if *id == job.dir);
    assert!(stage.take(HONEST, A, |it| is_recall(it).then_some(())).is_some());
    assert_eq!(stage.inode(A, file.id).unwrap().mtime, at);
}

#[test]
fn a_buffered_unlink_is_made() {
    let (mut stage, Inherited { dir, token, .. }) = inherit("old");
    let entry = entry_of(&mut stage, HONEST, dir, "take");
    let rules = inode_in(&stage.call(HONEST, A, Op::GetAttr { id: dir, whole: false })).0.rules();
    let grounds = Some(Grounds { rules, owner: None, made: Some((token, Timestamp(1))) });
    stage.call(HONEST, A, Op::Unlink { dir, name: name("take"), entry, grounds }).outcome.unwrap();
    stage.call(HONEST, A, Op::Release { id: dir, token, release: Release::Hold });
    assert!(stage.names(A, dir).is_empty());
}

#[test]
fn no_inode_number_of_a_delegation_is_used_twice_even_after_a_takeover_or_a_move() {
    let (mut stage, job) = inherit("job");
    let (dir, again) = (job.dir, || register(job.create("again", 9)));
    let reply =
        stage.call(HONEST, A, register(AsyncCreate { write: true, ..job.create("first", 9) }));
    let (hold, entry) = (Token(reply.seq.0), created(reply));
    let unlink = Op::Unlink { dir, name: name("first"), entry, grounds: None };
    stage.call(HONEST, A, unlink).outcome.unwrap();
    let freed = stage.call(HONEST, A, Op::Reconcile { id: entry.id, token: hold, is_closed: true });
    assert_eq!(freed.outcome, Ok(Outcome::Removed));

    assert_eq!(stage.call(HONEST, A, again()).outcome, Err(Error::Invalid));
    let successor = stage.start(ShardId(0));
    assert_eq!(stage.call(HONEST, successor, again()).outcome, Err(Error::Invalid));
    stage.pass(LEASES.read);
    stage.hand_over(dir, successor, B);
    assert_eq!(stage.call(HONEST, B, again()).outcome, Err(Error::Invalid));
    assert!(stage.call(HONEST, B, register(job.create("earlier", 8))).outcome.is_ok());
}

#[test]
fn a_buffered_directory_takes_its_serial_and_its_inode_numbers_from_its_parent_once() {
    let (mut stage, parent) = inherit("job");
    let mut mkdir = |hold: Inherited, text, index, serial, inos| {
        let new = NewInode { kind: Kind::Directory, ..NewInode::default() };
        let subdirectory = Some(Subdirectory { serial, inos });
        stage.call(
            HONEST,
            A,
            register(AsyncCreate { new, subdirectory, ..hold.create(text, index) }),
        )
    };
    let serials = parent.grant.subdirectories();
    let (reply, next) = (mkdir(parent, "first", 10, serials.start, 5), serials.start + 1);
    let child = Inherited { token: Token(reply.seq.0), dir: created(reply).id, ..parent };
    for (hold, index, serial, inos) in [
        (parent, 20, serials.start, 0),
        (parent, 20, serials.end, 0),
        (parent, 20, u64::MAX, 0),
        (parent, 15, next, 0),
        (parent, 9, next, 1),
        (parent, 1023, next, 1),
        (parent, 20, next, u16::MAX),
        (child, 10, 1, 0),
        (child, 16, 1, 0),
        (child, 11, 1, 5),
    ] {
        assert_eq!(mkdir(hold, "forged", index, serial, inos).outcome, Err(Error::Invalid));
    }
    assert!(mkdir(child, "inner", 11, 1, 4).outcome.is_ok());
    assert!(mkdir(parent, "second", 16, next, 0).outcome.is_ok());
    let plain = created(stage.call(HONEST, A, create(parent.dir, "plain", Kind::Directory, false)));
    assert_eq!(plain.id.serial(), serials.end);
}

#[test]
fn the_date_of_a_buffered_create_cannot_stop_its_directorys_times_for_good() {
    let (mut stage, tmp) = inherit("tmp");
    let late = AsyncCreate { at: Timestamp(i64::MAX), ..tmp.create("late", 0) };
    let file = created(stage.call(THIEF, A, register(late))).id;
    stage.call(THIEF, A, Op::Release { id: tmp.dir, token: tmp.token, release: Release::Hold });
    stage.send(THIEF, A, ToShard::Goodbye);
    for id in [tmp.dir, file] {
        let before = stage.inode(A, id).unwrap().ctime;
        stage.call_once(A, chmod(id, 0o700));
        assert!(stage.inode(A, id).unwrap().ctime > before);
    }
}
