"""`copy_file_range` and `fallocate` keep the rules of `write`."""
import ctypes, mmap, os, random, signal, threading, time
from harness import background, case, error_of, get, libc, put, run
from helpers.constants import PAGE, SHORT_LEASE
from helpers.copies import KEEP_SIZE, MIB, PUNCH_HOLE, ZERO_RANGE, copy, fallocate
from mounts.mending import lose_appends

PROMISE = "D26"
NOISE = random.Random(1).randbytes(MIB)


@case(*SHORT_LEASE, "--mount-options", "sync", bug="L3201", promise="N84")
def cp_on_a_mount_with_sync_is_not_durable(c):
    """`cp` and `cat` write by `copy_file_range`. The mount dies as soon as they have succeeded."""
    put(c.a + "/frame", frame := NOISE[:100_000])
    for number, program in enumerate(['cp "$0" "$1"', 'exec >"$1"; cat "$0"'] * 2):
        assert run("sh", "-ec", f"{program}; kill -9 {c.pid('mount-0')}", c.a + "/frame", f"{c.a}/copy{number}") == 0
        while c.is_running("mount-0"):
            time.sleep(0.05)
        assert c.baton("up", c.dir) == 0
        if (left := get(f"{c.b}/copy{number}")) != frame:
            return f"`{program}` had succeeded on a mount with -o sync, and the copy has {len(left)} of {len(frame)} bytes"


@case(*SHORT_LEASE, bug="L3103")
def call_after_a_seek_to_the_end_hides_a_loss(c):
    put(c.a + "/segment", NOISE * 4)
    segment = os.open(c.a + "/segment", os.O_RDONLY)
    ways = {
        "small copies": lambda fd, end: [os.copy_file_range(segment, fd, 5, 0) for _ in range(4)],
        "a copy and a write": lambda fd, end: (os.copy_file_range(segment, fd, 1, 0), os.write(fd, NOISE[:99])),
        "a copy by the store": lambda fd, end: copy(segment, fd, 0, end, 4 * MIB),
        "zeros": lambda fd, end: (fallocate(fd, ZERO_RANGE, end, PAGE), os.write(fd, NOISE[:99])),
        "room and a write": lambda fd, end: (fallocate(fd, 0, end, PAGE), os.write(fd, NOISE[:99])),
    }
    for how in ways:
        put(f"{c.a}/{how}", NOISE * 4)
    lose_appends(c, *ways)
    for how, add in ways.items():
        fd = os.open(path := f"{c.a}/{how}", os.O_WRONLY)
        add(fd, os.lseek(fd, 0, os.SEEK_END))
        if (answers := [error_of(os.fsync, fd), error_of(os.rename, path, c.a + "/done")]) != [None, "EIO"]:
            return f"a file lacks a lost write and was continued by {how}; fsync and rename give {answers}"


@case(*SHORT_LEASE, bug="L4401")
def punch_beyond_the_end_hides_a_loss(c):
    put(path := c.a + "/log", b"header\n")
    end = lose_appends(c, "log")
    fallocate(os.open(path, os.O_WRONLY), PUNCH_HOLE | KEEP_SIZE, end, MIB)
    if not error_of(os.rename, path, c.a + "/done"):
        return "a punch that changed no byte has ended the file's loss"


@case(*SHORT_LEASE, bug="L3103")
def copy_of_the_lost_bytes_mends_nothing(c):
    put(path := c.a + "/log", b"header\n"), put(c.a + "/again", NOISE[:100])
    end = lose_appends(c, "log")
    copy(os.open(c.a + "/again", os.O_RDONLY), fd := os.open(path, os.O_WRONLY), 0, end, 100)
    if error := error_of(os.fsync, fd) or error_of(os.rename, path, c.a + "/done"):
        return f"the lost bytes were copied to where they had been, and the file still gives {error}"


@case(*SHORT_LEASE, bug="P4541")
def synchronous_copy_cannot_continue_an_incomplete_file(c):
    """The store cannot make this copy, since the offsets are not aligned alike."""
    put(c.a + "/log", b"header\n"), put(c.a + "/segment", NOISE * 2)
    lose_appends(c, "log")
    fd = os.open(c.a + "/log", os.O_WRONLY | os.O_DSYNC)
    if error := error_of(copy, os.open(c.a + "/segment", os.O_RDONLY), fd, 0, os.lseek(fd, 0, os.SEEK_END), 2 * MIB):
        return f"a copy to the end of a log that lacks a write gives {error}"


@case(bug="R4400", promise="D11")
def fallocate_takes_in_a_store_beyond_the_end(c):
    """The rest of a file's last page can be stored into, and is no part of the file."""
    for name, (mode, offset) in {"room": (0, 0), "zeros": (ZERO_RANGE, 2 * PAGE)}.items():
        put(f"{c.a}/{name}", b"x" * 100)
        fd = os.open(f"{c.a}/{name}", os.O_RDWR)
        libc.mmap.restype = ctypes.c_void_p
        page = libc.mmap(None, ctypes.c_size_t(PAGE), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0))
        ctypes.memmove(page + 200, b"stray", 5)
        fallocate(fd, mode, offset, 2 * PAGE)
        ctypes.memmove(page, b"y", 1)
        os.fsync(fd)
        if (found := get(f"{c.b}/{name}"))[:PAGE] != b"y" + b"x" * 99 + bytes(PAGE - 100):
            return f"the hole that was made for {name} has {found[100:].strip(bytes(1))}"


@case("--write-lease", "120s", bug="H3104", promise="none")
def copy_that_waits_for_a_silent_mount_stops_all_copies(c):
    """Mount B freezes with images mapped. Programs on A copy tiles into those, and another copies an unrelated file."""
    put(c.a + "/frame", NOISE * 2), put(c.a + "/tile", NOISE), os.truncate(c.a + "/tile", 32 * MIB)
    tile, mappings, images = os.open(c.a + "/tile", os.O_RDONLY), [], []
    for number in range(8):
        put(f"{c.a}/image{number}", NOISE)
        mappings.append(mmap.mmap(os.open(f"{c.b}/image{number}", os.O_RDWR), MIB))
        mappings[-1][0] = 1
        images.append(os.open(f"{c.a}/image{number}", os.O_WRONLY))
    c.signal("mount-1", signal.SIGSTOP)
    tiles = [background(copy, tile, image, 0, 0, 32 * MIB) for image in images]
    time.sleep(4)
    source, target, is_done = os.open(c.a + "/frame", os.O_RDONLY), os.open(c.a + "/backup", os.O_WRONLY | os.O_CREAT), threading.Event()
    background(lambda: (copy(source, target, 0, 0, 2 * MIB), is_done.set()))
    is_done.wait(60)
    were_waiting, was_done = all(it.is_alive() for it in tiles), is_done.is_set()
    c.signal("mount-1", signal.SIGCONT)
    for it in tiles:
        it.join()
    assert were_waiting, "the tiles did not wait for the silent mount"
    if not was_done:
        return "the copy of a file that the silent mount has never used waits for it"
