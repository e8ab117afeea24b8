use baton_protocol::message::{Fact, Rights};
use baton_protocol::permission::Identities;
use baton_protocol::*;

use crate::stage::*;

const SQUASHED: Client = Client(7);
const READER: Client = Client(8);
/// It may act only as the user 1000 and the group 50.
const ARTIST: Client = Client(9);

fn stage() -> Stage {
    let mut stage = Stage::new();
    stage.rights.insert(SQUASHED, Rights::confined_to(Identities::all_but_root()));
    stage.rights.insert(READER, Rights::READ_ONLY);
    let (users, groups) = ("1000".parse().unwrap(), "50".parse().unwrap());
    stage.rights.insert(ARTIST, Rights::confined_to(Identities { users, groups }));
    stage
}

fn create_as(uid: u32, dir: Id, kind: Kind) -> Op {
    let new = NewInode { kind, uid, gid: 50, mode: 0o644, ..NewInode::default() };
    Op::Create { dir, name: name("new"), new, write: false }
}

fn write(id: Id) -> Op {
    Op::Acquire { id, token: None, write_to: Some(1), to_keep: false }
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
    let new = NewInode { uid: 1000, gid: 50, xattrs: vec![powers.clone()], ..NewInode::default() };
    let xattr = Some((powers.0, Some(powers.1), XattrMode::Any));
    let attempts = [
        Op::Create { dir: scratch, name: name("potent"), new, write: false },
        set(own.id, AttrChange { xattr, ..AttrChange::default() }),
        create_as(0, scratch, Kind::File),
        create_as(1000, scratch, Kind::BlockDevice),
        set(own.id, AttrChange { uid: Some(0), ..AttrChange::default() }),
        set(tool.id, AttrChange { uid: Some(1000), ..AttrChange::default() }),
        set(own.id, AttrChange { gid: Some(0), ..AttrChange::default() }),
        chmod(tool.id, 0o4777),
        chmod(scratch, 0o700),
        Op::Move { dir: scratch, to: ShardId(1) },
    ];
    for op in attempts {
        assert_eq!(stage.call(SQUASHED, A, op.clone()).outcome, Err(Error::Denied), "{op:?}");
    }
    let attempts = [
        create_as(1000, Id::ROOT, Kind::File),
        set(tool.id, AttrChange { size: Some(0), ..AttrChange::default() }),
        write(tool.id),
        Op::OpenForWriting { id: tool.id },
        Op::Unlink { dir: Id::ROOT, name: name("tool"), entry: tool, grounds: None },
        Op::Link { dir: Id::ROOT, name: name("other"), entry: own, grounds: None },
    ];
    for op in attempts {
        assert_eq!(stage.call(SQUASHED, A, op.clone()).outcome, Err(Error::NoAccess), "{op:?}");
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
        into_sticky: false,
        grounds: [None; 2],
        ancestry: Vec::new(),
    }));

    assert_eq!(stage.call(SQUASHED, A, rename.clone()).outcome, Err(Error::NoAccess));
    stage.call_once(B, chmod(bin, 0o777));
    assert_eq!(stage.call(SQUASHED, A, rename).outcome, Ok(Outcome::Done));
}

#[test]
fn a_read_only_client_can_hold_a_file_and_change_nothing() {
    let mut stage = stage();
    let file = stage.make(A, Id::ROOT, "frame", Kind::File);
    let unlink = Op::Unlink { dir: Id::ROOT, name: name("frame"), entry: file, grounds: None };
    for op in [create_as(1000, Id::ROOT, Kind::File), chmod(file.id, 0), write(file.id), unlink] {
        assert_eq!(stage.call(READER, A, op).outcome, Err(Error::ReadOnly));
    }
    let hold = Op::Acquire { id: file.id, token: None, write_to: None, to_keep: false };
    assert!(stage.call(READER, A, hold).outcome.is_ok());
}

