//! Snapshots, as an operator and an artist meet them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, chown, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use baton_testing::tree::describe;
use baton_testing::{Clients, Cluster, eventually, refusal};
use rustix::fs::{AtFlags, FlockOperation, XattrFlags, flock, setxattr, statat, statvfs};

const MIB: usize = 1 << 20;

#[track_caller]
fn errno<T>(result: io::Result<T>) -> i32 {
    result.map(drop).unwrap_err().raw_os_error().unwrap()
}

fn noise(len: usize) -> Vec<u8> {
    std::iter::repeat_with(|| fastrand::u8(..)).take(len).collect()
}

fn names(dir: &Path) -> Vec<String> {
    let names = fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    std::collections::BTreeSet::from_iter(names).into_iter().collect()
}

/// The volume on both mounts.
fn moana(cluster: &Cluster) -> [PathBuf; 2] {
    cluster.baton(&["volume", "create", "/moana", "--quota=1T"]);
    [0, 1].map(|it| cluster.mount(it).join("moana"))
}

fn shell(dir: &Path, script: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(dir);
    shell
}

#[track_caller]
fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn an_artist_gets_a_removed_shot_back() {
    let cluster = Cluster::start();
    let [ours, theirs] = moana(&cluster);
    let at = |name: &str| ours.join("shot").join(name);
    fs::create_dir_all(at("frames/empty")).unwrap();
    (0..1500).for_each(|it| fs::write(at(&format!("frames/{it:040}")), noise(it * 12)).unwrap());
    fs::write(at("plate"), noise(9 * MIB + 1)).unwrap();
    File::create(at("sparse")).unwrap().write_all_at(&noise(4096), 3 << 30).unwrap();
    fs::hard_link(at("plate"), at("frames/plate")).unwrap();
    symlink("frames", at("latest")).unwrap();
    setxattr(at("plate"), "user.lens", b"50mm", XattrFlags::empty()).unwrap();
    output(&mut shell(&ours, "cp /bin/echo shot/echo"));
    cluster.move_to("/moana/shot/frames", "server-1");
    let mut open = File::create(at("log")).unwrap();
    open.write_all(b"not even closed").unwrap();
    let past = theirs.join(".snapshot/final/shot");
    assert_eq!(errno(fs::metadata(&past)), libc::ENOENT);
    assert_eq!(cluster.json(&["snapshot", "create", "moana@final"])["unflushed"], 0);
    let before = describe(&at(""));
    assert_ne!(
        fs::metadata(past.join("plate")).unwrap().ino(),
        fs::metadata(at("plate")).unwrap().ino()
    );
    open.write_all(b" and more").unwrap();
    File::options().write(true).open(at("plate")).unwrap().write_all_at(b"scratch", 5).unwrap();
    drop(open);
    cluster.baton(&["rm", "/moana/shot"]);

    assert_eq!(describe(&past), before);
    assert_eq!((names(&theirs).len(), names(&theirs.join(".snapshot"))), (0, vec!["final".into()]));
    assert!(!cluster.mount(1).join(".snapshot").exists());
    assert_eq!(output(&mut shell(&past, "./echo runs; cd -P ../..; ls")), "runs\nfinal\n");
    assert_eq!(
        output(&mut shell(&theirs, "find .snapshot | wc -l")).trim(),
        (2 + before.len()).to_string()
    );
    assert_eq!(statvfs(&past).map(|it| it.f_blocks * it.f_frsize), Ok(1 << 40));
    flock(File::open(past.join("plate")).unwrap(), FlockOperation::LockShared).unwrap();
    output(&mut shell(&theirs, "cp -a .snapshot/final/shot ."));
    assert_eq!(describe(&at("")), before);

    let (old, live) = (past.join("plate"), theirs.join("shot/plate"));
    for change in [
        fs::write(&old, ""),
        fs::write(past.join("new"), ""),
        fs::create_dir(theirs.join(".snapshot/mine")),
        fs::remove_dir(theirs.join(".snapshot/final")),
        fs::remove_file(&old),
        chown(&old, Some(5), None),
        fs::rename(&old, &live),
        fs::rename(&live, &old),
        fs::hard_link(&live, past.join("new")),
        fs::hard_link(&old, theirs.join("new")),
    ] {
        assert_eq!(errno(change), libc::EROFS);
    }
    assert!(fs::remove_dir(theirs.join(".snapshot")).is_err());
    assert!(fs::rename(theirs.join(".snapshot"), theirs.join("mine")).is_err());
    assert!(fs::rename(theirs.join("shot"), theirs.join(".snapshot")).is_err());
    let clients = Clients::of(&cluster);
    let taken = clients.runtime.block_on(clients.client().paths().create("/moana/.snapshot"));
    assert_eq!(taken.unwrap_err().errno(), libc::EROFS);
    assert_eq!((describe(&past), describe(&theirs.join("shot"))), (before.clone(), before));
    cluster.baton(&["fsck"]);
}

