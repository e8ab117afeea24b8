//! Many names in one request.

use baton_protocol::bulk::{DATA_MAX, Scanned, Wanted, WholeFile};
use baton_protocol::*;

use crate::stage::*;

fn whole(called: &str, kind: Kind, data: &[u8]) -> WholeFile {
    let (new, data) = (NewInode { kind, mode: 0o640, ..NewInode::default() }, data.to_vec().into());
    WholeFile { name: name(called), new, atime: Timestamp(1), mtime: Timestamp(2), data }
}

fn create_many(stage: &mut Stage, files: Vec<WholeFile>) -> Result<Outcome, Error> {
    stage.call_once(A, Op::CreateMany { dir: Id::ROOT, files }).outcome
}

fn scan(stage: &mut Stage, wanted: Wanted) -> Scanned {
    let reply = stage.call_once(A, Op::Scan { dir: Id::ROOT, wanted, with_layouts: true });
    assert_eq!(reply.facts, []);
    let Ok(Outcome::Scanned(scanned)) = reply.outcome else { panic!("{reply:?}") };
    scanned
}

#[test]
fn files_are_born_whole_and_no_later_file_gets_their_numbers() {
    let mut stage = Stage::new();
    let files = vec![whole("frame", Kind::File, b"pixels"), whole("shot", Kind::Directory, b"")];
    create_many(&mut stage, files).unwrap();
    let found = scan(&mut stage, Wanted::Named(["shot", "none", "frame"].map(name).into())).found;
    let [shot, frame] = &found[..] else { panic!("{found:?}") };
    let inode = stage.inode(A, frame.entry.id).unwrap();
    assert_eq!((inode.size, inode.stored, inode.mtime), (6, 6, Timestamp(2)));
    assert_eq!(frame.inode, Some(inode));
    assert_eq!(frame.layout.as_ref().unwrap().extents, [Extent::inline(0, "pixels".into())]);
    assert!(stage.make(A, shot.entry.id, "later", Kind::File).ino > shot.entry.ino);
}

#[test]
fn one_bad_name_or_file_refuses_the_whole_request() {
    let mut stage = Stage::new();
    let taken = stage.make(A, Id::ROOT, "taken", Kind::File);
    let dir = stage.make(A, Id::ROOT, "dir", Kind::Directory);
    let before = stage.names(A, Id::ROOT);
    for (bad, error) in [
        (whole("taken", Kind::File, b""), Error::Exists),
        (whole("good", Kind::File, b""), Error::Exists),
        (whole("large", Kind::File, &[0; DATA_MAX + 1]), Error::Invalid),
        (whole("fifo", Kind::Fifo, b"data"), Error::Invalid),
    ] {
        assert_eq!(create_many(&mut stage, vec![whole("good", Kind::File, b"a"), bad]), Err(error));
    }
    for (bad, error) in
        [((name("taken"), taken), Error::Raced), ((name("dir"), dir), Error::Invalid)]
    {
        let op = Op::UnlinkMany { dir: Id::ROOT, names: vec![(name("taken"), taken), bad] };
        assert_eq!(stage.call_once(A, op).outcome, Err(error));
    }
    assert_eq!(stage.names(A, Id::ROOT), before);
}

#[test]
fn a_scan_leaves_out_the_inode_of_a_file_that_may_have_buffered_writes() {
    let mut stage = Stage::new();
    stage.call(Client(1), A, create(Id::ROOT, "frame", Kind::File, true)).outcome.unwrap();
    assert_eq!(scan(&mut stage, Wanted::After(NameHash(0))).found[0].inode, None);
}
