//! Life after a lost write, and writes that a full store must not lose.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use baton_test_stores::Disk;
use baton_testing::{Cluster, eventually, syncfs};
use rustix::fs::{FallocateFlags, FlockOperation};

use crate::{
    Farm, Frozen, Mapping, SIZE, assert_eio, assert_holds, farm, lock, put, read_write, turn,
};

/// Has the first mount lose whatever `write` leaves in its buffers.
fn lose(farm: &Farm, write: impl FnOnce()) {
    let held = lock(&farm.here);
    write();
    let frozen = Frozen::new(farm);
    drop((lock(&farm.there), frozen));
    assert_eio(held.write_at(b"late", 0));
}

/// The state of each file that `baton losses` lists, with its path from `top`.
fn losses((cluster, top): (&Cluster, &Path), below: &str, options: &[&str]) -> Vec<String> {
    let path = top.join(below);
    let report = cluster.json(&[&["losses", path.to_str().unwrap()], options].concat());
    let describe = |file: &serde_json::Value| {
        let path = Path::new(file["path"].as_str().unwrap_or_default());
        let path = path.strip_prefix(top).unwrap_or(path);
        format!("{} {}", file["state"].as_str().unwrap(), path.display())
    };
    let mut files = Vec::from_iter(report["files"].as_array().unwrap().iter().map(describe));
    files.sort();
    files
}

