"""Appends to a file that has only just been made."""
import os, random, time
from harness import background, case
from helpers.constants import IN_MEMORY
from helpers.processes import wait_until

PROMISE = "D15"


@case(*IN_MEMORY, "--read-lease", "30s", "--write-lease", "180s", small="1G", bug="H307")
def append_beside_an_unlink_waits_out_a_read_lease(c):
    """A makes a log. Both mounts append three lines, while A removes it."""
    def append(fd):
        time.sleep(random.random() * pace)
        [os.write(fd, b"a line\n") for _ in range(3)], os.close(fd)

    os.mkdir(c.b + "/logs")
    for n in range(150):
        name, pace = f"/logs/{n}", random.choice((0.001, 0.002, 0.01))
        ours = os.open(c.a + name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.stat(c.a + name)
        calls = [background(append, fd) for fd in (os.open(c.b + name, os.O_WRONLY | os.O_APPEND), ours)]
        time.sleep(random.random() * 3 * pace), calls.append(background(os.unlink, c.a + name))
        if not wait_until(lambda: not any(it.is_alive() for it in calls), 20):
            return f"in round {n}, with no fault, the calls were still waiting for each other after 20 s"
