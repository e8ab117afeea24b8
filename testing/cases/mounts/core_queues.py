"""A mount that takes its requests by io_uring. Only a guest may be told to offer that."""
import fcntl, glob, os, signal, time
from harness import case, child, get, put
from helpers.mounts import another_mount


@case("--servers", "1", bug="H212", kernel="6.18")
def requests_that_found_no_slot_wait_for_ever(c):
    """They are made on one core while the mount is frozen, behind many that will go on waiting for a lock."""
    with open("/sys/module/fuse/parameters/enable_uring", "w") as parameter:
        parameter.write("Y")
    ours = another_mount(c, "sh", "-c", 'exec "$@" -o core_queues', "sh")
    assert any(get(it) == b"fuse-0\n" for it in glob.glob(f"/proc/{c.pid('other')}/task/*/comm")), "it has no queues"
    put(ours + "/data", data := os.urandom(3 << 20)), put(c.a + "/lock", b"")
    assert get(c.a + "/data") == get(ours + "/data") == data
    fcntl.flock(os.open(c.a + "/lock", os.O_RDWR), fcntl.LOCK_EX)
    files = [os.open(ours + "/lock", os.O_RDWR) for _ in range(12)]
    c.signal("other", signal.SIGSTOP)
    waiters = [child(lambda: (os.sched_setaffinity(0, {0}), fcntl.flock(fd, fcntl.LOCK_EX))) for fd in files]
    time.sleep(1)
    last = child(lambda: (os.sched_setaffinity(0, {0}), os.fstatvfs(files[0])))
    time.sleep(1), c.signal("other", signal.SIGCONT)
    deadline = time.time() + 60
    while os.waitpid(last, os.WNOHANG)[0] == 0:
        if time.time() > deadline:
            return "a statfs waited behind calls that were waiting for a lock"
        time.sleep(0.1)
    for waiter in waiters:
        os.kill(waiter, signal.SIGKILL), os.waitpid(waiter, 0)
