"""The order of those who wait for a lock."""
import fcntl, os, signal, time
from harness import case, child, get, put
from helpers.processes import wait_until
from helpers.stores import stop

PROMISE = "N95"


@case("--servers", "2", "--mounts", "4", "--read-lease", "8s", "--write-lease", "30s", bug="P4002")
def waiters_lose_their_order_in_a_takeover(c):
    """They come 1.5 s apart and ask every 2 s, so their timers run out in another order."""
    def wait(number):
        os.close(held)
        fcntl.flock(os.open(f"{c.dir}/mnt/{number}/d/lock", os.O_RDWR), fcntl.LOCK_EX), os.write(served, b"%d" % number)

    assert c.baton("balancer", "off") == 0
    os.mkdir(c.a + "/d"), put(c.a + "/d/lock", b"")
    assert c.baton("move", "/d", "--to", "server-1") == 0
    held, (order, served), waiters = os.open(c.a + "/d/lock", os.O_RDWR), os.pipe(), []
    fcntl.flock(held, fcntl.LOCK_EX)
    for number in range(4):
        waiters.append(pid := child(wait, number))
        assert wait_until(lambda: get(f"/proc/{pid}/syscall").startswith(b"73 "))  # flock
        time.sleep(1.5)
    stop(c, "server-1", how=signal.SIGTERM)
    os.close(held), [os.waitpid(it, 0) for it in waiters]
    if (got := os.read(order, 9).decode()) != "0123":
        return f"their server was stopped, and four waiters got the lock in the order {got}"