#[test]
fn a_snapshot_outlasts_moves_and_deaths_and_once_deleted_gives_only_errors() {
    let cluster = Cluster::start();
    let [ours, theirs] = moana(&cluster);
    let mut taken = Vec::new();
    for (round, server) in ["server-1", "server-2", "server-0"].into_iter().enumerate() {
        fs::create_dir_all(ours.join("shot")).unwrap();
        fs::write(ours.join("shot/cache"), noise(5 * MIB + round)).unwrap();
        fs::write(ours.join(format!("shot/{round}")), noise(100)).unwrap();
        cluster.move_to("/moana/shot", server);
        cluster.baton(&["snapshot", "create", &format!("/moana@{round}")]);
        taken.push(describe(&ours));
    }
    // Only snapshots have the blocks of the first two caches.
    cluster.baton(&["gc"]);
    cluster.move_to("/moana", "server-2");
    cluster.kill("server-0");
    let read = |top: &Path| {
        Vec::from_iter((0..3).map(|it| describe(&top.join(format!(".snapshot/{it}")))))
    };
    assert_eq!(read(&ours), taken);

    let first = theirs.join(".snapshot/0/shot");
    let (cache, mut listing) =
        (File::open(first.join("cache")).unwrap(), fs::read_dir(&first).unwrap());
    cluster.move_to("/moana/shot", "server-2");
    let dir = File::open(&first).unwrap();
    cluster.baton(&["snapshot", "delete", "moana@0"]);
    assert_eq!(errno(fs::metadata(&first)), libc::ENOENT);
    eventually("its shard has heard", || {
        let unseen = fastrand::u64(..).to_string();
        statat(&dir, unseen, AtFlags::empty()).err() == Some(rustix::io::Errno::STALE)
    });
    assert_eq!(errno(cache.read_at(&mut [0; 10], 0)), libc::ESTALE);
    assert_eq!(errno(listing.next().unwrap()), libc::ESTALE);
    cluster.baton(&["snapshot", "create", "moana@0"]);
    taken[0] = describe(&ours);
    assert_eq!((read(&ours), read(&theirs)), (taken.clone(), taken));
}

