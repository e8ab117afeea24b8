//! `flock` and `fcntl` locks across mounts.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use baton_testing::{Builder, Cluster, eventually};
use rustix::fs::{FlockOperation::*, fcntl_lock, flock};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Farm, in_parallel, read_write, text};

#[test]
fn locks_outlast_a_move_and_a_takeover_and_end_with_close() {
    let farm = Farm::start();
    let [ours, theirs] = farm.both("lock").map(|path| read_write(&path));
    flock(&ours, LockExclusive).unwrap();
    // The two kinds never meet.
    fcntl_lock(&theirs, NonBlockingLockShared).unwrap();

    farm.move_and_kill_the_owner();
    assert_eq!(flock(&theirs, NonBlockingLockShared), Err(Errno::AGAIN));
    assert_eq!(fcntl_lock(&ours, NonBlockingLockExclusive), Err(Errno::AGAIN));
    fcntl_lock(&ours, NonBlockingLockShared).unwrap();

    // Closing any other descriptor costs a process its fcntl locks.
    drop(read_write(&farm.there.join("lock")));
    fcntl_lock(&ours, NonBlockingLockExclusive).unwrap();
    drop(ours);
    fcntl_lock(&theirs, NonBlockingLockExclusive).unwrap();
    flock(&theirs, LockExclusive).unwrap();
}

#[test]
fn a_shared_flock_that_cannot_become_exclusive_is_given_up() {
    let farm = Farm::start();
    let [ours, theirs] = farm.both("lock").map(|path| read_write(&path));
    [&ours, &theirs].into_iter().for_each(|file| flock(file, LockShared).unwrap());
    assert_eq!(flock(&ours, NonBlockingLockExclusive), Err(Errno::AGAIN));
    flock(&theirs, NonBlockingLockExclusive).unwrap();

    // A lock of `fcntl` stays.
    [&ours, &theirs].into_iter().for_each(|file| fcntl_lock(file, LockShared).unwrap());
    for file in [&ours, &theirs] {
        assert_eq!(fcntl_lock(file, NonBlockingLockExclusive), Err(Errno::AGAIN));
    }
}

#[test]
fn byte_ranges_conflict_only_where_they_overlap() {
    let said = Farm::start().bash(
        r#"python3 - <<END
import fcntl, struct
ours, theirs = open("$HERE/f", "w+"), open("$THERE/f", "w+")
fcntl.lockf(ours, fcntl.LOCK_EX, 100, 0)
fcntl.lockf(ours, fcntl.LOCK_UN, 10, 40)
fcntl.lockf(theirs, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 40)
asked = struct.pack("hhqqi", fcntl.F_RDLCK, 0, 45, 0, 0)
print(struct.unpack("hhqqi", fcntl.fcntl(theirs, fcntl.F_GETLK, asked))[2:4])
END"#,
    );
    assert_eq!(said, "(50, 50)\n");
}

#[test]
fn a_counter_under_a_lock_misses_no_step() {
    let farm = Farm::start();
    fs::write(farm.here.join("counter"), "0").unwrap();
    farm.moving_and_failing(|| {
        in_parallel(4, |worker| {
            let path = &farm.both("counter")[worker % 2];
            for _ in 0..50 {
                let file = read_write(path);
                flock(&file, LockExclusive).unwrap();
                fs::write(path, (text(&file).parse::<u32>().unwrap() + 1).to_string()).unwrap();
            }
        })
    });
    assert_eq!(fs::read_to_string(farm.there.join("counter")).unwrap(), "200");
}

