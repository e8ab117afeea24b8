//! What the design assumes of the kernel, tried on a real mount of a file system with one file.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use baton_fuse::*;
use baton_protocol::{Inode, Kind};

const FILE: NodeId = NodeId(2);
const LONG: Duration = Duration::from_secs(600);

#[derive(Default)]
struct State {
    content: Option<&'static str>,
    /// All but syncs, which the sentinel also brings at times of the kernel's choosing.
    requests: usize,
    syncs: usize,
    forgets: usize,
    /// While this is there, lookups are put in it and not answered.
    held: Option<Vec<Reply>>,
}

struct OneFile {
    dir: tempfile::TempDir,
    state: Arc<Mutex<State>>,
    kernel: Kernel,
}

impl OneFile {
    fn mount(content: Option<&'static str>) -> OneFile {
        let dir = tempfile::tempdir().unwrap();
        let options = MountOptions { name: "test", ..MountOptions::default() };
        let session = Session::mount(dir.path(), &options).unwrap();
        let state = Arc::new(Mutex::new(State { content, ..State::default() }));
        let kernel = session.kernel.clone();
        let shared = state.clone();
        session.serve_syncs(move |sync, reply| answer(&mut shared.lock().unwrap(), sync, reply));
        let shared = state.clone();
        std::thread::spawn(move || {
            session.serve(
                || (),
                |request, reply, ()| answer(&mut shared.lock().unwrap(), request, reply),
            )
        });
        OneFile { dir, state, kernel }
    }