/// Makes something as root, and gives it away.
fn owned_by(stage: &mut Stage, uid: u32, (dir, it): (Id, &str), kind: Kind, mode: u16) -> Entry {
    let entry = stage.make(A, dir, it, kind);
    let change =
        AttrChange { uid: Some(uid), gid: Some(uid), mode: Some(mode), ..Default::default() };
    stage.call_once(A, set(entry.id, change));
    entry
}

fn rename(from: (Id, &str, Entry), to: (Id, &str, Option<Entry>), into_sticky: bool) -> Op {
    let ((from_dir, from_name, entry), (to_dir, to_name, replaced)) = (from, to);
    let (from_name, to_name) = (name(from_name), name(to_name));
    let ancestry = vec![(from_dir, Id::ROOT), (to_dir, Id::ROOT)];
    let exchange = false;
    let rename = Rename {
        from_dir,
        from_name,
        entry,
        to_dir,
        to_name,
        replaced,
        exchange,
        into_sticky,
        grounds: [None; 2],
        ancestry,
    };
    Op::Rename(Box::new(rename))
}

#[test]
fn a_client_can_do_only_what_its_listed_users_could() {
    let mut stage = stage();
    let home = owned_by(&mut stage, 2000, (Id::ROOT, "home"), Kind::Directory, 0o700).id;
    let scene = owned_by(&mut stage, 2000, (home, "scene"), Kind::File, 0o644);
    let scratch = owned_by(&mut stage, 0, (Id::ROOT, "scratch"), Kind::Directory, 0o2777).id;
    let create = |uid, gid, mode| {
        let new = NewInode { uid, gid, mode, ..NewInode::default() };
        Op::Create { dir: scratch, name: name("new"), new, write: false }
    };
    let attempts = [
        (
            Op::Unlink { dir: home, name: name("scene"), entry: scene, grounds: None },
            Error::NoAccess,
        ),
        (create_as(1000, home, Kind::File), Error::NoAccess),
        (write(home), Error::NoAccess),
        (write(scene.id), Error::NoAccess),
        (chmod(scene.id, 0o666), Error::Denied),
        (create(2000, 50, 0o644), Error::Denied),
        (create(1000, 51, 0o644), Error::Denied),
        // It would inherit the group of root, and run as that.
        (create(1000, 0, 0o2755), Error::Denied),
    ];
    for (op, error) in attempts {
        assert_eq!(stage.call(ARTIST, A, op.clone()).outcome, Err(error), "{op:?}");
    }
    let own = created(stage.call(ARTIST, A, create(1000, 0, 0o755)));
    assert_eq!(stage.call(ARTIST, A, chmod(own.id, 0o2755)).outcome, Err(Error::Denied));
    assert!(stage.call(SQUASHED, A, write(scene.id)).outcome.is_ok());
}

#[test]
fn a_name_stays_if_its_user_no_longer_owns_what_the_client_relied_on() {
    for is_across_shards in [false, true] {
        let mut stage = stage();
        let tmp = owned_by(&mut stage, 5, (Id::ROOT, "tmp"), Kind::Directory, 0o1777).id;
        let open = owned_by(&mut stage, 0, (Id::ROOT, "open"), Kind::Directory, 0o777).id;
        let [one, two] = [(1, "one"), (2, "two")].map(|(uid, it)| {
            let entry = owned_by(&mut stage, uid, (open, it), Kind::File, 0o666);
            stage.call_once(A, rename((open, it, entry), (tmp, it, None), false));
            entry
        });
        if is_across_shards {
            stage.hand_over(open, A, B);
        }
        let unlink = |grounds| Op::Unlink { dir: tmp, name: name("two"), entry: one, grounds };
        let replace = |grounds| {
            let plain = Rename::plain((tmp, name("one")), one, (tmp, name("two")));
            Op::Rename(Box::new(Rename { replaced: Some(two), grounds, ..plain }))
        };
        let now = stage.inode(A, tmp).unwrap();
        let entry = |uid| Some(Grounds { rules: now.rules(), owner: Some(uid), made: None });
        let dir = |uid| {
            Some(Grounds { rules: Inode { uid, ..now.clone() }.rules(), owner: None, made: None })
        };
        let attempts = [
            (replace([entry(2), entry(2)]), Err(Error::Denied)),
            (replace([entry(1), entry(1)]), Err(Error::Denied)),
            (replace([dir(1), dir(5)]), Err(Error::Raced)),
            (replace([dir(5), dir(1)]), Err(Error::Raced)),
            (replace([entry(1), entry(2)]), Ok(Outcome::Done)),
            (unlink(entry(2)), Err(Error::Denied)),
            (unlink(dir(1)), Err(Error::Raced)),
            (unlink(dir(5)), Ok(Outcome::Done)),
        ];
        for (op, outcome) in attempts {
            assert_eq!(
                stage.call(Client(1), A, op.clone()).outcome.map(drop),
                outcome.map(drop),
                "{op:?}"
            );
        }
    }
}

