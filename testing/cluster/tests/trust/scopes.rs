//! What a credential for one show gets of another, through a mount and through a modified client.

use std::fs;

use baton_net::blocks::{Reply, Request};
use baton_net::security::SessionSecret;
use baton_protocol::message::Fact;
use baton_protocol::pack::{PackId, Part};
use baton_protocol::snapshot::{Era, PastRead};
use baton_protocol::volume::QuotaChange;
use baton_protocol::{
    AttrChange, BlockId, Error, Id, NameHash, Op, Original, Outcome, Rename, block,
};
use baton_testing::{Cluster, refusal};

use crate::forgeries::{Link, name};
use crate::{Thief, block_keys, own_block, publish};

fn two_shows() -> Cluster {
    let cluster = Cluster::builder().servers(1).gateways(1).tls().start();
    for show in ["moana", "secret"] {
        cluster.baton(&["volume", "create", show]);
        publish(&cluster.mount(0).join(show).join("frame"), &[7; 100_000]);
    }
    publish(&cluster.mount(0).join("notes"), b"the ending");
    cluster
}

#[test]
fn a_modified_client_gets_nothing_outside_its_volumes() {
    let cluster = two_shows();
    let insider = Thief::with(&cluster, "read-only");
    let mut link = Link::new(&insider, 0);
    let [ours, theirs, notes] = ["moana", "secret", "notes"].map(|it| link.look_up(Id::ROOT, it));
    let [our_frame, their_frame] = [ours, theirs].map(|it| link.look_up(it.id, "frame"));

    let vendor = Thief::with_terms(&cluster, "read-write", &["--volumes", "moana"]);
    let mut link = Link::new(&vendor, 0);
    let rename = |entry, to| Rename::plain((ours.id, name("frame")), entry, (to, name("new")));
    let mut ops = vec![
        Op::Lookup { dir: theirs.id, name: name("frame"), whole: true },
        Op::ReadDir { dir: theirs.id, after: NameHash(0) },
        Op::Volumes { id: theirs.id },
        Op::Snapshots { volume: theirs.id },
        Op::At { id: their_frame.id, era: Era(1), read: PastRead::Inode },
        Op::At { id: theirs.id, era: Era(1), read: PastRead::Names { after: NameHash(0) } },
        Op::Link { dir: ours.id, name: name("stolen"), entry: their_frame, grounds: None },
        Op::Unlink { dir: ours.id, name: name("frame"), entry: their_frame, grounds: None },
        Op::Unlink { dir: Id::ROOT, name: name("moana"), entry: ours, grounds: None },
        Op::Rename(rename(their_frame, ours.id).into()),
        Op::Rename(rename(our_frame, theirs.id).into()),
        Op::Rename(
            Rename { ancestry: vec![(theirs.id, Id::ROOT)], ..rename(our_frame, ours.id) }.into(),
        ),
        Op::SetQuota { volume: ours.id, change: QuotaChange::default() },
    ];
    for text in ["secret", "notes", "absent"] {
        ops.push(Op::Lookup { dir: Id::ROOT, name: name(text), whole: true });
    }
    for id in [Id::ROOT, notes.id, theirs.id, their_frame.id] {
        ops.extend((id != Id::ROOT).then_some(Op::GetAttr { id, whole: true }));
        ops.push(Op::Layout { id, offset: 0, len: 100, neighbours: true });
        ops.push(Op::Acquire { id, token: None, write_to: None, to_keep: false });
        ops.push(Op::SetAttr { id, change: AttrChange::default() });
        ops.push(Op::Losses { id, after: None });
    }
    for op in ops {
        let reply = link.try_to(op.clone()).unwrap();
        assert_eq!((reply.outcome, reply.facts), (Err(Error::NoAccess), vec![]), "{op:?}");
    }

    let mut facts = |op| link.try_to(op).unwrap().facts;
    let top = facts(Op::GetAttr { id: Id::ROOT, whole: true });
    assert!(matches!(top[..], [Fact::Inode { id: Id::ROOT, .. }]), "{top:?}");
    let found = facts(Op::Lookup { dir: Id::ROOT, name: name("moana"), whole: true });
    assert!(matches!(found[..], [Fact::Name { .. }]), "{found:?}");
    let listed = link.ask(Op::ReadDir { dir: Id::ROOT, after: NameHash(0) });
    assert_eq!(listed, Outcome::Names { names: vec![(name("moana"), ours)], more: false });
    let all = link.ask(Op::Volumes { id: Id::ROOT });
    assert!(matches!(&all, Outcome::Volumes { volumes, .. } if volumes.len() == 1), "{all:?}");

    let (secret, body) = (SessionSecret::random(), block::encode(&[[0; 100]]).0);
    for (file, block) in block_keys(&cluster).iter().map(|key| BlockId::from_key(key).unwrap()) {
        let read = |file| Request::Read {
            file,
            block,
            offset: 0,
            len: 100,
            fresh: false,
            may_go_elsewhere: false,
        };
        assert_eq!(insider.ask(read(file), &[]), [const { Some(Reply::Found) }; 2]);
        if file == our_frame.id {
            assert_eq!(vendor.ask(read(file), &[]), [const { Some(Reply::Found) }; 2]);
        } else {
            vendor.is_refused(read(file), &[], "volumes");
            for dir in [file.home(), Id::ROOT] {
                let pack = PackId { dir, listing: Part::of(b"any") };
                vendor.is_refused(Request::Pack { pack, offset: 0, len: 3 }, &[], "volumes");
            }
            assert_eq!(vendor.ask(read(our_frame.id), &[]), [const { Some(Reply::Missing) }; 2]);
            let (theirs, block) = (block, own_block(secret, 1));
            vendor.is_refused(Request::Write { file, block, secret }, &body, "volumes");
            let original = Original { file, block: theirs, len: 100, hash: Default::default() };
            let copy = Request::Copy { file: our_frame.id, block, secret, original };
            vendor.is_refused(copy, &[], "volumes");
        }
    }
}

