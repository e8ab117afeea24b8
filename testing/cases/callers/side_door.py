"""First calls on new mounts, and mounts that are detached."""
import json, os, subprocess, time
from harness import BATON, MNT_DETACH, background, case, child, error_of, get, libc, put, run
from helpers.constants import IN_MEMORY, PAGE
from helpers.files import by_sendfile, calls_that_hang_after_outages
from helpers.locks import address_of, with_notices_that_take_no_lock
from helpers.mounts import another_mount
from helpers.processes import pauser, soon, wait_until
from helpers.starving import crowded_core, starved_in

PROMISE = "N97"
NOBODY = 65534


@case(bug="W2", promise="D35")
def detached_mount_reads_zeros(c):
    put(c.b + "/f", b"o" * 10000)
    time.sleep(3)
    reader, own = os.open(c.a + "/f", os.O_RDONLY), os.open(c.a + "/f", os.O_WRONLY)
    other = os.open(c.b + "/f", os.O_WRONLY)
    assert run("umount", "-li", c.a) == 0

    def write():
        while True:
            os.pwrite(own, b"o", 0)

    child(write)
    for n in range(500):
        os.pwrite(other, b"o" * 10000, 0), os.fsync(other)
        error_of(os.pread, reader, 20000, 0)
        os.ftruncate(other, 100)
        got = []
        if not error_of(lambda: got.append(os.pread(reader, 20000, 0))) and got[0] != b"o" * 100:
            return f"after another mount had cut the file to 100 bytes, read gave {len(got[0])}, {got[0].count(0)} of them zeros"


@case("--servers", "1", bug="W38", promise="D44")
def first_call_on_a_mount_meets_a_made_up_mode(c):
    """An ordinary user calls as soon as the mount is listed."""
    other, (hear, say) = c.dir + "/mnt/other", os.pipe()
    put(c.b + "/f", b""), os.mkdir(other)
    points = os.open(c.dir + "/mnt", os.O_PATH)

    def call():
        os.setgid(NOBODY), os.setuid(NOBODY)
        while other.encode() not in get("/proc/self/mounts"):
            pass
        os.write(say, str(error_of(lambda: os.stat("other/f", dir_fd=points))).encode())

    for mode, wanted in [(0o755, "None"), (0o700, "EACCES")] * 3:
        os.chmod(c.b, mode), child(call)
        mount = subprocess.Popen([BATON, "mount", address_of(c), other], stderr=subprocess.PIPE)
        assert any(b" mounted " in line for line in mount.stderr), "the mount did not start"
        if (got := os.read(hear, 100).decode()) != wanted:
            return f"a stat below a root of mode {mode:o} gave the error {got}"
        mount.terminate(), mount.communicate()
        assert other.encode() not in get("/proc/self/mounts")


