"""The gate at which reads wait while their file may lack what another mount has synced."""
import ast, contextlib, ctypes, errno, fcntl, glob, mmap, os, signal, struct, subprocess, termios, time
from harness import BATON, background, case, child, error_of, get, libc, put, run
from helpers.constants import PAGE, SHORT_LEASE
from helpers.files import address_of, append, by_io_uring, by_sendfile
from helpers.mounts import another_mount, mount_that_can_be_cut_off
from helpers.processes import ends, pauser, wait_until

PROMISE = "N89"
OLD, NEW = b"o" * PAGE, b"n" * PAGE


def by_splice(fd, offset, length):
    out, into = os.pipe()
    return os.read(out, count) if (count := os.splice(fd, into, length, offset_src=offset)) else b""


def by_libaio(fd, offset, length):
    SETUP, SUBMIT, GET_EVENTS = 206, 209, 208
    context, buffer, event = ctypes.c_ulong(), mmap.mmap(-1, length), ctypes.create_string_buffer(32)
    request = ctypes.create_string_buffer(struct.pack("16xHhIQQq16x", 0, 0, fd, address_of(buffer), length, offset))
    assert libc.syscall(SETUP, 1, ctypes.byref(context)) == 0
    if libc.syscall(SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) != 1:
        raise OSError(ctypes.get_errno(), "")
    assert libc.syscall(GET_EVENTS, context, 1, 1, event, None) == 1
    if (count := struct.unpack_from("q", event, 16)[0]) < 0:
        raise OSError(-count, "")
    return buffer[:count]


def begin_reads(path):
    """Opens the file. Returns a function that begins a read of its second page in each way, and the results so far."""
    cached, direct, got = os.open(path, os.O_RDONLY), os.open(path, os.O_RDONLY | os.O_DIRECT), {}
    ways = {"sendfile": (by_sendfile, cached), "splice": (by_splice, cached), "io_uring": (by_io_uring, direct), "libaio": (by_libaio, direct)}
    assert os.pread(cached, PAGE, 0) == OLD

    def read(name, way, fd):
        got[name] = error_of(lambda: got.update({name: way(fd, PAGE, PAGE)})) or got[name]

    return lambda: [background(read, name, *it) for name, it in ways.items()], got


def wrong_ones(threads, got, is_right):
    for thread in threads:
        thread.join(30)
    if len(got) < len(threads):
        return f"only {sorted(got)} have returned"
    return ", ".join(f"{name} gave {it if isinstance(it, str) else len(it)}" for name, it in sorted(got.items()) if not is_right(it)) or None


def children_of(pid):
    return {get(f"/proc/{int(it)}/comm").decode().strip(): int(it) for path in glob.glob(f"/proc/{pid}/task/*/children") for it in get(path).split()}


def is_at_the_gate(thread):
    return b"fanotify" in get(f"/proc/{thread}/stack")


@case("--servers", "1", bug="W22")
def frozen_mount_misses_an_append(c, path=None, before=lambda: None):
    put(c.b + "/log", OLD)
    begin, got = begin_reads((path or c.a) + "/log")
    before(), c.signal("mount-0", signal.SIGSTOP), append(c.b + "/log", NEW)
    threads = begin()
    time.sleep(1), c.signal("mount-0", signal.SIGCONT)
    return wrong_ones(threads, got, lambda it: it == NEW)


@case("--servers", "1", bug="W22")
def frozen_mount_misses_an_append_just_after_it_has_been_idle(c):
    time.sleep(8)
    return frozen_mount_misses_an_append(c)


@case("--servers", "1", bug="W22")
def frozen_mount_misses_an_append_through_a_detached_bind_mount(c):
    os.mkdir(bound := c.dir + "/mnt/bound")
    assert run("mount", "--bind", c.a, bound) == 0
    return frozen_mount_misses_an_append(c, bound, lambda: run("umount", "-li", bound, c.a))


