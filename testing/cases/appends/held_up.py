"""Appends of several pieces whose caller is killed, or held up, between them."""
import mmap, os, random, signal, time
from harness import background, case, child, error_of, get, put
from helpers.constants import IN_MEMORY, SHORT_LEASE

PROMISE = "N91"
MIB = 1 << 20


@case(*IN_MEMORY, small="1G", bug="W461")
def terminated_appender_leaves_half_a_record(c):
    def append():
        fd = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.writev(fd, [b"x" * 20] * 299 + [b"\n"])

    put(c.a + "/log", b""), os.open(c.b + "/log", os.O_RDONLY)
    for _ in range(30):
        appender = child(append)
        time.sleep(0.1 + random.random() / 20), os.kill(appender, signal.SIGTERM), os.waitpid(appender, 0)
    if torn := sum(len(it) != 5980 for it in get(c.b + "/log").splitlines()):
        return f"{torn} of 30 terminated writers left a part of a record"


@case("--mounts", "3", *IN_MEMORY, *SHORT_LEASE, small="1G", bug="P462")
def append_fails_behind_a_long_one_whose_buffer_is_slow(c):
    """That buffer is a mapping on a third mount, which is frozen for over a write lease."""
    put(c.b + "/source", b"x" * 4 * MIB), put(c.a + "/log", b"")
    source = mmap.mmap(os.open(c.dir + "/mnt/2/source", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    (ours, theirs), counts = (os.open(it + "/log", os.O_WRONLY | os.O_APPEND) for it in (c.a, c.b)), []
    append = lambda fd, *buffers: background(error_of, lambda: counts.append(os.writev(fd, buffers)))
    c.signal("mount-2", signal.SIGSTOP)
    long = append(ours, b"x" * 2 * MIB, source)
    time.sleep(0.5)
    short = append(theirs, b"b")
    short.join(30), c.signal("mount-2", signal.SIGCONT), long.join(), short.join()
    if sorted(counts) != [1, 6 * MIB]:
        return f"of two appends on healthy mounts, those that succeeded returned {counts}"