fn sql(database: &Path, statements: &str) -> String {
    let output = Command::new("sqlite3").arg(database).arg(statements).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn losses_are_logged_and_listed_by_path_and_end_when_they_are_acknowledged() {
    let farm = farm();
    fs::create_dir(farm.here.join("shot")).unwrap();
    put(&farm.here.join("born"), b'0');
    fs::rename(farm.here.join("born"), farm.here.join("shot/moved")).unwrap();
    let files = ["log", "shot/moved"].map(|name| read_write(&farm.here.join(name)));
    lose(&farm, || files.iter().for_each(|file| file.write_all_at(b"line", 0).unwrap()));

    let mount = (&farm.cluster, farm.here.as_path());
    assert_eq!(losses(mount, "", &[]), ["lost log", "lost shot/moved"]);
    eventually("the log names it", || farm.cluster.log("mount-0").contains("/work/shot/moved"));
    assert_eq!(losses(mount, "shot", &["--acknowledge"]), ["acknowledged shot/moved"]);
    read_write(&farm.here.join("shot/moved")).sync_all().unwrap();
    (0..2).for_each(|_| assert_eio(syncfs(&farm.here)));
    assert_eq!(losses(mount, "", &["--acknowledge"]), ["acknowledged log"]);
    syncfs(&farm.here).unwrap();
}

#[test]
fn a_loss_is_found_by_any_name_of_its_file() {
    let farm = farm();
    ["shot", "other"].iter().for_each(|it| fs::create_dir(farm.here.join(it)).unwrap());
    let file = read_write(&farm.here.join("f"));
    fs::hard_link(farm.here.join("f"), farm.here.join("shot/linked")).unwrap();
    std::os::unix::fs::symlink("f", farm.here.join("latest")).unwrap();
    lose(&farm, || file.write_all_at(b"line", 0).unwrap());

    let mount = (&farm.cluster, farm.here.as_path());
    for name in ["shot/linked", "shot", "latest"] {
        assert_eq!(losses(mount, name, &[]), ["lost f"], "{name}");
    }
    assert!(losses(mount, "other", &[]).is_empty());
}

#[test]
fn a_lock_on_a_database_hides_its_loss_from_no_descriptor() {
    let farm = farm();
    let database = farm.here.join("db");
    sql(&database, "create table t(x)");
    let old = with_shared_lock(&database);
    lose(&farm, || old.write_all_at(b"page", 4096).unwrap());
    drop(old);

    let (locked, other) = (with_shared_lock(&database), read_write(&database));
    assert_eio(locked.sync_all());
    assert_eio(other.sync_all());
}

#[test]
fn sqlite_is_told_of_a_loss_that_it_did_not_cause() {
    let farm = farm();
    let database = farm.here.join("db");
    sql(&database, "create table t(x)");
    let copier = read_write(&database);
    lose(&farm, || copier.write_all_at(b"page", 4096).unwrap());
    assert_eio(with_shared_lock(&database).sync_all());
}

#[test]
fn a_process_that_has_lost_its_lock_on_a_database_leaves_its_successors_journal_alone() {
    let farm = farm();
    let [database, journal, log] = ["db", "db-journal", "db-wal"].map(|it| farm.here.join(it));
    let old = with_shared_lock(&database);
    lose(&farm, || {});
    let successor = File::open(farm.there.join("db")).unwrap();
    rustix::fs::fcntl_lock(&successor, FlockOperation::NonBlockingLockShared).unwrap();
    put(&farm.there.join("db-journal"), b'B');
    drop(successor);

    assert_eio(fs::remove_file(&journal));
    assert_eio(File::create(&journal));
    assert_eio(File::create(&log));
    assert_holds(&journal, b'B');
    assert_eio(File::create(farm.here.join("other-journal")));
    assert_eio(File::options().read(true).write(true).open(&database));

    let new = File::open(&database).unwrap();
    rustix::fs::fcntl_lock(&new, FlockOperation::NonBlockingLockShared).unwrap();
    fs::remove_file(&journal).unwrap();
    drop(old);
}

fn with_shared_lock(path: &Path) -> File {
    let file = read_write(path);
    rustix::fs::fcntl_lock(&file, FlockOperation::NonBlockingLockShared).unwrap();
    file
}

#[test]
fn a_mount_that_is_told_to_stop_stores_what_its_mappings_hold() {
    let farm = farm();
    put(&farm.here.join("f"), b'0');
    let mapping = Mapping::of(&read_write(&farm.here.join("f")));
    (0..SIZE).for_each(|at| mapping.store(at, b'M'));
    farm.cluster.terminate("mount-0");
    assert_holds(&farm.there.join("f"), b'M');
}

#[test]
fn a_loss_in_many_pieces_ends_with_the_last_one_that_is_written_again() {
    let farm = farm();
    let path = farm.here.join("f");
    put(&path, b'0');
    let (old, places) = (read_write(&path), || (0..200).map(|it| 16 * (it * 7 % 200)));
    // The piece that will be replaced last is written last, since a slow machine may flush the first ones.
    lose(&farm, || places().rev().for_each(|at| old.write_all_at(b"A", at).unwrap()));
    drop(old);

    let new = read_write(&path);
    places().skip(1).for_each(|at| new.write_all_at(b"B", at).unwrap());
    assert_eio(new.sync_all());
    new.write_all_at(b"B", 0).unwrap();
    new.sync_all().unwrap();
    let mapping = Mapping::of(&new);
    mapping.store(1, b'B');
    mapping.sync().unwrap();
}

#[test]
fn sqlite_recovers_by_itself_on_the_mount_that_expired_during_its_transaction() {
    sqlite_recovers_after_a_loss(|farm| &farm.here);
}

#[test]
fn sqlite_recovers_by_itself_on_another_mount() {
    sqlite_recovers_after_a_loss(|farm| &farm.there);
}

fn sqlite_recovers_after_a_loss(mount_of: fn(&Farm) -> &Path) {
    for (mode, journal) in [("delete", "db-journal"), ("wal", "db-wal")] {
        let farm = farm();
        let database = farm.here.join("db");
        let rows = "with recursive n(i) as (select 1 union all select i + 1 from n where i < 300)";
        let fill = format!("create table t(x); {rows} insert into t select zeroblob(3000) from n");
        sql(&database, &format!("pragma journal_mode={mode}; {fill}"));
        let mut old = Command::new("sqlite3");
        let old = old.arg(&database).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut old = old.spawn().unwrap();
        // A small cache makes it sync its journal and write pages before it commits.
        let update = "pragma cache_size=5; begin; update t set x = randomblob(3000); select 1;";
        lose(&farm, || {
            writeln!(old.stdin.as_mut().unwrap(), "{update}").unwrap();
            BufReader::new(old.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        });
        old.kill().and_then(|()| old.wait()).unwrap();
        assert!(fs::metadata(farm.there.join(journal)).unwrap().len() > 0);
        let insert = "insert into t values (zeroblob(3000))";
        sql(&mount_of(&farm).join("db"), insert);
        let check = "pragma integrity_check; select count(*) from t where x = zeroblob(3000)";
        assert_eq!(sql(&database, check), "ok\n301\n");
        assert_eq!(sql(&farm.there.join("db"), check), "ok\n301\n");
    }
}

/// A cluster on the disk, and the roots of its two mounts.
fn on(disk: &Disk) -> (Cluster, PathBuf, PathBuf) {
    let cluster = Cluster::builder().option("--store", disk.path().to_str().unwrap()).start();
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    (cluster, here, there)
}

/// Takes the store's room with a file of somebody else's.
fn fill(disk: &Disk, mount: &Path) -> File {
    let ballast = read_write(&disk.path().join("ballast"));
    let room = rustix::fs::statvfs(mount).map(|it| it.f_bavail * it.f_frsize).unwrap();
    rustix::fs::fallocate(&ballast, FallocateFlags::empty(), 0, room + (1 << 20)).unwrap();
    ballast
}

#[track_caller]
fn assert_no_space<T, E: Into<std::io::Error>>(result: Result<T, E>) {
    assert_eq!(result.map(drop).map_err(|it| it.into().raw_os_error()), Err(Some(libc::ENOSPC)));
}

/// A mount keeps 256 MiB. The program syncs as it goes, so that its stores reach the mount.
#[test]
fn a_mapping_that_outgrows_what_a_mount_can_keep_is_told_and_nothing_hangs() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let (_cluster, here, _) = on(&disk);
    let file = read_write(&here.join("cache"));
    file.set_len(400 << 20).unwrap();
    let _ballast = fill(&disk, &here);
    let script = r#"
import contextlib, mmap, os, sys
mapping, step = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), 8 << 20
for at in range(0, len(mapping), step):
    mapping[at:at + step] = b"M" * step
    print(at, flush=True)
    with contextlib.suppress(OSError): mapping.flush()
"#;
    let ran =
        Command::new("python3").args(["-c", script]).arg(here.join("cache")).output().unwrap();
    assert_eq!(ran.status.signal(), Some(libc::SIGBUS));
    let last: u64 = String::from_utf8(ran.stdout).unwrap().lines().last().unwrap().parse().unwrap();
    assert!(last >= 200 << 20, "only {last} bytes were kept");

    file.set_len(last + 1).unwrap();
    drop(file);
    let mut kept = [0];
    File::open(here.join("cache")).unwrap().read_exact_at(&mut kept, last).unwrap();
    assert_eq!(kept, *b"M");
    fs::remove_file(here.join("cache")).unwrap();
}

