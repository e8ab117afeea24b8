"""A stop, a restart and a replacement first come to rest, and harm nothing that they need not."""
import collections, contextlib, fcntl, itertools, json, mmap, os, shutil, signal, socket, struct, subprocess, time
from harness import BATON, background, case, child, error_of, get, put, run
from helpers.constants import PAGE
from helpers.processes import wait_until
from helpers.stores import servers, start
from mounts.mending import lose_appends
from mounts.replacements import begin_to_replace, end, has_mail, lose_a_store, replace, struck
from mounts.restarts import FRAME, by_up, mounts_at

PROMISE = "D10"
ONE_SERVER = ("--servers", "1")
MAPPERS, PAGES = 3, 64


def start_mappers(c, mount, round):
    """Each counts through the pages of its file until it gets SIGBUS, and tells of each store that it has made."""
    def count(path, told):
        pages = mmap.mmap(os.open(path, os.O_RDWR), PAGES * PAGE)
        for number in itertools.count(1):
            struct.pack_into("Q", pages, number % PAGES * PAGE, number), struct.pack_into("Q", told, 0, number), time.sleep(0.0002)

    made, pids = {f"/cache-{round}-{it}": mmap.mmap(-1, 8) for it in range(MAPPERS)}, []
    for name, told in made.items():
        put(c.b + name, bytes(PAGES * PAGE)), pids.append(child(count, mount + name, told))
    assert wait_until(lambda: all(struct.unpack("Q", it)[0] > 2 * PAGES for it in made.values()), 90)
    return made, pids


def lost_stores(c, mount, made):
    for name, told in made.items():
        saved, last = get(c.b + name), struct.unpack("Q", told)[0]
        if lost := [it for it in range(last - PAGES + 2, last + 1) if struct.unpack_from("Q", saved, it % PAGES * PAGE)[0] != it]:
            return f"{len(lost)} of the last stores into a mapping are lost"
        if error := error_of(get, mount + name):
            return f"a file that was mapped now gives {error} on its machine"


def ends_under_mappers(c, how):
    for round in range(3):
        made, pids = start_mappers(c, c.a, round)
        c.signal("mount-0", how)
        assert end(c, "mount-0")
        [os.waitpid(it, 0) for it in pids], put(c.b + "/texture", FRAME), by_up(c)
        if symptom := lost_stores(c, c.a, made):
            return symptom


def mount_of_the_node(c, name, path, *options):
    process = start(c, name, "mount", servers(c)[0], path, *options)
    assert wait_until(lambda: c.times_logged(name, "mounted mountpoint="), 90)
    return process


def node_with_two_mounts(c):
    """It has a /run/baton of its own, which the start of no other mount changes. Returns their paths, and the second's process."""
    assert run("mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run/baton") == 0
    os.mkdir(first := c.dir + "/mnt/first"), os.mkdir(second := c.dir + "/mnt/second"), mount_of_the_node(c, "first", first)
    return first, second, mount_of_the_node(c, "second", second)


