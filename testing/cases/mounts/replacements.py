"""`baton mount --replace`: another process goes on with the mount, and programs notice nothing."""
import fcntl, itertools, mmap, os, shutil, signal, socket, sqlite3, struct, subprocess, sys, time, traceback
from harness import BATON, CLONE_NEWNS, MNT_DETACH, background, case, child, error_of, get, libc, put, run
from helpers.commands import beside, content
from helpers.constants import PAGE
from helpers.processes import has_ended, is_stopped, wait_until, wait_until_held_up
from helpers.stores import address, servers, start
from mounts.options import install_the_package
from mounts.restarts import FRAME, Tasks, mounts_at
from names.removals import open_until_freed

PROMISE = "N110"
ONE_SERVER = ("--servers", "1")
MNT_FORCE, SYS_EXIT = 1, 60


def begin_to_replace(c, name, *options, source="", prefix=()):
    return start(c, name, "mount", servers(c)[0] + source, c.a, "--replace", *options, prefix=prefix)


def replace(c, name="new", *options):
    before = c.times_logged(name, "mounted mountpoint=")
    process = begin_to_replace(c, name, *options)
    has_mounted = lambda: c.times_logged(name, "mounted mountpoint=") > before
    assert wait_until(lambda: process.poll() is not None or has_mounted(), 90) and process.poll() is None, get(f"{c.dir}/log/{name}.log")
    return process


def struck(c, how):
    """A prefix for a new process. It receives twice: the connection, and then all else while the old one stands still."""
    return "strace", "-Df", "-o", c.dir + "/log/strace.log", "-e", "trace=recvmsg", "-e", f"inject=recvmsg:{how}"


def has_mail(pid):
    return any(f"pid={pid}," in it and it.split()[2] != "0" for it in subprocess.check_output(["ss", "-xpn"], text=True).splitlines())


def is_unaccepted(pid):
    return any(f"pid={pid}," in it and it.split()[7] == "0" for it in subprocess.check_output(["ss", "-xpn"], text=True).splitlines())


def end(c, *names):
    return wait_until(lambda: not any(map(c.is_running, names)), 90)


