"""Changes of names whose right answer depends on what the mount sees of their caller."""
import ctypes, errno, glob, itertools, mmap, os, random, signal, struct, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from harness import background, case, child, error_of, get, libc, put, run
from helpers.locks import another_mount, with_notices_that_take_no_lock
from helpers.processes import pauser
from helpers.renames import paths_after_moves, wins_of_one_rename

PROMISE = "D33"
CLONE_FS = 0x200


@case(bug="W9", promise="D15")
def rename_waits_for_its_own_lock(c):
    """Two mounts move two directories into each other and out again."""
    def tangle(root):
        names = random.choice([["a/left", "c/right/left"], ["c/right", "a/left/right"]])
        return error_of(os.rename, *(f"{root}/{it}" for it in random.sample(names, 2)))

    def keep_tangling():
        while True:
            tangle(c.b)

    os.makedirs(c.b + "/a/left"), os.makedirs(c.b + "/c/right")
    child(keep_tangling)
    end = time.time() + 15
    while (began := time.time()) < end:
        error, took = tangle(c.a), time.time() - began
        if error not in (None, "ENOENT", "EINVAL") or took > 3:
            return f"with no fault, the rename of a directory took {took:.1f} s, and gave {error or 0}"


@case(bug="W9", promise="N97")
def getcwd_of_an_idle_thread_lags(c):
    """It has a working directory of its own, which that of its process in /proc does not show."""
    def work():
        assert libc.unshare(CLONE_FS) == 0
        return paths_after_moves(c, 7)

    return ThreadPoolExecutor().submit(work).result()


@case("--servers", "2", bug="W9", promise="N97")
def walk_gives_up_on_a_lock(c, rest=0):
    """A removal has the old parent locked while it looks for what a frozen server has."""
    for it in ("wip/take", "wip/far", "final"):
        os.makedirs(f"{c.b}/{it}")
    assert c.baton("move", "/wip/far", "--to", "server-1") == 0
    take, final = os.open(c.a + "/wip/take", os.O_PATH), os.stat(c.b + "/final").st_ino
    time.sleep(rest)
    c.signal("server-1", signal.SIGSTOP)
    child(os.rmdir, c.a + "/wip/far")
    time.sleep(0.05)
    os.rename(c.b + "/wip/take", c.b + "/final/take")
    parents = []
    error_of(lambda: parents.append(os.stat("..", dir_fd=take).st_ino))
    if parents not in ([], [final]):
        return ".. led to the old parent while a removal had that locked"


@case("--servers", "2", bug="W9", promise="N97")
def walk_from_an_idle_directory_gives_up_on_a_lock(c):
    return walk_gives_up_on_a_lock(c, 7)


@case(bug="W41", promise="D43")
def rename_goes_by_an_old_tree_whose_shard_is_slow(c):
    """Only the directory that has moved is on that shard."""
    os.makedirs(c.b + "/old/shot/take")
    assert c.baton("move", "/old/shot", "--to", "server-1") == 0 and c.baton("move", "/old/shot/take", "--to", "server-0") == 0
    top, take = (os.open(f"{c.a}/{it}", os.O_PATH) for it in (".", "old/shot/take"))
    time.sleep(8)
    os.rename(c.b + "/old/shot", c.b + "/shot")
    pauser(c, 1.5, "server-1")()
    if error := error_of(lambda: os.rename("old", "old", src_dir_fd=top, dst_dir_fd=take)):
        return f"a rename gave {error}, because one of its directories had once been below the other"


@case(bug="W40")
def one_rename_has_two_winners(c):
    return wins_of_one_rename(c, lambda it: put(it, b""), "doing/") or wins_of_one_rename(c, os.mkdir, "todo/claimed-")


@case(bug="W40")
def one_rename_that_replaces_has_two_winners(c):
    make = lambda it: (put(it, b""), put(c.b + "/doing/" + os.path.basename(it), b""), os.stat(c.a + "/doing/" + os.path.basename(it)))
    return wins_of_one_rename(c, make, "doing/")


