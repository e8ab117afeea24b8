"""What it costs others that a mount has, or could have, stores in a mapping."""
import ctypes, mmap, os, random, select, signal, time
from harness import background, busy_core, case, child, demote, error_of, get, libc, put, timed
from helpers.constants import IN_MEMORY, PAGE
from helpers.files import mapped, send
from helpers.processes import is_stopped, wait_until
from helpers.stalls import StallClock
from helpers.stores import commits, within

PROMISE = "D15"


@case(bug="H55")
def write_beside_a_mount_that_maps_and_truncates(c):
    def store():
        pages = mmap.mmap(os.open(c.a + "/f", os.O_RDWR), 32 << 12)
        while True:
            pages[random.randrange(1 << 12, 32 << 12)] = 1
            time.sleep(0.001)

    def cut():
        fd = os.open(c.a + "/f", os.O_RDWR)
        while True:
            error_of(os.truncate, fd, random.randrange(40, 64) << 12)
            time.sleep(0.01)

    put(c.a + "/f", b"x" * (64 << 12))
    child(store), child(cut)
    fd, slow, end = os.open(c.b + "/f", os.O_WRONLY), 0, time.time() + 15
    while time.time() < end:
        slow += timed(os.pwrite, fd, b"y", 0) >= 2
        time.sleep(0.005)
    if slow >= 4:
        return f"with no fault, {slow} writes of one byte each waited for a timer of two seconds"


@case(bug="H55", busy=True, fails="sometimes")
def write_beside_a_truncate_that_gets_no_processor(c):
    """Its thread has had its answer, and still has the file's lock. So would it on any mount before Linux 6.16."""
    def cut():
        fd = os.open(c.a + "/f", os.O_WRONLY)
        while True:
            error_of(os.truncate, fd, random.randrange(40, 64) << 12)

    put(c.a + "/f", b"x" * (64 << 12))
    pages, fd = mmap.mmap(os.open(c.a + "/f", os.O_RDWR), 32 << 12), os.open(c.b + "/f", os.O_WRONLY)
    child(lambda: [(pages.write_byte(1), pages.seek(1), time.sleep(0.01)) for _ in range(1 << 20)])
    cutter, end = child(cut), time.time() + 8
    time.sleep(0.5)
    demote(cutter, busy_core(16))
    while time.time() < end:
        if (took := timed(error_of, os.pwrite, fd, b"y", 0)) >= 2:
            return f"with no fault, a write waited {took:.0f} s for another mount's truncate"
        time.sleep(0.1)


# A circle of waits ends after a quarter of a read lease at the soonest, which no busy machine can be taken for.
THREE_PATIENT_MOUNTS = ("--mounts", "3", "--read-lease", "120s", "--write-lease", "1200s")
PUNCHES_AND_WRITES = (lambda fd, null, at: libc.fallocate(fd, 3, ctypes.c_long(at), ctypes.c_long(512)),
                      lambda fd, null, at: os.pwrite(fd, b"y" * 512, at))


def truncates_beside_sendfile(c, other_calls, seconds, bound, clock=None):
    """Three mounts make these calls for so many seconds, and none may reach the bound by that clock, or else by the wall's."""
    now, settled = (clock.now, clock.settled) if clock else (time.time, time.time)

    def repeat(mount, call):
        fd, null = os.open(f"{c.dir}/mnt/{mount}/f", os.O_RDWR), os.open("/dev/null", os.O_WRONLY)
        while time.time() < end:
            began = now()
            if error := error_of(call, fd, null, random.randrange(150) * 512):
                os.write(tell, f"failed with {error}\n".encode())
            elif now() - began >= bound and (took := settled() - began) >= bound:
                os.write(tell, f"stood still for {took:.1f} s\n".encode())
            time.sleep(random.random() * 0.03)

    put(c.a + "/f", b"x" * 80_000)
    calls = [lambda fd, null, at: os.ftruncate(fd, at), lambda fd, null, at: os.sendfile(null, fd, at, 512), *other_calls]
    (heard, tell), end = os.pipe(), time.time() + seconds
    workers = [child(repeat, mount, call) for mount in range(3) for call in calls]
    os.close(tell)
    if symptom := open(heard).readline():
        return f"with no fault, a call {symptom.strip()}"
    assert not any(os.waitpid(pid, 0)[1] for pid in workers)


@case(*THREE_PATIENT_MOUNTS, bug="H92")
def truncates_beside_sendfile_on_three_mounts(c):
    return truncates_beside_sendfile(c, (), seconds=9, bound=28)