def shell(script, **how):
    """It goes on to its script when it is given a line."""
    task = subprocess.Popen([*how.pop("prefix", ()), "sh", "-ec", f"echo; read line; {script}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **how)
    task.stdout.readline()
    return task


def left_by_an_unmount(c):
    assert wait_until(lambda: libc.umount2(c.a.encode(), 0) == 0), "the mount stays busy"
    return not wait_until(lambda: mounts_at(c.a) == 0, 90) and f"{mounts_at(c.a)} mounts are left after an unmount"


def lose_a_store(c, pages, name):
    pages.write(b"line"), c.signal(name, signal.SIGSTOP)
    assert wait_until(lambda: c.times_logged("server-*", "a write lease expired"), 90)
    c.signal(name, signal.SIGCONT)
    assert wait_until(lambda: c.times_logged(name, "new calls work again"), 90)


def under_a_render(c):
    tasks = Tasks(c)
    put(c.b + "/queue", b"")
    lock, log = os.open(c.a + "/queue", os.O_RDWR), os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    with open(c.a + "/texture", "rb") as file:
        pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    render = shell(f"echo a >by-name; echo b >{c.a}/shot/by-path; pwd -P", cwd=c.a + "/shot", prefix=(BATON, "run", c.a, "--"))
    fcntl.flock(lock, fcntl.LOCK_EX), os.write(log, b"1"), replace(c), replace(c, "newer"), os.write(log, b"2")
    if not end(c, "mount-0", "new") or mounts_at(c.a) != 1:
        return f"an old process has not ended, or {mounts_at(c.a)} mounts are there"
    rivals = [os.open(it + "/queue", os.O_RDWR) for it in (c.a, c.b)]
    if not os.path.sameopenfile(lock, rivals[0]) or any(error_of(fcntl.flock, it, fcntl.LOCK_EX | fcntl.LOCK_NB) != "EAGAIN" for it in rivals):
        return "a new open has gone to another file, or has been given the lock"
    if (seen := (render.communicate(b"\n")[0], render.returncode, pages[:] == FRAME, get(c.a + "/log"))) != (f"{c.a}/shot\n".encode(), 0, True, b"12"):
        return f"the render has met {seen}"
    pages.close(), os.close(lock), os.close(log), fcntl.flock(rivals[1], fcntl.LOCK_EX), [os.close(it) for it in rivals]
    return tasks.symptom() or left_by_an_unmount(c)


@case(*ONE_SERVER, bug="R1660")
def replacement_harms_a_render(c):
    return under_a_render(c)


@case(*ONE_SERVER, bug="R1660", kernel="6.1")
def replacement_harms_a_render_on_an_old_kernel(c):
    return under_a_render(c)


def synced_and_killed(c):
    old = os.open(c.a + "/old", os.O_WRONLY | os.O_CREAT)
    os.write(old, FRAME), replace(c), os.write(old, FRAME), os.write(os.open(c.a + "/new", os.O_WRONLY | os.O_CREAT), FRAME * 2)
    assert end(c, "mount-0") and libc.syncfs(old) == 0
    c.signal("new", signal.SIGKILL)
    if short := [it for it in ("/old", "/new") if get(c.b + it) != FRAME * 2]:
        return f"{short} lack writes from before a sync of their path"
    return libc.syncfs(old) == 0 and "a sync succeeds after the death of the new process"


@case(*ONE_SERVER, "--write-lease", "6s", bug="R1660", promise="D10")
def sync_misses_writes_after_a_replacement(c):
    return synced_and_killed(c)


@case(*ONE_SERVER, bug="R1660", promise="D10", kernel="6.1")
def sync_misses_writes_after_a_replacement_on_an_old_kernel(c):
    return synced_and_killed(c)


@case(*ONE_SERVER, "--write-lease", "600s", bug="R1660")
def death_of_the_new_process_goes_unreported_or_stops_new_tasks(c):
    """The task has begun before the replacement."""
    log, task = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), shell("true", prefix=(BATON, "run", c.a, "--"))
    replace(c), os.write(log, b"line\n"), c.signal("new", signal.SIGKILL), task.communicate(b"\n")
    if task.returncode != 75:
        return f"a task has ended with {task.returncode}, though its mount has died"
    assert end(c, "new") and wait_until(lambda: error_of(os.statvfs, c.a))
    replace(c, "newer")
    if run(BATON, "run", c.a, "--", "sh", "-ec", f"echo next >>{c.a}/log"):
        return "a new task fails, or waits for the dead mount's lease"
    error_of(os.close, log)
    return not wait_until(lambda: mounts_at(c.a) == 1, 90) and "the dead mount stays"


@case(*ONE_SERVER, bug="R1660")
def replacement_that_fails_harms_the_old_mount(c):
    assert c.baton("volume", "create", "/moana") == 0
    tasks, render = Tasks(c), shell("echo pixels >frame", cwd=c.a, prefix=(BATON, "run", c.a, "--"))
    fcntl.flock(lock := os.open(c.a + "/texture", os.O_RDONLY), fcntl.LOCK_EX)
    tries = [{"source": ":/moana"}, {"source": ":/none"}, {"prefix": ("prlimit", "--nofile=20")}]
    tries += [{"prefix": struck(c, f"{how}:when={n}")} for how in ("signal=KILL", "error=EIO") for n in (1, 2)]
    statuses = [begin_to_replace(c, "new", **it).wait(90) for it in tries] + [begin_to_replace(c, "new", "-o", "ro").wait(90)]
    render.communicate(b"\n")
    if not all(statuses) or mounts_at(c.a) != 1 or render.returncode or run("flock", "-n", c.b + "/texture", "true") == 0:
        return f"replacements have ended with {statuses}, and left {mounts_at(c.a)} mounts. A task has ended with {render.returncode}, or a lock is lost"
    replace(c), os.close(lock)
    return tasks.symptom()


@case(*ONE_SERVER, "--write-lease", "20s", bug="R1660")
def new_process_that_stops_at_its_last_step_harms_the_old_mount(c):
    """It is stopped when the old one hands all over. One is killed at once, and one wakes when the old one has gone on."""
    tasks, render = Tasks(c), shell("echo pixels >frame", cwd=c.a, prefix=(BATON, "run", c.a, "--"))
    fcntl.flock(os.open(c.a + "/texture", os.O_RDONLY), fcntl.LOCK_EX)
    for failures, ending in enumerate((signal.SIGKILL, signal.SIGCONT), 1):
        put(c.dir + "/log/strace.log", b"")
        process = begin_to_replace(c, "new", prefix=struck(c, "signal=STOP:when=2"))
        has_given_up = lambda: c.times_logged("mount-0", "a replacement has failed") == failures
        assert wait_until(lambda: c.times_logged("strace", "stopped by SIGSTOP") and has_mail(process.pid), 90)
        assert ending == signal.SIGKILL or wait_until(has_given_up, 90)
        process.send_signal(ending)
        if not process.wait(90) or not wait_until(has_given_up, 90) or not c.is_running("mount-0"):
            return f"the new process has ended with {process.returncode}, or the old one has not gone on"
    render.communicate(b"\n")
    if render.returncode or c.times_logged("server-*", "a write lease expired") or run("flock", "-n", c.b + "/texture", "true") == 0:
        return f"a task has ended with {render.returncode}, or a lease or a lock is lost"
    return tasks.symptom()


@case(*ONE_SERVER, "--write-lease", "12s", bug="H2100")
def replacement_holds_up_all_calls_for_long_while_one_waits_for_a_silent_mount(c):
    """A pause that reaches round 8 lasts 5 s. The log tells of that, where a clock would depend on the machine."""
    begin_to_replace(c, "old", prefix=("env", "NO_COLOR=1", "BATON_LOG=info,baton_mount::handover=debug"))
    assert wait_until(lambda: c.times_logged("old", "mounted mountpoint="), 90)
    put(c.b + "/frame", bytes(PAGE))
    script = f"import mmap, os, time; pages = mmap.mmap(os.open('{c.b}/frame', os.O_RDWR), 0); pages.write(b'tile'); os.kill({c.pid('mount-1')}, {signal.SIGSTOP:d}); time.sleep(600)"
    mapper = subprocess.Popen([sys.executable, "-c", script])
    assert wait_until(lambda: is_stopped(c.pid("mount-1")), 90)
    writer = subprocess.Popen(["dd", "if=/dev/zero", f"of={c.a}/frame", "count=1", "conv=notrunc,fsync", "status=none"])
    assert wait_until(lambda: writer.poll() is not None or b"vfs_write" in get(f"/proc/{writer.pid}/stack"))
    replace(c)
    c.signal("mount-1", signal.SIGCONT), mapper.kill()
    assert writer.wait(90) == 0
    return c.times_logged("old", "not yet at rest round=8") > 0 and "a pause has outlasted the bound on a call"


@case(*ONE_SERVER, bug="W1881")
def mount_that_fails_statfs_is_covered(c):
    """As one does whose store refuses it."""
    failing = "strace", "-Df", "-o", os.devnull, "-P", c.a, "-e", "trace=statfs,fstatfs", "-e", "inject=statfs,fstatfs:error=EIO:when=1"
    process = begin_to_replace(c, "new", prefix=failing)
    assert wait_until(lambda: process.poll() is not None or c.times_logged("new", "mounted mountpoint="), 90)
    return (mounts_at(c.a) != 1 or not end(c, "mount-0")) and "a replacement has taken a living mount for dead"


@case(*ONE_SERVER, bug="H1880")
def replacement_that_is_told_to_stop_unmounts(c):
    begin_to_replace(c, "new", prefix=struck(c, "signal=TERM:when=1")).wait(90)
    return (mounts_at(c.a) != 1 or error_of(put, c.a + "/frame", FRAME)) and "a replacement that was told to stop has ended the mount"


@case(*ONE_SERVER, bug="R1660")
def unmount_leaves_a_replaced_mount_at_its_path(c):
    log = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT)
    replace(c)
    assert libc.umount2(c.a.encode(), MNT_DETACH) == 0
    os.write(log, FRAME), os.close(log)
    return (mounts_at(c.a) or not end(c, "mount-0", "new") or get(c.b + "/log") != FRAME) and "a mount or a process stays, or has lost a write"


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
    assert end(c, "mount-0")
    put(bound + "/frame", FRAME)
    assert wait_until(lambda: libc.umount2(bound.encode(), 0) == 0)
    return get(f"/proc/{pid}/root{c.a}/shot/frame") != FRAME and "a frame from a bind mount is lost"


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


