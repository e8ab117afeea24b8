"""Writes that stay in their buffer although another mount follows the file."""
import ctypes, mmap, os, random, signal, time
from harness import background, case, libc, put
from helpers.constants import PAGE
from helpers.files import by_io_uring, size_without_sync
from helpers.stores import commits

PROMISE = "D1"


def mapped_bytes(fd, length):
    """Returns a function that reads a mapping by way of the kernel, so that `SIGBUS` ends what is read."""
    libc.mmap.restype = ctypes.c_void_p
    start, copy = libc.mmap(None, ctypes.c_size_t(length), mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0)), os.memfd_create("copy")
    return lambda _, at, count: os.pread(copy, max(0, libc.pwrite(copy, ctypes.c_void_p(start + at), count, ctypes.c_long(0))), 0)


@case("--servers", "1", bug="H201", promise="none")
def each_line_of_a_followed_log_costs_a_commit(c):
    put(c.a + "/log", b"started\n")
    reader, writer, before = os.open(c.b + "/log", os.O_RDONLY), os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND), commits(c)
    for _ in range(400):
        os.write(writer, b"x" * 50)
    if (records := commits(c) - before) > 100:
        return f"400 lines took {records} log records"
    assert os.read(reader, 10 * PAGE) == b"started\n" + b"x" * 20_000


@case("--mounts", "3", bug="W4")
def follower_misses_a_buffered_line(c):
    """Two mounts follow the log, each time in one way, and after some lines not at all."""
    def by_sendfile(fd, at, count):
        return os.read(pipe[0], sent) if (sent := os.sendfile(pipe[1], fd, at, count)) else b""

    put(c.a + "/log", log := b"started\n")
    writer, pipe, dice = os.open(c.a + "/log", os.O_WRONLY), os.pipe(), random.Random(1)
    readers = [os.open(f"{c.dir}/mnt/{n}/log", os.O_RDONLY) for n in (1, 2)]
    ways = [(fd, name, way) for fd in readers for name, way in {
        "read": lambda fd, at, count: os.pread(fd, count, at), "sendfile": by_sendfile, "a mapping": mapped_bytes(fd, 1 << 20)}.items()]
    for step in range(1500):
        line, at = dice.randbytes(dice.choice((1, 80, 300))), len(log) if dice.random() < 0.8 else dice.randrange(len(log))
        os.pwrite(writer, line, at)
        log = log[:at] + line + log[at + len(line):]
        for fd, name, way in dice.sample(ways, dice.randrange(3)) if step % 50 else [(readers[0], "io_uring", by_io_uring)]:
            if way(fd, at, len(line)) != line:
                return f"{name} missed write {step}, of {len(line)} bytes at {at}, which had returned"


@case("--servers", "1", bug="W4", promise="N90")
def copy_of_a_busy_log_ends_short_or_never(c):
    def keep_writing():
        while not done:
            written.append(written[-1] + os.write(writer, b"x" * 10))

    put(c.a + "/log", b"x")
    writer, source, target = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND), os.open(c.b + "/log", os.O_RDONLY), os.open(c.b + "/copy", os.O_WRONLY | os.O_CREAT)
    written, done, short = [1], [], 0
    thread = background(keep_writing)
    for _ in range(100):
        short += os.copy_file_range(source, target, PAGE, written[-1] - 1, 0) == 0
    done.append(True), thread.join()
    if short:
        return f"{short} of 100 copies ended before a write that had returned"


@case("--servers", "1", bug="W7", promise="B4")
def follower_is_shown_the_size_of_a_buffered_line(c):
    put(c.a + "/log", b"o" * 100)
    reader, writer, shown = os.open(c.b + "/log", os.O_RDONLY), os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND), 0
    for _ in range(60):
        os.write(writer, b"n" * 100)
        shown = max(shown, size_without_sync(reader))
    c.signal("mount-0", signal.SIGKILL), time.sleep(3)
    if (size := os.fstat(reader).st_size) < shown:
        return f"the size went back from {shown} to {size}"
