"""Writes that must not wait for a locked page."""
import os, time
from harness import background, case, get, put

PROMISE = "D15"


@case("--read-lease", "60s", "--write-lease", "600s", bug="L201")
def writes_of_two_mounts_wait_for_each_others_pages(c):
    """Each waits until the other mount has caught up. If that waited for its page, both would wait for a lease."""
    def write(fd, size, first):
        for n in range(first, 60, 2):
            assert os.pwrite(fd, bytes([n + 1]) * size, n * size) == size

    for mode in (os.O_WRONLY, os.O_RDWR):
        for size in (100, 10_000):
            put(c.a + (name := f"/{mode}-{size}"), b"")
            writers = [background(write, os.open(mount + name, mode), size, first) for first, mount in enumerate((c.a, c.b))]
            if any(it.join(50) or it.is_alive() for it in writers):
                return f"60 writes of {size} bytes had not ended after 50 s"
            if get(c.a + name) != b"".join(bytes([n + 1]) * size for n in range(60)):
                return f"writes of {size} bytes are missing"


@case("--servers", "1", bug="H208")
def fetch_waits_for_a_writer_that_has_ended(c):
    """It cannot pass the inode's lock, whose holder is an append or another write that waits for its page."""
    def read():
        while time.time() < end:
            os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_DONTNEED), os.pread(reader, 100, 0)

    def write():
        while time.time() < end:
            for last in (appender, direct, writer):
                background(os.pwrite, writer, b"w", 0).join(), os.pwrite(last, b"a", 0)
                os.pwrite(writer, b"w", 0), os.pwrite(last, b"a", 0)

    put(c.a + "/f", b"o")
    reader, _theirs = os.open(c.a + "/f", os.O_RDONLY), os.open(c.b + "/f", os.O_RDONLY)
    writer, appender, direct = (os.open(c.a + "/f", os.O_WRONLY | it) for it in (0, os.O_APPEND, os.O_DIRECT))
    end = time.time() + 3
    if any(it.join(40) or it.is_alive() for it in [background(read), background(write)]):
        return "a read and a write waited for each other"
