"""Ways to read, map and append to a file."""
import ctypes, mmap, os, random, signal, struct, threading, time
from harness import background, child, error_of, get, libc, put, run, uring
from helpers.constants import PAGE


def mapped(path, size):
    return mmap.mmap(os.open(path, os.O_RDWR), size)


def by_sendfile(fd, offset, length):
    target = os.memfd_create("copy")
    while length and (sent := os.sendfile(target, fd, offset, length)):
        offset, length = offset + sent, length - sent
    return os.pread(target, 1 << 24, 0)


def by_io_uring(fd, offset, length):
    buffer = ctypes.create_string_buffer(length)
    if (count := uring(False, fd, ctypes.addressof(buffer), length, offset)) < 0:
        raise OSError(-count, "")
    return buffer.raw[:count]


def short_reads(fd, offset, expected, ways, meanwhile=lambda: None):
    """Reads in all of these ways at once. Each may wait or fail. Returns a line about those that gave something else."""
    got = {}
    read = lambda name, way: error_of(lambda: got.update({name: way(fd, offset, len(expected))}))
    threads = [background(read, name, way) for name, way in ways.items()]
    meanwhile()
    for thread in threads:
        thread.join()
    return ", ".join(f"{name} gave {len(data)} of {len(expected)} bytes" for name, data in sorted(got.items()) if data != expected)


def appends_that_are_left(c, mount, append):
    """First by turns, and then at the same time."""
    put(c.b + "/log", b"")
    ours, theirs = os.open(mount + "/log", os.O_RDWR), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND)
    for n in range(200):
        os.write(theirs, b"B" * 99 + b"\n")
        if n < 20:
            error_of(append, ours, b"A" * 99 + b"\n")
        elif n == 20:
            child(lambda: [error_of(append, ours, b"A" * 99 + b"\n") for _ in range(1000)])
        os.fsync(theirs)
    if (left := get(c.b + "/log").count(b"B" * 99 + b"\n")) != 200:
        return f"{left} of 200 records that were appended and synced are left: another mount's appends overwrote the rest"


def opened_on_a(c, flags):
    put(c.b + "/f", b"o" * 100)
    time.sleep(3)
    os.pwrite(fd := os.open(c.a + "/f", flags), b"o", 99)
    os.fsync(fd)
    os.truncate(c.b + "/f", 100)
    time.sleep(0.5)
    return fd


WAYS = {"sendfile": by_sendfile, "io_uring": by_io_uring}


def size_without_sync(fd):
    result = ctypes.create_string_buffer(256)
    return struct.unpack_from("Q", result, 40)[0] if libc.statx(fd, b"", 0x1000 | 0x4000, 0x200, result) == 0 else None


def appends_beside_short_ones(c, mount, buffers):
    """Mount B appends single bytes all the while. A short count or an error would be honest."""
    put(c.b + "/log", b"")
    ours, theirs = (os.open(it + "/log", os.O_WRONLY | os.O_APPEND) for it in (mount, c.b))
    other = child(lambda: [os.write(theirs, b"b") for _ in range(1 << 20)])
    time.sleep(0.2)
    counts = []
    error_of(lambda: counts.append(os.writev(ours, buffers)))
    os.kill(other, signal.SIGKILL)
    if counts and b"b" in get(c.b + "/log").strip(b"b"):
        return f"one call appended {counts[0]} bytes, and another mount's bytes are inside them"


def address_of(pages):
    return ctypes.addressof(ctypes.c_char.from_buffer(pages))


def cached_pages(pages):
    flags = ctypes.create_string_buffer(len(pages) // PAGE)
    assert libc.mincore(ctypes.c_void_p(address_of(pages)), ctypes.c_size_t(len(pages)), flags) == 0
    return sum(flag & 1 for flag in flags.raw)


def send(fd, size=PAGE):
    copy = os.memfd_create("copy")
    try:
        return os.pread(copy, os.sendfile(copy, fd, 0, size), 0)
    finally:
        os.close(copy)


def mapping(path, size):
    fd = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, size)
    return mmap.mmap(fd, size)


def copy_by_sendfile(fd):
    """All of the file, as shutil.copyfile or a web server would send it."""
    copy, done = os.memfd_create("copy"), 0
    while sent := os.sendfile(copy, fd, done, 1 << 22):
        done += sent
    return os.pread(copy, done, 0)


def append(path, data):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(fd, data)
    os.fsync(fd)
    os.close(fd)


def read_by_sendfile(fd):
    with open(os.memfd_create("copy"), "rb") as copy:
        done = 0
        while sent := os.sendfile(copy.fileno(), fd, done, 1 << 22):
            done += sent
        return os.pread(copy.fileno(), done, 0)


def calls_that_hang_after_outages(c, is_detached=False, syncs=False):
    """Mount B follows files that grow until just before each outage, and then stay as they are."""
    paths, is_over = [f"/{n}" for n in range(24 if is_detached else 200)], threading.Event()
    for path in paths:
        put(c.a + path, b"o" * 5000)
    writers, top = [os.open(c.a + path, os.O_WRONLY | os.O_APPEND) for path in paths], os.open(c.b, os.O_RDONLY)
    readers = [os.open(c.b + path, (os.O_RDONLY, os.O_RDWR)[n % 2]) for n, path in enumerate(paths)]
    assert not is_detached or run("umount", "-li", c.b) == 0

    def repeat(call, fd):
        while not is_over.wait(random.random() * 0.2):
            errors.add(error_of(call, fd))

    errors = set()
    threads = [background(repeat, lambda fd: (os.fstat(fd), read_by_sendfile(fd)), fd) for fd in readers]
    threads += [background(repeat, read_by_sendfile, fd) for fd in readers if is_detached]
    threads += [background(repeat, libc.syncfs, top)] if syncs else []
    for _ in range(3):
        time.sleep(1.5)
        threads += [background(lambda fd: (time.sleep(random.random() * 0.04), os.write(fd, b"n")), fd) for fd in writers]
        time.sleep(0.03)
        for how, seconds in ((signal.SIGSTOP, 2.5), (signal.SIGCONT, 0)):
            for server in range(3):
                c.signal(f"server-{server}", how)
            time.sleep(seconds)
    is_over.set()
    deadline = time.time() + 30
    if stuck := sum(thread.join(max(0, deadline - time.time())) or thread.is_alive() for thread in threads):
        return f"{stuck} calls had not returned 30 s after the outage"
    return ", ".join(f"a call failed with {it}" for it in errors if it) or None
