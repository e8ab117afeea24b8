"""Callers that are signalled or killed during a call."""
import ctypes, errno, fcntl, mmap, os, random, resource, signal, struct, subprocess, time
from harness import BATON, background, case, child, error_of, get, libc, put, run
from helpers.constants import IN_MEMORY
from helpers.locks import another_writer
from helpers.processes import ends, has_ended, is_stopped, pauser, wait_until

PROMISE = "N94"


@case("--servers", "1", bug="K38", promise="D19")
def read_gets_eintr_with_no_signal(c):
    """Linux interrupts a thread to tell it of an event of its io_uring, here of the ring's end, as it does for a signal."""
    put(c.b + "/f", b"o" * 100)
    fd, buffer, parameters, rings, result = os.open(c.a + "/f", os.O_RDONLY), ctypes.create_string_buffer(100), ctypes.create_string_buffer(120), [], []

    def read():
        rings.append(libc.syscall(425, 1, parameters))
        result.append(libc.pread(fd, buffer, 100, ctypes.c_long(0)))
        result.append(ctypes.get_errno())

    c.signal("server-0", signal.SIGSTOP)
    time.sleep(3)  # The read lease ends.
    reader = background(read)
    waits = (b"request_wait_answer", b"fanotify_handle_event")  # For an answer, or at the gate.
    assert wait_until(lambda: rings and any(it in get(f"/proc/self/task/{reader.native_id}/wchan") for it in waits), 60)
    os.close(rings[0])
    reader.join(15)
    c.signal("server-0", signal.SIGCONT)
    reader.join()
    if result == [-1, errno.EINTR]:
        return "a read that waited for its server failed with EINTR, with no signal"
    assert result[0] == 100


@case("--servers", "1", "--write-lease", "6s", bug="K38", promise="D19")
def change_fails_for_a_handled_signal_in_an_outage(c):
    os.mkdir(c.a + "/d"), os.chdir(c.a + "/d"), os.stat(".")
    hear, tell = os.pipe()

    def change():
        signal.signal(signal.SIGALRM, lambda *_: None), signal.siginterrupt(signal.SIGALRM, False), signal.alarm(1)
        os.write(tell, b"%d" % (libc.setxattr(b".", b"user.a", b"b", 1, 0) and ctypes.get_errno()))

    c.signal("server-0", signal.SIGSTOP)
    waiter = background(os.waitpid, child(change), 0)
    waiter.join(20)
    c.signal("server-0", signal.SIGCONT)
    if error := int(os.read(hear, 9)):
        return f"a change that waited for its server failed with {errno.errorcode[error]}, for a signal that was handled with SA_RESTART"


@case("--servers", "1", bug="K38", promise="D19")
def removal_fails_for_a_handled_signal_and_is_made(c):
    """Its mount stands still from before the answer until its patience has run out."""
    put(c.a + "/f", b"")
    _, (hear, tell) = os.open(c.a + "/f", os.O_RDONLY), os.pipe()

    def change():
        signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.2)
        os.write(tell, str(error_of(os.unlink, c.a + "/f")).encode())

    pauser(c, 1.2, "server-0")()
    child(change)
    time.sleep(0.8)
    pauser(c, 4, "mount-0")()
    if (error := os.read(hear, 100).decode()) != "None" and not os.path.exists(c.b + "/f"):
        return f"a handled signal made a change fail with {error}, and it was made all the same"


STALLING_FSYNC = """#include <unistd.h>
#include <sys/syscall.h>
int fsync(int fd) { while (access("%s", F_OK) == 0) usleep(10000); return syscall(SYS_fsync, fd); }"""


def take_a_name_that_is_no_text():
    """Linux keeps 15 bytes of it, and so cuts the last letter in two."""
    libc.prctl(15, "отрисовка".encode())


