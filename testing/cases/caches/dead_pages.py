"""The pages of a mount that is unmounted by force, or whose container is killed or paused."""
import contextlib, ctypes, glob, itertools, mmap, os, select, signal, tempfile, time
from harness import case, child, error_of, get, libc, put, run
from helpers.constants import PAGE, SHORT_LEASE
from helpers.containers import Container, start_mount
from helpers.processes import is_stopped, wait_until

PROMISE = "N89"
ONE_SERVER = ("--servers", "1", *SHORT_LEASE)


def mapped(fd):
    pages = mmap.mmap(fd, PAGE, prot=mmap.PROT_READ)
    assert pages[:1] == b"o"
    return lambda: pages[:1]


def locked(fd):
    pages = mmap.mmap(fd, PAGE, access=mmap.ACCESS_COPY, prot=mmap.PROT_READ | mmap.PROT_WRITE)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)))
    assert libc.mprotect(address, ctypes.c_size_t(PAGE), mmap.PROT_READ) == 0 and libc.mlock(address, ctypes.c_size_t(PAGE)) == 0
    return lambda: pages[:1]


def dirty(fd):
    pages = mmap.mmap(os.open(f"/proc/self/fd/{fd}", os.O_RDWR), PAGE)
    pages[1] = 1
    return lambda: pages[:1]


def mapped_later(fd):
    assert os.read(fd, 1) == b"o"
    return lambda: mmap.mmap(fd, PAGE, prot=mmap.PROT_READ)[:1]


class Reader:
    """A process that prepares to read a file of `o`s through a mapping, and does so when it is asked."""

    def __init__(self, open_it, prepare):
        def work():
            read = prepare(open_it())
            os.write(say, b"."), os.read(wait, 1), os.write(say, read())

        (self.hear, say), (wait, self.go) = os.pipe(), os.pipe()
        self.pid = child(work)
        os.close(say)
        assert os.read(self.hear, 1) == b".", "a reader could not prepare"

    def is_alive(self):
        return not select.select([self.hear], [], [], 0)[0]

    def ask(self, seconds=30):
        """Nothing, if it is killed or kept waiting."""
        os.write(self.go, b".")
        return os.read(self.hear, 1) if select.select([self.hear], [], [], seconds)[0] else b""


def replace(path):
    os.write(writer := os.open(path, os.O_WRONLY), b"n"), os.fsync(writer), os.close(writer)


def old_pages(c, mount, end, seconds=30):
    ways = {"lone": mapped, "shared": mapped, "locked": locked, "later": mapped_later, "dirty": dirty}
    for name in [*ways, "other"]:
        put(f"{c.b}/{name}", b"o" * PAGE)
    opener = lambda at, name: lambda: os.open(f"{at}/{name}", os.O_RDONLY)
    readers = [(name, Reader(opener(mount, name), ways[name])) for name in ["shared", *ways]]
    elsewhere = Reader(opener(c.b, "other"), mapped)
    end()
    # Each is asked as soon as its own file is synced, since the wait for a later file would hide a race.
    old = [name for name, it in readers if replace(f"{c.b}/{name}") or (name == "later" and not it.is_alive()) or it.ask(seconds) == b"o"]
    if old:
        return f"after another mount's fsync had returned, these mappings showed replaced bytes, or were killed for nothing: {old}"
    if elsewhere.ask() != b"o":
        return "a process that maps only another mount's file was killed"


@case(*ONE_SERVER, bug="W90")
def mappings_outlive_a_forced_unmount(c):
    return old_pages(c, c.a, lambda: run("umount", "-fi", c.a))


@case(*ONE_SERVER, bug="W90")
def mappings_outlive_the_forced_unmount_of_a_frozen_mount(c):
    def end():
        c.signal("mount-0", signal.SIGSTOP)
        assert wait_until(lambda: is_stopped(c.pid("mount-0")))
        libc.umount2(c.a.encode(), 1)

    return old_pages(c, c.a, end)


def kill_at_once(pids):
    for how, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), reversed(list(pids))):
        error_of(os.kill, pid, how)


@case(*ONE_SERVER, bug="W90")
def mappings_outlive_a_kill_by_the_command_line(c):
    """As by `pkill -9 -f 'baton mount'`, among the mount and its children."""
    def end():
        family = [mount := c.pid("mount-0"), *[int(pid) for it in glob.glob(f"/proc/{mount}/task/*/children") if not error_of(get, it) for pid in get(it).split()]]
        kill_at_once([it for it in family if b"\0mount\0" in get(f"/proc/{it}/cmdline")])

    return old_pages(c, c.a, end)


