"""Crowds of clients, and what must hold for mounts beside them."""
import fcntl, os, signal, time
from harness import child, error_of, get
from helpers.commands import begin, must
from helpers.gateways import failure_within
from helpers.processes import wait_until
from helpers.shards import directory

WRITE_LEASE = 8
LEASES = ("--write-lease", f"{WRITE_LEASE}s")
LINE = b"a line\n"


def start_again_under(c, *prefix):
    """All of the cluster's processes, with that command before theirs."""
    must(c, "down", c.dir), must(c, "up", c.dir, prefix=prefix)


def crowd(c, clients):
    """Library clients that keep working in one shot, which the benchmark puts on server-1. Returns once they begin."""
    command = ["bench", "crowd", "--name", "crowd", "--clients", str(clients), "--tasks-per-second", "100", "--seconds", "200", "--warm-up", "0"]
    must(c, *command, "--prepare"), must(c, "move", "/crowd/shot", "--to", "server-1")
    return begin(c, *command, "--prepared", "--dial-early", prefix=("sh", "-c", 'exec "$@" >/dev/null 2>&1', "-"))


class Claims:
    """In a directory of that server, mount A has a log open, and mount B has a lock."""

    def __init__(self, c, server):
        must(c, "balancer", "off"), directory(c, "task", server)
        self.c, self.log, self.lines = c, os.open(c.a + "/task/log", os.O_WRONLY | os.O_CREAT), 0
        self.lock = os.open(c.a + "/task/lock", os.O_WRONLY | os.O_CREAT)
        child(lambda: (fcntl.flock(os.open(c.b + "/task/lock", os.O_WRONLY), fcntl.LOCK_EX), os.mkdir(c.dir + "/locked"), time.sleep(300)))
        assert wait_until(lambda: os.path.exists(c.dir + "/locked")), "B has its lock"
        self.write()

    def write(self):
        os.write(self.log, LINE)
        self.lines += 1

    def come_last_after_the_death_of(self, server):
        """A has a line unsynced, and calls the stand-in after all others. B dies too."""
        self.write()
        self.c.signal("mount-0", signal.SIGSTOP), self.c.signal(server, signal.SIGKILL), self.c.signal("mount-1", signal.SIGKILL)
        time.sleep(2)
        self.c.signal("mount-0", signal.SIGCONT)

    def what_went_wrong(self):
        """Two write leases later, and with the crowd still there, the healthy mount has its claims and the dead one has not."""
        time.sleep(2 * WRITE_LEASE)
        if why := failure_within(60, os.fsync, self.log):
            return f"the sync of a healthy mount {why}"
        if why := failure_within(60, fcntl.flock, self.lock, fcntl.LOCK_EX):
            return f"a call for the lock of a dead mount {why}"
        if (error := error_of(self.write)) or get(f"/proc/self/fd/{self.log}") != LINE * self.lines:
            return f"a healthy mount has lost lines, or got {error}"