@case("--servers", "1", bug="L45", promise="D19")
def killed_caller_whose_name_is_no_text(c):
    put(c.a + "/f", b"0"), os.stat(c.a + "/f")
    c.signal("server-0", signal.SIGSTOP)
    time.sleep(2.5)
    pid = child(lambda: (take_a_name_that_is_no_text(), os.stat(c.a + "/f")))
    time.sleep(0.2)
    os.kill(pid, signal.SIGKILL)
    if not wait_until(lambda: has_ended(pid), 3):
        return "a process whose name is no text was killed, and its mount did not see that"


@case("--servers", "1", bug="H45", promise="D19")
def fatal_signals_that_stay_pending_end_no_wait(c):
    """Linux makes no `SIGKILL` of one that dumps a core, or that follows one with a handler."""
    def job(name):
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        for it in (signal.SIGQUIT, signal.SIGTERM):
            signal.signal(it, signal.SIG_DFL)
        signal.signal(signal.SIGUSR1, lambda *_: None), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
        os.truncate(f"{c.a}/{name}", 1)

    fatal = {"SIGQUIT": [signal.SIGQUIT], "SIGABRT": [signal.SIGABRT], "a second signal": [signal.SIGUSR1, signal.SIGTERM]}
    signals = fatal | {"none": [signal.SIGUSR1, signal.SIGUSR2, signal.SIGWINCH, signal.SIGPIPE]}
    theirs = {name: os.open(f"{c.b}/{name}", os.O_WRONLY | os.O_CREAT) for name in signals}
    for fd in theirs.values():
        os.write(fd, b"BB")
    # The jobs close their copies of those descriptors, which would wait for the frozen mount.
    (is_ready, ready), (wait, go) = os.pipe(), os.pipe()
    start = lambda name: ([os.close(it) for it in theirs.values()], os.write(ready, b"x"), os.read(wait, 1), job(name))
    jobs = {name: child(start, name) for name in signals}
    for _ in jobs:
        os.read(is_ready, 1)
    for fd in theirs.values():
        os.pwrite(fd, b"BB", 0)
    c.signal("mount-1", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-1")))
    os.write(go, b"x" * len(jobs))
    for name, pid in jobs.items():
        assert wait_until(lambda: get(f"/proc/{pid}/syscall").startswith(b"76 "))  # truncate
        for it in signals[name]:
            os.kill(pid, it)
    wait_until(lambda: all(has_ended(jobs[name]) for name in fatal), 10)
    alive = [name for name in fatal if not has_ended(jobs[name])]
    c.signal("mount-1", signal.SIGCONT)
    if alive:
        return f"a process that waited for another mount outlived {', '.join(alive)}"
    if os.waitpid(jobs["none"], 0)[1] != 0:
        return "a call failed because of signals that were handled, blocked or ignored"
    if made := [name for name in fatal if get(f"{c.b}/{name}") != b"BB"]:
        return f"a truncate was made after its process had died of {', '.join(made)}"


@case("--servers", "1", "--write-lease", "6s", bug="L45", promise="N93")
def holder_of_a_lost_lock_whose_name_is_no_text(c):
    """Its child is another user."""
    successor_puts = another_writer(c)
    put(c.a + "/queue", b"0"), os.chmod(c.a + "/queue", 0o666)
    queue = os.open(c.a, os.O_PATH)
    take_a_name_that_is_no_text()
    fcntl.lockf(os.open(c.a + "/queue.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    c.expire(lambda: successor_puts("/queue", b"B"))
    os.waitpid(child(lambda: (os.fchdir(queue), os.setuid(65534), put("queue", b"A"))), 0)
    if get(c.b + "/queue") != b"B":
        return "the child of a process that had lost its lock, and whose name is no text, overwrote what another had synced"


@case("--servers", "1", "--mount-options", "buffer_names", bug="L10")
def killed_removal_waits_behind_buffered_names(c):
    os.mkdir(c.a + "/shot")
    put(c.a + "/shot/frame", b"0")
    touch = lambda name: os.close(os.open(f"{c.a}/shot/{name}", os.O_WRONLY | os.O_CREAT))
    os.listdir(c.a + "/shot")
    for name in range(20):
        touch(name)
    os.stat(c.a + "/shot/frame")
    c.signal("server-0", signal.SIGSTOP)
    remover = child(lambda: (touch("last"), os.unlink(c.a + "/shot/frame")))
    time.sleep(1)
    os.kill(remover, signal.SIGKILL)
    os.waitpid(remover, 0)
    c.signal("server-0", signal.SIGCONT)
    time.sleep(5)
    if not os.path.exists(c.b + "/shot/frame"):
        return "a removal that had not left its mount when its process was killed and reaped was made afterwards"


def kill_a_writer_whose_block_waits(c, next_job):
    """Returns whether its write came after the truncate with which the next job ends."""
    def job():
        fcntl.flock(os.open(c.a + "/lock", os.O_RDWR), fcntl.LOCK_EX)
        fd = os.open(c.a + "/f", os.O_WRONLY)
        os.write(fd, b"A")
        put(stall, b"")
        os.write(stopped, b"x")
        os.write(fd, b"A" * 500_000)

    def share():
        while True:
            os.pwrite(theirs, b"B", 0)
            time.sleep(0.05)

    stall = c.dir + "/stall"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", stall + ".so", "-xc", "-"], input=STALLING_FSYNC % stall, text=True, check=True)
    c.signal("mount-0", signal.SIGTERM)
    while c.is_running("mount-0"):
        time.sleep(0.1)
    assert run("env", f"LD_PRELOAD={stall}.so", BATON, "up", c.dir) == 0
    put(c.a + "/lock", b""), put(c.a + "/f", b"")
    # While another mount writes to the file, no write is buffered.
    theirs, (has_stopped, stopped) = os.open(c.b + "/f", os.O_WRONLY), os.pipe()
    child(share)
    time.sleep(1)
    writer = child(job)
    os.read(has_stopped, 1)
    time.sleep(1)
    os.kill(writer, signal.SIGKILL)
    successor = background(lambda: (next_job(writer), os.ftruncate(theirs, 0), os.fsync(theirs)))
    successor.join(3)
    os.unlink(stall)
    successor.join()
    time.sleep(5)
    return os.fstat(theirs).st_size > 1


@case(bug="L10")
def killed_write_outlives_its_lock(c):
    if kill_a_writer_whose_block_waits(c, lambda _: fcntl.flock(os.open(c.b + "/lock", os.O_RDWR), fcntl.LOCK_EX)):
        return "the write of a killed process was made after its lock's next holder had emptied and synced the file"


@case(bug="L10")
def killed_write_is_seen_through(c):
    if kill_a_writer_whose_block_waits(c, lambda writer: os.waitpid(writer, 0)):
        return "the write of a process that had been killed and reaped was made after the next job had emptied and synced the file"


@case("--servers", "1", bug="L10")
def killed_truncate_that_waits_for_another_mount_is_made(c):
    os.fsync(theirs := os.open(c.b + "/f", os.O_WRONLY | os.O_CREAT))
    os.write(theirs, b"B" * 8192)
    c.signal("mount-1", signal.SIGSTOP)
    caller = child(os.truncate, c.a + "/f", 1)
    time.sleep(3)
    os.kill(caller, signal.SIGKILL)
    time.sleep(1)
    c.signal("mount-1", signal.SIGCONT)
    os.waitpid(caller, 0), os.fsync(theirs)
    if os.fstat(theirs).st_size != 8192:
        return "a truncate that waited for another mount was made a second after its caller had been killed"


@case("--servers", "1", "--write-lease", "6s", bug="L10")
def killed_changes_that_have_reached_a_frozen_server(c):
    """The server reads each request before it reads that it is withdrawn."""
    put(c.a + "/cut", b"0"), put(c.a + "/removed", b"0")
    for call in [lambda: os.truncate(c.a + "/cut", 0), lambda: os.unlink(c.a + "/removed")]:
        os.stat(c.a + "/cut"), os.stat(c.a + "/removed")
        c.signal("server-0", signal.SIGSTOP)
        assert wait_until(lambda: is_stopped(c.pid("server-0")))
        caller = child(call)
        time.sleep(0.3)
        os.kill(caller, signal.SIGKILL)
        os.waitpid(caller, 0)
        c.signal("server-0", signal.SIGCONT)
        time.sleep(3)
    if get(c.b + "/cut") != b"0" or not os.path.exists(c.b + "/removed"):
        return "a change was made after its process had been killed and reaped"


@case(*IN_MEMORY, small="1G", bug="H20", promise="D38")
def a_signal_is_lost_and_its_process_cannot_be_killed(c):
    put(c.a + "/lock", b"")
    fcntl.flock(os.open(c.b + "/lock", os.O_RDWR), fcntl.LOCK_EX)
    tries = mmap.mmap(-1, 32)

    def keep_the_mount_busy():
        while True:
            error_of(os.getxattr, c.a + "/lock", "user.none")

    def wait_for_the_lock_with_a_timer(n):
        fd = os.open(c.a + "/lock", os.O_RDWR)
        signal.signal(signal.SIGALRM, lambda *_: None)
        for count in range(1, 1 << 60):
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 2e-4), 0.05)
            libc.flock(fd, fcntl.LOCK_EX)
            struct.pack_into("Q", tries, 8 * n, count)

    for _ in range(12):
        child(keep_the_mount_busy)
    waiters, before = [child(wait_for_the_lock_with_a_timer, n) for n in range(4)], [None] * 4
    for _ in range(8):
        time.sleep(5)
        for waiter, old, new in zip(waiters, before, before := struct.unpack("4Q", tries)):
            if old == new:
                os.kill(waiter, signal.SIGKILL)
                if not ends(waiter, 10):
                    return f"after {new} interrupted waits for a lock, the next one ignored its signal, and then SIGKILL"


@case(*IN_MEMORY, "--mounts", "3", small="1G", bug="L10")
def a_killed_process_takes_a_lock_for_ever(c):
    def lock(fd, how, byte):
        return error_of(fcntl.lockf, fd, how | fcntl.LOCK_NB, 1, byte)

    put(c.a + "/db", b"x")
    lock(os.open(c.a + "/db", os.O_RDWR), fcntl.LOCK_SH, 100)
    lock(os.open(c.dir + "/mnt/2/db", os.O_RDONLY), fcntl.LOCK_SH, 200)
    lock(fd := os.open(c.b + "/db", os.O_RDWR), fcntl.LOCK_SH, 0)
    c.signal("mount-2", signal.SIGSTOP)
    victim = child(lambda: lock(os.open(c.a + "/db", os.O_RDWR), fcntl.LOCK_EX, 0))
    time.sleep(0.2)
    os.kill(victim, signal.SIGKILL)
    ends(victim, 1)
    time.sleep(0.1)
    fcntl.lockf(fd, fcntl.LOCK_UN, 1, 0)
    time.sleep(3)
    c.signal("mount-2", signal.SIGCONT)
    time.sleep(30)
    if lock(fd, fcntl.LOCK_EX, 0):
        return "33 s after its process was killed, a lock that it never got is still held"


@case(*IN_MEMORY, "--mounts", "3", small="1G", bug="L10")
def a_killed_rename_replaces_a_later_synced_file(c):
    wait, go = os.pipe()
    mover = child(lambda: (os.read(wait, 1), os.rename(c.a + "/draft", c.a + "/final")))
    put(c.a + "/draft", b"draft")
    os.write(os.open(c.dir + "/mnt/2/draft", os.O_WRONLY), b"D")
    c.signal("mount-2", signal.SIGSTOP)
    c.page = mmap.mmap(os.open(c.a + "/draft", os.O_RDWR), 5)
    c.page[1] = ord("R")
    os.write(go, b"x")
    time.sleep(1)
    os.kill(mover, signal.SIGKILL)
    os.waitpid(mover, 0)
    time.sleep(3)
    put(c.b + "/final", b"the next job's result")
    time.sleep(28)
    if get(c.b + "/final") != b"the next job's result":
        return "a file that was written and synced 3 s after a process had been killed and reaped was replaced by that process's rename"
