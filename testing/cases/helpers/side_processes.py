"""The small processes that act for a mount."""
import contextlib
from harness import get, threads_of


def side_process(c, mount, name):
    """The id of the mount's child of that name."""
    for thread in threads_of(pid := c.pid(mount)):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child in map(int, get(f"/proc/{pid}/task/{thread}/children").split()):
                if get(f"/proc/{child}/comm").decode().strip() == name:
                    return child
    raise AssertionError(f"{mount} has no {name}")
