"""Appends that Linux sends in several pieces."""
import ctypes, mmap, os, resource, signal, time
from harness import background, case, child, error_of, get, libc, put
from helpers.constants import IN_MEMORY, PAGE
from helpers.files import address_of, appends_beside_short_ones
from helpers.mounts import another_mount

PROMISE = "N91"


@case("--store", "{small}/store", small="1G", bug="W11")
def very_long_append_is_torn(c):
    return appends_beside_short_ones(c, c.a, [b"a" * (72 << 20)])


@case("--store", "{small}/store", small="1G", bug="W11")
def long_append_is_torn_while_a_reader_stands_still(c):
    """The reader is on a third mount, which is frozen for a while in the middle. A short count would be honest."""
    put(c.b + "/log", b"")
    os.read(os.open(another_mount(c) + "/log", os.O_RDONLY), 1)
    ours, theirs = (os.open(it + "/log", os.O_WRONLY | os.O_APPEND) for it in (c.a, c.b))
    data, counts = b"a" * (72 << 20), []
    for _ in range(3):
        os.write(ours, b"b"), time.sleep(0.2)
    c.signal("other", signal.SIGSTOP)
    append = background(lambda: counts.append(os.write(ours, data)))
    time.sleep(0.5)
    os.write(theirs, b"b")
    c.signal("other", signal.SIGCONT)
    append.join()
    if get(c.b + "/log").strip(b"b") != data[:counts[0]]:
        return f"one call appended {counts[0]} bytes, and another mount's byte is inside them"


@case("--store", "{small}/store", small="1G", bug="W11")
def long_pwritev2_of_a_sole_writer_is_torn(c, may_be_short=True):
    """It follows a plain write, and the other mount begins to append at about the same time."""
    for megabytes, delay in [(60, 0), (60, 0.02), (100, 0.02)]:
        put(c.a + (name := f"/log-{megabytes}-{delay}"), b"")
        ours, data = os.open(c.a + name, os.O_WRONLY), b"a" * (megabytes << 20)
        os.stat(c.b + name)
        os.write(ours, b"o"), os.fstat(ours), os.write(ours, b"o")
        other = background(lambda: (time.sleep(delay), os.write(os.open(c.b + name, os.O_WRONLY | os.O_APPEND), b"b")))
        count = os.pwritev(ours, [data], 0, os.RWF_APPEND)
        other.join()
        data = data[:count] if may_be_short else data
        if (log := get(c.b + name)) not in (b"oob" + data, b"oo" + data + b"b"):
            return f"appends of {len(data)} bytes and of one made {len(log) - 2}, with that byte at {log.find(b'b')}"


@case("--store", "{small}/store", small="1G", bug="W11")
def long_pwritev2_of_a_sole_writer_is_short(c):
    return long_pwritev2_of_a_sole_writer_is_torn(c, may_be_short=False)


@case("--store", "{small}/store", small="1G", bug="H33", promise="D15")
def long_append_waits_for_a_fetch_that_waits_for_its_end(c):
    """There is no fault. A mapping follows the file's end, and another mount writes its first byte."""
    put(c.b + "/log", b"0")
    other = another_mount(c)

    def follow():
        fd = os.open(other + "/log", os.O_RDWR)
        while True:
            with mmap.mmap(fd, 0) as pages:
                pages[-1]

    def write():
        fd = os.open(c.b + "/log", os.O_WRONLY)
        while True:
            os.pwrite(fd, b"1", 0)

    others, fd = [child(follow), child(write)], os.open(other + "/log", os.O_WRONLY | os.O_APPEND)
    for _ in range(60):
        (append := background(os.write, fd, b"a" * 300_001)).join(15)
        if append.is_alive():
            return "an append had not returned after 15 s"
    assert all(os.waitpid(it, os.WNOHANG)[0] == 0 for it in others), "a load or a write failed"


@case(bug="W11")
def long_appends_are_interleaved(c):
    """A short count or an error would be honest."""
    size, counts = 4 << 20, {b"a": [], b"b": []}
    put(c.a + "/log", b"")

    def append(mount, letter):
        fd = os.open(mount + "/log", os.O_WRONLY | os.O_APPEND)
        for _ in range(10):
            error_of(lambda: counts[letter].append(os.write(fd, letter * size)))

    for thread in [background(append, c.a, b"a"), background(append, c.b, b"b")]:
        thread.join()
    log, at = get(c.b + "/log"), 0
    while at < len(log):
        count = counts[letter := log[at:at + 1]].pop(0)
        if log[at:at + count] != letter * count:
            return f"one write appended {count} bytes, and another mount's bytes are inside them"
        at += count


@case(bug="W31")
def append_that_linux_cuts_short_writes_no_more(c):
    put(c.a + "/log", b"")
    fd, buffer = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND), mmap.mmap(-1, 4 << 20)

    def under_a_limit(room):
        resource.setrlimit(resource.RLIMIT_FSIZE, (os.fstat(fd).st_size + room, resource.RLIM_INFINITY))
        try:
            return os.write(fd, buffer)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)

    def before_a_protected_page(room):
        assert libc.mprotect(ctypes.c_void_p(address_of(buffer) + room), ctypes.c_size_t(PAGE), 0) == 0
        return os.write(fd, buffer)

    for append in (under_a_limit, before_a_protected_page):
        for room in (3 << 20, PAGE):
            before, count = os.stat(c.b + "/log").st_size, append(room)
            os.fsync(fd)
            if (grown := os.stat(c.b + "/log").st_size - before) != count:
                return f"an append {append.__name__.replace('_', ' ')} returned {count}, and wrote {grown} bytes"


@case(*IN_MEMORY, small="1G", bug="W11", promise="D34")
def appends_by_writev(c):
    def append(mount, letter):
        fd = os.open(mount + "/log", os.O_WRONLY | os.O_APPEND)
        for _ in range(100):
            assert os.writev(fd, [letter * 10 for _ in range(299)] + [b"\n"]) == 2991

    put(c.a + "/log", b"")
    for writer in [background(append, c.a, b"a"), background(append, c.b, b"b")]:
        writer.join()
    if (whole := sum(line in (b"a" * 2990, b"b" * 2990) for line in get(c.b + "/log").split(b"\n"))) != 200:
        return f"{whole} of 200 appended records of 2,991 bytes are whole"


@case(*IN_MEMORY, small="1G", bug="W11", promise="D34")
def appending_writev_is_torn(c):
    def append_records(mount, letter):
        fd = os.open(mount + "/log", os.O_WRONLY | os.O_APPEND)
        for _ in range(100):
            os.writev(fd, [bytes([letter]) * 30 for _ in range(299)] + [b"\n"])
        os.fsync(fd)

    put(c.a + "/log", b"")
    for writer in [background(append_records, c.a, ord("a")), background(append_records, c.b, ord("b"))]:
        writer.join()
    if (whole := sum(line in (b"a" * 8970, b"b" * 8970) for line in get(c.a + "/log").split(b"\n"))) != 200:
        return f"{whole} of 200 records of 8971 bytes are whole, though each was appended by one call"
