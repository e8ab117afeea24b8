"""Short appends of more buffers than one request has room for, from two mounts at once."""
import errno, os
from harness import background, case, get, put
from helpers.constants import IN_MEMORY
from helpers.rings import AT_THE_POSITION, ring_write

PROMISE = "D34"


def torn_records(c, flags, append, rounds=150):
    """Each round begins with a new file, so that one mount is its sole writer at first."""
    def append_records(path, letter):
        fd = os.open(path, os.O_WRONLY | flags)
        counts.extend(append(fd, [letter * 8] * 400 + [b"\n"]) for _ in range(10))
        os.close(fd)

    for n in range(rounds):
        put(f"{c.a}/log{n}", b"")
        counts = []
        for writer in [background(append_records, f"{c.a}/log{n}", b"a"), background(append_records, f"{c.b}/log{n}", b"b")]:
            writer.join()
        lines = get(f"{c.a}/log{n}").splitlines()
        if counts != [3201] * 20 or sorted(lines) != [b"a" * 3200] * 10 + [b"b" * 3200] * 10:
            return f"in round {n} the calls returned {set(counts)}, and left lines of {set(map(len, lines))} bytes"


@case(*IN_MEMORY, small="1G", bug="W211")
def small_rwf_append_of_a_sole_writer_is_torn(c):
    return torn_records(c, 0, lambda fd, buffers: os.pwritev(fd, buffers, 0, os.RWF_APPEND))


@case(*IN_MEMORY, small="1G", bug="W11")
def small_append_by_io_uring_is_torn(c):
    return torn_records(c, os.O_APPEND, lambda fd, buffers: ring_write(fd, buffers, AT_THE_POSITION), 30)


@case(*IN_MEMORY, small="1G", bug="W211")
def small_rwf_append_by_io_uring_is_torn(c):
    """One that races with the other mount's fails, and is made again."""
    def append(fd, buffers):
        while (count := ring_write(fd, buffers, 0, os.RWF_APPEND)) in (-errno.EINTR, -errno.EAGAIN):
            pass
        return count

    return torn_records(c, 0, append, 30)
