//! A mount's process is killed while one of its threads waits for a lock in the kernel.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use baton_fuse::*;
use baton_protocol::{Inode, Kind};
use rustix::process::{Signal, getpid, kill_process};

const TEST: &str = "a_killed_mount_frees_its_callers_also_without_the_control_file_system";

/// `$0` is this program, which plays the mount when `MOUNT_AT` is set.
const SCRIPT: &str = r#"
    mount -t tmpfs none /sys/fs/fuse; mkdir $MOUNT_AT
    "$0" --exact "$1" & until [ -e $MOUNT_AT.ready ]; do kill -0 $! || exit 2; sleep 0.05; done
    mkdir $MOUNT_AT/dir &
    for _ in $(seq 300); do kill -0 $! || exit 0; sleep 0.1; done
    umount --no-canonicalize --force $MOUNT_AT; exit 1
"#;

/// Never answers a `mkdir`, which therefore keeps the lock that the notice needs.
fn mount_and_die(at: &Path) {
    let options = MountOptions { name: "test", ..MountOptions::default() };
    let session = Session::mount(at, &options).unwrap();
    std::fs::write(at.with_extension("ready"), "").unwrap();
    let root = Inode { kind: Kind::Directory, mode: 0o755, nlink: 2, ..Inode::default() };
    let answer = |request: Request, reply: Reply, ()| match request.operation {
        Operation::Lookup { .. } => reply.entry(&Entry::absent(Duration::ZERO)),
        Operation::GetAttr { .. } => reply.attr(&root, Duration::ZERO),
        Operation::Make { .. } => {
            let kernel = session.kernel.clone();
            std::thread::spawn(move || kernel.notify(Notice::Name(NodeId::ROOT, b"dir")));
            std::thread::sleep(Duration::from_millis(500));
            kill_process(getpid(), Signal::KILL).unwrap();
        }
        _ => reply.error(Errno::NOSYS),
    };
    session.serve_syncs(|_, reply| reply.error(Errno::NOSYS));
    session.serve(|| (), answer).unwrap();
}

#[test]
fn a_killed_mount_frees_its_callers_also_without_the_control_file_system() {
    if let Some(at) = std::env::var_os("MOUNT_AT") {
        return mount_and_die(at.as_ref());
    }
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "bash", "-c", SCRIPT]).arg(std::env::current_exe().unwrap());
    let output = shell.arg(TEST).env("MOUNT_AT", dir.path().join("mount")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
