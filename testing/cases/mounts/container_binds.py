"""What Linux does to a mount that a container has bound."""
import os, random, signal, subprocess
from harness import case, error_of, get, libc, put, run
from helpers.commands import beside
from helpers.constants import SHORT_LEASE
from helpers.processes import wait_until


def container(script, propagation):
    """A mount namespace that lasts until its input ends. Returns its process, and the path of its root."""
    process = subprocess.Popen(["unshare", "--mount", "--propagation", propagation, "sh", "-ec", script + "; echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    return process, f"/proc/{process.pid}/root"


@case(*SHORT_LEASE, "--servers", "1", bug="L4101", promise="D10", fails="always")
def umount_returns_before_the_flush_if_a_container_has_the_mount(c):
    """The server stands still, so an unmount that returns has flushed nothing."""
    _container, frame = container("true", "private"), random.Random(1).randbytes(8 << 20)
    fd = os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT)
    for _ in range(5):
        os.write(fd, frame)
    os.close(fd), c.signal("server-0", signal.SIGSTOP)
    status = run("umount", "--internal-only", "--no-canonicalize", c.a, seconds=20)
    c.signal("mount-0", signal.SIGKILL), c.signal("server-0", signal.SIGCONT)
    if not status:
        return f"the unmount has succeeded while the server stood still, and the frame has {len(get(c.b + '/frame'))} of {5 * len(frame)} bytes"


@case(*SHORT_LEASE, "--servers", "1", bug="S4102", promise="none", fails="always")
def restart_makes_a_read_only_container_writable(c):
    top, inside = c.dir + "/mnt", beside(c, "inside")
    assert c.baton("down", c.dir) == 0 and run("mount", "--bind", top, top) == 0 and run("mount", "--make-shared", top) == 0
    try:
        assert c.baton("up", c.dir) == 0
        put(c.a + "/texture", b"good")
        _process, root = container(f"mount --rbind {top} {inside}; mount -i -o remount,bind,ro {inside}/0", "slave")
        assert error_of(os.unlink, f"{root}{inside}/0/texture") == "EROFS"
        c.signal("mount-0", signal.SIGUSR1)
        assert wait_until(lambda: not c.is_running("mount-0")) and c.baton("up", c.dir) == 0
        if not error_of(os.unlink, f"{root}{inside}/0/texture"):
            return "a container whose bind was read-only has removed a texture after a restart of the mount"
    finally:
        libc.umount2(top.encode(), 2)