@case(bug="W40")
def one_rename_within_a_directory_has_two_winners(c):
    make = lambda it: (put(it, b""), put(c.b + "/todo/old-" + os.path.basename(it), b""), os.stat(c.a + "/todo/old-" + os.path.basename(it)))
    return wins_of_one_rename(c, make, "todo/old-")


@case(bug="W40")
def one_rename_of_a_linked_file_has_two_winners(c):
    return wins_of_one_rename(c, lambda it: (put(it, b""), os.link(it, it + "-too")), "doing/")


def rename_by_io_uring(source, target):
    """A worker makes it, which shows no system call."""
    RENAMEAT, AT_FDCWD = 35, -100
    parameters, paths = ctypes.create_string_buffer(120), [ctypes.create_string_buffer(it.encode()) for it in (source, target)]
    assert (ring := libc.syscall(425, 1, parameters)) >= 0, "io_uring is off"
    tail, cqes = (struct.unpack_from("I", parameters, at)[0] for at in (44, 100))
    with mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=0x10000000) as entry:
        struct.pack_into("BBHiQQi", entry, 0, RENAMEAT, 0, 0, AT_FDCWD, ctypes.addressof(paths[1]), ctypes.addressof(paths[0]), AT_FDCWD)
        struct.pack_into("I", queues, tail, 1)
        libc.syscall(426, ring, 1, 0, 0, None, ctypes.c_size_t(0))
        while libc.syscall(426, ring, 0, 1, 1, None, ctypes.c_size_t(0)) < 0:
            assert ctypes.get_errno() == errno.EINTR
        result = struct.unpack_from("i", queues, cqes + 8)[0]
    os.close(ring)
    if result < 0:
        raise OSError(-result, "rename")


@case(bug="W40")
def one_rename_by_io_uring_has_two_winners(c):
    def make(path):
        target = "/doing/" + os.path.basename(path)
        put(path, b""), os.link(path, path + "-too"), put(c.b + target, b""), os.stat(c.a + target)

    return wins_of_one_rename(c, make, "doing/", rename_by_io_uring)


@case("--servers", "1", "--mounts", "3", bug="W40", promise="D4")
def open_through_a_link_that_has_been_replaced(c):
    """The link and its file come from a directory that is locked, by a removal that waits for a frozen reader."""
    os.mkdir(c.b + "/else")
    for it in ("staging", "live"):
        os.mkdir(f"{c.b}/{it}"), put(f"{c.b}/{it}/data", b"0"), os.symlink("data", f"{c.b}/{it}/link")
    put(c.b + "/staging/slow", b""), os.link(c.b + "/staging/slow", c.b + "/else/slow")
    time.sleep(3)  # A directory that has just changed is not cached.
    get(c.a + "/staging/link"), get(c.a + "/live/link"), os.stat(c.dir + "/mnt/2/else/slow")
    c.signal("mount-2", signal.SIGSTOP)
    child(os.unlink, c.a + "/staging/slow"), time.sleep(0.1)
    for name in ("data", "link"):
        os.rename(f"{c.b}/staging/{name}", f"{c.b}/live/{name}")
    if error := error_of(get, c.a + "/live/link"):
        return f"an open of a name that always existed gave {error}"


@case(bug="W111", promise="D4")
def unlink_of_a_file_whose_other_name_is_being_replaced(c):
    """Mount B publishes each draft by a second link. Mount A removes a draft just as the next one replaces it."""
    def watch():
        while True:
            error_of(os.stat, c.a + "/saved/latest")

    def remove(draft):
        time.sleep(random.random() * 0.005)
        return error_of(os.unlink, draft)

    os.mkdir(c.b + "/saved"), os.mkdir(c.b + "/drafts"), put(c.b + "/drafts/0", b"")
    for _ in range(3):
        child(watch)
    end = time.time() + 10
    with ThreadPoolExecutor() as pool:
        for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            draft = f"{c.b}/drafts/{n + 1}"
            put(draft, b""), os.link(draft, draft + "-linked")
            removal = pool.submit(remove, f"{c.a}/drafts/{n}")
            os.rename(draft + "-linked", c.b + "/saved/latest")
            if error := removal.result():
                return f"the unlink of a name that had never changed gave {error}"
            error_of(os.stat, c.a + "/saved/latest")


