"""Processes that have lost a lock, and the changes that they still have under way."""
import fcntl, mmap, os, signal, struct, subprocess, time
from harness import background, case, child, error_of, get, libc, put, run
from helpers.constants import IN_MEMORY, SHORT_LEASE
from helpers.locks import LONG_LEASES, Worker, another_writer, changes_behind_a_reader, lock_files, lose_a_lock
from helpers.processes import wait_until
from helpers.shards import directory, extra_mount
from helpers.stores import refuse_log, within

PROMISE = "N93"


@case(*SHORT_LEASE, bug="L9")
def holder_of_a_lost_lock_overwrites_its_successor(c):
    """The usual guard: take a lock on one file, and rewrite another by its path."""
    put(c.a + "/queue", b"0")
    fcntl.flock(os.open(c.a + "/queue.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    c.expire(lambda: (fcntl.flock(os.open(c.b + "/queue.lock", os.O_RDWR), fcntl.LOCK_EX), put(c.b + "/queue", b"B" * 8192)))
    error_of(put, c.a + "/queue", b"A")
    if get(c.b + "/queue") != b"B" * 8192:
        return "a process that had lost its lock, and was never told, overwrote what the new holder had synced"


@case(*LONG_LEASES, bug="L7", promise="N94")
def changes_outlast_the_lock_of_a_mount_that_is_evicted(c):
    return changes_behind_a_reader(c, fcntl.flock, lambda _: c.baton("evict", "mount-0"))


@case("--servers", "1", "--write-lease", "6s", "--store", "{small}/store", small="256M", bug="H46", promise="D24")
def many_lost_locks_hold_up_other_processes(c):
    put(c.a + "/f", b"")
    lock_files(c, 1, 1500, fcntl.LOCK_SH)
    c.signal("mount-0", signal.SIGSTOP)
    fcntl.lockf(os.open(c.b + "/0/0", os.O_RDWR), fcntl.LOCK_EX)
    c.signal("mount-0", signal.SIGCONT)
    work = lambda: wait_until(lambda: not error_of(put, c.a + "/f", b"")) and [put(f"{c.a}/new-{it}", b"A") for it in range(10)]
    background(work).join(30)
    if not os.path.exists(c.b + "/new-9"):
        return "one process had lost 1,500 locks, and another could not make ten files in 30 s"


@case("--servers", "1", "--write-lease", "6s", bug="L9")
def daemon_of_the_holder_of_a_lost_lock_overwrites_its_successor(c):
    lose_a_lock(c).has_a_daemon_try(f"put({c.a + '/job'!r}, b'A')")
    if get(c.b + "/job") != b"B":
        return "a process had lost its lock, and started a daemon that overwrote what the next holder had synced"


@case("--write-lease", "6s", bug="L9")
def child_started_after_its_parent_lost_a_lock(c):
    put(c.a + "/queue", b"0")
    fcntl.flock(os.open(c.a + "/queue.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    c.expire(lambda: (fcntl.flock(os.open(c.b + "/queue.lock", os.O_RDWR), fcntl.LOCK_EX), put(c.b + "/queue", b"B" * 8192)))
    run("sh", "-c", f"echo A > {c.a}/queue")
    if get(c.b + "/queue") != b"B" * 8192:
        return "a process that had lost its lock started a child, which overwrote what the new holder had synced"


@case("--write-lease", "6s", bug="L9")
def holder_of_a_lost_lock_maps_the_locked_file_anew(c):
    def store(fd):
        with mmap.mmap(fd, 8192) as page:
            page[0] = ord("A")
            page.flush()

    def job(locks_anew):
        if locks_anew:
            fcntl.flock(os.open(c.a + "/queue", os.O_RDONLY), fcntl.LOCK_EX)
        store(os.open(c.a + "/queue", os.O_RDWR))

    successor_puts = another_writer(c)
    put(c.a + "/queue", b"0" * 8192)
    fcntl.flock(os.open(c.a + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    c.expire(lambda: successor_puts("/queue", b"B", 8192))
    os.waitpid(child(job, False), 0)
    if get(c.b + "/queue") != b"B" * 8192:
        return "a process that had lost its lock mapped the locked file anew, and its store overwrote what another had synced"
    if os.waitpid(child(job, True), 0)[1] != 0 or get(c.b + "/queue")[:2] != b"AB":
        return "a process that had locked a file anew could not store into it"


def loser_and_successor(c):
    """The first has lost its lock, and still has its descriptor and its mapping. The other has locked the file since."""
    put(c.a + "/queue", b"0" * 8192)
    loser, successor = Worker(c), Worker(c)
    loser.does("old = os.open(path, os.O_RDWR); fcntl.flock(old, fcntl.LOCK_EX); old_page = mmap.mmap(old, 8192)")
    c.expire(lambda: put(c.b + "/queue", b"B" * 8192))
    successor.does("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX); fd = os.open(path, os.O_RDWR)")
    return loser, successor


@case("--write-lease", "6s", bug="L9")
def holder_of_a_lost_lock_stores_beside_its_successors_mapping(c):
    """Neither it nor its child gets a descriptor that can be mapped for writing, until it has closed the file."""
    loser, successor = loser_and_successor(c)
    successor.does("page = mmap.mmap(fd, 8192); page[0]")
    for flags in ("os.O_RDWR", "os.O_RDWR | os.O_CREAT", "os.O_RDWR | os.O_APPEND"):
        for path in ("path", "f'/proc/self/fd/{old}'"):
            if (error := loser.tries(f"os.open({path}, {flags})")) != "EIO":
                return f"a process that had lost its lock opened {path} with {flags}, and got {error}"
    loser.does("os.waitpid(child(lambda: (page := mmap.mmap(os.open(path, os.O_RDWR), 8192), page.write(b'A'), page.flush())), 0)")
    if (error := successor.tries("page[1] = ord('S'); page.flush()")) != "None":
        return f"a process that had lost its lock tried to open the file again, and the new holder's store gave {error}"
    if get(c.b + "/queue")[:3] != b"BSB":
        return "the child of a process that had lost its lock stored into a page that the new holder had fetched"
    loser.tries("old_page.close()"), loser.tries("os.close(old)")
    if (error := loser.tries("os.open(path, os.O_RDWR)")) != "None":
        return f"a process had closed the file whose lock it had lost, and got {error} when it opened it again"


@case("--write-lease", "6s", bug="L9")
def holder_of_a_lost_lock_writes_into_a_page_with_stores(c):
    loser, successor = loser_and_successor(c)
    loser.does("fd = os.open(path, os.O_WRONLY)")
    successor.does("page = mmap.mmap(fd, 8192); page[0] = ord('S')")
    assert loser.tries("os.pwrite(fd, b'A', 1)") == "EIO"
    successor.does("page.flush()")
    if (start := get(c.b + "/queue")[:3]) != b"SBB":
        return f"a process that had lost its lock was refused a write, and the file begins with {start} and not b'SBB'"


@case("--write-lease", "6s", bug="L9")
def lost_lock_of_a_description_outlives_its_taker(c):
    """As after `flock --fcntl 9`, or in a daemon that locks before it forks."""
    successor_puts = another_writer(c)
    put(c.a + "/queue", b"0")
    fd, whole = os.open(c.a + "/queue.lock", os.O_RDWR | os.O_CREAT), struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
    assert os.waitpid(child(fcntl.fcntl, fd, fcntl.F_OFD_SETLKW, whole), 0)[1] == 0
    c.expire(lambda: successor_puts("/queue", b"B", 8192))
    if error_of(put, c.a + "/queue", b"A") != "EIO":
        return "a process that shared a lost lock of an open file description overwrote what another had synced"
    error_of(os.close, fd)
    put(c.a + "/queue", b"A")


@case("--servers", "1", "--write-lease", "6s", bug="L47")
def lock_of_other_bytes_stands_in_for_a_lost_one(c):
    """As in a program whose threads each lock one byte of a file for their job."""
    def lock(byte):
        fcntl.fcntl(os.open(c.a + "/locks", os.O_WRONLY), fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, byte, 1, 0))

    successor_puts = another_writer(c)
    put(c.a + "/locks", b""), put(c.a + "/job-0", b"0")
    lock(0)
    c.expire(lambda: successor_puts("/job-0", b"B"))
    lock(1)
    if error_of(put, c.a + "/job-0", b"A") != "EIO" or get(c.b + "/job-0") != b"B":
        return "a process that had lost the lock of one byte locked another, and then overwrote what the next holder had synced"
    lock(0)
    put(c.a + "/job-0", b"A")


@case("--servers", "1", "--write-lease", "6s", bug="L601")
def weaker_lock_stands_in_for_a_lost_one(c):
    loser = lose_a_lock(c, "fcntl.lockf(old, fcntl.LOCK_EX, 1, 0); fcntl.lockf(old, fcntl.LOCK_EX, 1, 100)")
    loser.does("reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY)")
    for weaker in ("flock(reader, fcntl.LOCK_EX)", "lockf(reader, fcntl.LOCK_SH)", "lockf(writer, fcntl.LOCK_EX, 1, 0)"):
        loser.does("fcntl." + weaker)
        if loser.tries(f"put({c.a + '/job'!r}, b'A')") != "EIO":
            return f"a process that had lost two write locks went on after {weaker}"
    loser.does(f"fcntl.lockf(writer, fcntl.LOCK_EX, 1, 100); put({c.a + '/job'!r}, b'A')")


@case("--servers", "1", "--write-lease", "6s", bug="L607")
def parent_shares_a_lost_lock_that_its_living_child_took(c):
    loser = lose_a_lock(c, check=False, take="""(has_it, got_it), whole = os.pipe(), struct.pack('hhqqq', fcntl.F_WRLCK, 0, 0, 0, 0)
child(lambda: (fcntl.fcntl(old, fcntl.F_OFD_SETLKW, whole), os.write(got_it, b'x'), time.sleep(3600))), os.read(has_it, 1)""")
    if loser.tries(f"put({c.a + '/job'!r}, b'A')") != "EIO":
        return "a process that shared the lost lock of an open file description overwrote what the next holder had synced"


@case("--servers", "1", "--write-lease", "6s", bug="L607")
def only_a_mapping_keeps_a_lost_flock(c):
    loser = lose_a_lock(c, check=False, take="fcntl.flock(old, fcntl.LOCK_EX); libc.mmap(None, 1, 1, 1, old, None); os.close(old)")
    if loser.tries(f"put({c.a + '/job'!r}, b'A')") != "EIO":
        return "a process whose mapping had kept its lost flock overwrote what the next holder had synced"


@case("--write-lease", "6s", bug="L9")
def shell_takes_a_lost_lock_anew(c):
    script = 'exec 9>"$0/lock"; flock 9; echo; read; exec 9>"$0/lock"; flock 9 && echo A >"$0/result"'
    shell = subprocess.Popen(["bash", "-c", script, c.a], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    shell.stdout.readline()
    successor_puts = another_writer(c)
    put(c.a + "/queue", b"0")
    fcntl.flock(os.open(c.a + "/queue", os.O_RDWR), fcntl.LOCK_SH)
    c.expire(lambda: successor_puts("/queue", b"B"))
    shell.communicate(b"\n", timeout=60)
    if shell.returncode != 0 or get(c.b + "/result") != b"A\n":
        return "a shell that had lost its lock could not take it anew in the way in which it first took it"
    if error_of(put, c.a + "/queue", b"") != "EIO" or get(c.b + "/queue") != b"B":
        return "a process that had lost its lock emptied the locked file"


@case("--gateways", "1", bug="L7", promise="D21")
def truncate_after_an_eviction_for_not_flushing(c):
    # In a network of its own, one more mount gets a link that drops its large packets.
    assert c.baton("down", c.dir) == 0 and libc.unshare(0x40000000) == 0
    assert run("ip", "link", "set", "lo", "up") == 0 and c.baton("up", c.dir) == 0
    c.baton("balancer", "off")
    directory(c, "work", 0), directory(c, "shot", 1)
    put(c.a + "/shot/frame", b"x" * 100), put(c.a + "/work/log", b"")
    old = extra_mount(c, "old", group=4242)
    assert run("nft", "table inet t { chain out { type filter hook output priority 0; meta skgid 4242 meta length > 3000 drop; }; }") == 0

    def work():
        fcntl.flock(os.open(old + "/work/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        os.write(os.open(old + "/work/log", os.O_WRONLY), bytes(1_000_000))
        time.sleep(18.5)
        os.truncate(old + "/shot/frame", 0)

    child(work)
    time.sleep(0.5)
    # This makes the flush overdue, so the mount is rightly evicted after about 23 s.
    background(error_of, os.stat, c.b + "/work/log")
    time.sleep(17.5)
    # The truncate waits at the other shard for this frozen writer.
    os.pwrite(os.open(c.a + "/shot/frame", os.O_WRONLY), b"y", 0)
    c.signal("mount-0", signal.SIGSTOP)
    time.sleep(3.5)
    c.signal("mount-old", signal.SIGSTOP)
    fcntl.flock(os.open(c.b + "/work/lock", os.O_RDWR), fcntl.LOCK_EX)
    before = len(get(c.b + "/shot/frame"))
    c.signal("mount-0", signal.SIGCONT)
    time.sleep(3)
    if (after := len(get(c.b + "/shot/frame"))) != before:
        return f"an evicted mount cut a synced file from {before} bytes to {after}, after its lock had passed to another"


@case(*IN_MEMORY, "--read-lease", "4s", small="256M", bug="L69", promise="N94", twin=True)
def failed_change_that_is_made_after_its_lock_has_passed_on(c):
    """The lock is at another shard, whose log is taken. A shard accepts changes for half a read lease after the first refusal."""
    os.mkdir(c.a + "/locks")
    assert c.baton("move", "/locks", "--to", "server-1") == 0
    for name in ("locks/lock", "frame"):
        put(f"{c.a}/{name}", b"x")
    first, second = (os.open(it + "/locks/lock", os.O_RDWR) for it in (c.a, c.b))
    fcntl.flock(first, fcntl.LOCK_EX)
    mend = refuse_log(c, 0)
    outcome = within(20, os.unlink, c.a + "/frame")
    background(fcntl.flock, first, fcntl.LOCK_UN)
    seen = within(10, fcntl.flock, second, fcntl.LOCK_EX) or within(10, get, c.b + "/frame")
    mend()
    deadline = time.time() + 30
    while within(30, put, c.b + "/after", b"x"):
        assert time.time() < deadline, "the shard does not recover"
        time.sleep(0.1)
    if seen == b"x" and not os.path.exists(c.b + "/frame"):
        return f"an unlink gave {outcome}, and was made after the lock's next holder had read the file"


@case(*IN_MEMORY, "--servers", "2", "--read-lease", "10s", "--write-lease", "60s", small="256M", bug="L69", promise="N94", twin=True)
def failed_truncate_leaves_old_pages_to_the_locks_next_holder_on_its_mount(c):
    """They would go anyway after about 4 s, with the read lease."""
    os.mkdir(c.a + "/locks")
    assert c.baton("move", "/locks", "--to", "server-1") == 0
    for name in ("locks/lock", "frame"):
        put(f"{c.a}/{name}", b"old")
    first, second = (os.open(c.a + "/locks/lock", os.O_RDWR) for _ in range(2))
    fcntl.flock(first, fcntl.LOCK_EX)
    fd, null = os.open(c.a + "/frame", os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    assert os.sendfile(null, fd, 0, 9) == 3 and os.pread(fd, 9, 0) == b"old"
    mend = refuse_log(c, 0)
    outcome = within(20, os.truncate, c.a + "/frame", 1)
    fcntl.flock(first, fcntl.LOCK_UN), fcntl.flock(second, fcntl.LOCK_EX)
    deadline = time.time() + 2.5
    while (seen := within(10, os.sendfile, null, fd, 0, 9)) == 3 and time.time() < deadline:
        time.sleep(0.05)
    mend()
    deadline = time.time() + 30
    while within(30, put, c.a + "/after", b"x"):
        assert time.time() < deadline, "the shard does not recover"
        time.sleep(0.1)
    if seen == 3 and within(10, get, c.b + "/frame") == b"o":
        return f"a truncate gave {outcome}, and was made after the lock's next holder had been sent the old bytes"
