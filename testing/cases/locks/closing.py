"""Locks whose file is closed while Linux reads ahead."""
import fcntl, glob, os, struct
from harness import background, case, error_of, put
from helpers.locks import LONG_LEASES
from stores.slow import hold_up

PROMISE = "N95"
SIZE = 1 << 20


def textures_that_cannot_be_read(c, count):
    """Returns descriptors of mount B."""
    for name in range(count):
        put(f"{c.b}/{name}", os.urandom(SIZE))
    assert [hold_up(it) for it in glob.glob(c.dir + "/store/data/**", recursive=True) if os.path.isfile(it)]
    return [os.open(f"{c.b}/{name}", os.O_WRONLY) for name in range(count)]


def read_ahead_and_close(fd, size=SIZE):
    os.posix_fadvise(fd, 0, size, os.POSIX_FADV_WILLNEED), os.close(fd)


def flock_outlives_its_close(c, size):
    theirs = textures_that_cannot_be_read(c, 2)[0]
    for name, next_one in enumerate([theirs, os.open(c.a + "/1", os.O_RDONLY)]):
        fcntl.flock(ours := os.open(f"{c.a}/{name}", os.O_RDONLY), fcntl.LOCK_SH)
        read_ahead_and_close(ours, size)
        if error_of(fcntl.flock, next_one, fcntl.LOCK_EX | fcntl.LOCK_NB):
            return "flock was refused after the holder's last close had returned"


@case(*LONG_LEASES, bug="H306")
def flock_outlives_the_close_of_a_reader(c):
    return flock_outlives_its_close(c, SIZE)


@case(*LONG_LEASES, bug="H306")
def flock_outlives_the_close_of_a_reader_of_one_page(c):
    return flock_outlives_its_close(c, 4096)


@case(*LONG_LEASES, bug="H306", promise="D17")
def read_of_one_page_fails_because_its_lock_is_wanted(c):
    """It is no readahead, although a copy of its descriptor has been closed."""
    theirs, errors = textures_that_cannot_be_read(c, 1)[0], []
    fcntl.flock(ours := os.open(c.a + "/0", os.O_RDONLY), fcntl.LOCK_SH)
    os.posix_fadvise(ours, 0, 0, os.POSIX_FADV_RANDOM), os.close(os.dup(ours))
    reading = background(lambda: errors.append(error_of(os.pread, ours, 1, 0)))
    for _ in range(3):
        reading.join(0.3)
        assert error_of(fcntl.flock, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
    if errors:
        return f"a read that was waiting for the store gave {errors} when another mount asked for its lock"


@case(*LONG_LEASES, bug="H306")
def lock_of_a_closed_description_passes_to_the_next(c):
    """On one core, Linux mostly gives the next description the address of the last."""
    def lock(fd, mode, at):
        fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", mode, 0, at, 10, 0))

    theirs = textures_that_cannot_be_read(c, 6)
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    for name in range(len(theirs)):
        lock(first := os.open(f"{c.a}/{name}", os.O_RDONLY), fcntl.F_RDLCK, 0)
        read_ahead_and_close(first)
        lock(os.open(f"{c.a}/{name}", os.O_RDONLY), fcntl.F_RDLCK, 20)
    if stuck := sum(bool(error_of(lock, fd, fcntl.F_WRLCK, 0)) for fd in theirs):
        return f"in {stuck} files, a range is still locked after the last close of the description that locked it"
    if not all(error_of(lock, fd, fcntl.F_WRLCK, 20) for fd in theirs):
        return "the next description's lock went with the last one's"
