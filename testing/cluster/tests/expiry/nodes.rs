//! Files that are opened after an expiry, beside descriptors and mappings from before it.

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::process::{Command, ExitStatus, Stdio};

use baton_testing::eventually;
use rustix::fs::FlockOperation::{NonBlockingLockExclusive, NonBlockingLockShared};
use rustix::fs::{AtFlags, CWD, fcntl_lock};
use rustix::io::Errno;

use crate::{Farm, Frozen, Mapping, SIZE, assert_eio, assert_holds, farm, lock, put, read_write};

/// Returns once the first mount has expired, and knows it.
fn expire(farm: &Farm) {
    let held = lock(&farm.here);
    let frozen = Frozen::new(farm);
    drop((lock(&farm.there), frozen));
    assert_eio(held.write_at(b"late", 0));
}

/// Runs a program that prints a line for its `first` input, and gets its `last` after an expiry.
fn told_after_an_expiry(
    farm: &Farm,
    program: &mut Command,
    first: &str,
    meanwhile: impl FnOnce(),
    last: &str,
) -> ExitStatus {
    let mut child = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    input.write_all(first.as_bytes()).unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    expire(farm);
    meanwhile();
    input.write_all(last.as_bytes()).unwrap();
    drop(input);
    child.wait().unwrap()
}

fn byte_at(file: &File, at: usize) -> u8 {
    let mut byte = [0];
    file.read_exact_at(&mut byte, at as u64).unwrap();
    byte[0]
}

#[test]
fn a_sync_through_a_new_descriptor_reports_a_store_into_an_old_mapping() {
    let farm = farm();
    let path = farm.here.join("f");
    put(&path, b'0');
    let old = Mapping::of(&read_write(&path));
    expire(&farm);
    let new = File::open(&path).unwrap();
    new.sync_all().unwrap();
    old.store(0, b'A');
    assert_eio(new.sync_all());
}

#[test]
fn old_descriptors_and_mappings_hinder_no_new_ones_and_change_nothing() {
    let farm = farm();
    let [here, there] = [&farm.here, &farm.there].map(|work| work.join("f"));
    put(&there, b'0');
    let mut old = Vec::new();
    for _ in 0..2 {
        let file = read_write(&here);
        old.push((Mapping::of(&file), file));
        expire(&farm);
    }

    let new = read_write(&here);
    let [first, second] = [&new, &read_write(&here)].map(Mapping::of);
    first.store(0, b'N');
    assert_eq!(second.try_load(0), Some(b'N'));
    first.sync().unwrap();
    assert_eq!(fs::read(&there).unwrap()[..2], *b"N0");
    new.set_permissions(Permissions::from_mode(0o640)).unwrap();
    fcntl_lock(&new, NonBlockingLockExclusive).unwrap();

    for (_, file) in &old {
        let seen = file.metadata().unwrap();
        assert_eq!((seen.ino(), seen.mode() & 0o777), (new.metadata().unwrap().ino(), 0o640));
        assert_eio(file.set_permissions(Permissions::from_mode(0o600)));
        assert_eio(fcntl_lock(file, NonBlockingLockShared));
        let by_descriptor = format!("/proc/self/fd/{}", file.as_raw_fd());
        assert_eio(File::create(&by_descriptor));
        let link = farm.here.join("link");
        assert_eio(rustix::fs::linkat(CWD, by_descriptor, CWD, link, AtFlags::SYMLINK_FOLLOW));
    }
    old[0].0.store(1, b'O');
    assert_eio(old[0].0.sync());
    // The file now lacks that store, so only new descriptors get its pages, and only while it is in use.
    assert_eq!(old[1].0.try_load(1), None);
    assert_eq!((first.try_load(0), first.try_load(1)), (Some(b'N'), Some(b'0')));
    assert_eq!(fs::read(&there).unwrap()[..2], *b"N0");

    // Closing any descriptor of a file ends the process's locks on it, also if that one is old.
    let rival = read_write(&there);
    assert_eq!(fcntl_lock(&rival, NonBlockingLockShared), Err(Errno::AGAIN));
    drop(old);
    fcntl_lock(&rival, NonBlockingLockShared).unwrap();
    assert_eq!(Mapping::of(&read_write(&here)).try_load(1), Some(b'0'));
    drop((first, second, new));
    eventually("a copy is refused", || Mapping::of(&read_write(&here)).try_load(1).is_none());
}

#[test]
fn an_old_reader_sees_what_is_written_afterwards_here_and_elsewhere() {
    let farm = farm();
    let [here, there] = [&farm.here, &farm.there].map(|work| work.join("f"));
    put(&there, b'0');
    let (reader, mapping) = (File::open(&here).unwrap(), Mapping::of(&read_write(&here)));
    expire(&farm);

    let writers = [read_write(&here), read_write(&there)];
    for round in 1..=20 {
        let (writer, end) = (&writers[round / 5 % 2], SIZE * round);
        writer.write_all_at(&[round as u8], 0).unwrap();
        assert_eq!(byte_at(&reader, 0), round as u8);
        writer.write_all_at(&[round as u8], end as u64).unwrap();
        writer.sync_all().unwrap();
        // `sendfile` and the mapping ask us nothing first.
        let (_from, to) = std::io::pipe().unwrap();
        assert_eq!(rustix::fs::sendfile(&to, &reader, Some(&mut (end as u64)), 9), Ok(1));
        assert_eq!((mapping.try_load(0), byte_at(&reader, end)), (Some(round as u8), round as u8));
    }
    writers[0].set_len(1).unwrap();
    assert_eq!(reader.read_at(&mut [0; SIZE], 0).unwrap(), 1);
    let reopened = format!("/proc/self/fd/{}", reader.as_raw_fd());
    assert_eq!(fs::read(reopened).unwrap_err().raw_os_error(), Some(libc::ESTALE));
    assert_eq!(fs::read(&here).unwrap(), [20]);
}

