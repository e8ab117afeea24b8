"""Pausing processes, and waiting for them."""
import contextlib, ctypes, errno, os, signal, struct, time
from harness import child, get, libc, put, run, threads_of


def pauser(c, seconds, *names):
    """Returns a function that freezes these processes. Another process wakes them, since this one may be waiting for them."""
    (wait, go), pids = os.pipe(), [c.pid(name) for name in names]
    child(lambda: (os.read(wait, 1), time.sleep(seconds), [os.kill(pid, signal.SIGCONT) for pid in pids]))
    return lambda: ([os.kill(pid, signal.SIGSTOP) for pid in pids], os.write(go, b"x"))


def compiled(c, source):
    put(c.dir + "/program.c", source.encode())
    assert run("gcc", "-static", "-o", c.dir + "/program", c.dir + "/program.c") == 0
    return c.dir + "/program"


def soon(holds, seconds=10):
    deadline = time.time() + seconds
    while not holds() and time.time() < deadline:
        time.sleep(0.02)


def wait_until_held_up(pid, is_there):
    """Returns once the process has such a stack in the kernel."""
    end = time.time() + 20
    while not is_there(stack := get(f"/proc/{pid}/stack").decode()):
        assert time.time() < end, f"it is at {stack}"
        time.sleep(0.01)


def wait_until(condition, seconds=30):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.005)
    return True


def state_of(pid):
    return get(f"/proc/{pid}/status").split(b"\nState:\t")[1][:1].decode()


def is_stopped(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return all(state_of(thread) in "TD" for thread in threads_of(pid))


def has_ended(pid):
    return state_of(pid) == "Z"


def ends(pid, seconds):
    """Whether the child ends within that time."""
    deadline = time.time() + seconds
    while not os.waitpid(pid, os.WNOHANG)[0]:
        if time.time() > deadline:
            return False
        time.sleep(0.02)
    return True


def forbid_call(number):
    """A filter of seccomp, which gives `EPERM` for that system call."""
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50000 | errno.EPERM), (6, 0, 0, 0x7fff0000)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
    assert libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(program))) == 0