#[test]
fn a_full_store_loses_nothing_and_another_mount_can_remove_and_truncate_what_is_kept() {
    fill_the_store_and_make_room(syncfs);
}

/// Linux 6.1 and 6.12 can fail that `syncfs` for an earlier sync of their own, but no second one.
#[test]
fn a_full_store_fails_one_syncfs_at_most_once_it_has_room_again() {
    fill_the_store_and_make_room(|mount| {
        syncfs(mount).or_else(|error| {
            assert_no_space(Err::<(), _>(error));
            syncfs(mount)
        })
    });
}

fn fill_the_store_and_make_room(sync: impl Fn(&Path) -> std::io::Result<()>) {
    let (_turn, disk) = (turn(), Disk::new(96));
    let (cluster, here, there) = on(&disk);
    let names = ["kept", "cut", "removed"];
    let files = names.map(|name| read_write(&here.join(name)));
    put(&here.join("mapped"), b'0');
    let mapping = Mapping::of(&read_write(&here.join("mapped")));
    let ballast = fill(&disk, &here);
    let frame = vec![b'A'; 512 << 10];
    files.iter().for_each(|file| file.write_all_at(&frame, 0).unwrap());
    files.into_iter().for_each(|file| assert_no_space(file.sync_all()));
    eventually("small writes are refused too", || {
        fs::create_dir(there.join(fastrand::u64(..).to_string())).is_err()
    });
    (0..SIZE).for_each(|at| mapping.store(at, b'M'));
    assert_no_space(mapping.sync());

    for name in names {
        assert!(fs::read(here.join(name)).unwrap() == frame);
        assert_no_space(fs::read(there.join(name)));
    }
    File::create(there.join("cut")).unwrap();
    fs::remove_file(there.join("removed")).unwrap();
    eventually("both are discarded", || {
        losses((&cluster, &here), "", &["--acknowledge"]) == ["kept kept", "kept mapped"]
    });

    ballast.set_len(0).unwrap();
    eventually("it is stored", || fs::read(there.join("kept")).is_ok_and(|it| it == frame));
    // A block needs only the store, but a server looks at the free room just now and then.
    eventually("small writes are taken too", || fs::create_dir(there.join("room")).is_ok());
    sync(&here).unwrap();
    assert_holds(&there.join("mapped"), b'M');
    assert_eq!(fs::read(there.join("cut")).unwrap(), b"");
}

