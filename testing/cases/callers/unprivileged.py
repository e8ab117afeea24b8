"""First calls on new mounts, and mounts that are detached or an ordinary user's."""
import ctypes, mmap, os, signal, subprocess, time
from harness import BATON, MNT_DETACH, background, case, child, error_of, get, libc, put, run
from helpers.constants import IN_MEMORY, PAGE
from helpers.files import by_sendfile, calls_that_hang_after_outages, short_reads
from helpers.locks import with_notices_that_take_no_lock
from helpers.mounts import another_mount
from helpers.processes import pauser, soon
from helpers.starving import crowded_core, starved_in

NOBODY = 65534


@case(bug="W2")
def detached_mount_reads_zeros(c):
    put(c.b + "/f", b"o" * 10000)
    time.sleep(3)
    reader, own = os.open(c.a + "/f", os.O_RDONLY), os.open(c.a + "/f", os.O_WRONLY)
    other = os.open(c.b + "/f", os.O_WRONLY)
    assert run("umount", "-li", c.a) == 0

    def write():
        while True:
            os.pwrite(own, b"o", 0)

    child(write)
    for n in range(500):
        os.pwrite(other, b"o" * 10000, 0), os.fsync(other)
        error_of(os.pread, reader, 20000, 0)
        os.ftruncate(other, 100)
        got = []
        if not error_of(lambda: got.append(os.pread(reader, 20000, 0))) and got[0] != b"o" * 100:
            return f"after another mount had cut the file to 100 bytes, read gave {len(got[0])}, {got[0].count(0)} of them zeros"


def ordinary_users_mount(c):
    """Returns its process and its path."""
    start, other = c.prepare_users_mount()
    mount = start()
    while other.encode() not in get("/proc/self/mounts"):
        assert mount.poll() is None, "the mount did not start"
        time.sleep(0.1)
    return mount, other