#[test]
fn a_sticky_directory_protects_others_files_on_whichever_shards_they_are() {
    for moves in 0..4 {
        let mut stage = stage();
        let tmp = owned_by(&mut stage, 0, (Id::ROOT, "tmp"), Kind::Directory, 0o1777).id;
        let open = owned_by(&mut stage, 0, (Id::ROOT, "open"), Kind::Directory, 0o777).id;
        let [theirs, ours, new] = [(2000, "theirs"), (1000, "ours"), (1000, "new")]
            .map(|(uid, it)| owned_by(&mut stage, uid, (open, it), Kind::File, 0o666));
        let roots = owned_by(&mut stage, 0, (open, "roots"), Kind::Directory, 0o755);
        for (it, entry) in [("theirs", theirs), ("ours", ours)] {
            stage.call_once(A, rename((open, it, entry), (tmp, it, None), false));
        }
        let [at_tmp, at_open] = [(tmp, 1), (open, 2)].map(|(dir, bit)| {
            if moves & bit == 0 {
                return A;
            }
            stage.hand_over(dir, A, B);
            B
        });
        let replace = |it, old, sticky| rename((open, "new", new), (tmp, it, Some(old)), sticky);
        let unlink = Op::Unlink { dir: tmp, name: name("theirs"), entry: theirs, grounds: None };
        let attempts = [
            (at_tmp, unlink, Err(Error::Denied)),
            (at_tmp, rename((tmp, "theirs", theirs), (open, "x", None), false), Err(Error::Denied)),
            (
                at_open,
                rename((open, "roots", roots), (tmp, "x", None), false),
                Err(Error::NoAccess),
            ),
            (at_open, replace("theirs", theirs, true), Err(Error::Denied)),
            (at_open, replace("theirs", theirs, false), Err(Error::Raced)),
            (at_open, replace("ours", ours, true), Ok(Outcome::Done)),
        ];
        for (at, op, outcome) in attempts {
            assert_eq!(
                stage.call(ARTIST, at, op.clone()).outcome.map(drop),
                outcome.map(drop),
                "{moves}: {op:?}"
            );
        }
    }
}

#[test]
fn a_permit_outlasts_a_change_of_mode_and_a_move_and_serves_one_session_and_one_file() {
    let mut stage = stage();
    let dir = stage.make(A, Id::ROOT, "logs", Kind::Directory).id;
    let [log, other] =
        ["log", "other"].map(|it| owned_by(&mut stage, 0, (dir, it), Kind::File, 0o666).id);
    let opened = stage.call(ARTIST, A, Op::OpenForWriting { id: log }).outcome;
    let Ok(Outcome::Permitted(permit)) = opened else { panic!("{opened:?}") };
    [log, other].into_iter().for_each(|id| _ = stage.call_once(A, chmod(id, 0o444)));
    stage.hand_over(dir, A, B);

    assert_eq!(stage.call(ARTIST, B, write(log)).outcome, Err(Error::NoAccess));
    stage.permit = Some(permit);
    assert_eq!(stage.call(SQUASHED, B, write(log)).outcome, Err(Error::NoAccess));
    assert_eq!(stage.call(ARTIST, B, write(other)).outcome, Err(Error::NoAccess));
    assert!(stage.call(ARTIST, B, write(log)).outcome.is_ok());
}