def database_in_wal_mode(c):
    connect = lambda: sqlite3.connect(c.a + "/db", timeout=60, isolation_level=None)
    old = connect()
    old.executescript("pragma journal_mode=wal; pragma synchronous=off; create table frames(n)"), replace(c)
    new = connect()
    for count, (writer, reader) in enumerate([(old, new), (new, old)] * 10, 1):
        writer.execute("insert into frames select count(*) from frames")
        if (seen := reader.execute("select count(*), max(n) + 1 from frames").fetchone()) != (count, count):
            return f"after {count} commits, the other connection has seen {seen}"
    return old.execute("pragma integrity_check").fetchall() != [("ok",)] and "the database is damaged"


@case(*ONE_SERVER, bug="R1660")
def database_in_wal_mode_goes_wrong_across_a_replacement(c):
    return database_in_wal_mode(c)


@case(*ONE_SERVER, bug="R1660", kernel="6.12")
def database_in_wal_mode_goes_wrong_across_a_replacement_on_an_old_kernel(c):
    return database_in_wal_mode(c)


@case(*ONE_SERVER, bug="R1660")
def reader_misses_stores_into_a_mapping_from_the_other_side_of_a_replacement(c):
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
                return f"a {way} from {['before', 'after'][side]} the replacement has shown {seen} after a store of {value}"