#[test]
fn a_file_handle_of_either_node_outlives_the_kernels_cache_and_makes_the_other_stale() {
    const SCRIPT: &str = r#"
import ctypes, errno, os, subprocess, sys, time
libc, mount, path = ctypes.CDLL(None, use_errno=True), sys.argv[1], sys.argv[1] + "/work/f"
def handle():
    made = ctypes.create_string_buffer((128).to_bytes(4, sys.byteorder), 136)
    assert libc.name_to_handle_at(-100, path.encode(), made, ctypes.byref(ctypes.c_int()), 0) == 0
    return made
old, handles = os.open(path, os.O_RDONLY), [handle()]
print(flush=True), input()
handles.append(handle())
assert handles[0].raw != handles[1].raw
os.close(old)
reopen = lambda it: libc.open_by_handle_at(os.open(mount, os.O_RDONLY), it, os.O_RDWR)
for byte, (one, other) in [(b"1", handles), (b"2", handles[::-1])]:
    # The kernel forgets both nodes once it has released their files.
    deadline = time.time() + 60
    while subprocess.check_call(["mount", "-i", "-o", "remount", mount]) or (file := reopen(one)) < 0:
        assert time.time() < deadline
    assert reopen(other) < 0 and ctypes.get_errno() == errno.ESTALE
    os.pwrite(file, byte, 0)
    with open(path, "rb") as by_name:
        assert by_name.read(1) == byte
    os.close(file)
"#;
    let farm = farm();
    put(&farm.there.join("f"), b'0');
    let mut python = Command::new("python3");
    let python = python.args(["-c", SCRIPT]).arg(farm.cluster.mount(0));
    assert!(told_after_an_expiry(&farm, python, "", || {}, "\n").success());
}

#[test]
fn a_mapping_whose_stores_are_lost_is_told_and_never_shown_older_bytes() {
    let farm = farm();
    let [here, there] = [&farm.here, &farm.there].map(|work| work.join("f"));
    put(&there, b'0');
    let (reader, mapping) = (File::open(&here).unwrap(), Mapping::of(&read_write(&here)));
    let held = lock(&farm.here);
    mapping.store(0, b'A');
    let frozen = Frozen::new(&farm);
    mapping.store(0, b'B');
    drop((lock(&farm.there), frozen));
    assert_eio(held.write_at(b"late", 0));
    drop(held);

    put(&there, b'C');
    eventually("the mapping has lost its page", || {
        // This reader shares the mapping's pages, and must not bring the file's bytes into them.
        let _ = reader.read_at(&mut [0], 0);
        mapping.try_load(0).inspect(|byte| assert_eq!(*byte, b'B')).is_none()
    });
    assert_holds(&here, b'C');
    drop(mapping);
    eventually("the reader reads again", || reader.read_at(&mut [0], 0).is_ok());
    assert_eq!(byte_at(&reader, 0), b'C');
}

#[test]
fn a_database_with_a_shared_index_takes_new_commits_and_none_from_an_old_process() {
    let farm = farm();
    let sql = |work: &std::path::Path, statements: &[&str]| {
        let mut sqlite = Command::new("sqlite3");
        let output = sqlite.args(["-cmd", ".timeout 30000"]).arg(work.join("db")).args(statements);
        let output = output.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    sql(&farm.here, &["pragma journal_mode=wal; create table t(x); create index i on t(x)"]);
    // Short-lived processes come and go while another is in the middle of its transactions.
    let insert = "insert into t values ('new')";
    let slow = ["begin immediate", insert, ".shell sleep 0.03", "commit", ".shell sleep 0.01"];
    let quick = || (0..50).for_each(|_| drop(sql(&farm.here, &[insert])));
    let new_programs = || {
        // They could be the old process's daemons.
        for locked in ["db", "db-shm"].map(|name| farm.here.join(name)) {
            farm.cluster.baton(&["losses", locked.to_str().unwrap(), "--acknowledge"]);
        }
        std::thread::scope(|scope| {
            (0..2).for_each(|_| drop(scope.spawn(quick)));
            sql(&farm.here, &slow.repeat(50));
        })
    };
    // Once the file holds a valid index, SQLite would not notice if its mapping went back to that.
    let index = farm.here.join("db-shm");
    let old = told_after_an_expiry(
        &farm,
        Command::new("sqlite3").arg(farm.here.join("db")),
        &format!("select x from t;\n.shell sync {index:?}\nselect 'ready';\n"),
        new_programs,
        "insert into t values ('old');\n",
    );
    assert!(!old.success(), "the old process was not told");
    let verdict =
        sql(&farm.there, &["pragma integrity_check; select x, count(*) from t group by x"]);
    assert_eq!(verdict, "ok\nnew|150\n");
}