#[test]
fn no_program_takes_a_file_with_kept_writes_for_shorter_than_it_is() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let (cluster, here, there) = on(&disk);
    put(&here.join("log"), b'0');
    let reader = File::open(there.join("log")).unwrap();
    let sink = File::create("/dev/null").unwrap();
    let send_the_rest = || rustix::fs::sendfile(&sink, &reader, Some(&mut (SIZE as u64)), SIZE);
    assert_eq!(send_the_rest(), Ok(0));
    // Writes are kept only if their mount knows of no reader, and one that is keeping any buffers no more.
    // A new process closes its copy of the reader, which takes an answer, so this one starts now.
    let mut evict = Command::new("sh");
    evict.args(["-c", "echo; read go; exec \"$0\" evict mount-1"]).arg(baton_testing::binary());
    let mut evict = evict
        .env("BATON_CLUSTER", cluster.dir())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    BufReader::new(evict.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    cluster.pause("mount-1");
    drop(evict.stdin.take());
    assert!(evict.wait().unwrap().success());
    std::thread::sleep(std::time::Duration::from_secs(3));
    let files = ["frame", "log"].map(|name| read_write(&here.join(name)));
    files[1].write_all_at(b"0", 0).unwrap();
    fill(&disk, &here);
    files.iter().for_each(|file| file.write_all_at(&vec![b'A'; 512 << 10], SIZE as u64).unwrap());
    files.iter().for_each(|file| assert_no_space(file.sync_all()));
    cluster.resume("mount-1");

    eventually("the reader's kernel is told", || send_the_rest().is_err());
    // Each lookup gives the kernel a size again.
    assert_no_space(fs::metadata(there.join("log")));
    assert!(send_the_rest().is_err());
    let mut tar = Command::new("tar");
    assert!(!tar.arg("c").arg(there.join("frame")).output().unwrap().status.success());

    // The writes are lost, and no size that anybody was shown goes back.
    cluster.kill("mount-0");
    eventually("the file ends where it did", || send_the_rest() == Ok(0));
    assert_eq!(reader.metadata().unwrap().len(), SIZE as u64);
}

#[test]
fn rm_removes_a_file_with_kept_writes_and_no_program_of_its_name_is_shown_a_size() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let (cluster, here, there) = on(&disk);
    let file = read_write(&here.join("frame"));
    fill(&disk, &here);
    file.write_all_at(&vec![b'A'; 512 << 10], 0).unwrap();
    assert_no_space(file.sync_all());

    let namesake = cluster.dir().join("rm");
    std::os::unix::fs::symlink("/usr/bin/stat", &namesake).unwrap();
    assert!(!Command::new(namesake).arg(there.join("frame")).status().unwrap().success());
    let removed = Command::new("rm").arg(there.join("frame")).stdin(Stdio::null()).status();
    assert!(removed.unwrap().success() && !here.join("frame").exists());
}