#[test]
fn a_client_cannot_change_a_program_of_roots_and_leave_it_setuid() {
    let mut stage = stage();
    let tool = owned_by(&mut stage, 0, (Id::ROOT, "tool"), Kind::File, 0o6777).id;
    let reply =
        stage.call(SQUASHED, A, set(tool, AttrChange { size: Some(9), ..Default::default() }));
    let is_plain = |fact: &Fact| matches!(fact, Fact::Inode { inode, .. } if inode.mode == 0o777);
    assert!(reply.facts.iter().any(is_plain), "{reply:?}");
}

fn set_xattr(id: Id, name: &'static [u8]) -> Op {
    let xattr = Some((name.into(), Some("value".into()), XattrMode::Any));
    set(id, AttrChange { xattr, ..AttrChange::default() })
}

#[test]
fn a_truncate_takes_a_programs_capabilities_away_too() {
    let mut stage = stage();
    let tool = owned_by(&mut stage, 0, (Id::ROOT, "tool"), Kind::File, 0o777).id;
    stage.call_once(A, set_xattr(tool, FILE_CAPABILITIES));
    let truncate = set(tool, AttrChange { size: Some(9), ..Default::default() });
    stage.call(SQUASHED, A, truncate).outcome.unwrap();
    assert_eq!(stage.inode(A, tool).unwrap().xattrs, []);
}

/// The first half of the exchange would make the name lead to what the second half expects.
#[test]
fn an_exchange_of_a_name_with_itself_gives_no_other_directory_a_new_parent() {
    let mut stage = stage();
    let own = owned_by(&mut stage, 1000, (Id::ROOT, "own"), Kind::Directory, 0o700).id;
    let bait = owned_by(&mut stage, 1000, (own, "bait"), Kind::File, 0o600);
    let victim = owned_by(&mut stage, 0, (Id::ROOT, "film"), Kind::Directory, 0o700);
    let Op::Rename(mut forged) = rename((own, "bait", bait), (own, "bait", Some(victim)), false)
    else {
        unreachable!()
    };
    forged.exchange = true;
    let outcome = stage.call(ARTIST, A, Op::Rename(forged)).outcome;
    assert_eq!(stage.inode(A, victim.id).unwrap().parent, Some(Id::ROOT));
    assert_eq!(outcome, Err(Error::Raced));
}

/// A client asks for that if the name was made between its two lookups of it.
#[test]
fn a_name_is_not_renamed_to_itself_as_if_it_were_free() {
    let mut stage = stage();
    let own = owned_by(&mut stage, 1000, (Id::ROOT, "own"), Kind::Directory, 0o700).id;
    let frame = owned_by(&mut stage, 1000, (own, "frame"), Kind::File, 0o600);
    let op = rename((own, "frame", frame), (own, "frame", None), false);
    assert_eq!(stage.call(ARTIST, A, op).outcome, Err(Error::Raced));
}

#[test]
fn only_its_owner_takes_the_setgid_bit_from_a_directory() {
    let mut stage = stage();
    let show = owned_by(&mut stage, 2000, (Id::ROOT, "show"), Kind::Directory, 0o2777).id;
    assert_eq!(stage.call(ARTIST, A, chmod(show, 0o777)).outcome, Err(Error::Denied));
    assert_eq!(stage.call(SQUASHED, A, chmod(show, 0o777)).outcome, Ok(Outcome::Done));
}