#[test]
fn a_mount_shows_only_the_volumes_of_its_credential() {
    let cluster = two_shows();
    let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join("vendor.pem"));
    let issue = |role, volumes| {
        [
            "credential",
            "issue",
            dir,
            "vendor",
            "--output",
            file.to_str().unwrap(),
            "--role",
            role,
            "--volumes",
            volumes,
        ]
    };
    assert!(
        refusal(cluster.command(&issue("read-only", "moana,notes"))).contains("no volume /notes")
    );
    assert!(refusal(cluster.command(&issue("admin", "moana"))).contains("cannot bind"));
    cluster.baton(&["volume", "create", "shared"]);
    cluster.baton(&issue("read-write", "/moana,shared"));
    cluster.terminate("mount-1");
    fs::rename(&file, cluster.dir().join("credentials/mounts.pem")).unwrap();
    cluster.up();

    let root = cluster.mount(1);
    let names = || {
        let names = fs::read_dir(&root).unwrap().map(|it| it.unwrap().file_name());
        Vec::from_iter(std::collections::BTreeSet::from_iter(names))
    };
    assert_eq!(names(), ["moana", "shared"]);
    assert_eq!(fs::read(root.join("moana/frame")).unwrap(), [7; 100_000]);
    publish(&root.join("moana/next"), &[8; 100_000]);
    baton_testing::syncfs(&root).unwrap();
    for path in ["secret/frame", "notes", "absent"] {
        assert_eq!(fs::read(root.join(path)).unwrap_err().raw_os_error(), Some(libc::EACCES));
    }

    cluster.baton(&["volume", "remove", "shared"]);
    cluster.baton(&["volume", "create", "shared"]);
    assert_eq!(names(), ["moana"], "a later volume of the same name is another");
    assert!(cluster.baton(&["credential", "list", dir]).contains("moana,(removed)"));
}