@case(*ONE_SERVER, "--write-lease", "6s", bug="R1660")
def loss_of_the_old_process_cannot_be_listed_or_accepted(c):
    put(c.a + "/log", bytes(PAGE))
    pages = mmap.mmap(os.open(c.a + "/log", os.O_RDWR), PAGE)
    replace(c), lose_a_store(c, pages, "new"), replace(c, "newer")
    if f"{c.a}/log".encode() not in subprocess.check_output([BATON, "losses", c.a]) or run("sync", "-f", c.a) == 0:
        return "a sync or `baton losses` misses what the old process has lost"
    if run(BATON, "losses", c.a, "--acknowledge") or run("sync", "-f", c.a):
        return "a loss of the old process still fails syncs after it has been acknowledged"


@case(*ONE_SERVER, bug="P1962")
def losses_cannot_be_listed_just_after_a_replacement(c):
    return not all(replace(c, f"new-{n % 2}") and run(BATON, "losses", c.a) == 0 for n in range(10)) and "`baton losses` has failed"


@case(*ONE_SERVER, bug="P1962")
def losses_cannot_be_listed_during_a_replacement(c):
    """The old process takes one question at a time and waits for each, so the command's is still queued when it ends."""
    device = os.stat(c.a).st_dev
    name = f"baton/losses/{os.major(device)}:{os.minor(device)}"
    silent = [socket.socket(socket.AF_UNIX) for _ in range(30)]
    for it in silent:
        it.connect("\0" + name)
    command = subprocess.Popen([BATON, "losses", c.a])
    assert wait_until(lambda: is_unaccepted(command.pid), 90), "the command has not connected"
    replace(c)
    return command.wait(90) != 0 and "`baton losses` has failed"


