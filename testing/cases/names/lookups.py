"""Cached names, links and listings."""
import ctypes, os, random, signal, struct, time
from harness import MNT_DETACH, background, busy_core, case, child, demote, error_of, get, libc, put
from helpers.commands import must
from helpers.constants import IN_MEMORY
from helpers.links import frozen
from helpers.locks import another_mount, with_notices_that_take_no_lock
from helpers.processes import wait_until
from helpers.starving import crowded_core, feed

PROMISE = "D4"


@case(bug="W10", busy=True)
def starved_thread_brings_an_old_name_back(c):
    """The mount stands still for 30 ms, only so that the process can be caught in its call."""
    core, rounds = crowded_core(), range(6)
    for n in rounds:
        for name in ("latest", "next"):
            os.makedirs(f"{c.b}/{n}/{name}")
            put(f"{c.b}/{n}/{name}/version", name.encode())
    time.sleep(4)
    for n in rounds:
        parent, (wait, go) = os.open(f"{c.a}/{n}", os.O_RDONLY), os.pipe()
        look = lambda: os.stat("latest", dir_fd=parent)
        render = child(lambda: (os.read(wait, 1), look()))
        for _ in range(4):
            look()
            time.sleep(0.32)
        os.fstat(parent)
        c.signal("mount-0", signal.SIGSTOP)
        time.sleep(0.01)
        os.write(go, b"x")
        time.sleep(0.02)
        demote(render, core)
        c.signal("mount-0", signal.SIGCONT)
        child(lambda: (time.sleep(5), feed(render)))
        time.sleep(0.05)
        assert libc.renameat2(-100, f"{c.b}/{n}/next".encode(), -100, f"{c.b}/{n}/latest".encode(), 2) == 0
        feed(render)
        os.waitpid(render, 0)
        if os.read(os.open("latest/version", os.O_RDONLY, dir_fd=parent), 10) != b"next":
            return "after another mount's rename had returned, the name led to the old directory, because one process had had no processor"


@case(bug="W10", busy=True)
def starved_thread_outlasts_the_timer_of_its_name(c):
    """It is the first to look the name up, and is starved for longer than a name is on the mount's books."""
    core, rounds = crowded_core(), range(3)
    for n in rounds:
        for name in ("latest", "next"):
            os.makedirs(f"{c.b}/{n}/{name}")
            put(f"{c.b}/{n}/{name}/version", name.encode())
    time.sleep(4)
    for n in rounds:
        parent, (wait, go), found = os.open(f"{c.a}/{n}", os.O_RDONLY), os.pipe(), []
        render = child(lambda: (os.read(wait, 1), os.stat("latest", dir_fd=parent)))
        os.fstat(parent)
        c.signal("mount-0", signal.SIGSTOP)
        time.sleep(0.01)
        os.write(go, b"x")
        time.sleep(0.02)
        demote(render, core)
        c.signal("mount-0", signal.SIGCONT)
        time.sleep(1.1)
        assert libc.renameat2(-100, f"{c.b}/{n}/next".encode(), -100, f"{c.b}/{n}/latest".encode(), 2) == 0
        walk = background(lambda: found.append(os.read(os.open("latest/version", os.O_RDONLY, dir_fd=parent), 10)))
        time.sleep(0.05)
        feed(render)
        os.waitpid(render, 0)
        walk.join()
        if found != [b"next"]:
            return "after another mount's rename had returned, the name led to the old directory, because one process had had no processor for a second"


@case("--store", "{small}/store", small="1G", bug="W13")
def link_beside_a_stat(c):
    def write(fd):
        while True:
            os.pwrite(fd, b"y" * 100, random.randrange(1 << 20))

    def read(fd):
        while True:
            os.pread(fd, 4096, 0), os.fstat(fd)

    put(c.a + "/f", b"x" * (1 << 20))
    child(write, os.open(c.a + "/f", os.O_WRONLY))
    child(read, os.open(c.a + "/f", os.O_RDONLY))
    end, links = time.time() + 20, 0
    while time.time() < end:
        links += 1
        if error := error_of(os.link, c.a + "/f", c.a + "/l"):
            return f"link number {links} of a file that was never removed failed with {error}"
        os.unlink(c.a + "/l")