#[test]
fn waiters_get_a_lock_in_the_order_in_which_they_came() {
    let farm = Farm::start();
    let first = read_write(&farm.here.join("lock"));
    flock(&first, LockExclusive).unwrap();
    let order = std::sync::Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for number in 0..6 {
            let (file, order) = (read_write(&farm.both("lock")[number % 2]), &order);
            scope.spawn(move || {
                flock(&file, LockExclusive).unwrap();
                order.lock().unwrap().push(number);
            });
            std::thread::sleep(Duration::from_millis(400));
        }
        flock(&first, Unlock).unwrap();
    });
    assert_eq!(order.into_inner().unwrap(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_signal_ends_the_wait_for_a_lock_and_leaves_nothing_behind() {
    let farm = Farm::start();
    let ours = read_write(&farm.here.join("lock"));
    flock(&ours, LockExclusive).unwrap();
    // `flock -w` relies on its timer's signal.
    farm.bash("flock -w 0.2 -E 7 $THERE/lock true || test $? = 7");
    flock(&ours, Unlock).unwrap();
    flock(&ours, NonBlockingLockExclusive).unwrap();
}

#[test]
fn a_lock_that_was_awaited_while_another_descriptor_closed_still_ends_with_close() {
    let farm = Farm::start();
    let [ours, theirs] = farm.both("lock").map(|path| read_write(&path));
    let open_again = || read_write(&farm.here.join("lock"));
    let waiting = open_again();
    fcntl_lock(&theirs, LockExclusive).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| fcntl_lock(&waiting, LockExclusive).unwrap());
        std::thread::sleep(Duration::from_millis(300));
        drop(open_again());
        fcntl_lock(&theirs, Unlock).unwrap();
    });
    drop(waiting);
    fcntl_lock(&theirs, NonBlockingLockExclusive).unwrap();
    drop(ours);
}

#[test]
fn the_locks_of_a_dead_mount_end_with_its_write_lease() {
    let leases = Cluster::builder().leases(Duration::from_secs(1), Duration::from_secs(4));
    let farm = Farm::on(leases.start());
    let [ours, theirs] = farm.both("lock").map(|path| read_write(&path));
    flock(&ours, LockExclusive).unwrap();
    assert_eq!(flock(&theirs, NonBlockingLockExclusive), Err(Errno::AGAIN));
    farm.cluster.kill("mount-0");
    flock(&theirs, LockExclusive).unwrap();
}

#[test]
fn a_process_that_waits_on_a_frozen_cluster_can_be_killed() {
    let farm = Farm::on(Cluster::builder().servers(1).start());
    farm.cluster.pause("server-0");
    let mut waiter = Command::new("mkdir").arg(farm.here.join("late")).spawn().unwrap();
    let waits_in = format!("/proc/{}/wchan", waiter.id());
    eventually("mkdir waits", || fs::read_to_string(&waits_in).unwrap() == "request_wait_answer");
    waiter.kill().unwrap();
    eventually("mkdir is gone", || waiter.try_wait().unwrap().is_some());

    farm.cluster.resume("server-0");
    File::create(farm.here.join("afterwards")).unwrap();
    eventually("the mounts agree", || {
        let [here, there] = farm.both("late").map(|path| path.exists());
        here == there
    });
}

/// A process that has run `before` in Python, and will run `after` once `go` is called.
struct Waiter(Child);

