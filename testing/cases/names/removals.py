"""Linux acts on the inode that it has looked up, and directories that are removed while they are in use."""
import os, random, signal, stat, threading, time
from harness import background, case, child, error_of, get, put
from helpers.constants import SHORT_LEASE
from helpers.outages import power_cut_after
from helpers.processes import wait_until
from helpers.renames import exchange, outcome

PROMISE = "D4"


def race(ours, theirs):
    """Returns our call's error."""
    start = threading.Barrier(2)
    other = background(lambda: (start.wait(), error_of(theirs)))
    start.wait(), time.sleep(random.random() * 0.002)
    error = error_of(ours)
    other.join()
    return error


def is_dead(fd):
    return error_of(lambda: os.mkdir("new", dir_fd=fd)) or "new" not in os.listdir(fd)


def directory_is_moved_aside(c, ours, theirs, rounds=250):
    """A has `current` open. Wherever that is after the race, it must work there, unless it has been removed."""
    for n in range(rounds):
        a, b = f"{c.a}/{n}", f"{c.b}/{n}"
        for name in ("current", "staged", "other"):
            os.makedirs(f"{b}/{name}")
        held = os.open(a + "/current", os.O_RDONLY)
        ino = os.fstat(held).st_ino
        if (error := race(lambda: ours(a), lambda: theirs(b))) not in (None, "ENOENT"):
            return f"in round {n}, the call gave {error}"
        for name in (it.name for it in os.scandir(b) if it.inode() == ino):
            if is_dead(held) or outcome(os.listdir, f"{a}/{name}") != ["new"]:
                return f"in round {n}, a directory that is now called {name} is dead on the mount that has it open"
        os.close(held)


@case(bug="W202", promise="N97")
def directory_that_a_rename_did_not_replace_is_dead(c):
    return directory_is_moved_aside(c, lambda a: os.rename(a + "/staged", a + "/current"), lambda b: os.rename(b + "/current", b + "/old"))


@case(bug="W202", promise="N97")
def directory_that_rmdir_did_not_remove_is_dead(c):
    return directory_is_moved_aside(c, lambda a: os.rmdir(a + "/current"), lambda b: exchange(b + "/current", b + "/other"))


@case(bug="W202", promise="N97")
def directory_that_is_exchanged_again_and_again_is_dead(c):
    """Linux makes a call only twice, and the second try may lose its race too."""
    def again_and_again(b):
        for _ in range(9):
            exchange(b + "/current", b + "/other")

    return directory_is_moved_aside(c, lambda a: os.rename(a + "/staged", a + "/current"), again_and_again, rounds=150)


@case(bug="W202")
def file_that_unlink_did_not_remove_has_no_links(c):
    """A pipe, since Linux asks for no attributes before it links one by its descriptor."""
    for n in range(300):
        a, b = f"{c.a}/{n}", f"{c.b}/{n}"
        os.mkdir(b), os.mkfifo(b + "/current"), os.mkfifo(b + "/other")
        held = os.open(a + "/current", os.O_PATH)
        ino = os.fstat(held).st_ino
        if error := race(lambda: os.unlink(a + "/current"), lambda: exchange(b + "/current", b + "/other")):
            return f"in round {n}, unlink gave {error}"
        if os.stat(b + "/other").st_ino == ino:
            top = os.open(a, os.O_PATH)
            if error := outcome(os.link, f"/proc/self/fd/{held}", "second", dst_dir_fd=top, follow_symlinks=True):
                return f"in round {n}, the link of a file that still had a name gave {error}"
            os.close(top)
        os.close(held)


@case(bug="W203", promise="D8")
def removed_directory_comes_back_after_a_power_cut(c):
    """Both an `rmdir` and a `rename` can remove it. Linux has then given it up for good."""
    def rename_over(path):
        os.rename(path + ".staged", path)

    for remove in (os.rmdir, rename_over):
        for n in range(2):
            a, b = (f"{it}/{remove.__name__}-{n}" for it in (c.a, c.b))
            os.mkdir(a), os.mkdir(a + ".staged")
            ino = os.stat(a).st_ino
            time.sleep(2)
            power_cut_after(c, remove, a)
            assert c.baton("up", c.dir) == 0
            if os.path.isdir(b) and os.stat(b).st_ino == ino:
                return f"a directory is back after its {remove.__name__} had returned"


def as_on_a_disk(fd, parent):
    """What differs from a local disk in a directory that has been removed. It had the mode 751."""
    info = outcome(os.fstat, fd)
    seen = {
        "fstat": (info if isinstance(info, str) else (info.st_nlink, info.st_mode, info.st_mtime > 0), (0, stat.S_IFDIR | 0o751, True)),
        "..": (outcome(lambda: os.stat("..", dir_fd=fd).st_ino), parent),
        "a name": (outcome(os.stat, "x", dir_fd=fd), "ENOENT"),
        "mkdir": (outcome(os.mkdir, "x", dir_fd=fd), "ENOENT"),
        "a create": (outcome(os.open, "x", os.O_CREAT | os.O_WRONLY, dir_fd=fd), "ENOENT"),
        "a listing": (outcome(lambda: os.listdir(os.open(".", os.O_RDONLY, dir_fd=fd))), []),
        "fsync": (outcome(os.fsync, fd), None),
        "listxattr": (outcome(os.listxattr, fd), []),
        "fchmod": (outcome(lambda: (os.fchmod(fd, 0o700), os.fstat(fd).st_mode & 0o777, os.fchmod(fd, 0o751))[1]), 0o700),
        "getcwd": (outcome(lambda: (os.fchdir(fd), os.getcwd())), "ENOENT"),
    }
    return ", ".join(f"{call} gives {got}" for call, (got, wanted) in seen.items() if got != wanted)


