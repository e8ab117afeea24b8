"""What a mount shows while its own change of names waits."""
import os
from harness import background, case
from helpers.links import frozen
from helpers.processes import wait_until

PROMISE = "D4"


@case("--servers", "1", "--read-lease", "60s", "--write-lease", "600s", bug="W483")
def kernel_keeps_a_files_times_through_its_own_unlink(c):
    """Others may see the removal before this mount hears that it is made, so a `stat` must wait meanwhile."""
    os.mknod(c.a + "/f")
    os.fstat(fd := os.open(c.a + "/f", os.O_PATH))

    def stat_waits():
        (looking := background(os.fstat, fd)).join(1)
        return looking.is_alive()

    with frozen(c, "server-0"):
        background(os.unlink, c.a + "/f")
        if not wait_until(stat_waits, seconds=20):
            return "while the removal of a file waited for its server, stat showed the old ctime"
