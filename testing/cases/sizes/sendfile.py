"""Reads that Linux answers from the size that it has, beside appends on other mounts."""
import ctypes, mmap, os, signal, threading, time
from harness import background, case, child, error_of, get, libc, put
from helpers.constants import IN_MEMORY, PAGE
from helpers.files import WAYS, append, by_sendfile, copy_by_sendfile, opened_on_a, read_by_sendfile, short_reads
from helpers.mounts import behind_a_frozen_mount
from helpers.processes import pauser

PROMISE = "N90"


@case(bug="W4")
def outage_hides_an_append(c):
    pause = pauser(c, 8, "server-0", "server-1", "server-2")
    put(c.b + "/log", b"o" * PAGE)
    time.sleep(3)
    reader, writer = os.open(c.a + "/log", os.O_RDONLY), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"o" * PAGE)
    os.fsync(writer)
    os.write(writer, b"n" * PAGE)
    pause()
    time.sleep(5)
    if wrong := short_reads(reader, 2 * PAGE, b"n" * PAGE, {"sendfile": by_sendfile}):
        return f"5 s after another mount's append had returned, {wrong}"


@case(bug="W4")
def sendfile_misses_an_append_with_no_fault(c):
    put(c.b + "/log", b"")
    time.sleep(3)
    reader, writer, missed = os.open(c.a + "/log", os.O_RDONLY), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND), 0
    for n in range(20):
        os.write(writer, b"n" * 100)
        missed += bool(short_reads(reader, n * 100, b"n" * 100, WAYS))
    if missed:
        return f"sendfile or io_uring met a false end of file after {missed} of 20 appends that had returned"


@case(bug="U7", fails="sometimes")
def sendfile_misses_a_running_append_that_a_read_has_shown(c, sender=0):
    """Linux raises the size on the writer's own mount only when the append returns."""
    def keep_appending():
        while True:
            os.write(writer, b"n" * 100)

    put(c.a + "/log", b"n" * 100)
    ours, theirs = (os.open(f"{c.dir}/mnt/{n}/log", os.O_RDONLY) for n in (sender, 1))
    writer, copy = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND), os.memfd_create("copy")
    child(keep_appending)
    last, end = 0, time.time() + 10
    while time.time() < end:
        shown = len(os.pread(theirs, PAGE, last))
        if (sent := os.sendfile(copy, ours, last, PAGE)) < shown:
            return f"sendfile gave {sent} bytes at the end of a growing file, after a read on another mount had given {shown}"
        last += max(sent - 100, 0)
        os.lseek(copy, 0, os.SEEK_SET)


@case("--mounts", "3", bug="U7", fails="sometimes")
def sendfile_on_a_third_mount_misses_a_running_append_that_a_read_has_shown(c):
    """Other mounts hear of the new size only after the commit."""
    return sendfile_misses_a_running_append_that_a_read_has_shown(c, 2)


@case(bug="W4", promise="N96")
def mapping_of_an_append_gets_sigbus(c):
    """The reader learns the new length from the writer, as through a message or an index."""
    put(c.b + "/f", b"o" * PAGE)
    time.sleep(3)
    reader, writer = os.open(c.a + "/f", os.O_RDONLY), os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND)
    libc.mmap.restype = ctypes.c_void_p
    os.write(writer, b"n" * PAGE), os.fsync(writer), time.sleep(0.3)
    os.write(writer, b"n" * PAGE)
    look = lambda: ctypes.string_at(libc.mmap(None, 3 * PAGE, mmap.PROT_READ, mmap.MAP_SHARED, reader, 0) + 2 * PAGE, 1)
    if os.WIFSIGNALED(status := os.waitpid(child(look), 0)[1]):
        return f"a program died of {signal.Signals(os.WTERMSIG(status)).name} in bytes that another mount's write had added"


@case(bug="W4", promise="N91")
def offset_after_an_append(c):
    put(c.a + "/log", b"")
    fds, wrong = [os.open(mount + "/log", os.O_WRONLY | os.O_APPEND) for mount in (c.a, c.b)], 0
    for n in range(20):
        os.write(fds[n % 2], b"x" * 100)
        wrong += os.lseek(fds[n % 2], 0, os.SEEK_CUR) != (n + 1) * 100
    if wrong:
        return f"two mounts appended by turns, and {wrong} of 20 times the offset was not the end of the record"


@case(bug="W4", promise="N91")
def offset_after_an_append_that_began_before_its_mount_had_heard(c):
    fd = opened_on_a(c, os.O_WRONLY | os.O_APPEND)
    behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 100, 100), lambda: os.write(fd, b"A" * 100))
    if (offset := os.lseek(fd, 0, os.SEEK_CUR)) != 300:
        return f"an append that ended at 300 left the offset at {offset}"


@case(bug="W4", promise="N91", fails="always")
def offset_after_such_an_append_by_a_traced_thread(c):
    def append():
        PTRACE_SEIZE, thread, (is_traced, says) = 0x4206, threading.get_native_id(), os.pipe()
        child(lambda: (os.write(says, b"%d" % libc.ptrace(PTRACE_SEIZE, thread, None, None)), signal.pause()))
        assert os.read(is_traced, 2) == b"0", "the thread cannot be traced"
        return os.write(fd, b"A" * 100)

    fd = opened_on_a(c, os.O_WRONLY | os.O_APPEND)
    behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 100, 100), append)
    if (offset := os.lseek(fd, 0, os.SEEK_CUR)) != 300:
        return f"an append that ended at 300 left the offset at {offset}"