@case("--servers", "1", bug="W22")
def frozen_mount_misses_an_append_after_its_deputy_was_killed(c):
    def kill():
        os.kill(first := children_of(c.pid("mount-0"))["fuse-deputy"], signal.SIGKILL)
        wait_until(lambda: not error_of(children_of, c.pid("mount-0")) and children_of(c.pid("mount-0")).get("fuse-deputy", first) != first, 10)

    return frozen_mount_misses_an_append(c, before=kill)


@case("--servers", "1", bug="W3")
def mount_misses_an_append_behind_a_waiting_syncfs(c):
    """That call keeps every other from mounting the file system again."""
    other, cut, mend = mount_that_can_be_cut_off(c)
    put(c.b + "/log", OLD)
    (begin, got), unsynced = begin_reads(other + "/log"), os.open(other + "/frame", os.O_WRONLY | os.O_CREAT)
    os.write(unsynced, b"x"), cut(), os.write(unsynced, b"y")
    syncing = background(libc.syncfs, unsynced)
    append(c.b + "/log", NEW)
    assert syncing.is_alive()
    threads = begin()
    time.sleep(1), mend()
    return wrong_ones(threads, got, lambda it: it == NEW)


def copies_that_wait(c, name, meanwhile):
    """A process makes two calls to copy a file, of which the first waits. Returns what the calls and the handler gave."""
    def copy():
        source, target = os.open(c.a + name, os.O_RDONLY), os.open(f"{c.a}{name}.copy", os.O_WRONLY | os.O_CREAT)
        signal.signal(signal.SIGUSR1, lambda *_: results.append("signal"))
        os.write(say, b"x"), os.read(wait, 1)
        for _ in range(2):
            count = libc.copy_file_range(source, None, target, None, 9 * PAGE, 0)
            results.append(count if count >= 0 else -ctypes.get_errno())
        os.write(say, repr(sorted(results, key=str)).encode())

    put(c.b + "/grows", OLD), put(c.b + "/stays", OLD)
    (hear, say), (wait, go), results = os.pipe(), os.pipe(), []
    copier = child(copy)
    os.read(hear, 1)
    c.signal("mount-0", signal.SIGSTOP), append(c.b + "/grows", NEW), os.write(go, b"x")
    assert wait_until(lambda: is_at_the_gate(copier))
    meanwhile(copier), c.signal("mount-0", signal.SIGCONT)
    return ast.literal_eval(os.read(hear, 100).decode())


@case("--servers", "1", bug="W3", promise="D17")
def copy_ends_short_or_fails(c):
    if (results := copies_that_wait(c, "/grows", lambda pid: None)) != [0, 2 * PAGE]:
        return f"copies of a file that had grown to two pages gave {results}"
    if (results := copies_that_wait(c, "/grows", lambda pid: os.kill(pid, signal.SIGUSR1))) != [0, 2 * PAGE, "signal"]:
        return f"beside a signal, copies of a file that had grown to two pages gave {results}"


@case("--servers", "1", bug="W3", promise="D17")
def traced_copy_ends_short_or_fails_for_nothing(c):
    """The mount cannot have it begin again, so it may fail, but only if its file has grown."""
    def seize(pid):
        assert libc.ptrace(0x4206, pid, None, None) == 0

    if (results := copies_that_wait(c, "/grows", seize)) != [-errno.EPERM, 2 * PAGE]:
        return f"copies of a file that had grown to two pages gave {results}"
    if (results := copies_that_wait(c, "/stays", seize)) != [0, PAGE]:
        return f"copies of a file that had not grown gave {results}"


@case("--servers", "1", bug="W3", promise="D17")
def copy_fails_for_its_own_mounts_earlier_write(c):
    """The mount is in doubt about the file, but still has the right to buffer."""
    source, target = (os.open(c.a + name, os.O_RDWR | os.O_CREAT) for name in ("/source", "/target"))
    os.write(source, OLD), os.fsync(source), os.write(source, OLD)
    pauser(c, 5, "server-0")(), time.sleep(3)
    os.write(source, NEW)
    if error := error_of(os.copy_file_range, source, target, 9 * PAGE, 0, 0):
        return f"a copy gave {error}, though its file had not grown since it began"


