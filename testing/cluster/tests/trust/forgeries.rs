//! What a thief can do by using a number twice, by leaving long watermarks, and with renames that fail.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_known_bugs::expect_failure;
use baton_net::greeting::Purpose;
use baton_net::{Receiver, Sender};
use baton_protocol::message::{Deadline, Fact, Reply, Request, ToClient, ToShard};
use baton_protocol::{
    AttrChange, Entry, Id, Ino, Kind, Name, NameHash, NewInode, Op, Outcome, Rename, Seq,
    SessionId, ShardId, Watermark,
};
use baton_testing::{Clients, Cluster};

use crate::{Thief, publish};

const READ_LEASE: Duration = Duration::from_secs(2);
const WRITE_LEASE: Duration = Duration::from_secs(6);
/// By then a shard has freed a file that has neither a name nor a hold.
const ORPHAN_LIFE: Duration = Duration::from_secs(12);
const MEMORY: u64 = 1 << 30;

/// One link, by which the thief says whatever it likes.
pub struct Link<'a> {
    thief: &'a Thief,
    session: SessionId,
    sender: Sender<ToShard>,
    receiver: Receiver<ToClient>,
    /// That of the last request.
    seq: Seq,
    claims_no_answer: bool,
}

impl<'a> Link<'a> {
    pub fn new(thief: &'a Thief, shard: u16) -> Link<'a> {
        Link::of_session(thief, shard, thief.dialer.new_session())
    }

    fn of_session(thief: &'a Thief, shard: u16, session: SessionId) -> Link<'a> {
        let (dialer, shard) = (&thief.dialer, ShardId(shard));
        let (cluster, link) = (dialer.cluster(), Purpose::Link { shard, session, name: "".into() });
        let connection = thief.runtime.block_on(dialer.call(cluster.host_of(shard).unwrap(), link));
        let (sender, receiver) = connection.unwrap().split();
        sender.send(&ToShard::Deadline(Deadline::UNLIMITED));
        Link { thief, session, sender, receiver, seq: Seq(0), claims_no_answer: false }
    }

    fn send(&mut self, op: Op) {
        self.seq.0 += 1;
        let (seq, handled) = (self.seq, Vec::new());
        let answered_below = if self.claims_no_answer { Seq(0) } else { seq };
        let request =
            Request { seq, answered_below, age: 0, handled, permit: None, has_locks: false, op };
        self.sender.send(&ToShard::Request(request));
    }

    /// `None` if the shard hangs up, or has not answered within a write lease.
    pub fn try_to(&mut self, op: Op) -> Option<Reply> {
        self.send(op);
        let Link { thief, sender, receiver, .. } = self;
        let reply = async {
            loop {
                match receiver.recv().await.ok()? {
                    ToClient::Reply(reply) => return Some(reply),
                    ToClient::Revoke { number, .. } => sender.send(&ToShard::Revoked { number }),
                    ToClient::AckRequest { bytes } => sender.send(&ToShard::Ack { bytes }),
                    _ => {}
                }
            }
        };
        thief.runtime.block_on(async { tokio::time::timeout(WRITE_LEASE, reply).await.ok()? })
    }

    /// By a reply or by a redirect.
    fn is_answered(&mut self, op: Op) -> bool {
        self.send(op);
        self.thief.runtime.block_on(async {
            while let Ok(message) = self.receiver.recv().await {
                if let ToClient::Reply(_) | ToClient::Redirect { .. } = message {
                    return true;
                }
            }
            false
        })
    }

    /// For what an honest client could ask too.
    #[track_caller]
    pub fn ask(&mut self, op: Op) -> Outcome {
        self.try_to(op).unwrap().outcome.unwrap()
    }

    /// Says that all but the most changes that a watermark can name have been answered.
    fn leave_a_long_watermark(&mut self) {
        let below = Seq((1 << 63) + Watermark::STRAGGLERS_MAX as u64);
        let stragglers = (1 << 63..below.0).map(Seq).collect();
        self.sender.send(&ToShard::Answered(Watermark { below, stragglers }));
        (self.seq, self.claims_no_answer) = (below, true);
    }

    pub fn look_up(&mut self, dir: Id, text: &str) -> Entry {
        match &self.try_to(Op::Lookup { dir, name: name(text), whole: false }).unwrap().facts[0] {
            Fact::Name { entry, .. } => entry.unwrap(),
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    fn make(&mut self, dir: Id, text: &str, kind: Kind) -> Entry {
        match self.ask(Op::Create { dir, name: name(text), new: new(kind), write: false }) {
            Outcome::Created { entry, .. } => entry,
            other => panic!("{other:?}"),
        }
    }
}

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

fn new(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o755, uid: 5000, gid: 5000, ..NewInode::default() }
}

fn guarded(servers: usize) -> Cluster {
    Cluster::builder().servers(servers).leases(READ_LEASE, WRITE_LEASE).tls().start()
}

fn make_directory(cluster: &Cluster, path: &str, mode: u32) {
    fs::create_dir(cluster.mount(0).join(path)).unwrap();
    fs::set_permissions(cluster.mount(0).join(path), Permissions::from_mode(mode)).unwrap();
}

#[track_caller]
fn assert_sound(cluster: &Cluster) {
    let fsck = cluster.command(&["fsck"]).output().unwrap();
    assert!(fsck.status.success(), "{}", String::from_utf8_lossy(&fsck.stdout));
}

#[test]
fn a_thief_that_gives_two_renames_one_number_cannot_free_roots_file() {
    let (cluster, pixels) = (guarded(2), vec![7; 600_000]);
    make_directory(&cluster, "film", 0o700);
    make_directory(&cluster, "scratch", 0o1777);
    publish(&cluster.mount(0).join("film/final.exr"), &pixels);
    cluster.move_to("/film", "server-1");

    let thief = Thief::with(&cluster, "root-squashed");
    let mut link = Link::new(&thief, 0);
    let [film, scratch] = ["film", "scratch"].map(|it| link.look_up(Id::ROOT, it).id);
    let mut spy = Link::new(&thief, 1);
    let victim = spy.look_up(film, "final.exr");
    spy.sender.send(&ToShard::Goodbye);
    // Parts are prepared in the order in which these are made.
    let dirs = Vec::from_iter((0..10).map(|n| link.make(scratch, &n.to_string(), Kind::Directory)));
    let (second_source, target, first_source) = (dirs[0].id, dirs[1].id, dirs[9].id);
    let bait = link.make(second_source, "bait", Kind::File);
    let moved = link.make(first_source, "moved", Kind::Directory);
    link.sender.send(&ToShard::Goodbye);

    // The first rename is lawful. It has its intent on `target` while it waits for a deaf reader.
    let [mut link, mut deaf] = [0; 2].map(|shard| Link::new(&thief, shard));
    deaf.ask(Op::GetAttr { id: moved.id, whole: false });
    let ancestry = dirs[1..].iter().map(|it| (it.id, scratch)).chain([(film, Id::ROOT)]).collect();
    let first = Rename::plain((first_source, name("moved")), moved, (target, name("moved")));
    // As after a refusal, so that it does not give way.
    link.ask(Op::AwaitRecall { dir: moved.id });
    link.send(Op::Rename(Box::new(Rename { ancestry, ..first })));
    sleep(READ_LEASE / 4);

    // The second has the same number, and says that a name in `target` leads to the victim.
    let mut again = Link::of_session(&thief, 0, link.session);
    again.seq.0 = link.seq.0 - 1;
    let second = Rename::plain((second_source, name("bait")), bait, (target, name("absent")));
    again.try_to(Op::Rename(Box::new(Rename { replaced: Some(victim), ..second })));

    sleep(ORPHAN_LIFE);
    let left = fs::read(cluster.mount(1).join("film/final.exr"));
    assert!(left.expect("root's file is gone") == pixels);
    assert_sound(&cluster);
}

#[test]
fn the_watermarks_that_a_reader_leaves_behind_cannot_strand_a_move() {
    let cluster = Cluster::builder().mounts(0).tls().start();
    let polite = Clients::with_credential(&cluster, "admin");
    polite.run(polite.client().paths().mkdir_all("/shot"));
    polite.run(async {
        let frame = polite.client().paths().create("/shot/frame").await?;
        frame.write(0, "pixels".into()).await?;
        frame.sync().await
    });

    // Each shard allows one credential 256 of them, and a move adds the exporter's to the importer's.
    let thief = Thief::with(&cluster, "read-only");
    for shard in [0, 1] {
        let is_taken = |_: &_| {
            let mut link = Link::new(&thief, shard);
            link.leave_a_long_watermark();
            link.is_answered(Op::Locate { id: Id::ROOT })
        };
        (0..1000).take_while(is_taken).count();
    }
    cluster.baton(&["credential", "revoke", cluster.dir().to_str().unwrap(), "read-only"]);

    // A move may be refused, but the directory must be served by somebody.
    for server in ["server-1", "server-2"] {
        let mut mover = cluster.command(&["move", "/shot", "--to", server]).spawn().unwrap();
        sleep(Duration::from_secs(10));
        let _ = (mover.kill(), mover.wait());
        assert_eq!(polite.run(polite.client().paths().read("/shot/frame")), "pixels");
    }
}

/// Root's directory of mode 700, with a file of mode 666 in it, and a link of a thief's to its shard.
fn with_a_locked_directory(attempt: impl FnOnce(&mut Link, Id)) {
    let cluster = guarded(1);
    make_directory(&cluster, "film", 0o700);
    let frame = cluster.mount(0).join("film/frame");
    publish(&frame, b"pixels");
    fs::set_permissions(frame, Permissions::from_mode(0o666)).unwrap();
    let thief = Thief::with(&cluster, "root-squashed");
    let mut link = Link::new(&thief, 0);
    let film = link.look_up(Id::ROOT, "film").id;
    attempt(&mut link, film);
}

#[test]
fn a_thief_cannot_read_a_directory_that_its_users_may_not() {
    expect_failure("K55", "the shard has listed it", || {
        with_a_locked_directory(|link, dir| {
            let listed = link.try_to(Op::ReadDir { dir, after: NameHash(0) }).unwrap().outcome;
            assert!(listed.is_err(), "the shard has listed it");
        });
    });
}

#[test]
fn a_thief_cannot_change_a_file_below_a_directory_that_its_users_may_not_search() {
    expect_failure("K56", "the shard has truncated it", || {
        with_a_locked_directory(|link, dir| {
            let id = link.look_up(dir, "frame").id;
            let change = AttrChange { size: Some(0), ..AttrChange::default() };
            let changed = link.try_to(Op::SetAttr { id, change }).unwrap().outcome;
            assert!(changed.is_err(), "the shard has truncated it");
        });
    });
}

/// A cluster whose servers have little memory, and a lawful rename between two shards' directories
/// whose ancestry goes on to name thousands that do not exist, below `/film` or `/scratch`.
fn with_little_memory(absent_below: &str) -> (Cluster, Thief, Op) {
    let cluster = Cluster::builder().servers(2).tls().env("BATON_MEMORY", &MEMORY.to_string());
    let cluster = cluster.option("--cache", "64MiB").start();
    make_directory(&cluster, "film", 0o700);
    make_directory(&cluster, "scratch", 0o1777);
    cluster.move_to("/film", "server-1");
    let thief = Thief::with(&cluster, "root-squashed");
    let mut link = Link::new(&thief, 0);
    let [film, scratch, parent] =
        ["film", "scratch", absent_below].map(|it| link.look_up(Id::ROOT, it).id);
    let [from, to] = ["from", "to"].map(|it| link.make(scratch, it, Kind::Directory).id);
    let moved = link.make(from, "moved", Kind::Directory);
    link.sender.send(&ToShard::Goodbye);
    drop(link);

    let absent = (100..4000).map(|serial| (parent.subdirectory(serial, Ino(1)), parent));
    let ancestry = absent.chain([(from, scratch), (to, scratch), (film, Id::ROOT)]).collect();
    let rename = Rename::plain((from, name("moved")), moved, (to, name("moved")));
    (cluster, thief, Op::Rename(Box::new(Rename { ancestry, ..rename })))
}

#[track_caller]
fn assert_within_memory(cluster: &Cluster) {
    for server in ["server-0", "server-1"] {
        let peak = cluster.peak_memory(server);
        assert!(peak <= MEMORY, "{server} took {} MiB", peak >> 20);
    }
}

/// The verdict goes to all of the parts at once, each time with a copy of the watermark.
#[test]
fn one_refused_rename_cannot_take_a_server_past_its_memory() {
    let (cluster, thief, rename) = with_little_memory("scratch");
    let mut link = Link::new(&thief, 0);
    link.leave_a_long_watermark();
    link.try_to(rename);
    sleep(READ_LEASE);
    assert_within_memory(&cluster);
}

/// Each part leaves a completion record at a shard to which the thief has no link.
#[test]
fn the_records_of_refused_renames_cannot_take_another_server_past_its_memory() {
    let (cluster, thief, rename) = with_little_memory("film");
    let (mut link, began) = (Link::new(&thief, 0), Instant::now());
    link.claims_no_answer = true;
    while began.elapsed() < Duration::from_secs(100) && link.try_to(rename.clone()).is_some() {
        assert_within_memory(&cluster);
    }
}

/// The thief may rename the frame, and nothing else of the mount's.
#[test]
fn a_thief_that_keeps_a_writers_flushes_waiting_cannot_have_that_writer_evicted() {
    const TURNS: usize = 3;
    const DELAYS_A_TURN: usize = 11;
    let cluster = Cluster::builder().servers(2).tls().start();
    make_directory(&cluster, "shot", 0o777);
    make_directory(&cluster, "scratch", 0o1777);
    cluster.move_to("/shot", "server-1");
    let [frame, private] =
        ["shot/frame", "private"].map(|it| File::create(cluster.mount(0).join(it)).unwrap());

    let thief = Thief::with(&cluster, "root-squashed");
    let mut link = Link::new(&thief, 0);
    let [shot, scratch] = ["shot", "scratch"].map(|it| link.look_up(Id::ROOT, it).id);
    let victim = Link::new(&thief, 1).look_up(shot, "frame");
    let [to, from] = ["to", "from"].map(|it| link.make(scratch, it, Kind::Directory).id);
    let names = Vec::from_iter((0..TURNS * DELAYS_A_TURN).map(|number| number.to_string()));
    let moved = Vec::from_iter(names.iter().map(|it| link.make(from, it, Kind::Directory)));
    link.sender.send(&ToShard::Goodbye);
    let [mut deaf, mut delayer, mut reader] = [0, 0, 1].map(|shard| Link::new(&thief, shard));
    delayer.claims_no_answer = true;
    for entry in &moved {
        deaf.ask(Op::GetAttr { id: entry.id, whole: false });
    }
    // Its part is the last, and refuses.
    let absent = from.subdirectory(0x3f9f, Ino(1));
    let ancestry = vec![(to, scratch), (from, scratch), (shot, Id::ROOT), (absent, from)];

    let is_over = AtomicBool::new(false);
    let render = || {
        let (pixels, mut offsets) = (vec![7; 1 << 20], (0..300).map(|it| it << 20).cycle());
        while !is_over.load(SeqCst) {
            frame.write_all_at(&pixels, offsets.next().unwrap())?;
        }
        frame.sync_all()
    };
    let rendered = std::thread::scope(|scope| {
        let rendering = scope.spawn(render);
        let pass = |tenths| {
            for _ in 0..tenths {
                deaf.sender.send(&ToShard::Renew { nonce: 0 });
                sleep(Duration::from_millis(100));
            }
        };
        pass(30);
        let (mut delays, mut hider) = (names.iter().zip(&moved), None);
        for turn in (0..TURNS).take_while(|_| !rendering.is_finished()) {
            // Each of these holds the new name for a read lease, and so the frame's rename waits.
            let target = (to, name(&turn.to_string()));
            for (text, entry) in delays.by_ref().take(DELAYS_A_TURN) {
                let rename = Rename::plain((from, name(text)), *entry, target.clone());
                // As after a refusal, so that it does not give way.
                delayer.send(Op::AwaitRecall { dir: entry.id });
                delayer.send(Op::Rename(Box::new(Rename { ancestry: ancestry.clone(), ..rename })));
            }
            pass(5);
            let mut next = Link::new(&thief, 1);
            next.send(Op::Rename(Box::new(Rename::plain((shot, name("frame")), victim, target))));
            pass(3);
            // Hanging up ends the last rename, and the next one takes over.
            if hider.replace(next).is_none() {
                reader.send(Op::GetAttr { id: victim.id, whole: false });
            }
            pass(140);
        }
        drop(hider);
        is_over.store(true, SeqCst);
        rendering.join().unwrap()
    });
    let other = private.write_all_at(b"done", 0).and_then(|()| private.sync_all());
    assert!(rendered.is_ok() && other.is_ok(), "the frame: {rendered:?}; another file: {other:?}");
}
