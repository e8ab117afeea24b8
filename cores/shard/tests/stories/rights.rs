use baton_protocol::message::Rights;
use baton_protocol::*;

use crate::stage::*;

const SQUASHED: Client = Client(7);
const READER: Client = Client(8);

fn stage() -> Stage {
    let mut stage = Stage::new();
    stage.rights.insert(SQUASHED, Rights { write: true, root: false, admin: false });
    stage.rights.insert(READER, Rights { write: false, root: false, admin: false });
    stage
}

fn create_as(uid: u32, dir: Id, kind: Kind) -> Op {
    let new = NewInode { kind, uid, mode: 0o644, ..NewInode::default() };
    Op::Create { dir, name: name("new"), new, write: false }
}

fn write(id: Id) -> Op {
    Op::Acquire { id, token: None, write_to: Some(1) }
}

fn set(id: Id, change: AttrChange) -> Op {
    Op::SetAttr { id, change }
}

#[test]
fn a_squashed_client_can_plant_nothing_that_acts_as_root() {
    let mut stage = stage();
    let tool = stage.make(A, Id::ROOT, "tool", Kind::File);
    let scratch = stage.make(A, Id::ROOT, "scratch", Kind::Directory).id;
    stage.call_once(A, chmod(scratch, 0o777));
    let own = created(stage.call(SQUASHED, A, create_as(1000, scratch, Kind::File)));

    let powers = (FILE_CAPABILITIES.into(), bytes::Bytes::from("cap_setuid"));
    let new = NewInode { uid: 1000, xattrs: vec![powers.clone()], ..NewInode::default() };
    let xattr = Some((powers.0, Some(powers.1), XattrMode::Any));
    let attempts = [
        Op::Create { dir: scratch, name: name("potent"), new, write: false },
        set(own.id, AttrChange { xattr, ..AttrChange::default() }),
        create_as(0, scratch, Kind::File),
        create_as(1000, scratch, Kind::BlockDevice),
        create_as(1000, Id::ROOT, Kind::File),
        set(own.id, AttrChange { uid: Some(0), ..AttrChange::default() }),
        set(tool.id, AttrChange { uid: Some(1000), ..AttrChange::default() }),
        set(tool.id, AttrChange { size: Some(0), ..AttrChange::default() }),
        chmod(tool.id, 0o4777),
        chmod(scratch, 0o700),
        write(tool.id),
        Op::Unlink { dir: Id::ROOT, name: name("tool"), entry: tool },
        Op::Link { dir: Id::ROOT, name: name("other"), entry: own },
        Op::Move { dir: scratch, to: ShardId(1) },
    ];
    for op in attempts {
        assert_eq!(stage.call(SQUASHED, A, op.clone()).outcome, Err(Error::Denied), "{op:?}");
    }
    assert!(stage.call(SQUASHED, A, write(own.id)).outcome.is_ok());
}

#[test]
fn a_squashed_client_cannot_rename_into_a_directory_of_roots_on_another_shard() {
    let mut stage = stage();
    let bin = stage.make(A, Id::ROOT, "bin", Kind::Directory).id;
    stage.call_once(A, chmod(Id::ROOT, 0o777));
    let entry = created(stage.call_once(A, create_as(1000, Id::ROOT, Kind::File)));
    stage.hand_over(bin, A, B);
    let rename = Op::Rename(Box::new(Rename {
        from_dir: Id::ROOT,
        from_name: name("new"),
        entry,
        to_dir: bin,
        to_name: name("ls"),
        replaced: None,
        exchange: false,
        ancestry: Vec::new(),
    }));

    assert_eq!(stage.call(SQUASHED, A, rename.clone()).outcome, Err(Error::Denied));
    stage.call_once(B, chmod(bin, 0o777));
    assert_eq!(stage.call(SQUASHED, A, rename).outcome, Ok(Outcome::Done));
}

#[test]
fn a_read_only_client_can_hold_a_file_and_change_nothing() {
    let mut stage = stage();
    let file = stage.make(A, Id::ROOT, "frame", Kind::File);
    let unlink = Op::Unlink { dir: Id::ROOT, name: name("frame"), entry: file };
    for op in [create_as(1000, Id::ROOT, Kind::File), chmod(file.id, 0), write(file.id), unlink] {
        assert_eq!(stage.call(READER, A, op).outcome, Err(Error::ReadOnly));
    }
    let hold = Op::Acquire { id: file.id, token: None, write_to: None };
    assert!(stage.call(READER, A, hold).outcome.is_ok());
}
