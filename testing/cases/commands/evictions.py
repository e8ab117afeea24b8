"""Whom `baton evict` hits."""
import fcntl, os, re, signal, time
from harness import case, child, error_of
from helpers.commands import command, must
from helpers.stores import stop


@case("--servers", "1", "--write-lease", "120s", bug="W443")
def evict_by_name_hits_the_successor_of_a_dead_mount(c):
    told, tell = os.pipe()
    pid = child(lambda: (fcntl.flock(os.open(c.a + "/stuck", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX), os.write(tell, b"!"), time.sleep(99)))
    os.read(told, 1), stop(c, "mount-0", how=signal.SIGKILL), os.kill(pid, signal.SIGKILL), os.waitpid(pid, 0), must(c, "up", c.dir)
    fcntl.flock(healthy := os.open(c.a + "/healthy", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    status, words = command(c, "evict", "mount-0")
    if status == 0:
        return f"two clients have that name, and `evict mount-0` says '{words}'"
    must(c, "evict", re.search(r"(\w{16}) \(not connected\)", words)[1])
    fcntl.flock(os.open(c.b + "/stuck", os.O_RDONLY), fcntl.LOCK_EX)
    if error := error_of(os.write, healthy, b"x") or error_of(os.fsync, healthy):
        return f"a write on the successor gives {error}"