@case("--store", "{small}/store", small="1G", bug="W38")
def first_call_on_a_mount_meets_a_made_up_mode(c):
    """An ordinary user calls as soon as the mount is listed."""
    (start, other), (hear, say) = c.prepare_users_mount(), os.pipe()
    put(c.b + "/f", b"")

    def call():
        os.setgid(NOBODY), os.setuid(NOBODY)
        while other.encode() not in get("/proc/self/mounts"):
            pass
        os.write(say, str(error_of(os.stat, other + "/f")).encode())

    for user, mode, wanted in [(NOBODY, 0o755, "None"), (0, 0o700, "EACCES")] * 3:
        os.chmod(c.b, mode), child(call)
        mount = start(user, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        assert any(b" mounted " in line for line in mount.stderr), "the mount did not start"
        if (got := os.read(hear, 100).decode()) != wanted:
            return f"on the mount of user {user}, a stat below a root of mode {mode:o} gave the error {got}"
        mount.terminate(), mount.communicate()
        assert other.encode() not in get("/proc/self/mounts")


def unused_mount(c, path):
    """Returns a descriptor of the root, about which only the mount itself has asked."""
    address = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    mount = subprocess.Popen([BATON, "mount", address, path], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    assert any(b" mounted " in line for line in mount.stderr), "the mount did not start"
    background(mount.stderr.read)
    return os.open(path, os.O_PATH)


def first_call(root, tell):
    os.setgid(NOBODY), os.setuid(NOBODY)
    os.write(tell, str(error_of(lambda: os.stat("f", dir_fd=root))).encode())


@case("--servers", "1", bug="W38")
def first_call_on_a_mount_that_is_slow_to_reach_its_root(c):
    """The mountpoint lies on a mount that is frozen. A change of the root overtakes the answer to the call."""
    os.mkdir(c.b + "/point"), put(c.b + "/f", b"")
    root, (hear, tell) = unused_mount(c, c.a + "/point"), os.pipe()
    os.chmod(c.b, 0o700)
    pauser(c, 12, "mount-0")()
    child(first_call, root, tell)
    time.sleep(0.5)
    os.mkdir(c.b + "/new")
    if (got := os.read(hear, 100).decode()) != "EACCES":
        return f"a stat below a root of mode 700 gave the error {got}"
    # Only the true mode lets it in.
    os.chmod(c.b, 0o755), child(first_call, root, tell)
    assert os.read(hear, 100) == b"None"


def overtaken_call_on_a_detached_mount(c, mode, due):
    """The caller gets no processor between its answer and a change of the root."""
    put(c.b + "/f", b""), os.chmod(c.b, mode), os.mkdir(path := c.dir + "/mnt/other")
    root, (hear, tell) = unused_mount(c, path), os.pipe()
    assert libc.umount2(path.encode(), MNT_DETACH) == 0
    starved_in(c, crowded_core(), first_call, root, tell, seconds=2)
    os.mkdir(c.b + "/new")
    if (got := os.read(hear, 100).decode()) != due:
        return f"a stat below a root of mode {mode:o} gave the error {got}"


@case("--servers", "1", bug="W38", busy=True)
def first_call_on_a_detached_mount_is_let_in(c):
    return overtaken_call_on_a_detached_mount(c, 0o700, "EACCES")


@case("--servers", "1", bug="W38", busy=True, fails="sometimes")
def first_call_on_a_detached_mount_is_kept_out(c):
    return overtaken_call_on_a_detached_mount(c, 0o755, "None")


@case("--store", "{small}/store", small="1G", bug="W2")
def ordinary_users_mount_puts_zeros_over_an_append(c):
    """Mount B cuts the file and appends to it by turns. Only reads that overlap no truncate are judged."""
    put(c.b + "/f", b"o" * 200)
    (_, other), shared, writer = ordinary_users_mount(c), mmap.mmap(-1, 16), os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND)
    turn, zeros = (ctypes.c_long.from_buffer(shared, at) for at in (0, 8))

    def follow(look):
        os.setgid(NOBODY), os.setuid(NOBODY)
        soon(lambda: not error_of(os.stat, other + "/f"))
        fd = os.open(other + "/f", os.O_RDONLY)
        while True:
            error_of(look, fd)

    def splice(fd):
        began = turn.value
        count = os.splice(fd, ends[1], PAGE, offset_src=0)
        time.sleep(0.001)
        if count and (found := os.read(ends[0], count).count(0)) and began % 2 == 0 and turn.value == began:
            zeros.value = found

    for look in (os.fstat, os.fstat, splice, splice, splice):
        ends = os.pipe()
        child(follow, look)
    end = time.time() + 8
    while time.time() < end and not zeros.value:
        turn.value += 1
        os.ftruncate(writer, 100)
        turn.value += 1
        os.write(writer, b"n" * 50), time.sleep(0.005)
    if zeros.value:
        return f"splice gave {zeros.value} zeros, though it began after the last truncate had returned"


@case("--store", "{small}/store", small="1G", bug="W2")
def ordinary_users_mount_sends_zeros(c, suffix=""):
    names = [f"/{n}" for n in range(20)]
    for name in names:
        put(c.b + name, b"o" * 100_000)
    mount, other = ordinary_users_mount(c)
    time.sleep(3)
    (opened, say), (wait, go) = os.pipe(), os.pipe()

    def read():
        os.setgid(NOBODY), os.setuid(NOBODY)
        fds, zeros = [os.open(other + name, os.O_RDONLY) for name in names], []
        os.write(say, b"x"), os.read(wait, 1)
        for thread in [background(error_of, lambda fd: zeros.append(by_sendfile(fd, 0, 100_000).count(0)), fd) for fd in fds]:
            thread.join()
        os.write(say, b"%d" % max(zeros, default=0))

    child(read), os.close(say)
    assert os.read(opened, 1)
    mount.send_signal(signal.SIGSTOP)
    for thread in [background(put, c.b + name, b"n" * 5000) for name in names]:
        thread.join()
    for name in names if suffix else []:
        os.rename(c.b + name, c.b + name + suffix)
    os.write(go, b"x"), time.sleep(0.5), mount.send_signal(signal.SIGCONT)
    if zeros := int(os.read(opened, 20)):
        return f"a file that had been rewritten and synced with 5000 bytes was sent with {zeros} zeros after them"


@case("--store", "{small}/store", small="1G", bug="W2")
def ordinary_users_mount_sends_zeros_of_a_renamed_file(c):
    return ordinary_users_mount_sends_zeros(c, ".new")


def last_page_on_a_detached_mount(c, start, user):
    """`start` mounts, and returns the path. Another mount shortens a file that is open there."""
    put(c.b + "/f", b"o" * 3 * PAGE)
    other, (hear, say), (wait, go) = start(), os.pipe(), os.pipe()

    def read():
        os.setgid(user), os.setuid(user)
        soon(lambda: not error_of(os.stat, other + "/f"))
        fd = os.open(other + "/f", os.O_RDONLY)
        os.write(say, b"x"), os.read(wait, 1)
        ways = {"sendfile": lambda: by_sendfile(fd, 0, 3 * PAGE), "lseek": lambda: os.lseek(fd, 0, os.SEEK_END)}
        for name, way in ways.items():
            if error := error_of(way):
                return os.write(say, f"{name} gave {error}".encode())
        os.write(say, b"ok")

    child(read), os.close(say)
    assert os.read(hear, 1) and libc.umount2(other.encode(), MNT_DETACH) == 0
    os.truncate(c.b + "/f", PAGE + 100), os.write(go, b"x")
    assert (wrong := os.read(hear, 100).decode())
    if wrong != "ok":
        return f"after `umount -l` and another mount's truncate, {wrong}"


@case("--servers", "1", "--store", "{small}/store", small="1G", bug="W36", fails="always")
def ordinary_users_detached_mount_fails_at_the_last_page(c):
    return last_page_on_a_detached_mount(c, lambda: ordinary_users_mount(c)[1], NOBODY)


@case("--servers", "1", bug="W36", fails="always")
def read_only_detached_mount_fails_at_the_last_page(c):
    return last_page_on_a_detached_mount(c, lambda: another_mount(c, "sh", "-c", 'exec "$@" -o ro', "-"), 0)


@case("--store", "{small}/store", small="1G", bug="W3")
def ordinary_users_mount_misses_a_synced_append_while_it_is_cut_off(c):
    """The size that it invents must reach no program, also where the file has lost its name."""
    put(c.b + "/log", b"o" * PAGE), put(c.b + "/idle", b"o" * 100)
    (_, other), writer = ordinary_users_mount(c), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND)
    assert run("nft", "add table ip t; add chain ip t out { type filter hook output priority 0; }") == 0
    (hear, say), (wait, go) = os.pipe(), os.pipe()

    def read():
        os.setgid(NOBODY), os.setuid(NOBODY)
        soon(lambda: not error_of(os.stat, other + "/log"))  # The mount is listed before it has said that it is ready.
        log, idle = (os.open(other + name, os.O_RDONLY) for name in ("/log", "/idle"))
        os.write(say, b"x"), os.read(wait, 1)
        ways = {"sendfile": lambda *_: by_sendfile(log, PAGE, 100), "lseek": lambda *_: b"n" * os.lseek(idle, 0, os.SEEK_END),
                "sendfile of a removed file": lambda *_: by_sendfile(idle, 0, 3 * PAGE).replace(b"o", b"n")}
        os.write(say, short_reads(None, 0, b"n" * 100, ways, lambda: os.write(say, b"x")).encode() or b"ok")

    child(read), os.close(say)
    assert os.read(hear, 1)
    os.unlink(c.b + "/idle")
    assert run("nft", f"add rule ip t out meta skuid {NOBODY} drop") == 0
    os.write(writer, b"n" * 100), os.fsync(writer), os.write(go, b"x"), os.read(hear, 1), time.sleep(0.3)
    assert run("nft", "flush chain ip t out") == 0
    if (wrong := os.read(hear, 1000).decode()) != "ok":
        return f"after another mount's fsync had returned, {wrong}"


@case("--servers", "1", "--store", "{small}/store", small="1G", bug="W38")
def ordinary_users_mount_trusts_notices_that_take_no_lock(c):
    (start, _), mounts = c.prepare_users_mount(), []
    with_notices_that_take_no_lock(lambda: mounts.append(start(stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)))
    for line in mounts[0].stderr:
        if b"so it keeps none" in line:
            return None
        if b" mounted " in line:
            return "the mount lets such a kernel keep names"
    assert False, "the mount did not start"


@case(*IN_MEMORY, small="1G", bug="W2")
def reads_hang_on_a_detached_mount(c):
    return calls_that_hang_after_outages(c, is_detached=True)


@case(*IN_MEMORY, small="1G", bug="W2")
def reads_and_syncfs_hang_on_a_detached_mount(c):
    return calls_that_hang_after_outages(c, is_detached=True, syncs=True)