def unused_mount(c, path):
    """Returns a descriptor of the root, about which only the mount itself has asked."""
    address = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    mount = subprocess.Popen([BATON, "mount", address, path], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    assert any(b" mounted " in line for line in mount.stderr), "the mount did not start"
    background(mount.stderr.read)
    return os.open(path, os.O_PATH)


def first_call(root, tell):
    os.setgid(NOBODY), os.setuid(NOBODY)
    os.write(tell, str(error_of(lambda: os.stat("f", dir_fd=root))).encode())


@case("--servers", "1", bug="W38", promise="D44")
def first_call_on_a_mount_that_is_slow_to_reach_its_root(c):
    """The mountpoint lies on a mount that is frozen. A change of the root overtakes the answer to the call."""
    os.mkdir(c.b + "/point"), put(c.b + "/f", b"")
    root, (hear, tell) = unused_mount(c, c.a + "/point"), os.pipe()
    os.chmod(c.b, 0o700)
    pauser(c, 12, "mount-0")()
    child(first_call, root, tell)
    time.sleep(0.5)
    os.mkdir(c.b + "/new")
    if (got := os.read(hear, 100).decode()) != "EACCES":
        return f"a stat below a root of mode 700 gave the error {got}"
    # Only the true mode lets it in.
    os.chmod(c.b, 0o755), child(first_call, root, tell)
    assert os.read(hear, 100) == b"None"


def overtaken_call_on_a_detached_mount(c, mode, due):
    """The caller gets no processor between its answer and a change of the root."""
    put(c.b + "/f", b""), os.chmod(c.b, mode), os.mkdir(path := c.dir + "/mnt/other")
    root, (hear, tell) = unused_mount(c, path), os.pipe()
    assert libc.umount2(path.encode(), MNT_DETACH) == 0
    starved_in(c, crowded_core(), first_call, root, tell, seconds=2)
    os.mkdir(c.b + "/new")
    if (got := os.read(hear, 100).decode()) != due:
        return f"a stat below a root of mode {mode:o} gave the error {got}"


@case("--servers", "1", bug="W38", promise="D44", busy=True)
def first_call_on_a_detached_mount_is_let_in(c):
    return overtaken_call_on_a_detached_mount(c, 0o700, "EACCES")


@case("--servers", "1", bug="W38", promise="D44", busy=True)
def first_call_on_a_detached_mount_is_kept_out(c):
    return overtaken_call_on_a_detached_mount(c, 0o755, "None")


def last_page_on_a_detached_mount(c, start, user):
    """`start` mounts, and returns the path. Another mount shortens a file that is open there."""
    put(c.b + "/f", b"o" * 3 * PAGE)
    other, (hear, say), (wait, go) = start(), os.pipe(), os.pipe()

    def read():
        os.setgid(user), os.setuid(user)
        soon(lambda: not error_of(os.stat, other + "/f"))
        fd = os.open(other + "/f", os.O_RDONLY)
        os.write(say, b"x"), os.read(wait, 1)
        ways = {"sendfile": lambda: by_sendfile(fd, 0, 3 * PAGE), "lseek": lambda: os.lseek(fd, 0, os.SEEK_END)}
        for name, way in ways.items():
            if error := error_of(way):
                return os.write(say, f"{name} gave {error}".encode())
        os.write(say, b"ok")

    child(read), os.close(say)
    assert os.read(hear, 1) and libc.umount2(other.encode(), MNT_DETACH) == 0
    os.truncate(c.b + "/f", PAGE + 100), os.write(go, b"x")
    assert (wrong := os.read(hear, 100).decode())
    if wrong != "ok":
        return f"after `umount -l` and another mount's truncate, {wrong}"


@case("--servers", "1", bug="W36", promise="D1")
def read_only_detached_mount_fails_at_the_last_page(c):
    return last_page_on_a_detached_mount(c, lambda: another_mount(c, "sh", "-c", 'exec "$@" -o ro', "-"), 0)


def mount_that_is_not_at_its_path(c, take_away):
    """Only its own calls make its kernel take in a smaller size, and move a directory that is in use."""
    os.makedirs(c.b + "/wip/take"), os.mkdir(c.b + "/final"), put(c.b + "/f", b"o" * 3 * PAGE)
    fd, take = os.open(c.a + "/f", os.O_RDONLY), os.open(c.a + "/wip/take", os.O_RDONLY)
    os.read(fd, 3 * PAGE), take_away()
    os.truncate(c.b + "/f", PAGE + 100), os.rename(c.b + "/wip/take", c.b + "/final/take")
    if (shown := len(by_sendfile(fd, 0, 3 * PAGE))) != PAGE + 100:
        return f"after another mount had cut the file to {PAGE + 100} bytes, sendfile gave {shown}"
    if os.stat("..", dir_fd=take).st_ino != os.stat(c.b + "/final").st_ino:
        return "after another mount had moved a directory, .. led to its old parent"


@case("--servers", "1", bug="W9")
def detached_mount_cannot_follow(c):
    return mount_that_is_not_at_its_path(c, lambda: subprocess.check_call(["umount", "-li", c.a]))


@case("--servers", "1", bug="W9")
def covered_mount_cannot_follow(c):
    return mount_that_is_not_at_its_path(c, lambda: subprocess.check_call(["mount", "-t", "tmpfs", "none", c.a]))


@case("--servers", "1", bug="W9")
def moved_mount_cannot_follow(c):
    os.mkdir(path := c.dir + "/mnt/moved")
    return mount_that_is_not_at_its_path(c, lambda: subprocess.check_call(["mount", "--move", c.a, path]))


@case(*IN_MEMORY, small="1G", bug="W38", promise="D65")
def mount_trusts_notices_that_take_no_lock(c):
    os.mkdir(path := c.dir + "/mnt/other")
    mounts = []
    with_notices_that_take_no_lock(lambda: mounts.append(subprocess.Popen([BATON, "mount", address_of(c), path], stderr=subprocess.PIPE)))
    assert any(b" mounted " in line for line in mounts[0].stderr), "the mount did not start"
    status = lambda *flags: subprocess.check_output([BATON, "status", "--cluster", c.dir, *flags], text=True)
    problems = lambda: [(it["kind"], it["subject"].split(":")[1]) for it in json.loads(status("--json"))["problems"]]
    if not wait_until(problems) or problems() != [("uncached_names", path)] or "keeps no names" not in status():
        return "the mount lets such a kernel keep names, or `baton status` does not say that it keeps none"


@case(*IN_MEMORY, small="1G", bug="W2", promise="D15")
def reads_hang_on_a_detached_mount(c):
    return calls_that_hang_after_outages(c, is_detached=True)


@case(*IN_MEMORY, small="1G", bug="W2", promise="D15")
def reads_and_syncfs_hang_on_a_detached_mount(c):
    return calls_that_hang_after_outages(c, is_detached=True, syncs=True)