@case("--servers", "1", bug="W13", busy=True)
def link_behind_a_starved_removal_where_notices_take_no_lock(c, is_detached=False):
    """A `stat` brings the lower count first. Linux asks for no attributes before it links a pipe by its descriptor."""
    with_notices_that_take_no_lock(lambda: another_mount(c, "unshare", "--fork", "--kill-child"))
    os.mkfifo(c.a + "/pipe"), os.mkdir(c.a + "/build"), os.link(c.a + "/pipe", c.a + "/build/pipe")
    pipe, top, core = os.open(c.a + "/pipe", os.O_PATH), os.open(c.a, os.O_PATH), busy_core(32)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core} or {core})
    assert not is_detached or libc.umount2(c.a.encode(), MNT_DETACH) == 0
    os.stat("build/pipe", dir_fd=top)
    c.signal("server-0", signal.SIGSTOP)
    remover = child(lambda: os.unlink("build/pipe", dir_fd=top))
    assert wait_until(lambda: b"fuse_unlink" in get(f"/proc/{remover}/stack"))
    demote(remover, core), c.signal("server-0", signal.SIGCONT)
    assert wait_until(lambda: os.stat(c.b + "/pipe").st_nlink == 1)
    time.sleep(0.1), os.stat(pipe)
    os.sched_setaffinity(remover, os.sched_getaffinity(0)), os.waitpid(remover, 0)
    if error := error_of(lambda: os.link(f"/proc/self/fd/{pipe}", "second", dst_dir_fd=top, follow_symlinks=True)):
        return f"the link of a file that still had a name gave {error}"


@case("--servers", "1", bug="W13", busy=True)
def link_behind_a_starved_removal_on_a_detached_mount(c):
    return link_behind_a_starved_removal_where_notices_take_no_lock(c, is_detached=True)


@case(*IN_MEMORY, small="1G", bug="W13")
def link_of_a_file_that_exists_gives_enoent(c):
    def look():
        while True:
            os.stat(c.a + "/cache/object")

    os.mkdir(c.a + "/cache"), os.mkdir(c.a + "/build"), put(c.a + "/cache/object", b"x")
    time.sleep(3.5)
    for _ in range(3):
        child(look)
    deadline, count = time.time() + 100, 0
    while time.time() < deadline and (count := count + 1):
        if failure := error_of(os.link, c.a + "/cache/object", c.a + "/build/object"):
            return f"link number {count} of a file that nobody removes failed with {failure}"
        os.unlink(c.a + "/build/object")


def names_from_here(fd):
    """Each name up to the directory's end, with the position that follows it."""
    buffer, found = ctypes.create_string_buffer(32768), []
    libc.getdents64.restype = ctypes.c_ssize_t
    while (filled := libc.getdents64(fd, buffer, ctypes.c_size_t(len(buffer)))) > 0:
        at = 0
        while at < filled:
            _, position, length = struct.unpack_from("QqH", buffer, at)
            found.append((buffer.raw[at + 19 : at + length].split(b"\0")[0].decode(), position))
            at += length
    return found


@case(bug="W120", promise="D41")
def seekdir_shows_removed_names(c):
    os.mkdir(c.b + "/d")
    for n in range(20):
        put(f"{c.b}/d/old{n}", b"")
    fd = os.open(c.a + "/d", os.O_RDONLY)
    position = names_from_here(fd)[3][1]
    for n in range(20):
        os.rename(f"{c.b}/d/old{n}", f"{c.b}/d/new{n}")
    fresh = os.open(c.a + "/d", os.O_RDONLY)
    os.lseek(fd, position, os.SEEK_SET), os.lseek(fresh, position, os.SEEK_SET)
    seen, right = names_from_here(fd), names_from_here(fresh)
    if seen != right:
        return f"after a seek, a listing showed {sum('old' in name for name, _ in seen)} names that had been removed"


def listed_parent(fd):
    """The inode number that `getdents64` gives for `..`."""
    buffer, at = ctypes.create_string_buffer(4096), 0
    end = libc.syscall(217, fd, buffer, 4096)
    while at < end:
        number, _, size = struct.unpack_from("QqH", buffer, at)
        if buffer.raw[at + 19:at + 22] == b"..\0":
            return number
        at += size


