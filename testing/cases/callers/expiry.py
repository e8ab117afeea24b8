"""Calls that were under way when their mount expired."""
import contextlib, ctypes, fcntl, mmap, os, signal, struct, time
from harness import background, busy_core, case, child, demote, error_of, get, libc, put, run, timed
from helpers.constants import IN_MEMORY, SHORT_LEASE
from helpers.locks import Worker, another_mount, with_notices_that_take_no_lock
from helpers.processes import has_ended, is_stopped, wait_until
from helpers.starving import crowded_core, feed

PROMISE = "D21"


def behind_a_lock(c, call):
    """Eight calls begin in one directory of a mount that then expires. Returns how many of the successor's files they destroy."""
    names = [str(n) for n in range(8)]
    os.mkdir(c.a + "/shot")
    for name in names:
        put(f"{c.a}/shot/{name}.tmp", b"A")
    fcntl.flock(os.open(c.a + "/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    shot, threads = os.open(c.a + "/shot", os.O_RDONLY), []
    time.sleep(3)
    os.fstat(shot), error_of(lambda: os.stat("absent", dir_fd=shot))

    def meanwhile():
        threads.extend(background(error_of, call, shot, name) for name in names)
        fcntl.flock(os.open(c.b + "/lock", os.O_RDWR), fcntl.LOCK_EX)
        for name in names:
            put(f"{c.b}/shot/{name}", b"B" * 8192)

    c.expire(meanwhile)
    for thread in threads:
        thread.join()
    return sum(not os.path.exists(path := f"{c.b}/shot/{name}") or get(path) != b"B" * 8192 for name in names)


@case(*SHORT_LEASE, bug="L8")
def renames_behind_a_directorys_lock_outlive_an_expiry(c):
    if destroyed := behind_a_lock(c, lambda shot, name: os.rename(name + ".tmp", name, src_dir_fd=shot, dst_dir_fd=shot)):
        return f"{destroyed} of 8 renames that began before their mount expired replaced its successor's synced files"


def claim(c):
    """Gives mount A something to lose, in a process of another user. Returns a function that waits for its expiry."""
    def hold():
        fd = os.open(c.a + "/claim", os.O_RDWR)
        os.setuid(65534), fcntl.flock(fd, fcntl.LOCK_SH), os.write(locked, b"x"), time.sleep(3600)

    put(c.a + "/claim", b"")
    has_locked, locked = os.pipe()
    # Its lock is shared, so that its loss stops no call of ours.
    os.waitpid(child(lambda: os.fork() or hold()), 0), os.read(has_locked, 1)
    return lambda: fcntl.flock(os.open(c.b + "/claim", os.O_RDWR), fcntl.LOCK_EX)


def starved_through_an_expiry(c):
    """Each call waits behind a `mkdir` or a `chmod`, is woken, and gets no processor until its mount has expired and carried on."""
    calls = {
        "rename": lambda dir, f: os.rename("draft", "f", src_dir_fd=dir, dst_dir_fd=dir),
        "unlink": lambda dir, f: os.unlink("f", dir_fd=dir),
        "link": lambda dir, f: os.link("draft", "new", src_dir_fd=dir, dst_dir_fd=dir),
        "symlink": lambda dir, f: os.symlink("f", "new", dir_fd=dir),
        "mkdir": lambda dir, f: os.mkdir("new", dir_fd=dir),
        "open": lambda dir, f: os.open("new", os.O_WRONLY | os.O_CREAT, dir_fd=dir),
        "truncate": lambda dir, f: os.truncate(f, 1),
        "setxattr": lambda dir, f: os.setxattr(f, "user.a", b"A"),
    }
    shows = lambda it: (sorted(os.listdir(it)), os.path.exists(it + "/f") and (get(it + "/f"), os.listxattr(it + "/f")))
    for name in calls:
        os.mkdir(f"{c.a}/{name}"), put(f"{c.a}/{name}/draft", b"A"), put(f"{c.a}/{name}/f", b"00")
    until_expired, core = claim(c), busy_core(32)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core} or {core})
    places = {name: (os.open(f"{c.a}/{name}", os.O_RDONLY), os.open(f"{c.a}/{name}/f", os.O_PATH)) for name in calls}
    places = {name: (dir, f"/proc/self/fd/{f}") for name, (dir, f) in places.items()}
    for dir, f in places.values():
        os.stat(dir), os.stat(f)
    c.signal("server-0", signal.SIGSTOP)
    first = lambda name, dir, f: os.chmod(f, 0o664) if name in ("truncate", "setxattr") else os.mkdir("first", dir_fd=dir)
    holders = [child(first, name, *places[name]) for name in calls]
    time.sleep(0.15)
    job = lambda name: (error_of(calls[name], *places[name]), os.mkdir(f"{c.a}/after-{name}"))
    waiters = [child(job, name) for name in calls]
    time.sleep(0.15)
    for pid in waiters:
        demote(pid, core)
    c.signal("server-0", signal.SIGCONT)
    for pid in holders:
        os.waitpid(pid, 0)
    c.signal("mount-0", signal.SIGSTOP)
    until_expired()
    for name in calls:
        put(f"{c.b}/{name}/f", b"BB")
    before = {name: shows(f"{c.b}/{name}") for name in calls}
    c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: not error_of(put, c.a + "/carries-on", b""))
    time.sleep(0.5)
    for pid in waiters:
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(pid, os.sched_getaffinity(0)), os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))
        os.waitpid(pid, 0)
    if made := [name for name in calls if shows(f"{c.b}/{name}") != before[name]]:
        return f"calls that began before their mount expired, and were starved, took effect after it: {', '.join(made)}"


