"""Sizes and times that go back, are old, or were never true."""
import contextlib, fcntl, glob, os, resource, signal, struct, subprocess, termios, threading, time
from harness import BATON, background, case, child, demote, error_of, get, put, run
from helpers.constants import IN_MEMORY, PAGE, SHORT_LEASE
from helpers.files import by_sendfile, size_without_sync
from helpers.mounts import another_mount
from helpers.processes import compiled, pauser
from helpers.starving import crowded_core, feed

PROMISE = "B4"
SMALL_DATA_STORE = ("--store", "{dir}/metadata,data={small}/data")


@case(bug="W6", promise="B5")
def truncate_turns_mtime_back(c):
    """One machine's clock is a minute slow."""
    slow_clock = dict(os.environ, LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="-60",
                      FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    other = another_mount(c, env=slow_clock)
    put(c.a + "/scene", b"a first version")
    before = os.stat(c.b + "/scene").st_mtime
    os.truncate(other + "/scene", 5)
    if (back := before - os.stat(c.b + "/scene").st_mtime) > 0:
        return f"a truncate turned the file's mtime back by {back:.0f} s"


STAT_32 = r"""
#include <stdio.h>
#include <string.h>
static char path[4096], result[256];
int main(int count, char **words) {  /* stat64, as a 32-bit program calls it. */
    long status; strcpy(path, words[1]);
    asm volatile("int $0x80" : "=a"(status) : "a"(195), "b"(path), "c"(result) : "memory", "r8", "r9", "r10", "r11");
    if ((int)status == 0) printf("%lld", *(long long *)(result + 44));
}"""


@case(*SHORT_LEASE, *SMALL_DATA_STORE, small="64M", bug="W7")
def size_of_kept_writes_goes_back(c):
    program = compiled(c, STAT_32)
    put(c.a + "/f", b"o" * 100)
    reader, writer = os.open(c.b + "/f", os.O_RDONLY), os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"o")
    c.fill()
    error_of(os.write, writer, b"n" * 1_000_000)
    time.sleep(4)
    shown = {"statx with AT_STATX_DONT_SYNC": size_without_sync(reader),
             "a 32-bit stat": int(subprocess.run([program, c.b + "/f"], capture_output=True).stdout or 0)}
    c.signal("mount-0", signal.SIGKILL)
    time.sleep(9)
    size = os.stat(c.b + "/f").st_size
    if wrong := [f"{name} showed {it}" for name, it in shown.items() if it and it > size]:
        return f"the size went back to {size}, after " + " and ".join(wrong)


@case(bug="W8", promise="N97")
def directory_mtime_is_old_after_fsync(c):
    pause = pauser(c, 1.5, "mount-0")
    os.mkdir(c.b + "/shot")
    ours, theirs = os.open(c.a + "/shot", os.O_RDONLY), os.open(c.b + "/shot", os.O_RDONLY)
    time.sleep(3.5)
    for _ in range(3):
        os.fstat(ours)
        time.sleep(0.1)
    pause()
    put(c.b + "/shot/frame", b"x")
    os.fsync(theirs)
    if os.fstat(theirs).st_mtime_ns > os.fstat(ours).st_mtime_ns:
        return "after a create and an fsync of its directory, another mount showed that directory's old mtime"


@case(*SHORT_LEASE, *SMALL_DATA_STORE, small="64M", bug="W7", promise="D29")
def size_of_refused_writes_is_shown(c):
    """One file is open for reading on mount B, one only for writing, and one not at all. They end with a page, where the page cache may cut a write short."""
    for name in "rwn":
        put(f"{c.a}/{name}", b"o" * PAGE)
    reader, writers = os.open(c.b + "/r", os.O_RDONLY), [os.open(f"{c.a}/{name}", os.O_WRONLY) for name in "rwn"]
    for fd in writers:
        os.pwrite(fd, b"o", 0), os.fsync(fd)
    c.fill()
    errors = [error_of(os.pwrite, fd, b"n" * 500_000, PAGE) for fd in writers]
    assert all(error or error_of(os.fsync, fd) for error, fd in zip(errors, writers))
    time.sleep(2)
    others = [reader, os.open(c.b + "/w", os.O_WRONLY), os.open(c.b + "/n", os.O_PATH)]
    if not errors[0] and not error_of(by_sendfile, reader, PAGE, PAGE):
        return "sendfile ended short of a write that had returned"
    if (shown := max(size_without_sync(fd) or 0 for fd in others)) > PAGE:
        return f"statx with AT_STATX_DONT_SYNC showed {shown} bytes, of which the store has {PAGE}"


@case(bug="W7")
def invented_size_is_shown(c):
    put(c.b + "/f", b"o" * 100)
    fd = os.open(c.a + "/f", os.O_RDONLY)
    pauser(c, 5, "server-0", "server-1", "server-2")()
    time.sleep(4)
    shown = {"statx with AT_STATX_DONT_SYNC": size_without_sync(fd), "FIONREAD": struct.unpack("i", fcntl.ioctl(fd, termios.FIONREAD, bytes(4)))[0]}
    if wrong := [f"{name} showed {it}" for name, it in shown.items() if it not in (None, 100)]:
        return "in an outage, for a file of 100 bytes, " + " and ".join(wrong)


