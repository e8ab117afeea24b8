"""Whom `baton evict` hits."""
import fcntl, os, re, signal, time
from harness import case, child, error_of, put
from helpers.commands import begin, command, end_of, must
from helpers.stores import stop

PROMISE = "D57"


@case("--servers", "1", "--write-lease", "120s", bug="W443")
def evict_by_name_hits_the_successor_of_a_dead_mount(c):
    told, tell = os.pipe()
    pid = child(lambda: (fcntl.flock(fd := os.open(c.a + "/stuck", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX), os.write(fd, b"x"), os.write(tell, b"!"), time.sleep(99)))
    os.read(told, 1), stop(c, "mount-0", how=signal.SIGKILL), os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0), must(c, "up", c.dir)
    fcntl.flock(healthy := os.open(c.a + "/healthy", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    status, words = command(c, "evict", "mount-0")
    if status == 0:
        return f"two clients have that name, and `evict mount-0` says '{words}'"
    must(c, "evict", re.search(r"(\w{16}) \(not connected\)", words)[1])
    put(c.b + "/stuck", b"B")
    if error := error_of(os.write, healthy, b"x") or error_of(os.fsync, healthy):
        return f"a write on the successor gives {error}"


@case("--write-lease", "120s", bug="L1202")
def evict_by_name_hits_a_healthy_mount_while_a_server_is_frozen(c):
    """A mount has died with a lock at server-1, and has been mounted again. The new one has a lock at server-0."""
    os.mkdir(c.b + "/old"), must(c, "balancer", "off"), must(c, "move", "/old", "--to", "server-1")
    told, tell = os.pipe()
    pid = child(lambda: (fcntl.flock(os.open(c.a + "/old/stuck", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX), os.write(tell, b"!"), time.sleep(99)))
    os.read(told, 1), stop(c, "mount-0", how=signal.SIGKILL), os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0), must(c, "up", c.dir)
    fcntl.flock(healthy := os.open(c.a + "/healthy", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    c.signal("server-1", signal.SIGSTOP)
    listing = begin(c, "clients")
    status, words = command(c, "evict", "mount-0")
    listed = end_of(listing)[1]
    c.signal("server-1", signal.SIGCONT)
    if error := error_of(os.write, healthy, b"x") or error_of(os.fsync, healthy) or status == 0:
        return f"evict exits with {status} ('{words}'), and a write on the healthy mount gives {error}"
    assert "may be missing" in listed, listed


@case("--servers", "1", bug="W1207")
def evict_of_a_mistyped_session_succeeds(c):
    fcntl.flock(os.open(c.a + "/stuck", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    words = must(c, "clients").split()
    status, words = command(c, "evict", f"{int(words[words.index('mount-0') + 1], 16) ^ 1:016x}")
    if status == 0:
        return f"no client has that session, and evict exits with 0: {words}"
