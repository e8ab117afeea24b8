"""Further mounts of a cluster, and mounts in unusual states."""
import contextlib, ctypes, os, select, signal, subprocess, threading, time
from harness import BATON, background, get, libc, put, run, threads_of
from helpers.constants import CLONE_NEWNET
from helpers.processes import is_stopped, wait_until


def another_mount(c, *prefix, **how):
    """Mounts the cluster once more, with default options. Returns None if the mount refuses to start."""
    address = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    os.mkdir(path := c.dir + "/mnt/other")
    process = subprocess.Popen([*prefix, BATON, "mount", address, path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **how)
    put(c.dir + "/run/other.pid", str(process.pid).encode())
    while not os.path.ismount(path):
        if process.poll() is not None:
            return None
        time.sleep(0.1)
    time.sleep(1)
    return path


def mount_that_can_be_cut_off(c):
    """Starts the cluster again in a network of its own. Returns a third mount, and functions that cut and mend its links."""
    assert c.baton("down", c.dir) == 0 and libc.unshare(CLONE_NEWNET) == 0
    assert run("ip", "link", "set", "lo", "up") == 0 and c.baton("up", c.dir) == 0
    assert run("nft", "add table ip t; add chain ip t out { type filter hook output priority 0; }") == 0
    # It is started now, since a new process would close its copies of our descriptors, and that writes mappings back.
    nft = subprocess.Popen(["nft", "-i"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0, preexec_fn=lambda: libc.prctl(1, signal.SIGKILL))
    order = lambda line: (nft.stdin.write(line.encode() + b"\n"), time.sleep(0.2))
    return another_mount(c, group=4242), lambda: order("add rule ip t out meta skgid 4242 drop"), lambda: order("flush chain ip t out")


def has_a_change_under_way():
    """Whether a thread of this process, or a worker of its rings, waits for the mount in a write or a truncate."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        stacks = [get(f"/proc/{thread}/stack").decode() for thread in threads_of(os.getpid())]
        return any("request" in it and ("write_iter" in it or "truncate" in it) for it in stacks)


def behind_a_frozen_mount(c, change, call):
    """Mount B changes a file that A has open. A's kernel then begins a call, whose result is returned, before A has heard."""
    # Until a mount has refused its first poll, a ring's write waits for that answer, and has not begun.
    put(c.b + "/polled", b""), select.select([os.open(c.a + "/polled", os.O_RDONLY)], [], [], 0)
    c.signal("mount-0", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-0")))
    change(fd := os.open(c.b + "/f", os.O_WRONLY))
    os.fsync(fd)
    result = []
    thread = background(lambda: result.append(call()))
    time.sleep(0.5)
    has_begun = wait_until(lambda: result or has_a_change_under_way())
    c.signal("mount-0", signal.SIGCONT)
    thread.join()
    assert has_begun, "the call did not begin while its mount was frozen"
    return result[0]


def with_late_notices(c, seconds, call, *arguments, mount="mount-0"):
    """For so long, the mount's threads for calls into the kernel get no processor, nor does any that it starts."""
    CONT, SEIZE, INTERRUPT, TRACE_CLONE, EVENT_STOP, OWN_TRACEES = 7, 0x4206, 0x4207, 8, 128, 0x60000000
    ptrace, are_held = lambda order, thread, data=0: libc.ptrace(order, thread, None, ctypes.c_long(data)), threading.Event()

    def hold():
        # They all go on when this thread ends.
        for thread, name in threads_of(c.pid(mount)).items():
            if ptrace(SEIZE, thread, TRACE_CLONE) == 0 and name == "kernel-call":
                ptrace(INTERRUPT, thread)
        end = time.time() + seconds
        are_held.set()
        while time.time() < end:
            thread, status = os.waitpid(-1, OWN_TRACEES | os.WNOHANG)
            if thread and os.WIFSTOPPED(status) and status >> 16 != EVENT_STOP:
                ptrace(CONT, thread, 0 if status >> 16 else os.WSTOPSIG(status))
            time.sleep(0.001)

    holder = background(hold)
    assert are_held.wait(30)
    try:
        return call(*arguments)
    finally:
        holder.join()