@case(bug="W40", promise="D4")
def calls_reach_what_has_been_renamed(c):
    """Each finds a file by a new name, below two directories that have new names too. None may give ESTALE."""
    watches = libc.inotify_init()
    calls = {"open": get, "stat": os.stat, "O_PATH": lambda it: os.chmod(f"/proc/self/fd/{os.open(it, os.O_PATH)}", 0o600), "create": lambda it: put(it, b""),
             "link": lambda it: os.link(it, it + "2"), "rename": lambda it: os.rename(it, it + "2"), "unlink": os.unlink,
             "inotify": lambda it: libc.inotify_add_watch(watches, it.encode(), 2) > 0 or os.close(-1)}
    for rest in (0, 7):
        for what in calls:
            os.makedirs(f"{c.a}/{what}{rest}/a/a"), put(f"{c.a}/{what}{rest}/a/a/a", b"")
        time.sleep(rest)
        for what, call in calls.items():
            for old in ("a/a/a", "a/a", "a"):
                os.rename(f"{c.b}/{what}{rest}/{old}", f"{c.b}/{what}{rest}/{old[:-1]}b")
            if error := error_of(call, f"{c.a}/{what}{rest}/b/b/b"):
                return f"{what} of a file that another mount had renamed gave {error}"


def calls_on_new_names(c, meanwhile):
    """Linux starts the first three again only once, and the others not at all."""
    calls = {"rename": (os.rename, None), "link": (os.link, "EEXIST"), "open": (lambda _, link: get(link), None),
             "mkdir": (lambda file, _: os.mkdir(file), "EEXIST"), "symlink": (os.symlink, "EEXIST")}
    for what in calls:
        put(f"{c.a}/{what}-file.tmp", b""), os.symlink(f"{what}-file", f"{c.a}/{what}-link.tmp")
    meanwhile(lambda: [os.rename(f"{c.b}/{what}-{it}.tmp", f"{c.b}/{what}-{it}") for what in calls for it in ("file", "link")])
    errors = {what: error for what, (call, due) in calls.items() if (error := error_of(call, f"{c.a}/{what}-file", f"{c.a}/{what}-link")) != due}
    if errors:
        return f"calls on names that another mount had just given failed so: {errors}"


@case(bug="W42", promise="D4")
def calls_on_two_new_names(c):
    return calls_on_new_names(c, lambda rename: (rename(), time.sleep(3)))


@case(bug="W42", promise="D4")
def calls_on_new_names_of_which_no_word_has_come(c):
    """The mount is told of no change to files that another mount has open for writing."""
    def meanwhile(rename):
        for path in glob.glob(c.b + "/*-file.tmp"):
            os.write(os.open(path, os.O_WRONLY), b"x")
            os.stat(c.a + path[len(c.b):])
        rename()
    return calls_on_new_names(c, meanwhile)


@case(bug="W76", promise="D4")
def mkdir_onto_a_new_link_whose_attributes_are_slow(c):
    for n in range(3):
        put(f"{c.b}/old{n}", b""), os.link(f"{c.b}/old{n}", f"{c.b}/second{n}")
        os.write(os.open(f"{c.b}/old{n}", os.O_WRONLY), b"x")
        os.stat(f"{c.a}/old{n}")
        os.link(f"{c.b}/old{n}", f"{c.b}/new{n}"), os.unlink(f"{c.b}/old{n}")
        c.signal("mount-1", signal.SIGSTOP)
        waking = background(lambda: (time.sleep(0.3), c.signal("mount-1", signal.SIGCONT)))
        error = error_of(os.mkdir, f"{c.a}/new{n}")
        waking.join()
        if error != "EEXIST":
            return f"mkdir onto a name that another mount had linked gave {error}"


