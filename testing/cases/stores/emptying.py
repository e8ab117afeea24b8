"""Whatever is removed from a full store, enough of its reserve is left to empty it."""
import os, time
from harness import case, error_of, put
from helpers.commands import begin, beside, command, must
from helpers.processes import wait_until

PROMISE = "D30"
MIB = 1 << 20


def free(c):
    room = os.statvfs(c.small)
    return room.f_bavail * room.f_bsize


def import_shots(c, path, shots, files, attribute=0):
    source = beside(c, "source")
    for n in range(files):
        os.mknod(file := f"{source}/beauty_lighting_v012.{n:05}.exr")
        attribute and os.setxattr(file, "user.thumbnail", os.urandom(attribute))
    os.mkdir(c.a + path)
    for n in range(shots):
        must(c, "import", source, f"{path}/{n}")


def fill_by_writing(c):
    os.mkdir(c.a + "/frames")
    n = 0
    while not error_of(put, f"{c.a}/frames/{n}", os.urandom(MIB)):
        n += 1
    error_of(os.unlink, f"{c.a}/frames/{n}")


def try_to_remove(c, path):
    """That may be refused, or be slow."""
    removal = begin(c, "rm", path)
    wait_until(lambda: removal.poll() is not None, 35)
    removal.kill()
    time.sleep(5)


def takes_writes_again(c):
    if not wait_until(lambda: time.sleep(1) or not error_of(put, c.b + "/new", b"x" * MIB), 120):
        return f"no write succeeds, and the disk has {free(c)} bytes free"


@case("--store", "{small}/store", "--write-lease", "10s", small="64m", bug="P4697", fails="sometimes")
def tree_is_removed_under_a_snapshot(c):
    must(c, "volume", "create", "/show"), import_shots(c, "/show/old", 12, 500, attribute=3000)
    must(c, "snapshot", "create", "show@nightly"), fill_by_writing(c)
    try_to_remove(c, "/show/old")
    for arguments in (["snapshot", "delete", "show@nightly"], ["rm", "/show/old"], ["rm", "/frames"]):
        status, words = command(c, *arguments)
        if status:
            return f"the disk has {free(c)} bytes free, and {arguments} says: {words}"
    return takes_writes_again(c)


@case("--store", "{small}/store", small="40m", bug="H305")
def many_files_are_removed(c):
    import_shots(c, "/old", 35, 10_000), fill_by_writing(c)
    try_to_remove(c, "/old")
    status, words = command(c, "rm", "/frames")
    return f"the disk has {free(c)} bytes free, and rm says: {words}" if status else None
