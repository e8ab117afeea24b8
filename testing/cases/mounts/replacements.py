"""`baton mount --replace`: two processes serve one path, and programs take them for one."""
import fcntl, mmap, os, signal, sqlite3, subprocess, sys
from harness import BATON, CLONE_NEWNS, background, case, child, error_of, get, libc, put, run
from helpers.commands import beside, content
from helpers.constants import PAGE
from helpers.processes import is_stopped, wait_until
from helpers.stores import address, servers, start
from mounts.options import install_the_package
from mounts.restarts import FRAME, Tasks, mounts_at

ONE_SERVER = ("--servers", "1")
MNT_FORCE, SYS_EXIT = 1, 60


def begin_to_replace(c, name, *options, source="", prefix=()):
    return start(c, name, "mount", servers(c)[0] + source, c.a, "--replace", *options, prefix=prefix)


def replace(c, name="new", *options):
    process = begin_to_replace(c, name, *options)
    assert wait_until(lambda: process.poll() is not None or c.times_logged(name, "mounted mountpoint="), 90) and process.poll() is None, get(f"{c.dir}/log/{name}.log")


def end(c, *names):
    return wait_until(lambda: not any(map(c.is_running, names)), 90)


def shell(script, **how):
    """It goes on to its script when it is given a line."""
    task = subprocess.Popen([*how.pop("prefix", ()), "sh", "-ec", f"echo; read line; {script}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **how)
    task.stdout.readline()
    return task


def left_by_an_unmount(c):
    """The others leave once Linux has let go of the one on top, which a call of its own can put off."""
    assert wait_until(lambda: libc.umount2(c.a.encode(), 0) == 0), "the mount stays busy"
    return not wait_until(lambda: mounts_at(c.a) == 0, 90) and f"{mounts_at(c.a)} mounts are left after an unmount"


def lose_a_store(c, pages):
    pages.write(b"line"), c.signal("mount-0", signal.SIGSTOP)
    assert wait_until(lambda: c.times_logged("server-*", "a write lease expired"), 90)
    c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: c.times_logged("mount-0", "new calls work again"), 90)


def under_a_render(c):
    tasks = Tasks(c)
    put(c.b + "/queue", b"")
    lock, log = os.open(c.a + "/queue", os.O_RDWR), os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    with open(c.a + "/texture", "rb") as file:
        pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    render = shell(f"echo a >by-name; echo b >{c.a}/shot/by-path; pwd -P", cwd=c.a + "/shot", prefix=(BATON, "run", c.a, "--"))
    fcntl.flock(lock, fcntl.LOCK_EX), os.write(log, b"1"), replace(c), replace(c, "newer"), os.write(log, b"2")
    if not end(c, "new") or not c.is_running("mount-0"):
        return "the mount that nobody uses has not ended, or the first one has"
    rival = os.open(c.a + "/queue", os.O_RDWR)
    if os.fstat(rival).st_dev == os.fstat(lock).st_dev or error_of(fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB) != "EAGAIN":
        return "a new open has gone to the old mount, or has been given its lock"
    if (seen := (render.communicate(b"\n")[0], render.returncode, pages[:] == FRAME, get(c.a + "/log"))) != (f"{c.a}/shot\n".encode(), 0, True, b"12"):
        return f"the render has met {seen}"
    pages.close(), os.close(lock), os.close(log), os.close(rival)
    if not end(c, "mount-0") or mounts_at(c.a) != 1:
        return f"the old mount has not ended after its last file. {mounts_at(c.a)} mounts are there"
    return tasks.symptom() or left_by_an_unmount(c)


@case(*ONE_SERVER, bug="R1660")
def replacement_harms_a_render(c):
    return under_a_render(c)


@case(*ONE_SERVER, bug="R1660", kernel="6.1")
def replacement_harms_a_render_on_an_old_kernel(c):
    return under_a_render(c)


@case(*ONE_SERVER, bug="R1660")
def sync_misses_the_writes_of_the_other_process(c):
    """Each is killed just after a sync through the other."""
    old = os.open(c.a + "/old", os.O_WRONLY | os.O_CREAT)
    replace(c), os.write(os.open(c.a + "/new", os.O_WRONLY | os.O_CREAT), FRAME)
    assert libc.syncfs(old) == 0
    c.signal("new", signal.SIGKILL)
    assert end(c, "new")
    replace(c, "newer"), os.write(old, FRAME)
    assert run("sync", "-f", c.a) == 0
    c.signal("mount-0", signal.SIGKILL)
    if short := [it for it in ("/old", "/new") if get(c.b + it) != FRAME]:
        return f"{short} lack writes from before a sync of their path"


@case(*ONE_SERVER, "--write-lease", "600s", bug="R1660")
def death_of_the_old_process_goes_unreported_or_stops_new_tasks(c):
    """The task has begun on the new mount, and writes through a descriptor that it has inherited."""
    log = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    replace(c)
    task = shell("true", prefix=(BATON, "run", c.a, "--"))
    os.write(log, b"line\n"), c.signal("mount-0", signal.SIGKILL), task.communicate(b"\n")
    if task.returncode != 75:
        return f"a task has ended with {task.returncode}, though a mount at its path has died"
    if run(BATON, "run", c.a, "--", "sh", "-ec", f"echo next >>{c.a}/log"):
        return "a new task fails, or waits for the dead mount's lease"
    error_of(os.close, log)
    return not wait_until(lambda: mounts_at(c.a) == 1, 90) and "the dead mount stays"


@case(*ONE_SERVER, bug="R1660")
def replacement_that_fails_harms_the_old_mount(c):
    assert c.baton("volume", "create", "/moana") == 0
    tasks, render = Tasks(c), shell("echo pixels >frame", cwd=c.a, prefix=(BATON, "run", c.a, "--"))
    killed_at = lambda call: ("strace", "-Df", "-o", "/dev/null", "-e", f"trace={call}", "-e", f"inject={call}:signal=KILL")
    tries = [{"source": ":/moana"}, {"source": ":/none"}, {"prefix": ("prlimit", "--nofile=20")}, {"prefix": killed_at("fsmount")}, {"prefix": killed_at("open_tree")}]
    statuses = [begin_to_replace(c, "new", **it).wait(90) for it in tries]
    fcntl.flock(directory := os.open(c.a + "/shot", os.O_RDONLY), fcntl.LOCK_EX)
    statuses.append(begin_to_replace(c, "new").wait(90)), os.close(directory), render.communicate(b"\n")
    if not all(statuses) or mounts_at(c.a) != 1 or render.returncode:
        return f"replacements have ended with {statuses}, and left {mounts_at(c.a)} mounts. A task has ended with {render.returncode}"
    return tasks.symptom()


@case(*ONE_SERVER, bug="R1660")
def unmount_leaves_a_replaced_mount_at_its_path(c):
    log = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT)
    replace(c)
    symptom = left_by_an_unmount(c)
    os.write(log, FRAME), os.close(log)
    return symptom or not (end(c, "mount-0", "new") and get(c.b + "/log") == FRAME) and "a process stays, or has lost a write"