@case("--servers", "1", bug="W90")
def dead_mount_answers_reads_or_keeps_them_waiting(c, end=lambda c, other: c.signal("other", signal.SIGKILL)):
    """One round of reads is waiting at the gate when the mount ends, and one comes afterwards."""
    other, cut, _ = mount_that_can_be_cut_off(c)
    put(c.b + "/log", OLD)
    rounds = [begin_reads(other + "/log") for _ in range(2)]
    cut(), append(c.b + "/log", NEW)
    waiting = rounds[0][0]()
    time.sleep(1), end(c, other), time.sleep(1)
    has_failed = lambda it: isinstance(it, str)
    return wrong_ones(waiting, rounds[0][1], has_failed) or wrong_ones(rounds[1][0](), rounds[1][1], has_failed)


@case("--servers", "1", bug="W90")
def mount_that_is_unmounted_by_force_answers_reads_or_keeps_them_waiting(c):
    return dead_mount_answers_reads_or_keeps_them_waiting(c, lambda c, other: run("umount", "-fi", other))


def gate_keepers():
    """The processes that dead mounts of this case have left. Only the case's own share its network."""
    def is_ours(pid):
        with contextlib.suppress(OSError):
            return get(pid + "/comm") == b"fuse-gate\n" and os.readlink(pid + "/ns/net") == os.readlink("/proc/self/ns/net")

    return [pid for pid in glob.glob("/proc/[0-9]*") if is_ours(pid)]


@case("--servers", "1", "--mounts", "1", bug="W90", promise="none")
def dead_mount_leaves_a_process_for_ever(c):
    put(c.a + "/f", OLD)
    reader = os.open(c.a + "/f", os.O_RDONLY)
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(gate_keepers)
    run("umount", "-li", c.a), time.sleep(1)
    if not error_of(by_sendfile, reader, PAGE, 1):
        return "sendfile succeeded on a dead mount that had been detached"
    error_of(os.close, reader)
    if not wait_until(lambda: not gate_keepers()):
        return "30 s after a dead mount had gone, one of its processes was left"


@case("--servers", "1", "--mounts", "1", bug="W90", promise="none")
def dead_mount_keeps_its_namespace_for_ever(c):
    address = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    os.mkdir(path := c.dir + "/inside")
    script = f"{BATON} mount {address} {path} & until mountpoint -q {path}; do sleep 0.1; done; sleep 1; kill -KILL $!; read _"
    shell = subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE)
    assert wait_until(gate_keepers)
    shell.communicate()
    if not wait_until(lambda: not gate_keepers()):
        return "30 s after all else had left a dead mount's namespace, one of its processes kept that alive"


@case("--servers", "1", bug="W3", promise="none")
def killed_reader_keeps_a_cut_off_mount_busy(c):
    other, cut, _ = mount_that_can_be_cut_off(c)
    put(c.b + "/log", OLD)
    (opened, say), (wait, go) = os.pipe(), os.pipe()
    reader = child(lambda: (fd := os.open(other + "/log", os.O_RDONLY), os.write(say, b"x"), os.read(wait, 1), by_sendfile(fd, PAGE, 1)))
    os.read(opened, 1), cut(), append(c.b + "/log", NEW), os.write(go, b"x")
    assert wait_until(lambda: is_at_the_gate(reader))
    time.sleep(0.5), os.kill(reader, signal.SIGKILL)
    if not ends(reader, 30):
        return "a reader at the gate could not be killed"
    # This only asks whether the mount is in use.
    EXPIRE = 4
    if not wait_until(lambda: libc.umount2(other.encode(), EXPIRE) == 0 or ctypes.get_errno() == errno.EAGAIN):
        return "30 s after its last reader was killed, the mount was still busy"


