//! Processes that have lost a lock, and processes that have been killed.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use baton_testing::Cluster;
use rustix::fs::{FlockOperation, flock};

use crate::{Frozen, assert_eio, assert_holds, farm, lock, put, read_write, turn};

#[test]
fn a_process_that_has_lost_its_lock_changes_nothing_until_it_has_let_go_or_locked_anew() {
    let farm = farm();
    let [here, there] = [&farm.here, &farm.there].map(|work| work.join("queue"));
    for way in 0..3 {
        let held = lock(&farm.here);
        put(&there, b'B');
        farm.cluster.baton(&["evict", "mount-0"]);
        assert_eio(held.set_len(1));

        assert_eio(File::create(&here));
        assert_eio(fs::remove_file(&here));
        assert_eio(fs::rename(&here, here.with_extension("old")));
        assert_eio(fs::create_dir(here.with_extension("new")));
        let job = farm.here.join("locks/job");
        assert_eio(File::options().read(true).write(true).open(&job));
        let unmappable = File::options().write(true).open(&job).unwrap();
        assert_eio(unmappable.write_at(b"A", 0));
        assert_holds(&here, b'B');

        let _kept = match way {
            0 => {
                let _ = flock(&held, FlockOperation::Unlock);
                vec![held]
            }
            1 => {
                drop(held);
                Vec::new()
            }
            _ => {
                flock(&unmappable, FlockOperation::LockExclusive).unwrap();
                vec![held, unmappable]
            }
        };
        put(&here, b'C');
    }
}

#[test]
fn a_shell_whose_lock_is_lost_changes_nothing_nor_does_anybody_else_until_it_lets_go() {
    let farm = farm();
    put(&farm.there.join("queue"), b'B');
    // `flock` ends at once. The first child has the descriptor, and the second has only been started
    // under the lock.
    let script = "exec 9> locks/job; flock 9; echo; read _; sh -c 'echo A > queue' || echo refused
                  exec 9>&-; exec 9> locks/job; flock 9; sh -c 'echo; read _; rm queue || echo refused' 9>&-
                  exec 9>&-; echo on > new && echo done";
    let mut shell = Command::new("bash");
    let shell = shell.current_dir(&farm.here).args(["-c", script]).stderr(Stdio::null());
    let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap);
    for _ in 0..2 {
        assert_eq!(said.next().unwrap(), "");
        let idle = read_write(&farm.here.join("idle"));
        farm.cluster.baton(&["evict", "mount-0"]);
        assert_eio(idle.set_len(1));
        assert_eio(File::create(farm.here.join("bystander")));
        writeln!(shell.stdin.as_mut().unwrap()).unwrap();
        assert_eq!(said.next().unwrap(), "refused");
    }
    assert_eq!(said.next().unwrap(), "done");
    shell.wait().unwrap();
    put(&farm.here.join("bystander"), b'C');
    assert_holds(&farm.there.join("queue"), b'B');
}

/// The truncate has reached its shard, and the write is waiting in the mount.
#[test]
fn a_change_that_waits_for_a_frozen_writer_is_not_made_once_its_caller_has_been_killed() {
    let (_turn, lease) = (turn(), Duration::from_secs(2));
    // The write lease outlasts the test.
    let cluster = Cluster::builder().leases(lease, 300 * lease).start();
    let (frozen, here) = (cluster.mount(0), cluster.mount(1));
    let calls =
        [("cut", "os.truncate(path, 1)"), ("written", "os.pwrite(os.open(path, 1), b'A', 9)")];
    let mut callers = calls.map(|(name, call)| {
        let script = format!("import os, sys\npath = sys.argv[1]\ninput()\n{call}");
        let mut python = Command::new("python3");
        python.args(["-c", &script]).arg(here.join(name)).stdin(Stdio::piped()).spawn().unwrap()
    });
    let files = calls.map(|(name, _)| read_write(&frozen.join(name)));
    files.iter().for_each(|file| file.write_all_at(&[b'B'; crate::SIZE], 0).unwrap());
    cluster.pause("mount-0");
    callers.iter_mut().for_each(|it| writeln!(it.stdin.as_mut().unwrap()).unwrap());
    std::thread::sleep(3 * lease);
    let have_waited =
        callers.each_mut().map(|it| it.try_wait().unwrap().is_none() & it.kill().is_ok());
    callers.iter_mut().for_each(|it| _ = it.wait());
    std::thread::sleep(lease);
    cluster.resume("mount-0");
    assert_eq!(have_waited, [true; 2]);

    files.iter().for_each(|file| file.sync_all().unwrap());
    std::thread::sleep(2 * lease);
    calls.iter().for_each(|(name, _)| assert_holds(&here.join(name), b'B'));
}

#[test]
fn a_file_that_was_only_created_is_no_claim_and_its_first_write_after_a_pause_is_kept() {
    let farm = farm();
    let empty = read_write(&farm.here.join("empty"));
    empty.sync_all().unwrap();
    let frozen = Frozen::new(&farm);
    // This waits until the creator's hold has ended.
    put(&farm.there.join("empty"), b'B');
    std::thread::scope(|scope| {
        let write = scope.spawn(|| empty.write_all_at(&[b'A'; crate::SIZE], 0));
        std::thread::sleep(Duration::from_millis(200));
        drop(frozen);
        write.join().unwrap().unwrap();
    });
    empty.sync_all().unwrap();
    assert_holds(&farm.there.join("empty"), b'A');
}