@case(*THREE_PATIENT_MOUNTS, bug="H92")
def punches_and_truncates_beside_sendfile_on_three_mounts(c):
    return truncates_beside_sendfile(c, PUNCHES_AND_WRITES, seconds=9, bound=28)


# These have the default leases, and also notice a shorter stall that no timer ends. No disk can delay their store.
@case("--mounts", "3", *IN_MEMORY, small="256M", bug="H92")
def truncates_beside_sendfile_stand_still(c):
    return truncates_beside_sendfile(c, (), seconds=12, bound=2, clock=StallClock(c))


@case("--mounts", "3", *IN_MEMORY, small="256M", bug="H92")
def punches_and_truncates_beside_sendfile_stand_still(c):
    return truncates_beside_sendfile(c, PUNCHES_AND_WRITES, seconds=12, bound=2, clock=StallClock(c))


@case(bug="H24")
def two_mounts_that_store_hold_up_an_fsync(c):
    size = 1 << 20
    put(c.a + "/f", bytes(size + 1))

    def store(mount):
        pages = mapped(mount + "/f", size)
        while True:
            pages[random.randrange(size)] = random.randrange(256)

    for mount in (c.a, c.b):
        child(store, mount)
    time.sleep(3)
    fd, waits = os.open(c.a + "/f", os.O_WRONLY), []
    for n in range(4):
        waits.append(timed(lambda: (os.pwrite(fd, b"x", size), os.fsync(fd))))
        waits.append(timed(os.link, c.b + "/f", f"{c.b}/{n}"))
        time.sleep(0.5)
    if max(waits) > 8:
        return f"with no fault, a write with its fsync or a link took {max(waits):.0f} s"


@case("--servers", "1", bug="H24", promise="none")
def pages_with_many_stores_share_their_commits(c):
    size = 256 * PAGE
    put(c.a + "/f", bytes(size + 1))
    pages, ours, theirs = mapped(c.a + "/f", size), os.open(c.a + "/f", os.O_WRONLY), os.open(c.b + "/f", os.O_RDWR)
    ways = {
        "another mount's write": lambda: (os.pwrite(theirs, b"x", size), os.fsync(theirs)),
        "another mount's link": lambda: (os.link(c.b + "/f", c.b + "/link"), os.fsync(ours)),
        "another mount's chmod": lambda: (os.fchmod(theirs, 0o600), os.fsync(ours)),
        "another mount's mapping": lambda: mmap.mmap(theirs, size)[0],
        "an fsync": lambda: os.fsync(ours),
        "a new mapping": lambda: (mmap.mmap(pages_file := os.open(c.a + "/f", os.O_RDWR), size), os.fsync(pages_file)),
    }
    for value, (way, call) in enumerate(ways.items(), 1):
        pages[::64] = bytes([value]) * (size // 64)
        os.pwrite(ours, b"x", size)  # Its answer says that the file is open elsewhere.
        before = commits(c)
        call()
        if (made := commits(c) - before) > 64:
            return f"{way} waited for {made} commits of 256 pages that had been stored into"
        assert os.pread(theirs, size, 0) == pages[:]


def write_and_sync(path, data):
    """The mount keeps its right to buffer, with nothing in its buffer. For a write there, any read must wait."""
    os.pwrite(fd := os.open(path, os.O_WRONLY), data, 0), os.fsync(fd)
    return fd


@case("--write-lease", "120s", bug="H25")
def every_cached_read_beside_a_descriptor_that_could_be_mapped_passes_a_dead_writer(c):
    ways = {
        "read": lambda reader, _: os.pread(reader, PAGE, 0),
        "a read-only mapping": lambda reader, _: mmap.mmap(reader, PAGE, access=mmap.ACCESS_READ)[:],
        "a private mapping": lambda _, both: mmap.mmap(both, PAGE, access=mmap.ACCESS_COPY)[:],
        "a shared mapping": lambda _, both: mmap.mmap(both, PAGE)[:],
        "sendfile": lambda _, both: send(both),
        "sendfile from a read-only descriptor": lambda reader, _: send(reader),
    }
    opened, kept = {}, []
    for way in ways:
        put(f"{c.a}/{way}", b"0" * PAGE)
        opened[way] = [os.open(f"{c.b}/{way}", flags) for flags in (os.O_RDONLY, os.O_RDWR)]
        kept.append(mapped(f"{c.b}/{way}", PAGE))
    for way in ways:
        write_and_sync(f"{c.a}/{way}", b"1" * PAGE)
    c.signal("mount-0", signal.SIGKILL)
    for way, read in ways.items():
        heard, tell = os.pipe()
        child(lambda: os.write(tell, read(*opened[way])))
        if not select.select([heard], [], [], 45)[0]:
            return f"{way} waited for a dead writer that had synced all its writes"
        assert os.read(heard, PAGE) == b"1" * PAGE


@case("--write-lease", "120s", bug="H25", promise="D34")
def frozen_writer_that_a_mapping_has_passed_carries_on_at_the_true_end(c):
    put(c.a + "/f", b"0" * PAGE)
    os.write(log := os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND), b"a"), os.fsync(log)
    c.signal("mount-0", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-0")))
    appending, (heard, tell) = background(os.write, log, b"c"), os.pipe()

    def store_and_append():
        (pages := mapped(c.b + "/f", PAGE))[:1] = b"S"
        pages.flush(), os.write(theirs := os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND), b"b"), os.fsync(theirs)
        os.write(tell, b"!")

    child(store_and_append)
    if not select.select([heard], [], [], 45)[0]:
        return "a mapping waited for a frozen writer that had synced all its writes"
    c.signal("mount-0", signal.SIGCONT), appending.join(), os.fsync(log)
    if (data := get(c.b + "/f")) != b"S" + b"0" * (PAGE - 1) + b"abc":
        return f"the file began with {data[:1]} and ended with {data[PAGE:]}"


