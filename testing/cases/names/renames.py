"""Renames that race with those of other mounts."""
import ctypes, itertools, mmap, os, random, signal, time
from harness import background, busy_core, case, child, error_of, libc, put
from helpers.processes import wait_until_held_up
from helpers.renames import judged_by_an_old_tree, wins_of_one_rename

PROMISE = "D33"


@case(bug="W40", busy=True)
def rename_finds_a_directory_inside_itself(c):
    """Another mount moves two directories into each other and out again, between the lookups of one rename."""
    def keep_tangling():
        while True:
            for names in (["a/left", "c/right/left"], ["c/right", "a/left/right"]):
                for source, target in (names, names[::-1]):
                    error_of(os.rename, f"{c.b}/{source}", f"{c.b}/{target}")

    def take_out():
        os.sched_setaffinity(0, [core]), os.nice(5)
        while time.time() < end:
            if (error := error_of(lambda: os.rename("right", "right", src_dir_fd=left, dst_dir_fd=home))) not in (None, "ENOENT", "ESTALE"):
                return os.write(tell, error.encode())

    os.makedirs(c.b + "/a/left"), os.makedirs(c.b + "/c/right")
    left, home = (os.open(c.a + it, os.O_PATH) for it in ("/a/left", "/c"))
    child(keep_tangling)
    core, end, (hear, tell) = busy_core(2), time.time() + 8, os.pipe()
    os.waitpid(child(take_out), 0), os.close(tell)
    if error := os.read(hear, 20).decode():
        return f"the rename of a directory to a name that only it ever has gave {error}"


@case("--mounts", "4", bug="W73")
def rename_finds_its_source_again_above_itself(c):
    """A listing into a page of a frozen mount keeps the rename from its second lock, while another mount turns the tree over.
    That one then makes the same rename, which hides the target while it waits for a fourth mount."""
    os.makedirs(c.b + "/a/left"), os.makedirs(c.b + "/c/right"), put(c.b + "/page", bytes(4096))
    assert c.baton("move", "/c", "--to", "server-1") == 0
    os.rename(c.b + "/c/right", c.b + "/a/left/right")
    home, right = os.open(c.a + "/a", os.O_PATH), os.open(c.a + "/a/left/right", os.O_RDONLY)
    page, (hear, tell) = mmap.mmap(os.open(c.dir + "/mnt/2/page", os.O_RDONLY), 4096, mmap.MAP_PRIVATE), os.pipe()
    c.signal("mount-2", signal.SIGSTOP)
    wait_until_held_up(child(libc.getdents64, right, (ctypes.c_char * 4096).from_buffer(page), 4096), lambda it: "iterate_dir" in it and "fault" in it)
    renamer = child(lambda: os.write(tell, str(error_of(lambda: os.rename("left", "left", src_dir_fd=right, dst_dir_fd=home))).encode()))
    wait_until_held_up(renamer, lambda it: "renameat" in it and "lock_" in it and "fuse_" not in it)
    os.rename(c.b + "/a/left/right", c.b + "/c/right"), os.rename(c.b + "/a/left", c.b + "/c/right/left")
    time.sleep(1)
    os.stat(c.dir + "/mnt/3/c/right/left")
    c.signal("mount-3", signal.SIGSTOP)
    child(error_of, os.rename, c.b + "/c/right/left", c.b + "/a/left")
    time.sleep(0.5)
    c.signal("mount-2", signal.SIGCONT)
    time.sleep(0.5)
    c.signal("mount-3", signal.SIGCONT)
    if (error := os.read(hear, 20).decode()) not in ("None", "ENOENT"):
        return f"the rename of a directory to a name that only it ever has gave {error}"


@case(bug="W41", promise="D43")
def rename_goes_by_an_old_tree(c):
    into = lambda top, take: os.rename("old", "old", src_dir_fd=top, dst_dir_fd=take)
    over = lambda top, take: os.rename("draft", "old", src_dir_fd=take, dst_dir_fd=top)
    for n, (wait, rename) in enumerate(itertools.product((0, 3), (into, over))):
        if error := judged_by_an_old_tree(c, n, wait, rename):
            return f"a rename gave {error}, because one of its directories had once been below the other"


@case(bug="W40")
def one_rename_of_a_file_has_two_winners(c):
    return wins_of_one_rename(c, lambda it: put(it, b""), "doing/")


@case(bug="W40")
def one_rename_of_a_directory_has_two_winners(c):
    return wins_of_one_rename(c, os.mkdir, "todo/claimed-")


@case(bug="W40")
def one_of_two_exchanges_is_lost(c):
    def exchange(root):
        error_of(os.stat, f"{root}/{kind}-a")
        time.sleep(random.random() / 300)
        assert libc.renameat2(-100, f"{root}/{kind}-a".encode(), -100, f"{root}/{kind}-b".encode(), 2) == 0

    for kind, make in {"files": lambda it: put(it, b""), "directories": os.mkdir}.items():
        make(f"{c.a}/{kind}-a"), make(f"{c.a}/{kind}-b")
        first, end = os.stat(f"{c.a}/{kind}-a").st_ino, time.time() + 3
        while time.time() < end:
            for it in [background(exchange, root) for root in (c.a, c.b)]:
                it.join()
            if os.stat(f"{c.b}/{kind}-a").st_ino != first:
                return f"two mounts exchanged the same two {kind}, and only one exchange was made"


@case(bug="K51")
def own_rename_is_seen_first_elsewhere(c):
    """The kernel caches an absent name only in a directory that has been at rest."""
    rounds = range(300)
    for n in rounds:
        os.mkdir(f"{c.b}/{n}")
        put(f"{c.b}/{n}/draft", b"")
    time.sleep(3)
    for n in rounds:
        assert not os.path.exists(f"{c.a}/{n}/frame")
        renamer = background(os.rename, f"{c.a}/{n}/draft", f"{c.a}/{n}/frame")
        while renamer.is_alive() and not os.path.exists(f"{c.b}/{n}/frame"):
            pass
        if not os.path.exists(f"{c.a}/{n}/frame"):
            return "a mount missed the target of its own rename, which another mount had seen"
        renamer.join()