@case("--servers", "1", "--write-lease", "6s", bug="L8", busy=True)
def starved_calls_outlive_an_expiry(c):
    return starved_through_an_expiry(c)


@case("--servers", "1", "--write-lease", "6s", bug="L8")
def calls_outlive_an_expiry_where_notices_take_no_lock(c):
    with_notices_that_take_no_lock(lambda: another_mount(c, "unshare", "--fork", "--kill-child"))
    names = [str(it) for it in range(4)]
    os.mkdir(c.a + "/shot"), put(c.a + "/f", b"00")
    until_expired, shot, f = claim(c), os.open(c.a + "/shot", os.O_RDONLY), f"/proc/self/fd/{os.open(c.a + '/f', os.O_PATH)}"
    os.stat(shot), os.stat(f)
    c.signal("mount-0", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-0")))
    calls = [background(error_of, lambda it: os.mkdir(it, dir_fd=shot), name) for name in names]
    calls += [background(error_of, os.setxattr, f, "user." + name, b"A") for name in names]
    until_expired()
    c.signal("mount-0", signal.SIGCONT)
    for call in calls:
        call.join()
    if made := os.listdir(c.b + "/shot") + os.listxattr(c.b + "/f"):
        return f"calls that had waited for a lock of the kernel's through an expiry made {made}"
    # A new call fails with the old ones until the mount's own thread has had the lock.
    if not wait_until(lambda: not error_of(os.setxattr, f, "user.new", b"A") and not error_of(lambda: os.mkdir("new", dir_fd=shot))):
        return "new calls went on failing after an expiry"


def long_way_to(c, target):
    """A path on which Linux judges a long ACL so often that a user's walk takes far more processor time than most calls."""
    os.chmod(os.path.dirname(c.dir), 0o755)
    entries = [(1, 7, -1), *((2, 0, 100_000 + it) for it in range(4000)), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
    os.setxattr(c.small, "system.posix_acl_access", struct.pack("I", 2) + b"".join(struct.pack("HHi", *it) for it in entries))
    for n in range(30):
        os.symlink("./" * 2000 + (str(n + 1) if n < 29 else "end"), f"{c.small}/{n}")
    os.symlink(target, c.small + "/end")
    # After this link the walk takes references, and so holds nothing up on the rest of the machine.
    return f"/proc/self/root{c.small}/0"


@case("--servers", "1", "--write-lease", "6s", small="1G", bug="L8", busy=True)
def call_that_runs_for_long_outlives_an_expiry(c):
    """It is on its way to the mount when that expires, and has most of that way before it."""
    def job():
        os.setuid(65533), libc.prctl(4, 1), os.write(tell, b"x")  # PR_SET_DUMPABLE
        os.write(tell, str(error_of(os.unlink, path + "/frame")).encode())

    os.chmod(c.a, 0o777), put(c.a + "/frame", b"A")
    path, until_expired, core, (hear, tell) = long_way_to(c, c.a), claim(c), crowded_core(), os.pipe()
    c.signal("mount-0", signal.SIGSTOP)
    caller = child(job)
    os.read(hear, 1)
    has_run_for = lambda: int(get(f"/proc/{caller}/schedstat").split()[0])
    began = has_run_for()
    while has_run_for() < began + 10_000_000 and b"request_wait_answer" not in get(f"/proc/{caller}/wchan"):
        pass
    demote(caller, core), until_expired(), put(c.b + "/frame", b"B")
    c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: not error_of(put, c.a + "/carries-on", b""))
    feed(caller), os.read(hear, 100)
    if not os.path.exists(c.b + "/frame"):
        return "an unlink that began before its mount expired, and then ran for long, removed its successor's file"


@case("--servers", "1", "--write-lease", "6s", "--mounts", "3", bug="L8")
def call_that_waits_for_another_mount_outlives_an_expiry(c):
    """Its path leads there by a link. It sleeps as an idle thread does, and has sent nothing to the mount that expires."""
    put(c.a + "/frame", b"A"), os.symlink(c.a, c.b + "/link")
    until_expired = claim(c)
    c.signal("mount-2", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-2")))
    caller = child(os.unlink, c.dir + "/mnt/2/link/frame")
    assert wait_until(lambda: b"request_wait_answer" in get(f"/proc/{caller}/wchan"))
    c.signal("mount-0", signal.SIGSTOP), until_expired(), put(c.b + "/frame", b"B"), c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: not error_of(put, c.a + "/carries-on", b""))
    c.signal("mount-2", signal.SIGCONT), os.waitpid(caller, 0)
    if not os.path.exists(c.b + "/frame"):
        return "an unlink that began before its mount expired, and then waited for another, removed its successor's file"


@case("--servers", "1", "--write-lease", "6s", bug="H32", promise="D24")
def program_that_computes_through_an_expiry_fails_its_next_call(c):
    """It makes no call and never sleeps, so only its stack shows that it is in none."""
    def job():
        while not go[0]:
            pass
        os.mkdir(c.a + "/after")

    until_expired, go = claim(c), mmap.mmap(-1, 1)
    caller = child(job)
    c.signal("mount-0", signal.SIGSTOP), until_expired(), c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: not error_of(put, c.a + "/carries-on", b""))
    time.sleep(3)
    go[0] = 1
    if os.waitpid(caller, 0)[1]:
        return "a program that had computed through an expiry could not make a directory 3 s after it"