@case(*ONE_SERVER, small="1G", bug="R1660")
def upgrade_of_the_package_leaves_the_old_mount(c):
    """The second mount has no note of its process, like one of release 0.2.1."""
    root = install_the_package(c)
    assert run("mount", "-t", "tmpfs", "none", "/run") == 0
    paths = [beside(c, "film"), beside(c, "old shows")]
    put("/etc/fstab", "".join(f"{servers(c)[0]} {it.replace(' ', chr(92) + '040')} baton log={c.dir}/log/node.log 0 0\n" for it in paths).encode())
    assert run("mount", "-a") == 0
    notes = [f"/run/baton/{os.major(it.st_dev)}:{os.minor(it.st_dev)}.process" for it in map(os.stat, paths)]
    before = get(notes[0])
    os.unlink(notes[1])
    if run(root + "/DEBIAN/postinst", "configure") or get(notes[0]) != before:
        return "a first installation of the package has failed, or replaced a mount"
    upgrade = subprocess.run([root + "/DEBIAN/postinst", "configure", "0.3.0"], capture_output=True, text=True)
    are_new = [get(notes[0]) != before, os.path.exists(notes[1])]
    if upgrade.returncode or are_new != [True, False] or "cannot be replaced" not in upgrade.stderr or any(error_of(os.listdir, it) for it in paths):
        return f"an upgrade has ended with {upgrade.returncode}, replaced {are_new}, and said {upgrade.stderr!r}"


@case(*ONE_SERVER, bug="R1660", promise="N59")
def down_loses_the_writes_of_a_replacement(c):
    replace(c)
    assert end(c, "mount-0") and c.baton("up", c.dir) == 0
    os.write(os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT), FRAME)
    if c.baton("down", c.dir) or not end(c, "new") or c.baton("up", c.dir) or get(c.a + "/log") != FRAME:
        return "`baton down` has failed, left the replacement running, or lost its write"


@case(*ONE_SERVER, bug="L1680")
def copy_of_a_file_onto_itself_destroys_it_after_a_replacement(c):
    """One path begins in a working directory from before."""
    os.mkdir(shot := c.a + "/shot"), put(shot + "/frame", FRAME), os.chdir(shot), replace(c)
    for command in (["cp"], ["cp", "-f"], ["mv"], ["install"], [sys.executable, "-c", "import shutil, sys; shutil.move(*sys.argv[1:])"]):
        for paths in (["frame", shot + "/frame"], [shot + "/frame", "frame"]):
            # As on a local disk, Python renames the file onto itself, and the others refuse.
            if ((status := run(*command, *paths)) == 0) != (command[0] == sys.executable) or content(c.b + "/shot/frame") != FRAME:
                return f"{command} {paths} has ended with {status}, or destroyed the file"
    if run("sh", "-ec", f"cp frame {shot}/copy; cp {shot}/frame copy; mv copy {shot}/moved; rm moved {shot}/frame"):
        return "commands on different files fail"


@case(*ONE_SERVER, "--write-lease", "6s", bug="R1660")
def end_of_a_process_that_had_lost_a_write_fails_a_task(c):
    put(c.a + "/log", bytes(PAGE))
    lose_a_store(c, pages := mmap.mmap(log := os.open(c.a + "/log", os.O_RDWR), PAGE), "mount-0")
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


@case(*ONE_SERVER, bug="W1684")
def walk_within_one_file_system_skips_directories_after_a_replacement(c):
    """As `cp -x` does it."""
    os.makedirs(c.a + "/tree/shot")
    top = os.stat(c.a + "/tree").st_dev
    replace(c)
    if os.stat(c.a + "/tree/shot").st_dev != top:
        return "a walk that began before a replacement has taken a directory for another file system"


