"""Telling a call that stands still from one on a machine that is short of processors."""
import contextlib, glob, mmap, os, time
from harness import child, get, timed
from helpers.processes import wait_until

PERIOD = 0.1


class StallClock:
    """It runs like any other, less all the time that any thread of the cluster or of this case has waited for a processor."""

    def __init__(self, c):
        self.nodes, self.case = [int(get(it)) for it in glob.glob(c.dir + "/run/*.pid")], os.getpid()
        self.shared = memoryview(mmap.mmap(-1, 16)).cast("d")
        child(self.keep_adding_up)
        self.settled()

    def keep_adding_up(self):
        waits, overslept = {}, 0
        while True:
            for pid in [*self.nodes, self.case, *map(int, get(f"/proc/{self.case}/task/{self.case}/children").split())]:
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    for thread in os.listdir(f"/proc/{pid}/task"):
                        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                            waits[thread] = int(get(f"/proc/{pid}/task/{thread}/schedstat").split()[1]) / 1e9
            self.shared[0] = sum(waits.values()) + overslept
            self.shared[1] += 1
            # No thread is told of a pause of the whole machine.
            overslept += timed(time.sleep, PERIOD) - PERIOD

    def now(self):
        """It lacks the latest waits, so a span that begins here is never too long."""
        return time.time() - self.shared[0]

    def settled(self):
        """The time, with all waits that had ended before this call taken off."""
        now, rounds = time.time(), self.shared[1]
        assert wait_until(lambda: self.shared[1] >= rounds + 2, 120)
        return now - self.shared[0]