def new_calls_on_a_crowded_machine(c, has_used_the_mount):
    """The mount has many threads to look at, and no privilege to do that in haste. Its callers come last in `/proc`."""
    def crowd():
        attributes, thread = ctypes.create_string_buffer(64), ctypes.c_ulong()
        libc.pthread_attr_init(attributes), libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 16))
        for _ in range(2000):
            libc.pthread_create(ctypes.byref(thread), attributes, libc.pause, None)
        os.write(ready, b"x"), time.sleep(3600)

    def job():
        if has_used_the_mount:
            os.mkdir(c.a + "/before")
        os.write(ready, b"x"), os.read(wait, 1)
        os.mkdir(c.a + "/after"), put(c.a + "/after/f", b"A")

    another_mount(c, "setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice", "unshare", "--fork", "--kill-child")
    (is_ready, ready), (wait, go), mount = os.pipe(), os.pipe(), c.pid("mount-0")
    child(crowd), os.read(is_ready, 1)
    old, until_expired = child(job), claim(c)
    os.read(is_ready, 1)
    c.signal("mount-0", signal.SIGSTOP)
    until_expired()
    reads = lambda: int(get(f"/proc/{mount}/io").split()[5])
    assert run("taskset", "-a", "-p", "-c", str(busy_core(8)), str(mount)) == 0
    before = reads()
    c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: reads() > before + 2000), "the mount has not begun to look"
    time.sleep(0.02)  # The mount dates a process by ticks.
    os.write(go, b"x")
    new = child(lambda: put(c.a + "/by-a-new-process", b"A"))
    if any([os.waitpid(pid, 0)[1] for pid in (old, new)]):
        return "a call that began after its mount had learnt of its expiry failed"


@case("--servers", "1", "--write-lease", "6s", bug="H32", promise="D24", busy=True)
def new_calls_wait_for_the_look_at_all_threads(c):
    return new_calls_on_a_crowded_machine(c, has_used_the_mount=True)


@case("--servers", "1", "--write-lease", "6s", bug="H32", promise="D24", busy=True, fails="sometimes")
def first_call_of_an_older_process_fails_during_the_look(c):
    return new_calls_on_a_crowded_machine(c, has_used_the_mount=False)


@case("--servers", "1", "--write-lease", "6s", bug="K50", promise="D19")
def process_that_exits_with_a_lock_waits_for_all_of_an_outage(c):
    worker = Worker(c)
    worker.does("fcntl.lockf(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
    c.signal("server-0", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("server-0")))
    os.write(worker.orders, b"os._exit(0)")
    if not wait_until(lambda: has_ended(worker.pid)):
        return "a process with a lock exited during an outage, and was still there long after its mount's lease had ended"


@case("--servers", "1", "--write-lease", "6s", bug="W45", promise="D20")
def descriptor_that_never_wrote_makes_its_mount_expire(c):
    idle = os.open(c.a + "/f", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    put(c.a + "/f", b"A")
    time.sleep(0.5)
    c.signal("mount-0", signal.SIGSTOP)
    time.sleep(max(0, 9 - timed(put, c.b + "/f", b"BB")))
    c.signal("mount-0", signal.SIGCONT)
    if error := error_of(os.write, idle, b"A") or error_of(os.fsync, idle):
        return f"after a pause, a write failed with {error}, because another descriptor of its file had been written through and closed"
    if get(c.b + "/f") != b"BBA":
        return "after a pause, an append missed what another mount had synced"


@case(*SHORT_LEASE, *IN_MEMORY, small="1G", bug="W20", promise="D20")
def a_mount_with_no_claim_expires(c):
    """It has no lock, no unsynced write, and no open descriptor through which it has written."""
    put(c.a + "/old", b"x")
    other = os.open(c.a + "/old", os.O_WRONLY)
    os.fsync(os.open(c.a + "/empty", os.O_WRONLY | os.O_CREAT))
    time.sleep(3)
    c.expire(has_claims=False)
    if error := error_of(os.write, other, b"y") or error_of(os.fsync, other):
        return f"after a pause, a write to another file failed with {error}, because the mount had an empty new file open"