impl Waiter {
    fn start(farm: &Farm, before: &str, after: &str) -> Waiter {
        let script = format!(
            "import fcntl, os, signal\nhere = {:?}\n{before}\nprint(flush=True)\ninput()\n{after}",
            farm.here
        );
        let mut python = Command::new("python3");
        let python = python.args(["-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = python.spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        Waiter(child)
    }

    fn go(&mut self) {
        writeln!(self.0.stdin.as_mut().unwrap()).unwrap();
        let waits_in = format!("/proc/{}/wchan", self.0.id());
        eventually("it waits", || fs::read_to_string(&waits_in).unwrap() == "request_wait_answer");
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn has_ended(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let _ = self.0.kill();
    }
}

const HANDLER: &str = "signal.signal(signal.SIGUSR1, lambda *_: None)";

/// The second signal sends no second interrupt.
#[test]
fn a_process_can_be_killed_after_a_handled_signal() {
    let farm = Farm::on(Cluster::builder().servers(1).start());
    let mut waiter = Waiter::start(&farm, HANDLER, "os.mkdir(here + '/late')");
    farm.cluster.pause("server-0");
    waiter.go();
    waiter.signal(Signal::USR1);
    std::thread::sleep(Duration::from_secs(1));
    assert!(!waiter.has_ended(), "a handled signal has ended a call within its bound");
    waiter.signal(Signal::KILL);
    eventually("it is gone", || waiter.has_ended());
    farm.cluster.resume("server-0");
}

/// So many interrupts also overtake their requests, and come after their answers.
#[test]
fn a_storm_of_handled_signals_fails_no_call_and_repeats_none() {
    // With this read lease, no call passes its bound just because the machine is busy.
    let leases = |it: Builder| it.leases(Duration::from_secs(10), Duration::from_secs(100));
    let said = Farm::on(leases(Cluster::builder()).start()).bash(
        r#"for worker in 1 2 3 4; do python3 - <<END & done; wait; wc -c < $THERE/log
import os, signal
log = os.open("$HERE/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)
for _ in range(100):
    os.mkdir("$HERE/$worker"), os.stat("$HERE/$worker"), os.rmdir("$HERE/$worker")
    os.write(log, b"x")
signal.setitimer(signal.ITIMER_REAL, 0)
END"#,
    );
    assert_eq!(said, "400\n");
}

#[test]
fn a_killed_process_does_not_end_while_its_locks_may_still_be_held() {
    let farm = Farm::on(Cluster::builder().servers(1).start());
    let lock = "f = open(here + '/lock', 'w')\nfcntl.lockf(f, fcntl.LOCK_EX)";
    let mut holder = Waiter::start(&farm, lock, "");
    farm.cluster.pause("server-0");
    holder.signal(Signal::KILL);
    std::thread::sleep(Duration::from_secs(5));
    assert!(!holder.has_ended());
    // It does not outlast the write lease by much, though.
    eventually("it is gone", || holder.has_ended());
    farm.cluster.resume("server-0");
    fcntl_lock(read_write(&farm.there.join("lock")), LockExclusive).unwrap();
}

#[test]
fn the_lowest_conflict_is_reported() {
    let said = Farm::start().bash(
        r#"python3 - <<END
import fcntl, struct
ours, theirs = open("$HERE/f", "w+"), open("$THERE/f", "w+")
for start in (50, 10, 30): fcntl.lockf(ours, fcntl.LOCK_EX, 5, start)
asked = struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0)
print(struct.unpack("hhqqi", fcntl.fcntl(theirs, fcntl.F_GETLK, asked))[2])
END"#,
    );
    assert_eq!(said, "10\n");
}

/// The parent keeps the file open, so the kernel sends no release.
#[test]
fn a_lock_through_a_read_only_descriptor_ends_with_its_process_unless_the_description_owns_it() {
    locks_end_with_their_processes(Farm::start());
}

fn locks_end_with_their_processes(farm: Farm) {
    let said = farm.bash(
        r#"python3 - <<END
import fcntl, os, struct
def attempt(name, command, mount, waits=False):
    open("$HERE/" + name, "a").close()
    shared, rival = os.open("$HERE/" + name, os.O_RDONLY), os.open(mount + "/" + name, os.O_RDWR)
    if not os.fork():
        fcntl.fcntl(shared, command, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0))
        os._exit(0)
    os.wait()
    try: fcntl.lockf(rival, fcntl.LOCK_EX | (0 if waits else fcntl.LOCK_NB)); print("free")
    except OSError: print("held")
    os.close(rival)
attempt("a", fcntl.F_SETLK, "$THERE")
attempt("a", fcntl.F_SETLK, "$THERE")
attempt("b", fcntl.F_SETLK, "$HERE")
attempt("c", fcntl.F_SETLK, "$THERE", waits=True)
attempt("d", fcntl.F_OFD_SETLK, "$THERE")
END"#,
    );
    assert_eq!(said, "free\nfree\nfree\nfree\nheld\n");
}