@case(*ONE_SERVER, bug="R1660")
def replacement_bares_a_nested_mount(c):
    os.makedirs(out := c.a + "/shot/out")
    assert run("mount", "-t", "tmpfs", "none", out) == 0
    ready, go = os.pipe()

    def render():
        """Its first thread has ended, so `/proc` shows no working directory."""
        os.chdir(c.a + "/shot"), background(lambda: (os.read(ready, 1), os._exit(bool(error_of(put, "out/1", FRAME)))))
        libc.syscall(SYS_EXIT, 0)

    pid = child(render)
    assert wait_until(lambda: error_of(os.readlink, f"/proc/{pid}/cwd"))
    replace(c), replace(c, "newer"), put(out + "/2", FRAME), os.write(go, b"x")
    if (seen := (os.waitpid(pid, 0)[1], sorted(os.listdir(out)), os.listdir(c.b + "/shot/out"))) != (0, ["1", "2"], []):
        return f"a task's status, the mount within, and the directory beneath that are {seen}"
    assert run("umount", out) == 0
    return left_by_an_unmount(c) or not end(c, "mount-0", "new", "newer") and "a process outlives the unmount"


@case(*ONE_SERVER, bug="R1660")
def replacement_misses_a_container_or_breaks_a_bind_mount(c):
    put(c.b + "/texture", FRAME), os.mkdir(c.b + "/shot")
    assert run("mount", "--make-rshared", "/") == 0 and run("mount", "--bind", c.a + "/shot", bound := beside(c, "bound")) == 0
    ready, tell = os.pipe()

    def contain():
        assert libc.unshare(CLONE_NEWNS) == 0 and run("mount", "--make-rslave", "/") == 0
        os.write(tell, b"x"), signal.pause()

    pid = child(contain)
    os.read(ready, 1), replace(c)
    if not wait_until(lambda: mounts_at(c.a) == mounts_at(c.a, pid) == 1, 90) or os.stat(f"/proc/{pid}/root{c.a}").st_dev != os.stat(c.a).st_dev:
        return f"a container misses the new mount, or has {mounts_at(c.a, pid)} mounts there"
    put(bound + "/frame", FRAME)
    assert wait_until(lambda: libc.umount2(bound.encode(), 0) == 0)
    return not (end(c, "mount-0") and get(c.a + "/shot/frame") == FRAME) and "the old mount outlives its last bind mount, or has lost a frame"


