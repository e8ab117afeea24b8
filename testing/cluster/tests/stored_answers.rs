//! No answer about a name or an attribute leaves before the keepers or the store have it, whatever options are given.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};
use std::{io, thread};

use baton_testing::Cluster;

/// Until it is dropped, one folder of the store is out of reach, under a mount that nobody serves.
/// A read-only folder would be a refusal, which fails calls until the shard has tried again.
struct Stalled(PathBuf);

impl Stalled {
    fn of(cluster: &Cluster, folder: &str) -> Stalled {
        let folder = cluster.dir().join("store").join(folder);
        fs::create_dir_all(&folder).unwrap();
        let device = fs::File::options().read(true).write(true).open("/dev/fuse").unwrap();
        let options = "fd=0,rootmode=40000,user_id=0,group_id=0,allow_other";
        let mut mount = Command::new("mount");
        mount.args(["-i", "-t", "fuse", "-o", options, "stalled"]).arg(&folder).stdin(device);
        assert!(mount.status().unwrap().success());
        Stalled(folder)
    }
}

impl Drop for Stalled {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
fn no_change_is_answered_while_the_store_is_out_of_reach() {
    no_change_is_answered_unless_it_is_stored(0);
}

#[test]
fn no_change_is_answered_while_the_store_and_one_keeper_are_out_of_reach() {
    no_change_is_answered_unless_it_is_stored(3);
}

fn no_change_is_answered_unless_it_is_stored(keepers: usize) {
    type Change = fn(&Path, &File) -> io::Result<()>;
    let changes: [(&str, Change); 9] = [
        ("create", |dir, _| File::create_new(dir.join("new")).map(drop)),
        ("mkdir", |dir, _| fs::create_dir(dir.join("new"))),
        ("symlink", |dir, _| symlink("file", dir.join("new"))),
        ("link", |dir, _| fs::hard_link(dir.join("file"), dir.join("new"))),
        ("rename", |dir, _| fs::rename(dir.join("file"), dir.join("new"))),
        ("unlink", |dir, _| fs::remove_file(dir.join("file"))),
        ("rmdir", |dir, _| fs::remove_dir(dir.join("take"))),
        ("chmod", |_, file| file.set_permissions(Permissions::from_mode(0o600))),
        ("utimens", |_, file| file.set_modified(UNIX_EPOCH)),
    ];
    let builder = Cluster::builder().mounts(1).keepers(keepers).option("--witnesses", "on");
    let cluster = builder.option("--mount-options", "buffer_names").start();
    if keepers > 0 {
        cluster.pause("keeper-0");
    }
    for (call, change) in changes {
        let dir = cluster.mount(0).join(call);
        fs::create_dir_all(dir.join("take")).unwrap();
        let file = File::create_new(dir.join("file")).unwrap();
        thread::scope(|scope| {
            // The note of the log's end carries the records that are being appended.
            let stalled = ["log/0", "end", "index"].map(|folder| Stalled::of(&cluster, folder));
            let changing = scope.spawn(|| change(&dir, &file));
            thread::sleep(Duration::from_millis(200));
            let was_answered = changing.is_finished();
            drop(stalled);
            assert!(!was_answered, "{call} did not wait for the store: {:?}", changing.join());
            changing.join().unwrap().unwrap();
        });
    }
}
