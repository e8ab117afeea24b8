"""A mount that has expired, and still has a descriptor from before, so that its kernel has two inodes for one file."""
import ctypes, mmap, os, struct, time
from harness import CLONE_NEWNS, case, child, error_of, libc, put, run

PROMISE = "B4"


@case(bug="W23")
def size_goes_back_during_a_truncate_after_an_expiry(c):
    put(path := c.a + "/f", b"x")
    old, written = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY)
    os.write(written, b"y")
    assert c.baton("evict", "mount-0") == 0
    time.sleep(3)
    error_of(os.close, written)
    end = time.time() + 15

    def lengthen():
        fd = os.open(path, os.O_WRONLY)
        for size in range(2, 1 << 30):
            os.truncate(path, size) if size % 2 else os.ftruncate(fd, size)

    def watch():
        while True:
            os.stat(c.b + "/f")

    child(lengthen), child(watch)
    while time.time() < end:
        first, second = os.fstat(old).st_size, os.stat(path).st_size
        if second < first:
            return f"while its own mount lengthened a file, fstat showed {first} bytes and then stat {second}"
    assert first > 2


@case(bug="W23")
def size_goes_back_during_a_change_of_a_file_that_nobody_reads(c):
    put(path := c.a + "/f", b"x")

    def lengthen():
        fd = os.open(path, os.O_WRONLY)
        for size in range(2, 1 << 30):
            (lambda: os.truncate(path, size), lambda: os.ftruncate(fd, size), lambda: os.posix_fallocate(fd, 0, size))[size % 3]()

    # With a reader elsewhere, each call lasts until that has heard of it.
    other, end, first = os.open(c.b + "/f", os.O_RDONLY), time.time() + 5, 0
    child(lengthen)
    while time.time() < end or first < 5:
        first, second = os.fstat(other).st_size, os.stat(path).st_size
        if second < first:
            return f"another mount showed {first} bytes, and then the one that was lengthening the file showed {second}"


def differs_from_its_name_after_an_expiry(c, keep):
    """`keep` is given the path before the expiry, and returns another way to open the file."""
    put(path := c.a + "/f", b"o" * 4096)
    reopen, old = keep(path), os.open(path, os.O_WRONLY)
    os.write(old, b"o")
    assert c.baton("evict", "mount-0") == 0
    deadline = time.time() + 30
    while not os.readlink(f"/proc/self/fd/{old}").endswith("(deleted)"):
        assert time.time() < deadline, "the mount has not expired"
        error_of(os.fsync, old), error_of(os.stat, path), time.sleep(0.1)
    while error_of(put, path, b"o" * 4096):
        assert time.time() < deadline, "the mount has not recovered"
        time.sleep(0.1)
    # With the old descriptor and without, and both before the file is mapped by name and after.
    for step in (lambda: None, lambda: error_of(os.close, old)):
        step()
        others = []
        for _ in range(2):
            if (error := error_of(lambda: others.append(mmap.mmap(reopen(), 4096, prot=mmap.PROT_READ)))) not in (None, "ESTALE"):
                return f"opening and mapping it gave {error}"
            by_name = mmap.mmap(os.open(path, os.O_RDWR), 4096)
        shown = [it[0] for it in others]
        by_name[0] += 1
        if [it[0] for it in others] != [it + 1 for it in shown]:
            return "its new mapping does not show a store into one that was made by name"


@case("--servers", "1", "--mounts", "1", bug="K41", promise="D24")
def bind_mount_of_a_file_leads_to_its_old_inode(c):
    """The bind mount is in another mount namespace, as a container's is."""
    def bind(path):
        put(point := c.dir + "/bound", b"")
        (hear, say) = os.pipe()
        pid = child(lambda: libc.unshare(CLONE_NEWNS) or run("mount", "--bind", path, point) or (os.write(say, b"x"), time.sleep(100)))
        os.close(say)
        assert os.read(hear, 1)
        return lambda: os.open(f"/proc/{pid}/root{point}", os.O_RDONLY)

    if wrong := differs_from_its_name_after_an_expiry(c, bind):
        return f"a file was bound elsewhere before an expiry, and there {wrong}"


@case("--servers", "1", "--mounts", "1", bug="K41", promise="D24")
def file_handle_leads_to_an_old_inode(c):
    def take_a_handle(path):
        handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
        assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0

        def reopen():
            if (fd := libc.open_by_handle_at(os.open(c.a, os.O_RDONLY), handle, os.O_RDONLY)) < 0:
                raise OSError(ctypes.get_errno(), "")
            return fd

        return reopen

    if wrong := differs_from_its_name_after_an_expiry(c, take_a_handle):
        return f"a file was opened by a handle from before an expiry, and {wrong}"