#[test]
fn what_has_another_users_powers_cannot_be_linked_out_of_its_directory() {
    for is_moved in [false, true] {
        let mut stage = stage();
        let locked = owned_by(&mut stage, 0, (Id::ROOT, "locked"), Kind::Directory, 0o700).id;
        let own = owned_by(&mut stage, 1000, (Id::ROOT, "own"), Kind::Directory, 0o755).id;
        let files = [
            ("setuid", 0, Kind::File, 0o4777, Err(Error::Denied)),
            ("setgid", 0, Kind::File, 0o2777, Err(Error::Denied)),
            ("capable", 0, Kind::File, 0o777, Err(Error::Denied)),
            ("disk", 0, Kind::BlockDevice, 0o666, Err(Error::Denied)),
            ("plain", 0, Kind::File, 0o755, Err(Error::Denied)),
            ("unreadable", 0, Kind::File, 0o622, Err(Error::Denied)),
            ("shared", 0, Kind::File, 0o666, Ok(Outcome::Done)),
            ("ours", 1000, Kind::File, 0o4755, Ok(Outcome::Done)),
        ]
        .map(|(it, uid, kind, mode, outcome)| {
            (it, owned_by(&mut stage, uid, (locked, it), kind, mode), outcome)
        });
        stage.call_once(A, set_xattr(files[2].1.id, FILE_CAPABILITIES));
        if is_moved {
            stage.hand_over(locked, A, B);
        }
        for (it, entry, outcome) in files {
            let link = Op::Link { dir: own, name: name(it), entry, grounds: None };
            assert_eq!(stage.call(ARTIST, A, link).outcome, outcome, "{it}");
        }
    }
}

#[test]
fn extended_attributes_take_what_they_take_on_a_local_disk() {
    let mut stage = stage();
    let own = owned_by(&mut stage, 1000, (Id::ROOT, "own"), Kind::File, 0o600).id;
    let file = owned_by(&mut stage, 0, (Id::ROOT, "file"), Kind::File, 0o1666).id;
    let tmp = owned_by(&mut stage, 0, (Id::ROOT, "tmp"), Kind::Directory, 0o1777).id;
    let attempts = [
        (set_xattr(file, b"user.note"), Ok(Outcome::Done)),
        (set_xattr(tmp, b"user.note"), Err(Error::Denied)),
        (set_xattr(own, b"security.selinux"), Ok(Outcome::Done)),
        (set_xattr(own, b"security.SMACK64EXEC"), Err(Error::Denied)),
    ];
    for (op, outcome) in attempts {
        assert_eq!(stage.call(ARTIST, A, op.clone()).outcome, outcome, "{op:?}");
    }
}

#[test]
fn no_attribute_can_be_planted_that_linux_would_choke_on_or_could_not_remove() {
    let mut stage = stage();
    let own = owned_by(&mut stage, 1000, (Id::ROOT, "own"), Kind::Directory, 0o700).id;
    let link = owned_by(&mut stage, 0, (Id::ROOT, "link"), Kind::Symlink, 0o777).id;
    assert_eq!(stage.call(ARTIST, A, set_xattr(link, b"user.note")).outcome, Err(Error::Denied));

    let encode = |version, tags: &[u8]| {
        let entries = tags.iter().flat_map(|tag| [*tag, 0, 7, 0, 9, 0, 0, 0]);
        Vec::from_iter([version, 0, 0, 0].into_iter().chain(entries))
    };
    let (long_name, many) = ([&b"user."[..], &[b'x'; 251]].concat(), [2; 508]);
    let mut nobodys = encode(2, &[1, 2, 4, 16, 32]);
    nobodys[16..20].fill(0xff);
    let attempts: [(&[u8], _, _); _] = [
        (b"user.a\0\0b", vec![], false),
        (&long_name, vec![], false),
        (b"", vec![], false),
        (b"system.other", vec![], false),
        (acl::ACCESS, b"junk".to_vec(), false),
        (acl::ACCESS, encode(3, &[1, 4, 32]), false),
        (acl::ACCESS, encode(2, &[1, 4, 32, 64]), false),
        (acl::ACCESS, encode(2, &[32, 4, 1]), false),
        (acl::ACCESS, nobodys, false),
        (acl::DEFAULT, encode(2, &[&[1], &many[..], &[4, 16, 32]].concat()), false),
        (acl::DEFAULT, encode(2, &[&[1], &many[1..], &[4, 16, 32]].concat()), true),
        (acl::ACCESS, encode(2, &[1, 2, 4, 8, 16, 32]), true),
        (&long_name[..255], vec![], true),
    ];
    for (number, (called, value, is_allowed)) in attempts.into_iter().enumerate() {
        let (called, value) = (bytes::Bytes::copy_from_slice(called), bytes::Bytes::from(value));
        let xattrs = vec![(called.clone(), value.clone())];
        let new = NewInode { uid: 1000, gid: 50, xattrs, ..NewInode::default() };
        let create = Op::Create { dir: own, name: name(&number.to_string()), new, write: false };
        let xattr = Some((called, Some(value), XattrMode::Any));
        for op in [create, set(own, AttrChange { xattr, ..AttrChange::default() })] {
            assert_eq!(stage.call(ARTIST, A, op).outcome.is_ok(), is_allowed, "attempt {number}");
        }
    }
}