def locked(mount):
    fcntl.flock(fd := os.open(mount + "/cache.lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
    return fd


@case(*ONE_SERVER, bug="L3402")
def restart_loses_the_stores_of_running_mappers(c):
    return ends_under_mappers(c, signal.SIGUSR1)


@case(*ONE_SERVER, bug="L3402")
def stop_loses_the_stores_of_running_mappers(c):
    return ends_under_mappers(c, signal.SIGTERM)


@case(*ONE_SERVER, bug="L4368")
def restart_loses_the_stores_of_a_neighbours_mappers(c):
    """The mount that restarts has an exclusive lock, so the other one expires."""
    first, second, node = node_with_two_mounts(c)
    made, pids = start_mappers(c, first, 0)
    lock = locked(second)
    put(first + "/texture", FRAME), node.send_signal(signal.SIGUSR1)
    assert wait_until(lambda: c.times_logged("first", "expired"), 90)
    [(os.kill(it, signal.SIGKILL), os.waitpid(it, 0)) for it in pids], error_of(os.close, lock), run("sync", "-f", first)
    return lost_stores(c, first, made)


@case(*ONE_SERVER, "--write-lease", "600s", bug="L4368")
def crash_loses_the_stores_of_a_slow_neighbours_mappers(c):
    """The mount that expires gets only a moment every three seconds, until it has begun to collect them."""
    first, second, node = node_with_two_mounts(c)
    made, pids = start_mappers(c, first, 0)
    lock = locked(second)
    put(first + "/texture", FRAME), c.signal("first", signal.SIGSTOP), node.kill(), node.wait()
    for _ in range(6):
        c.signal("first", signal.SIGCONT), time.sleep(0.001), c.signal("first", signal.SIGSTOP), time.sleep(3)
    c.signal("first", signal.SIGCONT)
    assert wait_until(lambda: c.times_logged("first", "expired"), 90)
    [(os.kill(it, signal.SIGKILL), os.waitpid(it, 0)) for it in pids], error_of(os.close, lock), run("sync", "-f", first)
    return lost_stores(c, first, made)


@case(*ONE_SERVER, "--write-lease", "600s", bug="L4368")
def crash_loses_the_stores_of_a_neighbour_that_fill_its_buffer(c):
    first, second, node = node_with_two_mounts(c)
    size, piece = 400 << 20, 1 << 20
    put(c.b + "/cache", b""), os.truncate(c.b + "/cache", size)
    lock = locked(second)
    put(first + "/texture", FRAME)
    pages = mmap.mmap(os.open(first + "/cache", os.O_RDWR), 0)
    for at in range(0, size, piece):
        pages[at : at + piece] = b"x" * piece
    node.kill(), node.wait()
    assert wait_until(lambda: c.times_logged("first", "expired"), 90)
    error_of(os.close, lock), run("sync", "-f", first)
    if lost := size - get(c.b + "/cache").count(b"x"):
        return f"{lost} bytes of the stores into a mapping are lost"


def start_a_large_mapper(c, mount):
    """It counts through 300 MiB. Returns its process, the memory in which it tells of each store, and how many pages it has."""
    told, pages = mmap.mmap(-1, 8), (300 << 20) // PAGE

    def count():
        mapping = mmap.mmap(os.open(mount + "/cache", os.O_RDWR), 0)
        for number in itertools.count(1):
            struct.pack_into("Q", mapping, number % pages * PAGE, number), struct.pack_into("Q", told, 0, number)

    put(c.b + "/cache", b""), os.truncate(c.b + "/cache", pages * PAGE)
    pid = child(count)
    assert wait_until(lambda: struct.unpack("Q", told)[0] > pages * 1.1, 120)
    return pid, told, pages


@case(*ONE_SERVER, "--write-lease", "60s", bug="L7825", fails="sometimes")
def crash_loses_the_stores_of_a_neighbour_whose_server_is_paused(c):
    first, second, node = node_with_two_mounts(c)
    child(lambda: (locked(second), time.sleep(600))), time.sleep(0.5), put(first + "/texture", FRAME)
    pid, told, pages = start_a_large_mapper(c, first)
    node.kill(), c.signal("server-0", signal.SIGSTOP), time.sleep(8), c.signal("server-0", signal.SIGCONT)
    assert wait_until(lambda: c.times_logged("first", "expired"), 90)
    os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0), run("sync", "-f", first)
    saved, last = get(c.b + "/cache"), struct.unpack("Q", told)[0]
    if lost := sum(struct.unpack_from("Q", saved, it % pages * PAGE)[0] != it for it in range(last - pages + 2, last + 1)):
        return f"{lost} of the last stores into a mapping are lost"


def descendants_of(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        children = [it for task in os.listdir(f"/proc/{pid}/task") for it in get(f"/proc/{pid}/task/{task}/children").split()]
        return sum(1 + descendants_of(int(it)) for it in children)
    return 0


@case(*ONE_SERVER, bug="H7824", fails="sometimes")
def outage_under_a_dirty_mapping_breeds_processes(c):
    start_a_large_mapper(c, c.a), c.signal("server-0", signal.SIGKILL)
    has_bred = wait_until(lambda: time.sleep(1) or descendants_of(c.pid("mount-0")) > 600, 60)
    c.baton("up", c.dir, seconds=120)
    if has_bred:
        return "in an outage, a mount with one dirty mapping has started over 600 processes"


def status_of_a_stop_beside_a_replacement(c, meanwhile):
    """The old process is told to stop while it stands still for the new one."""
    os.mkdir(path := c.dir + "/mnt/node")
    old, c.a = mount_of_the_node(c, "old", path), path
    meanwhile()
    heir = begin_to_replace(c, "new", prefix=struck(c, "signal=STOP:when=2"))
    assert wait_until(lambda: c.times_logged("strace", "stopped by SIGSTOP") and (has_mail(heir.pid) or c.times_logged("strace", ") = 4") == 2), 90)
    old.terminate(), heir.send_signal(signal.SIGCONT)
    statuses = old.wait(90), heir.wait(90)
    assert c.times_logged("old", "handed over")
    return statuses


@case(*ONE_SERVER, "--write-lease", "12s", bug="W4545")
def stop_beside_a_replacement_hides_a_loss(c):
    def lose():
        put(c.a + "/frame", bytes(PAGE))
        lose_a_store(c, pages := mmap.mmap(fd := os.open(c.a + "/frame", os.O_RDWR), 0), "old")
        error_of(pages.close), error_of(os.close, fd)

    if (statuses := status_of_a_stop_beside_a_replacement(c, lose)) != (1, 1):
        return f"after a loss, the process that was told to stop and its heir have ended with {statuses}"


@case(*ONE_SERVER, bug="W4545")
def stop_beside_a_replacement_fails_without_a_loss(c):
    if (statuses := status_of_a_stop_beside_a_replacement(c, lambda: put(c.a + "/frame", FRAME))) != (0, 0):
        return f"the process that was told to stop and its heir have ended with {statuses}"


@case(*ONE_SERVER, "--write-lease", "600s", bug="L4369")
def second_signal_loses_what_a_stop_is_saving(c):
    """As `timeout` sends it, to the process and to its group. The server is slow just then."""
    os.write(os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT), FRAME), c.signal("server-0", signal.SIGSTOP)
    for _ in range(3):
        c.is_running("mount-0") and c.signal("mount-0", signal.SIGTERM), time.sleep(0.3)
    has_ended = not c.is_running("mount-0")
    c.signal("server-0", signal.SIGCONT)
    if has_ended or not end(c, "mount-0") or get(c.b + "/frame") != FRAME:
        return "a mount that got SIGTERM twice has not saved a write that had returned"


@case(*ONE_SERVER, bug="P3401")
def calls_get_false_errors_while_their_mount_restarts(c):
    put(c.b + "/texture", FRAME)
    seen = collections.Counter()
    calls = [
        (os.O_RDWR, lambda fd: os.pread(fd, 100, 0)),
        (os.O_WRONLY, os.fsync),
        (os.O_WRONLY, lambda fd: os.pwrite(fd, b"y", 0)),
        (os.O_RDONLY, lambda fd: (fcntl.flock(fd, fcntl.LOCK_SH), fcntl.flock(fd, fcntl.LOCK_UN))),
    ]

    def work(fd, call):
        while not (error := error_of(call, fd)):
            pass
        seen[error] += 1
        error_of(os.close, fd)

    for _ in range(6):
        threads = [background(work, *it) for it in [(os.open(c.a + "/texture", flags), call) for flags, call in calls * 2]]
        time.sleep(0.3), c.signal("mount-0", signal.SIGUSR1)
        assert end(c, "mount-0")
        [it.join() for it in threads], by_up(c)
    if false := {error: count for error, count in seen.items() if error not in ("ENOTCONN", "ECONNABORTED", "EPERM")}:
        return f"calls on open files of a mount that ended have got {false}"


@case(*ONE_SERVER, "--mounts", "1", bug="P3403", promise="N110")
def replacement_expires_a_mount_whose_neighbour_was_once_restarted(c):
    first, second, node = node_with_two_mounts(c)
    os.close(locked(second)), put(first + "/scene", FRAME), time.sleep(1)
    viewer = os.open(second + "/scene", os.O_RDONLY)
    node.send_signal(signal.SIGUSR1), node.wait(), mount_of_the_node(c, "restarted", second)
    os.close(locked(second)), put(first + "/next", FRAME), time.sleep(1), put(first + "/next", FRAME)
    error_of(os.close, viewer), time.sleep(3), locked(second)
    os.write(frame := os.open(first + "/frame", os.O_WRONLY | os.O_CREAT), b"first half"), time.sleep(1)
    mount_of_the_node(c, "heir", first, "--replace"), time.sleep(1)
    if error := error_of(os.write, frame, b"second half") or error_of(os.fsync, frame):
        return f"after a replacement, a write to a file that was open gives {error}"


@case(*ONE_SERVER, "--write-lease", "6s", bug="P3404", promise="none")
def read_only_open_of_a_replaced_file_fails_across_an_expiry(c):
    log = os.open(c.dir + "/errors", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def publish():
        for number in range(8):
            put(c.b + "/draft", b"version"), os.rename(c.b + "/draft", f"{c.b}/asset-{number}")

    def read(path):
        while True:
            (error := error_of(lambda: os.close(os.open(path, os.O_RDONLY)))) and os.write(log, error.encode() + b" ")

    publish()
    readers = [child(read, f"{c.a}/asset-{it % 8}") for it in range(24)]
    for _ in range(2):
        os.write(claim := os.open(c.a + "/claim", os.O_WRONLY | os.O_CREAT), b"x"), os.fsync(claim), time.sleep(1)
        c.expire(lambda: (publish(), time.sleep(2)))
    [os.kill(it, signal.SIGKILL) for it in readers]
    if errors := collections.Counter(get(c.dir + "/errors").decode().split()):
        return f"read-only opens of names that always existed have given {dict(errors)}"


@case(*ONE_SERVER, "--write-lease", "12s", bug="P3209", promise="N110")
def failed_replacement_ends_an_open_file_that_has_no_name(c):
    put(c.b + "/texture", texture := FRAME * 500)
    render = os.open(c.a + "/texture", os.O_RDONLY)
    put(c.b + "/new", b"second version"), os.rename(c.b + "/new", c.b + "/texture"), time.sleep(3)
    assert begin_to_replace(c, "new", prefix=struck(c, "delay_enter=25s:when=2")).wait() != 0
    if error := error_of(os.pread, render, 10, len(texture) - 10):
        return f"a replacement has failed, and a read of an open file that was replaced gives {error}"


def is_left_alone(c, heir):
    """For a new process that could not run without the mount."""
    has_ended = wait_until(lambda: heir.poll() is not None or not c.is_running("mount-0"), 120)
    if not has_ended or not c.is_running("mount-0") or heir.returncode == 0:
        run("umount", "-f", c.a)
        return "a process that needs the mount has been let replace it, or hangs"
    return run("ls", c.a) and "a replacement has been refused, and the mount no longer works"


def copy_of_the_program(folder):
    os.makedirs(folder), subprocess.check_call(["strip", "-o", folder + "/baton", BATON])
    # With all of its pages cached, it gets as far as taking over.
    assert run("sync", "-f", folder) == 0 and get(folder + "/baton") and run(folder + "/baton", "--version") == 0
    return ("sh", "-c", 'shift; exec "$0" "$@"', folder + "/baton")


@case(*ONE_SERVER, "--mounts", "1", bug="H3207", promise="N110")
def replacement_that_needs_the_mount_hangs_it(c):
    """Its program, a library or a file of its options lies there."""
    os.mkdir(c.a + "/lib"), shutil.copy(next(it for it in get("/proc/self/maps").decode().split() if "/libc.so" in it), c.a + "/lib")
    tries = [
        ((), copy_of_the_program(c.a + "/tools")),
        ((), ("env", f"LD_LIBRARY_PATH={c.a}/lib")),
        (("--cache-dir", c.a + "/lib/cache"), ()),
        (("--file-handles", c.a + "/handles"), ()),
    ]
    for number, (options, prefix) in enumerate(tries):
        if symptom := is_left_alone(c, begin_to_replace(c, f"new-{number}", *options, prefix=prefix)):
            return symptom
        if not c.times_logged(f"new-{number}", "which lies on that mount"):
            return f"the refusal does not say why: {get(f'{c.dir}/log/new-{number}.log')}"
    replace(c)


@case(*ONE_SERVER, "--mounts", "1", bug="H3207", promise="N110")
def replacement_from_an_overlay_of_the_mount_hangs_it(c):
    *prefix, _ = copy_of_the_program(c.a + "/tools")
    os.mkdir(empty := c.dir + "/empty"), os.mkdir(tools := c.dir + "/tools")
    assert run("mount", "-t", "overlay", "-o", f"lowerdir={empty}:{c.a}/tools", "none", tools) == 0
    return is_left_alone(c, begin_to_replace(c, "new", prefix=(*prefix, tools + "/baton")))


@case(*ONE_SERVER, bug="P4361")
def stop_during_a_replacement_leaves_the_mount_running(c):
    """A service manager takes the end of the old process for that of the mount, and then takes the network away."""
    heir = begin_to_replace(c, "new", prefix=struck(c, "delay_enter=3s:when=2"))
    assert wait_until(lambda: get(c.dir + "/log/strace.log").count(b"recvmsg(") == 2 if os.path.exists(c.dir + "/log/strace.log") else False, 90)
    assert wait_until(lambda: has_mail(heir.pid) or heir.poll() is not None or c.times_logged("new", "inheriting"), 90)
    c.signal("mount-0", signal.SIGTERM)
    assert end(c, "mount-0")
    if c.times_logged("mount-0", "handed over") and mounts_at(c.a):
        return "the old process has ended on SIGTERM, and the mount goes on"
    return not end(c, "new") and "the new process has not ended"


@case(*ONE_SERVER, "--write-lease", "6s", bug="W4366", promise="N110")
def loss_that_is_accepted_during_a_replacement_is_not_listed(c):
    """The answer is too long for its socket, and is read late, as by a `baton losses` that gets no processor."""
    # Each link stands for a long path, whose bytes take six each in the answer.
    far = "/".join(["\x01" * 250] * 14)
    for depth in range(5):
        os.makedirs(f"{c.a}/{'link/' * depth}{far}"), os.symlink(far, f"{c.a}/{'link/' * depth}link")
    names = [f"{'link/' * 5}{it}" for it in range(3)]
    [put(f"{c.a}/{it}", b"") for it in names], lose_appends(c, *names)
    device, question = os.stat(c.a).st_dev, {"below": list(b"/"), "start": None, "acknowledge": True, "of_others": False}
    (command := socket.socket(socket.AF_UNIX)).connect(f"\0baton/losses/{os.major(device)}:{os.minor(device)}")
    command.sendall(json.dumps(question).encode()), command.shutdown(socket.SHUT_WR), command.recv(1, socket.MSG_PEEK)
    begin_to_replace(c, "new"), wait_until(lambda: not c.is_running("mount-0"), 4)
    if (listed := command.makefile("rb").read().count(b'"acknowledged"')) < (accepted := c.times_logged("mount-0", "is acknowledged")):
        return f"{accepted} losses have been accepted, and {listed} listed"
    assert accepted == len(names) and end(c, "mount-0") and c.is_running("new")
