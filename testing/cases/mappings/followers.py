"""Readers that follow another mount's writes through the page cache."""
import itertools
import mmap
import os
import time

from harness import case, child, put
from helpers.constants import PAGE

PROMISE = "D40"


def rounds(most):
    """A busy machine plays fewer."""
    deadline = time.time() + 5
    return itertools.takewhile(lambda _: time.time() < deadline, range(1, most))


@case(bug="U14")
def mapping_lags_behind_a_busy_writers_sync(c):
    """It may lag behind the writes in between."""
    put(c.a + "/f", bytes(PAGE))
    pages, writer = mmap.mmap(os.open(c.b + "/f", os.O_RDONLY), PAGE, prot=mmap.PROT_READ), os.open(c.a + "/f", os.O_WRONLY)

    def keep_looking():
        while True:
            pages[0]

    child(keep_looking)
    for number in rounds(2000):
        os.pwrite(writer, number.to_bytes(2, "big"), 0)
        if number % 4 == 0:
            os.fsync(writer)
        if not number - number % 4 <= (seen := int.from_bytes(pages[:2], "big")) <= number:
            return f"write {number} had returned, every fourth was synced, and another mount's mapping showed write {seen}"


@case(bug="K37", promise="D1", busy=True, fails="sometimes")
def reader_that_is_interrupted_at_the_end_of_a_growing_file_gets_zeros(c):
    """The readers share a core, so that they interrupt each other. The window is a few instructions wide."""
    def follow():
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        fd = os.open(c.b + "/log", os.O_RDONLY)
        while not flags[0]:
            if 0 in os.pread(fd, PAGE, 0):
                flags[1] = 1

    put(c.a + "/log", b"x")
    flags = mmap.mmap(-1, 2)
    readers, writer = [child(follow) for _ in range(8)], os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND)
    for _ in rounds(200):
        os.write(writer, b"x"), os.fsync(writer)
    flags[0] = 1
    assert not any([os.waitpid(it, 0)[1] for it in readers]), "a read failed"
    if flags[1]:
        return "a read at the end of a growing file gave zeros"