@case(*ONE_SERVER, bug="W90", kernel="6.1")
def mappings_outlive_a_container_with_control_groups_of_version_1(c):
    assert run("sh", "-ec", "cd /sys/fs; mount -t tmpfs none cgroup; mkdir cgroup/freezer; mount -t cgroup -o freezer none cgroup/freezer; mkdir cgroup/freezer/pod") == 0
    _, refusal = start_mount(c, "sh", "-ec", 'echo $$ > /sys/fs/cgroup/freezer/pod/cgroup.procs; exec "$@"', "-")
    assert not refusal, refusal
    put(c.b + "/f", b"o" * PAGE)
    reader = Reader(lambda: os.open(c.dir + "/mnt/other/f", os.O_RDONLY), mapped)
    kill_at_once(map(int, get("/sys/fs/cgroup/freezer/pod/cgroup.procs").split())), replace(c.b + "/f")
    if reader.ask() == b"o":
        return "after another mount's fsync had returned, a mapping beside a killed container showed replaced bytes"


@case(*ONE_SERVER, bug="W90")
def crash_kills_a_mapper_that_never_looks_again(c):
    """Its pages can be dropped, so nobody need be killed."""
    put(c.b + "/f", b"o" * PAGE)
    reader = Reader(lambda: os.open(c.a + "/f", os.O_RDONLY), mapped)
    c.signal("mount-0", signal.SIGKILL)
    assert c.baton("up", c.dir) == 0
    replace(c.b + "/f")
    if not reader.is_alive():
        return "the crash of a mount has killed a process that had not used its mapping since"


@contextlib.contextmanager
def mount_in_a_control_group(c):
    """As in a container that shares the machine's pids and control groups. A group of the case's own stands for the machine's top."""
    tops = [line.split()[1] for line in get("/proc/mounts").decode().splitlines() if line.split()[2] == "cgroup2"]
    own = next(it[3:] for it in get("/proc/self/cgroup").decode().splitlines() if it.startswith("0::"))
    top = tempfile.mkdtemp(prefix="baton-case-", dir=tops[0] + own)
    os.mkdir(top + "/pod")
    held = os.open(top, os.O_PATH)
    inside = f'mount --bind {top} /sys/fs/cgroup; echo $$ > /sys/fs/cgroup/pod/cgroup.procs; exec "$@"'
    try:
        enter = ["sh", "-ec", f'echo $$ > {top}/cgroup.procs; exec "$@"', "-", "unshare", "--cgroup"]
        # The mount is made in our mount namespace, as propagation would bring it there.
        _, refusal = start_mount(c, *enter, "sh", "-ec", inside, "-")
        assert not refusal, refusal
        yield c.dir + "/mnt/other", lambda file: order(held, "pod/" + file)
    finally:
        order(held, "cgroup.kill"), run("umount", "-l", "/sys/fs/cgroup")
        for group in [*glob.glob(top + "/*/"), top]:
            wait_until(lambda: not error_of(os.rmdir, group), 10)


def order(group, file):
    with open(os.open(file, os.O_WRONLY, dir_fd=group), "w") as it:
        it.write("1")


@case(*ONE_SERVER, bug="W90")
def mappings_outlive_a_killed_container(c):
    with mount_in_a_control_group(c) as (mount, tell_its_group):
        return old_pages(c, mount, lambda: tell_its_group("cgroup.kill"))


@case(*ONE_SERVER, bug="W22", promise="D40")
def mapping_shows_old_bytes_beside_a_paused_container(c):
    with mount_in_a_control_group(c) as (mount, tell_its_group):
        put(c.b + "/f", b"o" * PAGE)
        reader = Reader(lambda: os.open(mount + "/f", os.O_RDONLY), mapped)
        tell_its_group("cgroup.freeze"), replace(c.b + "/f")
        if reader.ask(0.5) == b"o":
            return "after another mount's fsync had returned, a mapping on a paused mount showed replaced bytes"


@case(*ONE_SERVER, bug="W90")
def mapper_outlives_a_killed_container_with_pids_of_its_own(c):
    """Such a mount opens files only for the processes inside, which end with it."""
    put(c.b + "/f", b"o" * PAGE)
    container, (hear, say) = Container(c), os.pipe()
    if not error_of(os.open, container.path + "/f", os.O_RDONLY):
        return "a process outside has opened a file"
    container.start(lambda: (look := mapped(os.open(container.path + "/f", os.O_RDONLY)), os.write(say, b"."), time.sleep(30), os.write(say, look())))
    os.close(say)
    assert os.read(hear, 1) == b"."
    os.kill(container.pid, signal.SIGKILL), replace(c.b + "/f")
    if not select.select([hear], [], [], 5)[0]:
        return "a mapper has outlived its container"


@case(*ONE_SERVER, bug="W90", fails="always")
def descriptor_that_has_left_a_killed_container_maps_old_bytes(c):
    """Linux kills all that is in the pid namespace, and nothing of ours can be outside it."""
    put(c.b + "/f", b"o" * PAGE)
    container = Container(c)
    fd = container.sent_descriptor("/f")
    reader = Reader(lambda: fd, mapped)
    os.kill(container.pid, signal.SIGKILL), replace(c.b + "/f")
    if reader.ask() == b"o":
        return "after another mount's fsync had returned, a mapping outside a killed container showed replaced bytes"