@case(*ONE_SERVER, bug="R1660")
def replacement_gets_no_port_or_cache(c):
    options = ("--metrics", port := address(), "--cache-dir", cache := beside(c, "cache"))
    replace(c, "new", *options)
    busy = os.open(c.a, os.O_RDONLY)
    replace(c, "newer", *options)
    has_cache = lambda: any(f" {c.pid('newer')} " in it and f":{os.stat(cache + '/blocks').st_ino} " in it for it in get("/proc/locks").decode().splitlines())
    has_port = lambda: f"pid={c.pid('newer')},".encode() in subprocess.check_output(["ss", "-ltnp", "src", port])
    is_well = lambda: subprocess.call(["curl", "-fs", "--noproxy", "*", "-o", os.devnull, f"http://{port}/health"]) == 0
    if not wait_until(lambda: has_cache() and has_port() and is_well(), 60):
        return "the new mount has not taken over the port and the cache"
    os.close(busy)


@case(*ONE_SERVER, bug="R1660")
def database_in_wal_mode_goes_wrong_across_a_replacement(c):
    connect = lambda: sqlite3.connect(c.a + "/db", timeout=60, isolation_level=None)
    old = connect()
    old.executescript("pragma journal_mode=wal; pragma synchronous=off; create table frames(n)"), replace(c)
    new = connect()
    for count, (writer, reader) in enumerate([(old, new), (new, old)] * 10, 1):
        writer.execute("insert into frames select count(*) from frames")
        if (seen := reader.execute("select count(*), max(n) + 1 from frames").fetchone()) != (count, count):
            return f"after {count} commits, the connection on the other mount has seen {seen}"
    return old.execute("pragma integrity_check").fetchall() != [("ok",)] and "the database is damaged"


@case(*ONE_SERVER, bug="R1660")
def reader_misses_stores_into_a_mapping_on_the_other_process(c):
    """Nothing is synced. Each reader has had the page before its first store."""
    ways = [(way, side) for way in ("mapping", "read", "writer's read") for side in (0, 1)]
    for n, _ in enumerate(ways):
        put(f"{c.b}/{n}", bytes(PAGE))
    opened = lambda mode: [os.open(f"{c.a}/{n}", mode) for n, _ in enumerate(ways)]
    old = opened(os.O_RDONLY), opened(os.O_RDWR)
    replace(c)
    mounts = old, (opened(os.O_RDONLY), opened(os.O_RDWR))
    for n, (way, side) in enumerate(ways):
        (readers, writers), (_, storers) = mounts[side], mounts[1 - side]
        fd = writers[n] if way == "writer's read" else readers[n]
        if fd != writers[n]:
            os.close(writers[n])
        pages, stored = mmap.mmap(fd, PAGE, prot=mmap.PROT_READ), mmap.mmap(storers[n], PAGE)
        for value in range(20):
            if value:
                stored[0] = value
            if (seen := pages[0] if way == "mapping" else os.pread(fd, 1, 0)[0]) != value:
                return f"a {way} on the {['old', 'new'][side]} mount has shown {seen} after a store of {value} on the other"


@case(*ONE_SERVER, "--write-lease", "6s", bug="R1660")
def loss_of_the_old_process_cannot_be_listed_or_accepted(c):
    put(c.a + "/log", bytes(PAGE))
    pages = mmap.mmap(os.open(c.a + "/log", os.O_RDWR), PAGE)
    replace(c), lose_a_store(c, pages)
    if run("sync", "-f", c.a) == 0 or f"{c.a}/log".encode() not in subprocess.check_output([BATON, "losses", c.a]):
        return "a sync or `baton losses` misses what the old mount has lost"
    if run(BATON, "losses", c.a, "--acknowledge") or run("sync", "-f", c.a):
        return "a loss of the old mount still fails syncs after it has been acknowledged"