#[test]
fn a_directory_that_may_be_written_and_not_searched_can_be_touched_and_moved_but_not_filled() {
    let mut stage = stage();
    let [from, to] = ["from", "to"]
        .map(|it| owned_by(&mut stage, 1000, (Id::ROOT, it), Kind::Directory, 0o700).id);
    let dir = owned_by(&mut stage, 2000, (from, "dir"), Kind::Directory, 0o702);
    let touch = set(dir.id, AttrChange { mtime: Some(Timestamp(1)), ..AttrChange::default() });
    for op in [touch, rename((from, "dir", dir), (to, "dir", None), false)] {
        assert_eq!(stage.call(ARTIST, A, op.clone()).outcome, Ok(Outcome::Done), "{op:?}");
    }
    assert_eq!(stage.call(ARTIST, A, write(dir.id)).outcome, Err(Error::NoAccess));
}

/// Whoever has it open may not have taken a hold yet.
#[test]
fn only_a_writer_can_have_a_removed_file_freed_at_once() {
    let mut stage = stage();
    let entry = owned_by(&mut stage, 2000, (Id::ROOT, "scene"), Kind::File, 0o600);
    let id = entry.id;
    let held = stage
        .call(ARTIST, A, Op::Acquire { id, token: None, write_to: None, to_keep: false })
        .outcome;
    let Ok(Outcome::Held { token, .. }) = held else { panic!("{held:?}") };
    stage.call_once(A, Op::Unlink { dir: Id::ROOT, name: name("scene"), entry, grounds: None });
    let reconcile = Op::Reconcile { id, token, is_closed: true };
    assert_eq!(stage.call(ARTIST, A, reconcile).outcome, Ok(Outcome::Done));
}

/// `Raced` would have the client ask the same again, for ever.
#[test]
fn a_squashed_client_hears_that_a_file_or_directory_is_gone_as_any_other_does() {
    for is_across_shards in [false, true] {
        let mut stage = stage();
        let [here, there] = ["here", "there"].map(|called| {
            let dir = stage.make(A, Id::ROOT, called, Kind::Directory).id;
            stage.call_once(A, chmod(dir, 0o777));
            dir
        });
        let own = created(stage.call(SQUASHED, A, create_as(1000, here, Kind::File)));
        let [dir, file] = [Kind::Directory, Kind::File].map(|kind| {
            let entry = stage.make(A, there, "gone", kind);
            stage.call_once(A, Op::Unlink { dir: there, name: name("gone"), entry, grounds: None });
            entry
        });
        if is_across_shards {
            stage.hand_over(there, A, B);
        }
        let rename = Rename::plain((here, name("new")), own, (dir.id, name("new")));
        let link = Op::Link { dir: here, name: name("other"), entry: file, grounds: None };
        for op in [Op::Rename(Box::new(rename)), link] {
            assert_eq!(stage.call(SQUASHED, A, op.clone()).outcome, Err(Error::NotFound), "{op:?}");
        }
    }
}