#[test]
fn another_mount_is_shown_no_size_but_can_remove_what_is_kept() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let builder = Cluster::builder();
    let cluster = builder.option("--store", disk.path().to_str().unwrap()).start();
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    let file = read_write(&here.join("frame"));
    fill(&disk, &here);
    file.write_all_at(&vec![b'A'; 512 << 10], 0).unwrap();
    assert_no_space(file.sync_all());

    assert_no_space(fs::metadata(there.join("frame")));
    fs::remove_file(there.join("frame")).unwrap();
    drop(file);
    eventually("its writes are discarded", || syncfs(&here).is_ok());
}

/// A write that has failed may be in a record that the store takes later.
#[test]
fn a_truncate_that_would_change_nothing_fails_too_while_the_log_is_refused() {
    let (_turn, disk) = (turn(), Disk::new(96));
    // Keepers would take the lock's record.
    let builder = Cluster::builder().mounts(1).keepers(0);
    let cluster = builder.option("--store", disk.path().to_str().unwrap()).start();
    let file = read_write(&cluster.mount(0).join("frame"));
    file.sync_all().unwrap();
    let chattr = |flag| Command::new("chattr").arg(flag).arg(disk.path().join("log/0")).status();
    let other = read_write(&cluster.mount(0).join("lock"));
    assert!(chattr("+i").unwrap().success());
    // Unlike a change of names, a lock fails even if the server has accepted it.
    assert_eio(other.lock());
    assert_eio(file.set_len(0));
    assert!(chattr("-i").unwrap().success());
}

#[test]
fn fsck_does_not_take_a_file_with_kept_writes_for_one_without_a_name() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let (cluster, here, _) = on(&disk);
    put(&here.join("frame"), b'0');
    let mut grep = Command::new("grep");
    grep.args(["-rq", "frame"]).arg(disk.path().join("dir"));
    eventually("its inode is in a page", || grep.output().unwrap().status.success());
    let file = read_write(&here.join("frame"));
    fill(&disk, &here);
    file.write_all_at(&vec![b'A'; 512 << 10], 0).unwrap();
    assert_no_space(file.sync_all());

    let report = cluster.command(&["fsck", "--json"]).output().unwrap().stdout;
    let report = String::from_utf8(report).unwrap();
    assert!(report.contains("unreadable") && !report.contains("nameless"), "{report}");
}

#[test]
fn an_unmount_names_a_file_whose_directory_cannot_be_listed() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let cluster =
        Cluster::builder().mounts(1).option("--store", disk.path().to_str().unwrap()).start();
    let shot = cluster.mount(0).join("shot");
    fs::create_dir(&shot).unwrap();
    cluster.move_to("/shot", "server-1");
    let file = read_write(&shot.join("frame"));
    file.write_all_at(b"stored", 0).and(file.sync_all()).unwrap();
    let logs = [0, 1, 2].map(|shard| disk.path().join(format!("log/{shard}")));
    let chattr =
        |flag| assert!(Command::new("chattr").arg(flag).args(&logs).status().unwrap().success());
    fill(&disk, &cluster.mount(0));
    file.write_all_at(&vec![b'A'; 512 << 10], 0).unwrap();
    chattr("+i");
    drop(file);
    // No other server can take its shard over.
    cluster.kill("server-1");
    cluster.terminate("mount-0");
    chattr("-i");
    let log = cluster.log("mount-0");
    assert!(log.contains("/shot/frame were not stored"), "{log}");
}

#[test]
fn an_unmount_names_what_it_could_not_store() {
    let (_turn, disk) = (turn(), Disk::new(96));
    let (cluster, here, there) = on(&disk);
    let file = read_write(&here.join("frame"));
    fill(&disk, &here);
    file.write_all_at(&vec![b'A'; 512 << 10], 0).unwrap();
    drop(file);
    cluster.terminate("mount-0");
    let log = cluster.log("mount-0");
    assert!(
        log.contains("/frame were not stored") && log.contains("baton: some writes were lost"),
        "{log}"
    );
    assert_eq!(fs::read(there.join("frame")).unwrap(), b"");
}