@case(bug="W37", busy=True)
def starved_lseek_gives_an_invented_size(c):
    """It has had its answer when the outage begins, and has yet to look at the kernel's size."""
    put(c.b + "/f", b"o" * 100)
    core, fd, (hear, say) = crowded_core(), os.open(c.a + "/f", os.O_RDONLY), os.pipe()
    os.chmod(c.b + "/f", 0o600), c.signal("mount-0", signal.SIGSTOP)
    late = child(lambda: os.write(say, b"%d" % os.lseek(fd, 0, os.SEEK_END)) and time.sleep(10))
    time.sleep(0.1), demote(late, core), c.signal("mount-0", signal.SIGCONT), time.sleep(0.05)
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGSTOP)
    time.sleep(3), feed(late), time.sleep(0.2)
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGCONT)
    if (end := int(os.read(hear, 20))) != 100:
        return f"lseek gave {end} for the end of a file of 100 bytes"


@case("--store", "{dir}/store", bug="H71", promise="D15")
def size_is_invented_behind_a_truncate_that_waits_for_a_fetch(c):
    """A lease on the file's block keeps the fetch waiting. Then an outage begins."""
    put(c.b + "/f", b"o" * 300 * PAGE)
    reader, writer = os.open(c.a + "/f", os.O_RDONLY), os.open(c.a + "/f", os.O_WRONLY)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    blocks = [os.open(it, os.O_RDONLY) for it in glob.glob(c.dir + "/store/data/*/i*")]

    def until(condition):
        deadline = time.time() + 3
        while time.time() < deadline:
            with contextlib.suppress(OSError):
                if condition():
                    return
            time.sleep(0.01)

    failures = []
    until(lambda: not any(fcntl.fcntl(it, fcntl.F_SETLEASE, fcntl.F_WRLCK) for it in blocks))
    read = background(lambda: failures.append(error_of(os.pread, reader, 512, 299 * PAGE)))
    until(lambda: any(fcntl.fcntl(it, fcntl.F_GETLEASE) != fcntl.F_WRLCK for it in blocks))
    truncate = background(os.ftruncate, writer, 0)
    until(lambda: not truncate.is_alive() or b"truncate_pagecache" in get(f"/proc/{truncate.native_id}/stack"))
    [c.signal(f"server-{n}", signal.SIGSTOP) for n in range(3)]
    time.sleep(3)
    [c.signal(f"server-{n}", signal.SIGCONT) for n in range(3)]
    [os.close(it) for it in blocks]
    read.join(7), truncate.join(1)
    if read.is_alive() or truncate.is_alive() or any(failures):
        return f"7 s after an outage, a truncate and a read of one mount were still waiting for each other, or the read had failed: {failures}"


@case("--servers", "1", bug="K62", promise="D16", fails="always")
def lseek_waits_behind_a_write_of_its_own_mount(c):
    """A frozen mount has the right to buffer. The write may wait a write lease for that, but a call that only looks may not."""
    put(c.b + "/f", b"o" * PAGE)
    # Neither can read, since a reader would have the other mount give that right up.
    ours, looker, (hear, say) = os.open(c.a + "/f", os.O_WRONLY), os.open(c.a + "/f", os.O_WRONLY), os.pipe()
    child(lambda: (os.write(os.open(c.b + "/f", os.O_WRONLY), b"b"), c.signal("mount-1", signal.SIGSTOP), os.write(say, b"x"), time.sleep(100)))
    os.read(hear, 1)
    write = background(error_of, os.write, ours, b"a")
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        while not all(it in get(f"/proc/{write.native_id}/stack") for it in (b"write_iter", b"request_wait_answer")):
            time.sleep(0.01)
    (seek := background(error_of, os.lseek, looker, 0, os.SEEK_END)).join(6)
    if seek.is_alive():
        return "with one mount frozen, lseek on another had not returned after 6 s"


@case(*IN_MEMORY, small="1G", bug="W5")
def size_goes_back_while_its_writer_is_paused(c):
    """Nothing expires and nothing is lost. The second stat may wait, or the first may commit what it shows."""
    for attempt in range(5):
        put(c.a + (name := f"/f{attempt}"), b"x" * 100)
        time.sleep(2)
        mount, fd = c.pid("mount-0"), os.open(c.a + name, os.O_WRONLY | os.O_APPEND)
        os.write(fd, b"y" * 100)
        first = os.fstat(fd)
        os.kill(mount, signal.SIGSTOP)
        threading.Timer(4, os.kill, (mount, signal.SIGCONT)).start()
        second = os.stat(c.b + name)
        os.fsync(fd)
        if second.st_size < first.st_size or second.st_mtime_ns < first.st_mtime_ns:
            return f"stat showed {first.st_size} bytes on one mount, then {second.st_size} on another, and then {os.stat(c.b + name).st_size}"