@case("--servers", "1", bug="W42", promise="D4")
def mkdir_onto_a_new_name_where_notices_take_no_lock(c):
    with_notices_that_take_no_lock(lambda: another_mount(c, "unshare", "--fork", "--kill-child"))
    put(c.a + "/draft", b""), os.rename(c.b + "/draft", c.b + "/final")
    time.sleep(1)
    if (error := error_of(os.mkdir, c.a + "/final")) != "EEXIST":
        return f"mkdir onto a name that another mount had given by rename gave {error}"


def caller_with_a_capability(c, root_of_the_chmod):
    """The root of a user namespace is such a caller."""
    os.mkdir(home := c.a + "/home"), os.chown(home, 5001, 5001), os.chdir(home)
    user = "setpriv --reuid 5001 --regid 5001 --clear-groups --inh-caps +dac_override --ambient-caps +dac_override".split()
    assert run(*user, "sh", "-ec", "mkdir cache; touch cache/old") == 0
    kept = os.open("cache", os.O_PATH)
    os.chmod(root_of_the_chmod + "/home/cache", 0o555)
    if run(*user, "sh", "-ec", "touch cache/new; rm -rf cache") != 0:
        return "a user with CAP_DAC_OVERRIDE could change no name in a directory that had been made read-only"
    os.close(kept)


@case("--servers", "1", bug="W44", promise="D44")
def caller_with_a_capability_is_refused_after_its_own_chmod(c):
    return caller_with_a_capability(c, c.a)


@case("--servers", "1", bug="W44", promise="D44")
def caller_with_a_capability_is_refused_after_another_mounts_chmod(c):
    return caller_with_a_capability(c, c.b)


def as_5001(*command, capable=True):
    capability = "--inh-caps +dac_override --ambient-caps +dac_override".split() * capable
    return subprocess.run(["setpriv", "--reuid=5001", "--regid=5001", "--clear-groups", *capability, *command], capture_output=True, text=True, env=os.environ | {"LC_ALL": "C"}).stderr


@case("--servers", "1", bug="W44", promise="D44")
def callers_are_judged_again_by_a_new_mode_or_acl(c):
    """The one with a capability gets through each time, and the one without never."""
    def close_by_an_acl(path, n):
        entries = [(1, 7, -1), (2, 5, 5001), (2, 7, 6000 + n), (4, 7, -1), (16, 7, -1), (32, 7, -1)]
        os.setxattr(path, "system.posix_acl_access", struct.pack("I", 2) + b"".join(struct.pack("HHi", *it) for it in entries))

    os.chdir(c.a), os.mkdir("x"), os.mkdir("y")
    calls = ["mkdir x/d", "rmdir x/d", "touch x/f", "ln x/f y/g", "mv y/g x/h", "ln -s f y/l", "rm x/f x/h"]
    for close in (lambda path, n: os.chmod(path, 0o555 | n % 2 << 7), close_by_an_acl):
        for n, call in enumerate(calls + ["rm y/l"]):
            close(c.b + "/x", n), close(c.b + "/y", n)
            if error := as_5001(*call.split()):
                return f"with CAP_DAC_OVERRIDE, in a directory that another mount had closed: {error}"
            if "Permission denied" not in (error := as_5001("mkdir", "x/no", capable=False)):
                return f"without a capability, mkdir in a closed directory gave {error!r}"


@case("--servers", "1", bug="W44", promise="D44")
def caller_with_a_capability_cannot_move_a_closed_directory(c):
    os.chdir(c.a), os.makedirs("x/d", 0o555), os.mkdir("y")
    if error := as_5001("mv", "x/d", "y/d"):
        assert "Permission denied" in error, error
        return "a user with CAP_DAC_OVERRIDE could not give a read-only directory another parent"