@case(bug="W311", promise="N97")
def moved_directory_lists_itself_as_its_parent(c):
    """Its mount has never seen the new parent, and hears of the listing and of the move together."""
    for n in range(3):
        os.makedirs(f"{c.b}/old{n}/d"), os.makedirs(parent := f"{c.b}/new{n}/parent")
        fd, listed = os.open(f"{c.a}/old{n}/d", os.O_RDONLY), []
        with frozen(c, "mount-0"):
            os.rename(f"{c.b}/old{n}/d", parent + "/d")
            lister = background(lambda: listed.append(listed_parent(fd)))
            assert wait_until(lambda: b"iterate_dir" in get(f"/proc/{lister.native_id}/stack"))
        lister.join()
        if listed != [os.stat(parent).st_ino]:
            return f"directory {os.fstat(fd).st_ino} lists `..` as {listed}, but its parent is {os.stat(parent).st_ino}"


@case("--servers", "1", bug="W311", promise="N97")
def list_of_snapshots_lists_itself_as_its_parent(c):
    must(c, "volume", "create", "/show")
    listed, parent = listed_parent(os.open(c.a + "/show/.snapshot", os.O_RDONLY)), os.stat(c.a + "/show").st_ino
    if listed != parent:
        return f".snapshot lists `..` as {listed}, but its parent is {parent}"


@case(bug="W222")
def link_gives_enoent_after_the_removal_of_another_mounts_link(c):
    """Linux ignores the attributes that a write overtakes, so it may never count the second name."""
    put(first := c.a + "/f", b"x")
    fd = os.open(first, os.O_RDWR)

    def write():
        while True:
            os.pwrite(fd, b"y", 0), os.pread(fd, 1, 0)

    child(write)
    end = time.time() + 10
    while time.time() < end:
        for remove in os.unlink, lambda path: (put(c.a + "/new", b""), os.rename(c.a + "/new", path)):
            os.link(c.b + "/f", c.b + "/g")
            remove(c.a + "/g")
            if failed := error_of(os.link, first, c.a + "/h"):
                return f"a link of a file that exists gave {failed}"
            os.unlink(c.a + "/h")
        os.unlink(c.a + "/g")


def link_after_the_first_name_has_gone(c, rounds, link_and_remove):
    """Mount A has a file's name cached, and takes it away after mount B has given the file a second. A then writes the file."""
    def write():
        os.read(hear, 1)
        while True:
            os.pwrite(fd, b"y", 0)

    for n in range(rounds):
        put(first := f"{c.a}/f{n}", b"x")
        fd, (hear, say) = os.open(first, os.O_WRONLY), os.pipe()
        writers = [child(write) for _ in range(3)]
        for _ in range(200):
            os.stat(first), time.sleep(0.001)
        link_and_remove(lambda: error_of(os.link, f"{c.b}/f{n}", f"{c.b}/g{n}"), first)
        os.write(say, b"..."), time.sleep(0.05)
        # The link can lose its race with a rename.
        if (failed := error_of(os.link, f"{c.a}/g{n}", f"{c.a}/h{n}")) and os.path.exists(f"{c.b}/g{n}"):
            return f"a link of a file that has a name gave {failed}"
        for writer in writers:
            os.kill(writer, signal.SIGKILL), os.waitpid(writer, 0)
    assert any(name[0] == "h" for name in os.listdir(c.a)), "no file has had a second name"


@case("--servers", "1", bug="W222")
def link_gives_enoent_after_the_removal_of_the_first_name(c):
    return link_after_the_first_name_has_gone(c, 10, lambda link, path: (link(), os.unlink(path)))


@case("--servers", "1", "--mounts", "3", bug="W222")
def link_gives_enoent_after_the_first_name_is_replaced(c):
    """A rename looks its target up afresh. So the link comes while the rename waits for a frozen mount that has seen its source."""
    def link_and_replace(link, path):
        put(c.a + "/staging/new", b""), os.stat(c.dir + "/mnt/2/staging/new")
        c.signal("mount-2", signal.SIGSTOP)
        renaming = background(os.rename, c.a + "/staging/new", path)
        time.sleep(0.3), link(), c.signal("mount-2", signal.SIGCONT), renaming.join()

    os.mkdir(c.a + "/staging")
    return link_after_the_first_name_has_gone(c, 6, link_and_replace)
