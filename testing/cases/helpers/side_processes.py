"""The small processes that act for a mount."""
import contextlib, os, threading, time
from harness import background, get, libc, threads_of

SEIZE, INTERRUPT, TO_NEXT_CALL, OWN_TRACEES = 0x4206, 0x4207, 24, 0x60000000


def side_process(c, mount, name):
    """The id of the mount's child of that name."""
    for thread in threads_of(pid := c.pid(mount)):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child in map(int, get(f"/proc/{pid}/task/{thread}/children").split()):
                if get(f"/proc/{child}/comm").decode().strip() == name:
                    return child
    raise AssertionError(f"{mount} has no {name}")


@contextlib.contextmanager
def slowed(pid, seconds, pause=0.05):
    """For so long, the process pauses at the start and at the end of each system call. The `with` lasts as long."""
    is_held = threading.Event()

    def hold():
        # It goes on when this thread ends.
        assert all(libc.ptrace(order, pid, None, None) == 0 for order in (SEIZE, INTERRUPT))
        end = time.time() + seconds
        with contextlib.suppress(ChildProcessError):
            while time.time() < end:
                if os.waitpid(pid, OWN_TRACEES | os.WNOHANG)[0]:
                    is_held.set(), time.sleep(pause), libc.ptrace(TO_NEXT_CALL, pid, None, None)
                time.sleep(0.001)

    holder = background(hold)
    assert is_held.wait(30)
    yield
    holder.join()