@case("--servers", "1", bug="W3", promise="D16")
def reads_at_one_mounts_gate_hold_up_another(c):
    """Taking a mark away waits for the calls that are looking at marks, on any file system."""
    put(c.b + "/log", OLD), put(c.dir + "/local", OLD)
    other = another_mount(c)
    begin, got = begin_reads(c.a + "/log")
    c.signal("mount-0", signal.SIGSTOP), append(c.b + "/log", NEW)
    threads = begin()
    assert wait_until(lambda: any(is_at_the_gate(it.native_id) for it in threads))

    def use_others():
        assert libc.inotify_add_watch(watcher := libc.inotify_init(), (c.dir + "/local").encode(), 1) >= 0
        get(c.dir + "/local"), os.close(watcher)
        assert get(other + "/log") == OLD + NEW
        assert wait_until(lambda: libc.umount2(other.encode(), 0) == 0) and wait_until(lambda: not c.is_running("other"))

    (user := background(use_others)).join(60)
    is_held_up = user.is_alive()
    stack = is_held_up and get(f"/proc/{user.native_id}/stack").decode().split()[1::2]
    c.signal("mount-0", signal.SIGCONT)
    return f"other file systems waited for a frozen mount's readers, in {stack}" if is_held_up else wrong_ones(threads, got, lambda it: it == NEW)


@case("--servers", "1", bug="W3", promise="D16")
def lease_on_one_file_holds_up_the_gate(c):
    """Linux opens the file of each read at the gate, which breaks a lease. Its holder's read may fail for that."""
    put(c.a + "/leased", OLD), put(c.a + "/other", OLD)
    leased, other = (os.open(c.a + name, os.O_RDONLY) for name in ("/leased", "/other"))
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    assert wait_until(lambda: not error_of(fcntl.fcntl, leased, fcntl.F_SETLEASE, fcntl.F_WRLCK))
    background(error_of, os.read, leased, 1), time.sleep(1)
    (reader := background(os.read, other, 1)).join(20)
    if reader.is_alive():
        return "a read waited 20 s for the lease on another file"


@case("--servers", "1", bug="W3", promise="D64")
def running_program_can_be_overwritten(c):
    """A recent Linux does not see to that where fanotify is asked about reads."""
    put(program := c.a + "/sleep", get("/bin/sleep")), os.chmod(program, 0o755)
    changes = lambda: [error_of(lambda: os.close(os.open(program, os.O_WRONLY))), error_of(os.truncate, program, os.path.getsize(program))]
    for _ in range(50):
        process = subprocess.Popen([program, "60"])
        during = changes()
        process.kill(), process.wait()
        if (errors := during + changes()) != ["ETXTBSY", "ETXTBSY", None, None]:
            return f"open and truncate gave {errors}, while it ran and afterwards"


@case("--servers", "1", bug="W213", promise="D64")
def program_that_is_open_for_writing_can_be_run(c):
    put(program := c.a + "/true", get("/bin/true")), os.chmod(program, 0o755)
    os.open(program, os.O_RDONLY)
    for flags in (os.O_WRONLY, os.O_RDWR) * 25:
        fd = os.open(program, flags)
        during = error_of(subprocess.check_call, [program])
        os.close(fd)
        if (errors := [during, error_of(subprocess.check_call, [program])]) != ["ETXTBSY", None]:
            return f"execve gave {errors}, while its file was open for writing and at once after the close"


@case("--servers", "1", bug="W3", promise="none")
def gate_stays_shut_after_a_pause(c):
    put(c.b + "/f", OLD)
    reader, requests = os.open(c.a + "/f", os.O_RDONLY), lambda: int(os.getxattr(c.a, "fuse.requests"))

    def is_open():
        before = requests()
        [by_sendfile(reader, 0, PAGE) for _ in range(100)]
        return requests() - before < 100

    assert wait_until(is_open)
    c.signal("mount-0", signal.SIGSTOP), time.sleep(3), c.signal("mount-0", signal.SIGCONT)
    if not wait_until(is_open):
        return "30 s after a pause, each cached read still asked the mount"