#[test]
fn a_volume_that_is_mounted_by_itself_has_its_snapshots_under_the_modes_of_their_time() {
    let cluster = Cluster::builder().servers(2).mounts(1).gateways(1).tls().start();
    let (dir, top, [admins, _]) =
        (cluster.dir().to_str().unwrap(), cluster.mount(1), moana(&cluster));
    let files =
        "mkdir -m 700 closed; echo a >closed/a; echo b >secret; chmod 600 secret; seq 99999 >open";
    output(&mut shell(&admins, &format!("{files}; chown 5001 closed secret")));
    cluster.baton(&["snapshot", "create", "moana@final"]);
    output(&mut shell(&admins, "chmod -R a+rx .; rm open"));
    let pem = format!("{dir}/vendor.pem");
    let terms = ["--role=root-squashed", "--volumes=moana", "--output", &pem];
    cluster.baton(&[&["credential", "issue", dir, "vendor"][..], &terms].concat());
    fs::create_dir(&top).unwrap();
    let (source, point) = (format!("{}:/moana", cluster.addresses()[0]), top.to_str().unwrap());
    cluster.spawn("mount-1", cluster.command(&["mount", &source, point, "--credential", &pem]));
    let past = top.join(".snapshot/final");
    eventually("it is mounted", || past.exists());
    let reads = |user| {
        let past = File::open(&past).unwrap();
        ["open", "secret", "closed/a"].map(|name| {
            let mut cat = Command::new("cat");
            let cat = cat.arg(format!("/dev/stdin/{name}")).stdin(past.try_clone().unwrap());
            cat.uid(user).output().unwrap().status.success()
        })
    };
    assert_eq!([5001, 5002, 0].map(reads), [[true; 3], [true, false, false], [true, false, false]]);
    let as_vendor = |verb, what| cluster.command(&["snapshot", verb, what, "--credential", &pem]);
    assert!(output(&mut as_vendor("list", point)).contains("final"));
    assert!(refusal(as_vendor("delete", "moana@final")).contains("admin"));
    output(Command::new("umount").arg(&top));
}

#[test]
fn a_schedule_takes_and_expires_snapshots_and_operators_see_them() {
    let cluster = Cluster::start();
    let [moana, _] = moana(&cluster);
    cluster.baton(&["snapshot", "create", &format!("{}@final", moana.display())]);
    cluster.baton(&["volume", "set", "moana", "--keep", "1s=2"]);
    let mut seen = std::collections::BTreeSet::new();
    eventually("old ones have gone", || {
        let now = names(&moana.join(".snapshot"));
        seen.extend(now.clone());
        seen.len() > now.len()
    });
    assert!(cluster.baton(&["volume", "list"]).contains("1s=2"));
    eventually("the status has the newest", || cluster.baton(&["status"]).contains(", newest "));
    let list = cluster.json(&["snapshot", "list", "moana"]);
    assert_eq!([&list["snapshots"][0]["name"], &list["keep"]], ["final", "1s=2"]);
    for (arguments, why) in [
        (&["snapshot", "create", "moana@final"][..], "exists already"),
        (&["snapshot", "create", "vaiana@final"], "there is no volume"),
        (&["snapshot", "delete", "moana@first"], "there is no moana@first"),
        (&["volume", "remove", "moana"], "has snapshots"),
        (&["rm", "/moana/.snapshot/final"], "baton snapshot"),
    ] {
        assert!(refusal(cluster.command(arguments)).contains(why), "{arguments:?}");
    }
}

#[test]
fn a_schedule_that_fails_is_a_problem_until_it_works_again() {
    let (read, write) = (Duration::from_secs(1), Duration::from_secs(3));
    let cluster = Cluster::builder().servers(2).leases(read, write).start();
    let [moana, _] = moana(&cluster);
    fs::create_dir(moana.join("shot")).unwrap();
    cluster.move_to("/moana/shot", "server-1");
    // Nobody takes a shard over while its claim cannot be read.
    let claim = cluster.dir().join("store/shard/1+");
    ["server-0", "server-1"].iter().for_each(|it| cluster.pause(it));
    cluster.kill("server-1");
    let sound = fs::read(&claim).unwrap();
    fs::write(&claim, "damaged").unwrap();
    cluster.resume("server-0");
    cluster.baton(&["volume", "set", "moana", "--keep", "hourly=2"]);
    let is_failing = || cluster.baton(&["status"]).contains("snapshots failing: moana");
    eventually("it is reported", is_failing);
    fs::write(&claim, sound).unwrap();
    cluster.up();
    eventually("it is over", || !is_failing() && !names(&moana.join(".snapshot")).is_empty());
}