@case(bug="W5", promise="N86")
def end_that_a_seek_for_a_hole_has_shown_goes_back(c):
    put(c.a + "/f", b"x" * 100)
    time.sleep(2)
    os.write(fd := os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND), b"y" * 100)
    first = os.lseek(fd, 0, os.SEEK_HOLE)
    c.signal("mount-0", signal.SIGSTOP)
    threading.Timer(4, c.signal, ("mount-0", signal.SIGCONT)).start()
    if (second := os.stat(c.b + "/f").st_size) < first:
        return f"SEEK_HOLE showed {first} bytes on one mount, and then stat showed {second} on another"


def end_that_is_read_goes_back(c, write_flags):
    put(c.a + "/f", b"x" * PAGE)
    writer, reader = os.open(c.a + "/f", write_flags), os.open(c.a + "/f", os.O_RDONLY)
    os.fsync(writer)
    os.pread(reader, PAGE, 0)
    os.pwrite(writer, b"y" * PAGE, PAGE)
    first = PAGE + len(os.pread(reader, PAGE, PAGE))
    assert first == 2 * PAGE
    c.signal("mount-0", signal.SIGSTOP)
    threading.Timer(4, c.signal, ("mount-0", signal.SIGCONT)).start()
    if (second := os.stat(c.b + "/f").st_size) < first:
        return f"a read showed {first} bytes on one mount, and then stat showed {second} on another"


@case(bug="W221", promise="N86")
def end_that_a_read_has_shown_goes_back(c):
    return end_that_is_read_goes_back(c, os.O_WRONLY | os.O_APPEND)


SLOW_CLOCK = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec -= 5;
    return result;
}"""


@case(*IN_MEMORY, small="1G", bug="W6", promise="B5")
def slow_clock_sets_mtime_back(c):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.dir + "/slow.so", "-xc", "-"], input=SLOW_CLOCK, text=True, check=True)
    c.signal("mount-1", signal.SIGTERM)
    while c.is_running("mount-1"):
        time.sleep(0.1)
    assert run("env", f"LD_PRELOAD={c.dir}/slow.so", BATON, "up", c.dir) == 0
    put(c.a + "/f", b"x" * 100)
    before = os.stat(c.a + "/f").st_mtime_ns
    os.truncate(c.b + "/f", 200)
    if (back := before - os.stat(c.a + "/f").st_mtime_ns) > 0:
        return f"a mount whose clock is 5 s slow lengthened a file, and its mtime went back by {back / 1e9:.1f} s"


@case(*IN_MEMORY, small="1G", bug="W72")
def lseek_gives_an_invented_size_that_could_not_be_taken_back(c):
    """Mount B may open nothing, so its calls on itself fail as they do when they have waited through an expiry."""
    for n in range(16):
        put(f"{c.a}/{n}", b"o" * 100)
    readers, ends = [os.open(f"{c.b}/{n}", os.O_RDONLY) for n in range(16)], set()

    def seek(fd):
        while not is_over.wait(0.001):
            error_of(lambda: ends.add(os.lseek(fd, 0, os.SEEK_END)))

    is_over = threading.Event()
    threads = [background(seek, fd) for fd in readers]
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGSTOP)
    time.sleep(2.5)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.prlimit(c.pid("mount-1"), resource.RLIMIT_NOFILE, (0, limits[1]))
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGCONT)
    time.sleep(1), is_over.set()
    resource.prlimit(c.pid("mount-1"), resource.RLIMIT_NOFILE, limits)
    for thread in threads:
        thread.join()
    if wrong := (ends | {os.lseek(fd, 0, os.SEEK_END) for fd in readers}) - {100}:
        return f"lseek gave {min(wrong)} for the end of a file of 100 bytes"


@case(*IN_MEMORY, small="1G", bug="W72")
def lseek_after_a_chmod_gives_an_invented_size(c):
    """Each `lseek` has the inode's lock before the mount knows that the `chmod` is over. The file grows as the outage ends."""
    names, ends = [f"/{n}" for n in range(12)], set()
    for name in names:
        put(c.a + name, b"oo")
    writers = [os.open(c.a + name, os.O_WRONLY | os.O_APPEND) for name in names]
    readers = [os.open(c.b + name, os.O_RDONLY) for name in names]
    for fd in writers:
        os.write(fd, b"oo")
    for thread in [background(os.fchmod, fd, 0o600) for fd in readers]:
        thread.join()
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGSTOP)
    threads = [background(os.write, fd, b"nn") for fd in writers]
    threads += [background(lambda fd: ends.add(os.lseek(fd, 0, os.SEEK_END)), fd) for fd in readers]
    time.sleep(2.5), c.signal("mount-1", signal.SIGSTOP)
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGCONT)
    time.sleep(0.3), c.signal("mount-1", signal.SIGCONT)
    for thread in threads:
        thread.join()
    if wrong := ends - {4, 6}:
        return f"lseek gave {min(wrong)} for the end of a file of 4 or 6 bytes"