@case(*ONE_SERVER, bug="L1680")
def script_removes_the_only_copy_after_a_replacement(c):
    """One process compares the two paths, and another acts."""
    put(c.a + "/frame", FRAME), os.chdir(c.a), replace(c)
    run("sh", "-c", f"test frame -ef {c.a}/frame || rm frame")
    return not os.path.exists(c.b + "/frame") and "a script has taken a file for a copy of itself, and removed it"


@case(*ONE_SERVER, bug="P1681")
def rename_from_an_old_working_directory_fails(c):
    put(c.a + "/draft", FRAME), os.chdir(c.a), replace(c)
    return (failed := error_of(os.rename, "draft", c.a + "/frame")) and f"a rename within one directory has given {failed}"


@case(*ONE_SERVER, bug="P1682")
def running_program_can_be_written_after_a_replacement(c):
    assert run("cp", "/bin/dash", c.a + "/dash") == 0
    program = shell("true", prefix=("sh", "-c", 'shift; exec "$0" "$@"', c.a + "/dash"))
    replace(c)
    failed, _ = error_of(os.open, c.a + "/dash", os.O_WRONLY), program.communicate(b"\n")
    return failed != "ETXTBSY" and f"an open of a running program for writing has given {failed}"


@case(*ONE_SERVER, bug="R1660")
def replacement_loses_what_is_open(c):
    """A directory's lock, a listing half read, files with no name, and a file in a snapshot."""
    names = sorted(f"{n:0200}" for n in range(500))
    assert c.baton("volume", "create", "/shot") == 0
    [os.mknod(f"{c.b}/shot/{it}") for it in names], put(c.b + "/shot/frame", FRAME)
    assert c.baton("snapshot", "create", "shot@monday") == 0
    fcntl.flock(os.open(c.a + "/shot", os.O_RDONLY), fcntl.LOCK_EX)
    files = [os.open(c.a + it, os.O_RDONLY) for it in ("/shot/frame", "/shot/.snapshot/monday/frame")]
    os.unlink(c.b + "/shot/frame")
    first, nameless = next(listing := os.scandir(c.a + "/shot")).name, os.open(c.a + "/scratch", os.O_RDWR | os.O_CREAT)
    os.unlink(c.a + "/scratch"), os.write(nameless, FRAME), replace(c), replace(c, "newer")
    if run("flock", "-n", c.a + "/shot", "true") == 0 or sorted([first, *(it.name for it in listing)]) != names:
        return "a directory has been locked twice, or its listing is wrong"
    return [os.pread(it, 1 << 20, 0) for it in (*files, nameless)] != [FRAME] * 3 and "an open file has lost its bytes"


@case(*ONE_SERVER, "--write-lease", "6s", bug="R1660")
def removed_file_goes_stale_after_a_replacement(c):
    """Only the mount has it open. One replacement comes before it does that, and one after."""
    remove = lambda path: (os.unlink(path), replace(c), time.sleep(3), replace(c, "newer"))
    fd = open_until_freed(c, lambda path: put(path, FRAME), os.O_PATH, remove)
    return (failed := error_of(os.fstat, fd)) and f"a removed file gave {failed} through an O_PATH descriptor"