@case(*SHORT_LEASE, bug="W204", promise="N97")
def removed_directory_goes_stale(c):
    c.baton("balancer", "off")
    os.mkdir(c.a + "/shot")
    parent, held = os.stat(c.a + "/shot").st_ino, {}
    for name, remove in {"ours": os.rmdir, "theirs": os.rmdir, "replaced": lambda it: (os.mkdir(it + "2"), os.rename(it + "2", it))}.items():
        os.mkdir(f"{c.a}/shot/{name}"), os.chmod(f"{c.a}/shot/{name}", 0o751)
        held[name] = os.open(f"{c.a}/shot/{name}", os.O_RDONLY)
        remove(f"{c.a if name == 'ours' else c.b}/shot/{name}")
    events = {
        "at once": lambda: 0,
        "after two write leases": lambda: time.sleep(14) or 0,
        "after a move": lambda: c.baton("move", "/shot", "--to", "server-1"),
        "after a takeover": lambda: c.signal("server-1", signal.SIGKILL) or 0,
    }
    for when, event in events.items():
        assert event() == 0
        for name, fd in held.items():
            if wrong := as_on_a_disk(fd, parent):
                return f"{when}, in the removed directory `{name}`, {wrong}"


@case(bug="W205", promise="D43")
def renamed_directory_goes_stale_when_its_old_name_is_moved(c):
    """B renames `z` to `e`, below which A has something open. A makes a new `z`, and moves it elsewhere. No calls on these overlap."""
    def story(a, b):
        time.sleep(random.random())
        os.makedirs(b + "/z/sub"), os.mkdir(b + "/x"), put(b + "/z/f", b"")
        os.stat(a + "/z/f"), os.open(a + "/z/sub", os.O_RDONLY)
        os.rename(b + "/z", b + "/e")
        os.stat(a + "/e"), os.mkdir(a + "/z"), os.rename(a + "/z", a + "/x/d")
        time.sleep(random.choice((0, 1, 2.4)))
        outcomes.append(error_of(lambda: (os.listdir(fd := os.open(a + "/e", os.O_RDONLY)), os.lstat("f", dir_fd=fd))))

    outcomes = []
    for thread in [background(story, f"{c.a}/{n}", f"{c.b}/{n}") for n in range(60)]:
        thread.join()
    assert len(outcomes) == 60
    if failures := [it for it in outcomes if it]:
        return f"in {len(failures)} of 60 directories, a file that exists gave {failures[0]}"


@case("--mounts", "4", bug="P305", busy=True)
def unlink_of_a_contended_name_gives_estale(c):
    """Four mounts keep making and removing one lock file."""
    (answers, tell), end = os.pipe(), time.time() + 20

    def make(path):
        while time.time() < end:
            error_of(lambda: os.close(os.open(path, os.O_WRONLY | os.O_CREAT)))

    def remove(path):
        while time.time() < end:
            if (failed := error_of(os.unlink, path)) not in (None, "ENOENT"):
                return os.write(tell, failed.encode() + b" ")

    for folder in "xyz":
        os.mkdir(f"{c.a}/{folder}")
    workers = [child(work, f"{c.dir}/mnt/{n}/{folder}/lock") for folder in "xyz" for n in range(4) for work in (make, remove)]
    os.close(tell)
    assert not any(os.waitpid(pid, 0)[1] for pid in workers)
    if failures := os.read(answers, 4096).decode().split():
        return f"a plain unlink gave {failures}"


def open_until_freed(c, make, flags, remove=os.unlink):
    """Another mount shows when the shard has freed an inode that was removed later."""
    make(c.a + "/removed"), put(c.b + "/later", b"")
    fd, later = os.open(c.a + "/removed", flags), os.open(c.b + "/later", os.O_PATH)
    remove(c.a + "/removed"), time.sleep(2), os.unlink(c.a + "/later")
    assert wait_until(lambda: error_of(os.fstat, later), seconds=120)
    return fd


@case(*SHORT_LEASE, bug="P307", promise="D36")
def removed_fifo_goes_stale_while_open(c):
    """The shell's `mkfifo p; exec 3<>p; rm p`."""
    fd = open_until_freed(c, os.mkfifo, os.O_RDWR)
    if failed := error_of(os.fstat, fd) or error_of(os.fchmod, fd, 0o600):
        return f"a removed FIFO that is open gave {failed}"


@case(*SHORT_LEASE, bug="P307", promise="D36")
def removed_file_goes_stale_under_o_path(c):
    os.symlink("target", c.a + "/link"), put(c.a + "/new", b"")
    link = os.open(c.a + "/link", os.O_PATH | os.O_NOFOLLOW)
    os.rename(c.a + "/new", c.a + "/link")
    fd = open_until_freed(c, lambda path: put(path, b"bytes"), os.O_PATH)
    if failed := error_of(os.fstat, fd) or error_of(os.fstat, link):
        return f"a removed file gave {failed} through an O_PATH descriptor"
    assert get(f"/proc/self/fd/{fd}") == b"bytes" and os.readlink("", dir_fd=link) == "target"


@case(*SHORT_LEASE, bug="P307", promise="D36", fails="always")
def file_that_another_mount_has_removed_goes_stale_under_o_path(c):
    fd = open_until_freed(c, os.mknod, os.O_PATH, lambda _: os.unlink(c.b + "/removed"))
    if wait_until(lambda: error_of(os.fstat, fd)):
        return "a file that another mount had removed gave ESTALE through an O_PATH descriptor"
