"""Calls that lengthen a file, and that another mount's truncate overtakes before they return."""
import os, random, signal, time
from harness import background, case, child, error_of, libc, put
from helpers.constants import PAGE
from helpers.files import by_sendfile, copy_by_sendfile

PROMISE = "D35"


def overtaken(c, name, flags, lengthen, short=0):
    """A third mount's pause keeps A's answer back. Meanwhile B truncates, and A reads."""
    put(c.a + name, b"x" * 3 * PAGE)
    ours, theirs = os.open(c.a + name, os.O_WRONLY | flags), os.open(c.b + name, os.O_WRONLY)
    reader, _ = (os.open(it + name, os.O_RDONLY) for it in (c.a, c.dir + "/mnt/2"))
    os.pwrite(ours, b"x" * PAGE, 3 * PAGE), os.pwrite(ours, b"x" * (PAGE - short), 4 * PAGE), os.pread(reader, 5 * PAGE, 0)
    c.signal("mount-2", signal.SIGSTOP)
    calls, errors = [], []
    for call in (lambda: lengthen(ours), lambda: os.ftruncate(theirs, 10), lambda: errors.append(error_of(os.pread, reader, 16 * PAGE, 0))):
        calls.append(background(call)), calls[-1].join(0.2)
    c.signal("mount-2", signal.SIGCONT)
    [it.join() for it in calls], os.fsync(ours), os.fsync(theirs)
    if (sent := len(copy_by_sendfile(reader))) != (size := os.fstat(theirs).st_size):
        return f"after both had synced, sendfile gave {sent} bytes of a file of {size}"
    if errors != [None]:
        return f"the read gave {errors}"


@case("--mounts", "3", bug="W420")
def sendfile_gives_zeros_after_a_truncate_has_overtaken_a_write(c):
    write = lambda fd: os.pwrite(fd, b"a" * 100, 5 * PAGE)
    return overtaken(c, "/appended", os.O_APPEND, write) or overtaken(c, "/written", 0, write)


@case("--mounts", "3", bug="H422")
def read_fails_after_a_truncate_has_overtaken_an_fallocate(c):
    return overtaken(c, "/f", 0, lambda fd: os.posix_fallocate(fd, 5 * PAGE - 480, 5000), 480)


def readers_of_logs_that_are_emptied(c, *readers):
    (complaints, complain), end = os.pipe(), time.time() + 15

    def repeat(step, pause):
        while time.time() < end:
            if failed := error_of(step):
                return os.write(complain, f"a call gave {failed} with no fault\n".encode())
            time.sleep(random.random() * pause)

    def write(path, mode):
        with open(path, mode, buffering=0) as log:
            log.write(b"x" * random.choice([10, 300, 5000]))

    def start(name):
        put(c.a + name, b"x")
        fd = os.open(c.a + name, os.O_RDONLY)
        steps = (lambda: write(c.b + name, "wb"), 0.03), (lambda: write(c.a + name, "ab"), 0.004), *((lambda read=it: read(fd, 0, 30_000), 0.004) for it in readers)
        return [child(repeat, *it) for it in steps]

    workers = [pid for n in range(4) for pid in start(f"/log{n}")]
    os.close(complain)
    assert not any([os.waitpid(pid, 0)[1] for pid in workers])
    return os.read(complaints, 4096).decode().partition("\n")[0] or None


@case(bug="W420", busy=True)
def emptying_a_log_fails_its_readers_on_the_writers_mount(c):
    return readers_of_logs_that_are_emptied(c, lambda fd, at, length: os.pread(fd, length, at), by_sendfile)


@case("--servers", "1", bug="W420", busy=True, fails="sometimes")
def emptying_a_log_fails_its_readers_that_are_traced(c):
    """The mount cannot have their calls made again."""
    def read(fd, at, length):
        TRACE_ME = 0
        libc.ptrace(TRACE_ME, 0, None, None), os.pread(fd, length, at)

    return readers_of_logs_that_are_emptied(c, read, read)