@case(*ONE_SERVER, bug="R1660")
def wait_for_a_lock_ends_wrongly_after_a_replacement(c):
    """Of three that wait, one is killed afterwards. The others get the lock only once it is free."""
    put(c.b + "/queue", b""), fcntl.flock(lock := os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    waiters = [subprocess.Popen(["flock", c.a + "/queue", "test", "-e", c.a + "/free"]) for _ in range(3)]
    for it in waiters:
        wait_until_held_up(it.pid, lambda stack: "fuse_setlk" in stack or "fuse_file_flock" in stack)
    replace(c), replace(c, "newer"), waiters[0].kill(), waiters[0].wait(90), put(c.b + "/free", b""), os.close(lock)
    return any(it.wait(90) for it in waiters[1:]) and "a wait for a lock has failed, or has ended too early"


def under_load(c, times):
    """Each program checks every answer, and counts its steps. Those in pairs run on both machines."""
    put(c.b + "/counters", bytes(2 * PAGE)), put(c.b + "/locked", bytes(8)), put(c.b + "/versioned", bytes(8)), put(c.b + "/log", b"")
    number, word = lambda fd, at=0: struct.unpack("Q", os.pread(fd, 8, at))[0], struct.Struct("Q").pack

    def store(root, slot):
        counters = memoryview(mmap.mmap(fd := os.open(root + "/counters", os.O_RDWR), 2 * PAGE)).cast("Q")
        for n in itertools.count():
            assert counters[slot] == n == (n if n % 50 else number(fd, 8 * slot))
            counters[slot] = n + 1
            yield

    def count_under_a_lock(root):
        fd = os.open(root + "/locked", os.O_RDWR)
        while True:
            yield fcntl.lockf(fd, fcntl.LOCK_EX), os.pwrite(fd, word(number(fd) + 1), 0), fcntl.lockf(fd, fcntl.LOCK_UN)

    def append(root, letter):
        fd = os.open(root + "/log", os.O_WRONLY | os.O_APPEND)
        while True:
            yield os.write(fd, letter * 10)

    def publish(writer, reader, name):
        for n in itertools.count():
            put(f"{writer}/{name}.new", word(n) * 1000), os.rename(f"{writer}/{name}.new", f"{writer}/{name}")
            assert get(f"{reader}/{name}") == word(n) * 1000 and not os.path.exists(f"{reader}/{name}.new")
            yield

    def read_what_is_written():
        pages, fd = mmap.mmap(os.open(c.a + "/versioned", os.O_RDONLY), 8, prot=mmap.PROT_READ), os.open(c.b + "/versioned", os.O_WRONLY)
        for n in itertools.count():
            assert os.pwrite(fd, word(n), 0) and pages[:] == word(n)
            yield

    def make_trees():
        while True:
            os.makedirs(c.a + "/tree/shot"), os.symlink("shot", c.a + "/tree/link"), os.chmod(c.b + "/tree/link", 0o700)
            assert os.stat(c.a + "/tree/shot").st_mode & 0o777 == 0o700 and libc.syncfs(fd := os.open(c.a, os.O_RDONLY)) == 0
            yield os.close(fd), shutil.rmtree(c.a + "/tree")

    programs = [store(c.a, 0), store(c.a, 1), store(c.b, 2), count_under_a_lock(c.a), count_under_a_lock(c.a), count_under_a_lock(c.b), append(c.a, b"a"), append(c.b, b"b")]
    programs += [publish(c.a, c.b, "there"), publish(c.b, c.a, "here"), read_what_is_written(), make_trees()]
    steps = memoryview(mmap.mmap(-1, PAGE)).cast("Q")

    def play(n):
        try:
            while not steps[-1]:
                next(programs[n])
                steps[n] += 1
                time.sleep(0.001)
        except BaseException:
            traceback.print_exc(), sys.stderr.flush()
            raise

    pids = [child(play, n) for n, _ in enumerate(programs)]
    for n in range(times + 1):
        before = list(steps)
        if not wait_until(lambda: any(map(has_ended, pids)) or all(steps[it] > before[it] for it, _ in enumerate(programs)), 120):
            return f"after {n} replacements, a program waits for ever"
        n < times and replace(c, f"new-{n % 2}")
    steps[-1] = 1
    if failed := [it.__name__ for it, pid in zip(programs, pids) if os.waitpid(pid, 0)[1]]:
        return f"{failed} have met an error or a wrong answer"
    log = get(c.b + "/log")
    kept = [*struct.unpack_from("3Q", get(c.b + "/counters")), *struct.unpack("Q", get(c.b + "/locked")), log.count(b"a" * 10), log.count(b"b" * 10)]
    return kept != (made := [*steps[:3], sum(steps[3:6]), *steps[6:8]]) and f"of {made} changes, {kept} are kept"


@case(*ONE_SERVER, bug="R1660")
def busy_programs_go_wrong_across_replacements(c):
    return under_load(c, 10)
