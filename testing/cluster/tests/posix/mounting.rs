//! Mounting the way that operators do.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use baton_testing::{Cluster, binary, command, eventually, refusal};

use crate::Farm;

impl Farm {
    /// Makes a third mount, `$LOCAL/mnt/extra`, through an fstab, and runs a script in it. All
    /// that happens in a mount namespace where `mount` finds our helper.
    fn with_fstab(&self, options: &str, script: &str) -> String {
        let (dir, servers) = (self.cluster.dir(), self.cluster.addresses().join(","));
        let (at, log) = (dir.join("mnt/extra"), dir.join("log/extra.log"));
        let line = format!(
            "{servers} {} baton _netdev,log={},{options} 0 0\n",
            at.display(),
            log.display()
        );
        fs::write(dir.join("fstab"), line).unwrap();
        let inside = format!(
            "mount -t overlay -o lowerdir=$LOCAL/sbin:/usr/sbin none /usr/sbin
             export EXTRA=$LOCAL/mnt/extra; mount --fstab $LOCAL/fstab $EXTRA
             daemon=$(pgrep -of \"^baton mount .*$EXTRA\"); echo $daemon > $LOCAL/run/extra.pid
             {script}"
        );
        fs::write(dir.join("inside"), inside).unwrap();
        self.bash(&format!(
            "mkdir -p $LOCAL/{{sbin,mnt/extra}}; ln -sf {} $LOCAL/sbin/mount.baton
             cp {}/../../packaging/umount.baton $LOCAL/sbin/umount.fuseblk.baton
             unshare --mount --propagation slave bash -euo pipefail $LOCAL/inside",
            binary().display(),
            env!("CARGO_MANIFEST_DIR")
        ))
    }
}

#[test]
fn fstab_mounts_and_plain_umount_flushes_and_ends_the_process() {
    let farm = Farm::start();
    let kind = farm.with_fstab(
        "defaults",
        "findmnt -no FSTYPE $EXTRA; echo kept > $EXTRA/work/f; umount $EXTRA",
    );
    assert_eq!(kind, "fuseblk.baton\n");
    eventually("the mount ends", || farm.cluster.log("extra").contains("unmounted"));
    assert_eq!(
        farm.bash("cat f; findmnt -no FSTYPE -T .; df --output=size . | wc -l"),
        "kept\nfuseblk.baton\n2\n"
    );
}

#[test]
fn umount_outwaits_a_brief_call_and_reports_a_lasting_use() {
    let said = Farm::start().with_fstab(
        "defaults",
        "exec 3< $EXTRA/work; umount $EXTRA 2>&1 || true; sleep 0.3 & exec 3<&-; umount $EXTRA",
    );
    assert!(said.contains("busy") && said.lines().count() == 1, "{said}");
}

/// It moves a directory, as it checks a size, by a call on itself.
#[test]
fn a_mount_still_reaches_itself_when_only_a_bind_mount_of_it_is_left() {
    let farm = Farm::start();
    let said = farm.with_fstab(
        "defaults",
        r#"bound="$LOCAL/a volume"; mkdir -p "$bound" a/shot b
           mount --bind $EXTRA/work "$bound"; umount $EXTRA; trap 'umount -l "$bound"' EXIT
           cd "$bound/a/shot"; mv $THERE/a/shot $THERE/b
           for _ in {1..100}; do
               test -d "$bound/b/shot"; [ "$(/bin/pwd)" != "$bound/b/shot" ] || break
           done
           /bin/pwd"#,
    );
    assert!(said.ends_with("/a volume/b/shot\n"), "{said}");
}

#[test]
fn an_unmount_gives_its_leases_back_and_nobody_waits_them_out() {
    let lease = Duration::from_secs(20);
    let farm = Farm::on(Cluster::builder().leases(lease, lease * 10).start());
    farm.bash("echo old > f; sync f");
    farm.with_fstab("defaults", "stat $EXTRA/work/f; umount $EXTRA");
    let unmounted = Instant::now();
    farm.bash("chmod 600 f");
    eventually("the mount ends", || farm.cluster.log("extra").contains("unmounted"));
    assert!(unmounted.elapsed() < lease / 2, "it waited {:?}", unmounted.elapsed());
}

#[test]
fn mounting_all_of_fstab_again_mounts_nothing_twice() {
    let farm = Farm::start();
    let again =
        "mount --all --fstab $LOCAL/fstab; grep -c \" $EXTRA \" /proc/mounts; umount $EXTRA";
    assert_eq!(farm.with_fstab("defaults", again).trim(), "1");
}

#[test]
fn with_sync_close_a_closed_file_survives_its_mount() {
    let farm = Farm::start();
    farm.with_fstab("sync_close", "dd if=/bin/bash of=$EXTRA/work/f bs=4M; kill -9 $daemon");
    farm.bash("cmp f /bin/bash");
}

#[test]
fn with_buffer_names_an_unpacked_tree_is_seen_at_once_and_survives_its_mount_once_synced() {
    let farm = Farm::start();
    farm.with_fstab(
        "buffer_names",
        "tar -cf $LOCAL/tree.tar -C /usr/include linux
         tar -xf $LOCAL/tree.tar -C $EXTRA/work && tar -df $LOCAL/tree.tar
         cp -a $EXTRA/work/linux $EXTRA/work/copy; sync -f $EXTRA/work; kill -9 $daemon",
    );
    farm.bash("tar -df $LOCAL/tree.tar && diff -r linux copy");
}

#[test]
fn a_read_only_mount_refuses_changes_and_its_cache_directory_serves_the_next_mount() {
    let farm = Farm::start();
    farm.bash("cp /bin/bash texture; sync texture");
    let cache = farm.cluster.dir().join("cache");
    let options = format!("ro,cache_dir={},cache_size=1GiB", cache.display());
    let said = farm.with_fstab(
        &options,
        "cmp $EXTRA/work/texture /bin/bash; touch $EXTRA/work/new 2>&1 || true
         cached() { test -n \"$(find $LOCAL/cache -type f)\" && cmp -s $LOCAL/cache/*/*/* $1; }
         until cached $(find $LOCAL/store/data -type f -size +9); do sleep 0.1; done; umount $EXTRA",
    );
    assert!(said.contains("Read-only file system"), "{said}");

    let claim = fs::File::open(cache.join("blocks")).unwrap();
    eventually("the first mount has ended", || claim.try_lock().is_ok());
    claim.unlock().unwrap();
    farm.bash("find $LOCAL/store/data -type f -size +9 -delete; ! cmp $THERE/texture /bin/bash");
    farm.with_fstab(&options, "cmp $EXTRA/work/texture /bin/bash; umount $EXTRA");
}

#[test]
fn a_mistyped_option_or_mountpoint_is_refused_clearly() {
    let farm = Farm::start();
    let servers = farm.cluster.addresses().join(",");
    let nowhere = refusal(command(&["mount", &servers, "/no/such/place"]));
    assert!(nowhere.contains("/no/such/place") && nowhere.contains("existing directory"));
    let mistyped = command(&["mount", &servers, "/mnt", "-o", "sync_clsoe"]).output().unwrap();
    assert!(String::from_utf8_lossy(&mistyped.stderr).contains("'--sync-close'"));

    let mut hidden = Command::new("unshare");
    hidden.args(["--mount", "sh", "-c", "mount -t tmpfs none /dev; exec \"$@\"", "sh"]);
    hidden.arg(binary()).args(["mount", &servers, "/mnt"]);
    assert!(refusal(hidden).contains("modprobe fuse"));
}

/// One of the mount's threads then waits for a locked page, which `SIGKILL` does not interrupt.
#[test]
fn a_mount_that_is_killed_in_the_middle_of_an_invalidation_hangs_nobody() {
    let farm = Farm::on(Cluster::builder().servers(1).start());
    farm.bash("truncate -s 1M $THERE/f");
    let file = fs::File::open(farm.here.join("f")).unwrap();
    farm.cluster.pause("server-0");

    let threads = format!("/proc/{}/task", farm.cluster.pid("mount-0"));
    let is_stuck = |thread: fs::DirEntry| {
        let at = fs::read_to_string(thread.path().join("wchan")).unwrap_or_default();
        // Which of these a kernel names depends on what its compiler inlined.
        ["_bit_common", "folio_lock", "lock_page"].iter().any(|wait| at.contains(wait))
    };
    // Once the lease has lapsed, reading ahead locks the pages that the mount wants to drop.
    eventually("an invalidation is stuck", || {
        let was_stuck = fs::read_dir(&threads).unwrap().flatten().any(is_stuck);
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::WillNeed).unwrap();
        was_stuck
    });
    farm.cluster.kill("mount-0");
    assert!(file.metadata().is_err());
}

/// `handles save FILE...` keeps their handles, and `handles open` prints where each one leads.
const HANDLES: &str = r#"handles() { python3 - "$@" <<END
import ctypes, os, pickle, sys
libc = ctypes.CDLL(None, use_errno=True)
def save(path):
    handle = ctypes.create_string_buffer(bytes([128]), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle.raw
if sys.argv[1] == "save": pickle.dump([save(path) for path in sys.argv[2:]], open("$LOCAL/saved", "wb"))
else:
    for handle in pickle.load(open("$LOCAL/saved", "rb")):
        fd = libc.open_by_handle_at(os.open("$EXTRA", os.O_RDONLY), handle, os.O_RDONLY)
        if fd < 0: print(os.strerror(ctypes.get_errno()))
        elif os.path.isdir(fd): print(os.readlink(f"/proc/self/fd/{fd}").removeprefix("$EXTRA"))
        else: print(os.read(fd, 99).decode(), end="")
END
}"#;

fn handles_after(farm: &Farm, options: &str, forgetting: &str) {
    farm.bash("mkdir -p a/b; echo kept > a/b/kept; touch a/b/removed");
    let script = format!(
        "{HANDLES}; handles save $EXTRA/work/a/b/{{kept,removed,.}}
         rm a/b/removed; mv a moved; {forgetting}; handles open; umount $EXTRA"
    );
    assert_eq!(farm.with_fstab(options, &script), "kept\nStale file handle\n/work/moved/b\n");
}

#[test]
fn file_handles_outlive_the_kernels_cache() {
    // A remount makes the kernel drop the names that are not in use, and with them the inodes.
    handles_after(&Farm::start(), "defaults", "mount -i -o remount $EXTRA");
}

#[test]
fn with_a_table_on_disk_file_handles_outlive_the_mount() {
    let farm = Farm::start();
    let table = format!("file_handles={}/table", farm.cluster.dir().display());
    let again = "umount $EXTRA; mount --fstab $LOCAL/fstab $EXTRA";
    handles_after(&farm, &table, again);
}

/// Linux never caches the ACL of a FUSE mount's own root inode, and would ask for it on every path.
#[test]
fn an_ordinary_user_pays_no_request_for_the_roots_acl_and_is_still_bound_by_it() {
    const WALKS: u64 = 2000;
    let farm = Farm::start();
    let as_user = "setpriv --reuid 60001 --regid 60001 --clear-groups";
    let requests = || -> u64 {
        let count = farm.bash("getfattr --absolute-names --only-values -n fuse.requests $HERE/..");
        count.trim().parse().unwrap()
    };
    // The root has just gained a name, so its attributes get no timeout for about a read lease.
    eventually("fewer than half of the walks make a request", || {
        let before = requests();
        // Nothing but the root is walked through, and it has no name that could time out.
        farm.bash(&format!(
            "cd $HERE/..; {as_user} bash -c 'for _ in $(seq {WALKS}); do test -d .; done'"
        ));
        (1..WALKS / 2).contains(&(requests() - before))
    });

    farm.bash("setfacl -m user:60001:--- $THERE/..");
    farm.bash(&format!("! {as_user} test -d $HERE"));
    farm.bash(&format!("setfacl -b $THERE/..; {as_user} test -d $HERE"));
}