    fn file(&self) -> PathBuf {
        self.dir.path().join("file")
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl Drop for OneFile {
    fn drop(&mut self) {
        unmount(self.dir.path()).unwrap();
    }
}

fn answer(state: &mut State, request: Request, reply: Reply) {
    let content = state.content.unwrap_or("");
    let attr = |node: NodeId| {
        let kind = if node == FILE { Kind::File } else { Kind::Directory };
        Inode {
            ino: node.ino(),
            kind,
            mode: 0o755,
            nlink: 1,
            size: content.len() as u64,
            ..Inode::default()
        }
    };
    let opened = Opened { handle: HandleId(0), direct: false, flush_on_close: false };
    state.requests += usize::from(request.operation != Operation::SyncFs);
    match request.operation {
        Operation::Lookup { .. } if state.held.is_some() => {
            state.held.as_mut().unwrap().push(reply)
        }
        Operation::Lookup { .. } if state.content.is_none() => reply.entry(&Entry::absent(LONG)),
        Operation::Lookup { .. } => reply.entry(&Entry::cached_for(LONG, FILE, attr(FILE))),
        Operation::GetAttr { .. } => reply.attr(&attr(request.node), LONG),
        Operation::Open { .. } | Operation::OpenDir => reply.opened(&opened),
        Operation::Read { .. } | Operation::Fetch { .. } => reply.data(content.as_bytes()),
        Operation::SyncFs => {
            state.syncs += 1;
            reply.done()
        }
        Operation::Forget(_) => state.forgets += 1,
        Operation::Interrupt(_) => {}
        _ => reply.error(Errno::NOSYS),
    }
}

fn text(file: &File) -> String {
    let mut buffer = [0; 64];
    let len = file.read_at(&mut buffer, 0).unwrap();
    String::from_utf8_lossy(&buffer[..len]).into()
}

#[test]
fn syncfs_arrives() {
    let mount = OneFile::mount(None);
    rustix::fs::syncfs(File::open(mount.dir.path()).unwrap()).unwrap();
    assert!(mount.state().syncs > 0);
}

#[test]
fn an_absent_name_is_cached_until_the_kernel_is_told() {
    let mount = OneFile::mount(None);
    assert!(!mount.file().exists());
    mount.state().content = Some("here now");
    assert!(!mount.file().exists());

    assert!(mount.kernel.notify(Notice::Name(NodeId::ROOT, b"file")));
    assert_eq!(fs::read_to_string(mount.file()).unwrap(), "here now");
    assert!(!mount.kernel.notify(Notice::Name(NodeId::ROOT, b"never asked for")));
}

/// So the notice comes after the answer, however late its thread is.
#[test]
fn a_notice_for_any_name_waits_for_a_lookup_of_one_that_the_kernel_does_not_have() {
    for name in ["file", "another"] {
        let mount = OneFile::mount(Some("here now"));
        mount.state().held = Some(Vec::new());
        std::thread::scope(|scope| {
            let looking = scope.spawn(|| mount.file().exists());
            while mount.state().held.as_ref().unwrap().is_empty() {
                std::thread::sleep(Duration::from_millis(1));
            }
            let lookups = mount.state().held.take().unwrap();
            let before = mount.state().requests;
            let notice =
                scope.spawn(|| mount.kernel.notify(Notice::Name(NodeId::ROOT, name.as_bytes())));
            std::thread::sleep(Duration::from_millis(100));
            let has_waited = !notice.is_finished();
            lookups.into_iter().for_each(|reply| reply.entry(&Entry::absent(LONG)));
            assert!(!looking.join().unwrap() && has_waited);
            assert_eq!(notice.join().unwrap(), name == "file");
            assert_eq!(mount.state().requests, before, "a notice asks nothing");
        });
        assert_eq!(mount.file().exists(), name == "file");
    }
}

#[test]
fn unused_inodes_are_forgotten_when_pruned() {
    let mount = OneFile::mount(Some("text"));
    let in_use = File::open(mount.file()).unwrap();
    let prunes = mount.kernel.notify(Notice::Prune(&[]));
    assert_eq!(mount.kernel.notify(Notice::Prune(&[FILE])), prunes);
    if !prunes {
        return eprintln!("this kernel cannot prune");
    }
    assert_eq!((text(&in_use), mount.state().forgets), ("text".into(), 0));
    drop(in_use);
    // The file is in use until its release has been answered.
    let is_forgotten = |_| {
        mount.kernel.notify(Notice::Prune(&[FILE]));
        std::thread::sleep(Duration::from_millis(10));
        mount.state().forgets > 0
    };
    assert!((0..6000).any(is_forgotten));
}

#[test]
fn pages_outlive_new_attributes_of_the_same_size_and_time() {
    let mount = OneFile::mount(Some("old"));
    let file = File::open(mount.file()).unwrap();
    assert_eq!(text(&file), "old");

    mount.state().content = Some("new");
    mount.kernel.notify(Notice::Attributes(FILE));
    assert_eq!(text(&file), "old");
    mount.kernel.notify(Notice::Pages(FILE, ALL_PAGES));
    assert_eq!(text(&file), "new");

    let before = mount.state().requests;
    assert_eq!(text(&file), "new");
    assert_eq!(mount.state().requests, before);
}

#[test]
fn a_notice_lengthens_the_file_and_changes_no_byte() {
    let mount = OneFile::mount(Some("short"));
    let file = File::open(mount.file()).unwrap();
    assert_eq!(text(&file), "short");
    assert!(mount.kernel.notify(Notice::AtLeast(FILE, 5)));
    assert_eq!(text(&file), "short");
    assert!(mount.kernel.notify(Notice::AtLeast(FILE, 9000)));
    let cached = rustix::fs::AtFlags::EMPTY_PATH | rustix::fs::AtFlags::STATX_DONT_SYNC;
    let stat = rustix::fs::statx(&file, "", cached, rustix::fs::StatxFlags::SIZE).unwrap();
    assert_eq!(stat.stx_size, 9000);
}

#[test]
fn a_missing_mountpoint_is_named() {
    let refusal = Session::mount("/no/such/place".as_ref(), &MountOptions::default());
    assert!(refusal.err().unwrap().to_string().contains("cannot mount on /no/such/place"));
}