@case("--write-lease", "6s", bug="H25", promise="D20")
def first_call_after_a_freeze_fails_only_if_a_store_is_lost(c):
    for has_stored in (False, True):
        put(c.b + "/f", b"0" * PAGE), put(c.b + "/other", b"")
        pages, other, outcome = mapped(c.a + "/f", PAGE), os.open(c.a + "/other", os.O_WRONLY), []
        assert pages[:1] == b"0"
        c.signal("mount-0", signal.SIGSTOP)
        if has_stored:
            pages[:1] = b"S"
        os.pwrite(theirs := os.open(c.b + "/f", os.O_WRONLY), b"1", 0), os.fsync(theirs)
        writing = background(lambda: outcome.append(error_of(os.write, other, b"x")))
        time.sleep(0.5), c.signal("mount-0", signal.SIGCONT), writing.join()
        outcome += [error_of(pages.flush), get(c.b + "/f")[:1]]
        if outcome != (["EIO", "EIO", b"1"] if has_stored else [None, None, b"1"]):
            return f"after a {'store' if has_stored else 'load'} and a freeze, a write, msync and the file gave {outcome}"
        pages.close()


@case("--write-lease", "6s", bug="H25", promise="D20")
def mount_that_has_only_loaded_from_a_mapping_expires(c):
    put(c.b + "/f", b"0" * PAGE)
    fd = os.open(c.a + "/f", os.O_RDWR)
    pages = mmap.mmap(fd, PAGE)
    assert pages[:1] == b"0"
    c.expire(lambda: (os.pwrite(theirs := os.open(c.b + "/f", os.O_WRONLY), b"1", 0), os.fsync(theirs)), has_claims=False)
    if error := error_of(os.pwrite, fd, b"2", 1):
        return f"a mount that had written and locked nothing was frozen, and its next write gave {error}"


@case("--store", "{small}/store", small="200M", bug="H25", promise="D31", fails="always")
def sendfile_beside_such_a_descriptor_on_a_full_store(c):
    wait, go = os.pipe()

    def keep_full():
        os.read(wait, 1)
        while True:
            c.fill(), time.sleep(0.02)

    child(keep_full)
    # The store may have a little room for a moment, so there are several tries.
    for n in range(10):
        put(f"{c.b}/{n}", b"0" * PAGE), os.open(f"{c.a}/{n}", os.O_RDWR)
    readers = [os.open(f"{c.a}/{n}", os.O_RDONLY) for n in range(10)]
    os.write(go, b"!")
    # The change that meets the refusal of the log waits, if its server has accepted it.
    while not within(5, os.chmod, c.b, random.choice([0o755, 0o775])):
        within(5, os.mkdir, f"{c.b}/{random.random()}"), time.sleep(0.01)
    for reader in readers:
        time.sleep(3)
        if error := error_of(os.sendfile, os.pipe()[1], reader, 0, PAGE):
            return f"while the store refused the logs, a sendfile from a read-only descriptor gave {error}"