@case(*ONE_SERVER, small="1G", bug="R1660")
def script_of_the_package_leaves_the_old_mount(c):
    """The second mount has no notes of a succession, like one of release 0.2.1."""
    root = install_the_package(c)
    assert run("mount", "-t", "tmpfs", "none", "/run") == 0
    paths = [beside(c, "film"), beside(c, "old shows")]
    put("/etc/fstab", "".join(f"{servers(c)[0]} {it.replace(' ', chr(92) + '040')} baton log={c.dir}/log/node.log 0 0\n" for it in paths).encode())
    assert run("mount", "-a") == 0
    before = [os.stat(it).st_dev for it in paths]
    os.unlink(f"/run/baton/{os.major(before[1])}:{os.minor(before[1])}.succession")
    if run(root + "/DEBIAN/postinst", "configure", "0.3.0") or [os.stat(it).st_dev for it in paths] != before:
        return "an upgrade of the package has failed, or replaced a mount unasked"
    upgrade = subprocess.run(["/usr/lib/batonfs/replace-mounts"], capture_output=True, text=True)
    are_new = [os.stat(path).st_dev != device for path, device in zip(paths, before)]
    if upgrade.returncode or are_new != [True, False] or "cannot be replaced" not in upgrade.stderr:
        return f"the script has ended with {upgrade.returncode}, replaced {are_new}, and said {upgrade.stderr!r}"


@case(*ONE_SERVER, bug="R1660")
def down_loses_the_writes_of_a_replacement(c):
    replace(c)
    assert end(c, "mount-0") and c.baton("up", c.dir) == 0
    os.write(os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT), FRAME)
    if c.baton("down", c.dir) or not end(c, "new") or c.baton("up", c.dir) or get(c.a + "/log") != FRAME:
        return "`baton down` has failed, left the replacement running, or lost its write"


@case(*ONE_SERVER, bug="L1680")
def copy_of_a_file_onto_itself_destroys_it_after_a_replacement(c):
    """One path is relative, and so leads to the old mount."""
    os.mkdir(shot := c.a + "/shot"), put(shot + "/frame", FRAME), os.chdir(shot), replace(c)
    for command in (["cp"], ["cp", "-f"], ["mv"], ["install"], [sys.executable, "-c", "import shutil, sys; shutil.move(*sys.argv[1:])"]):
        for paths in (["frame", shot + "/frame"], [shot + "/frame", "frame"]):
            if (status := run(*command, *paths)) == 0 or content(c.b + "/shot/frame") != FRAME:
                return f"{command} {paths} has ended with {status}, or destroyed the file"
    if run("sh", "-ec", f"cp frame {shot}/copy; cp {shot}/frame copy; mv copy {shot}/moved; rm moved {shot}/frame"):
        return "commands on different files fail"


@case(*ONE_SERVER, "--write-lease", "6s", bug="R1660")
def end_of_a_mount_that_had_lost_a_write_fails_a_task(c):
    put(c.a + "/log", bytes(PAGE))
    lose_a_store(c, pages := mmap.mmap(log := os.open(c.a + "/log", os.O_RDWR), PAGE))
    replace(c)
    assert run("sync", "-f", c.a)
    task = shell("true", prefix=(BATON, "run", c.a, "--"))
    pages.close(), error_of(os.close, log)
    assert end(c, "mount-0")
    task.communicate(b"\n")
    return task.returncode and f"a task that began after the loss has ended with {task.returncode}"


@case(*ONE_SERVER, bug="R1660")
def frozen_process_of_an_aborted_mount_holds_up_the_next(c):
    busy = os.open(c.a, os.O_RDONLY)
    c.signal("mount-0", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-0"))) and libc.umount2(c.a.encode(), MNT_FORCE) and error_of(os.fstatvfs, busy)
    replace(c)
    return run(BATON, "run", c.a, "--", "touch", c.a + "/frame") and "a task on the next mount fails or waits"


@case(*ONE_SERVER, bug="W1684", fails="always")
def walk_within_one_file_system_skips_directories_after_a_replacement(c):
    """As `cp -x` does it. Linux numbers a mount's device by its loop device, which two cannot share."""
    os.makedirs(c.a + "/tree/shot")
    top = os.stat(c.a + "/tree").st_dev
    replace(c)
    if os.stat(c.a + "/tree/shot").st_dev != top:
        return "a walk that began before a replacement has taken a directory for another file system"


@case(*ONE_SERVER, bug="L1680", fails="always")
def script_removes_the_only_copy_after_a_replacement(c):
    """One process compares the two paths, and another acts."""
    put(c.a + "/frame", FRAME), os.chdir(c.a), replace(c)
    run("sh", "-c", f"test frame -ef {c.a}/frame || rm frame")
    return not os.path.exists(c.b + "/frame") and "a script has taken a file for a copy of itself, and removed it"


@case(*ONE_SERVER, bug="P1681", fails="always")
def rename_from_an_old_working_directory_fails(c):
    put(c.a + "/draft", FRAME), os.chdir(c.a), replace(c)
    return (failed := error_of(os.rename, "draft", c.a + "/frame")) and f"a rename within one directory has given {failed}"