@case(bug="W4", promise="N91")
def offsets_of_racing_appends(c):
    """Each process keeps an index of its records, as by `tell`. Some are cut into several requests."""
    def append_and_index(mount, letter):
        appender, plain, ends = os.open(mount + "/log", os.O_WRONLY | os.O_APPEND), os.open(mount + "/log", os.O_WRONLY), []
        calls = [(appender, os.write), (appender, lambda fd, it: os.writev(fd, [it])), (plain, lambda fd, it: os.pwritev(fd, [it], -1, os.RWF_APPEND))]
        for n in range(300):
            (fd, call), tail = calls[n % 3], b"%s%d;" % (letter, n)
            call(fd, tail.rjust(100 if n % 50 else 3 << 20))
            ends.append((os.lseek(fd, 0, os.SEEK_CUR), tail))
        log = get(mount + "/log")
        put(f"{c.dir}/{letter}", b"%d" % sum(not log.endswith(tail, 0, end) for end, tail in ends))

    put(c.a + "/log", b"")
    for appender in [child(lambda: append_and_index(c.a, b"A")), child(lambda: append_and_index(c.b, b"B"))]:
        assert os.waitpid(appender, 0)[1] == 0, "an append failed"
    if wrong := sum(int(get(f"{c.dir}/{letter}")) for letter in (b"A", b"B")):
        return f"after {wrong} of 600 racing appends, the offset was not the end of the record"


@case(bug="W4", promise="N91")
def offset_of_a_lone_append_after_a_race(c):
    put(c.a + "/log", b"")
    ours, theirs = (os.open(mount + "/log", os.O_WRONLY | os.O_APPEND) for mount in (c.a, c.b))
    for _ in range(100):
        other = background(os.write, theirs, b"B" * 100)
        os.write(ours, b"A" * 100)
        other.join()
        os.write(ours, b"A" * 100)
        if (offset := os.lseek(ours, 0, os.SEEK_CUR)) != (size := os.fstat(theirs).st_size):
            return f"an append that raced with none ended at {size}, and left the offset at {offset}"


@case("--mounts", "3", bug="W70")
def sendfile_misses_the_append_of_a_dead_writer_after_a_move(c):
    """The servers stand still for a moment, so that the writer stops between its commit and its word to the readers."""
    for folder, server in (("/d", "server-1"), ("/e", "server-2")):
        os.mkdir(c.b + folder), put(c.b + folder + "/f", b"o")
        c.baton("move", folder, "--to", server)
    os.open(c.a + "/e/f", os.O_RDONLY)  # It keeps the reader's mount in touch with the next owner.
    reader, writer = os.open(c.a + "/d/f", os.O_RDONLY), os.open(c.b + "/d/f", os.O_WRONLY | os.O_APPEND)
    time.sleep(3)  # A reader takes its hold only after a while, and then looks at the size again.
    os.write(writer, b"1"), os.write(writer, b"2")
    c.signal("server-1", signal.SIGSTOP)
    background(error_of, os.write, writer, b"3")
    time.sleep(0.3)
    c.signal("mount-1", signal.SIGSTOP), c.signal("server-1", signal.SIGCONT)
    time.sleep(0.2)
    c.signal("mount-1", signal.SIGKILL)
    c.baton("move", "/d", "--to", "server-2")
    size = len(get(c.dir + "/mnt/2/d/f"))
    time.sleep(4)
    if (sent := os.sendfile(os.pipe()[1], reader, 0, PAGE)) < size:
        return f"4 s after a read on another mount had given {size} bytes, sendfile gave {sent}"


@case(*IN_MEMORY, small="1G", bug="W1", promise="B3")
def sendfile_misses_a_synced_append_with_no_fault(c):
    """With 200 changes instead of 257 all is well."""
    for attempt in range(3):
        os.mkdir(c.a + (shot := f"/shot{attempt}"))
        frames, log = [f"{shot}/frame{n}" for n in range(300)], shot + "/log"
        for name in frames + [log]:
            put(c.a + name, b"o" * 8192)
        time.sleep(3)
        for name in frames:
            os.stat(c.b + name)
        fd = os.open(c.b + log, os.O_RDONLY)
        for name in frames[:257]:
            os.chmod(c.a + name, 0o600)
        append(c.a + log, b"n" * 100)
        if (sent := len(copy_by_sendfile(fd))) != 8292:
            return f"sendfile ended at {sent} bytes, after another mount's fsync of 8292 had returned"


def synced_append(path, data):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(fd, data), os.fsync(fd), os.close(fd)


@case(*IN_MEMORY, small="1G", bug="W1", promise="B3")
def sendfile_misses_a_synced_append_in_a_directory_that_is_being_filled(c):
    for attempt in range(3):
        os.mkdir(c.a + (shot := f"/shot{attempt}"))
        put(c.a + shot + "/log", b"o" * 100)
        time.sleep(3)
        fd = os.open(c.b + shot + "/log", os.O_RDONLY)
        for n in range(5):
            os.mknod(f"{c.a}{shot}/frame{n}")
        synced_append(c.a + shot + "/log", b"n" * 100)
        if (sent := len(read_by_sendfile(fd))) != 200:
            return f"sendfile ended at {sent} bytes, after another mount's fsync of 200 had returned"