@case("--servers", "1", bug="W213", promise="D64")
def program_that_is_mapped_for_writing_can_be_run(c):
    put(program := c.a + "/true", get("/bin/true")), os.chmod(program, 0o755)
    libc.mmap.restype = ctypes.c_void_p
    start = libc.mmap(None, ctypes.c_size_t(PAGE), mmap.PROT_WRITE, mmap.MAP_SHARED, fd := os.open(program, os.O_RDWR), ctypes.c_long(0))
    os.close(fd)
    during = error_of(subprocess.check_call, [program])
    libc.munmap(ctypes.c_void_p(start), ctypes.c_size_t(PAGE))
    if (errors := [during, error_of(subprocess.check_call, [program])]) != ["ETXTBSY", None]:
        return f"execve gave {errors}, while its file was mapped for writing and afterwards"


def freed_file(c):
    """A descriptor of a file that was removed and freed while its mount was frozen."""
    put(c.b + "/freed", OLD)
    freed = os.open(c.a + "/freed", os.O_RDONLY)
    c.signal("mount-0", signal.SIGSTOP), os.unlink(c.b + "/freed"), time.sleep(12), c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: error_of(os.pread, freed, 1, 0))
    return freed


@case("--servers", "1", *SHORT_LEASE, bug="W215", promise="D36")
def freed_file_gives_the_wrong_error(c):
    freed, target = freed_file(c), os.open(c.a + "/copy", os.O_WRONLY | os.O_CREAT)
    errors = [error_of(os.pread, freed, 1, 0), error_of(by_sendfile, freed, 0, 1), error_of(by_splice, freed, 0, 1), error_of(os.copy_file_range, freed, target, 1)]
    if errors != ["ESTALE"] * 4:
        return f"read, sendfile, splice and copy_file_range gave {errors}"


@case("--servers", "1", *SHORT_LEASE, bug="H207", promise="none")
def one_file_in_doubt_has_every_read_ask(c):
    put(c.b + "/frame", OLD)
    freed, frame, requests = freed_file(c), os.open(c.a + "/frame", os.O_RDONLY), lambda: int(os.getxattr(c.a, "fuse.requests"))

    def is_open():
        before = requests()
        # A `read` always asks for the attributes, and `sendfile` asks only at a gate that is shut.
        with open(os.devnull, "wb") as sink:
            assert all(os.sendfile(sink.fileno(), frame, 0, PAGE) == PAGE for _ in range(100))
        return requests() - before < 100

    if not wait_until(is_open, 10):
        return "beside a freed file, each cached read of another asked the mount"
    if not error_of(by_sendfile, freed, PAGE, 1) or struct.unpack("i", fcntl.ioctl(freed, termios.FIONREAD, bytes(4))) != (PAGE,):
        return "the freed file's own reads passed, or its size had changed"


@case("--servers", "1", bug="W3")
def copy_that_comes_late_to_the_gate_is_believed(c):
    """No test can stop a thread just before the gate. But under a tracer it shows that the first copy is sent back."""
    put(c.b + "/log", OLD)
    source, target = os.open(c.a + "/log", os.O_RDONLY), os.open(c.a + "/copy", os.O_WRONLY | os.O_CREAT)
    c.signal("mount-0", signal.SIGSTOP), append(c.b + "/log", NEW), c.signal("mount-0", signal.SIGCONT)
    time.sleep(1)
    assert by_sendfile(source, PAGE, PAGE) == NEW
    copy = lambda: libc.copy_file_range(source, ctypes.byref(ctypes.c_long(PAGE)), target, None, 9 * PAGE, 0)
    TRACE_ME = 0
    if os.waitpid(child(lambda: copy() == PAGE or os._exit(2)), 0)[1]:
        return "a copy after a pause failed"
    if os.waitpid(child(lambda: (libc.ptrace(TRACE_ME, 0, None, None), copy(), copy()) == (0, -1, PAGE) or os._exit(2)), 0)[1]:
        return "a copy that could have seen the old size was let through"
