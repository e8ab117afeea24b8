"""Early answers, when everything stops at once."""
import os, signal, subprocess, time
from harness import case, get, put
from helpers.mounts import mount_that_can_be_cut_off
from helpers.stores import servers, start, stop, stop_servers, up, within


def answer_early(c, cut_off):
    """Restarts the servers as our children, takes the store from the first few, and makes a directory that is answered without it."""
    stop_servers(c)
    three = [start(c, f"server-{n}", "server", c.dir + "/store", "--name", f"server-{n}", "--listen", at, prefix=["unshare", "-m"]) for n, at in enumerate(servers(c))]
    while not all(b"unshare" not in get(f"/proc/{it.pid}/cmdline") and c.is_running(f"server-{n}") for n, it in enumerate(three)):
        time.sleep(0.05)
    at_each = lambda *command: [subprocess.check_call(["nsenter", "-m", "-t", str(it.pid), *command, c.dir + "/store"]) for it in three[:cut_off]]
    for n in range(30):
        assert up(c)
        put(f"{c.a}/synced-{n}", b"x")
        time.sleep(0.5)
        at_each("mount", "-t", "tmpfs", "none")
        if within(0.3, os.mkdir, f"{c.a}/early-{n}") is None:
            return three, f"early-{n}"
        at_each("umount")
    raise AssertionError("nothing is answered early")


@case("--witnesses", "on", bug="L59")
def servers_that_stop_with_early_answers_and_no_store(c):
    three, _ = answer_early(c, 3)
    stop_servers(c)
    if not any(statuses := [it.wait() for it in three]):
        return f"the servers had a change that was answered and not stored, and exited with {statuses}"


@case("--witnesses", "on", bug="L59")
def down_with_early_answers_of_a_dead_mount_and_no_store(c):
    answer_early(c, 3)
    stop(c, "mount-0", "mount-1", how=signal.SIGKILL)
    if c.baton("down", c.dir, seconds=90) == 0:
        return "the servers had a change that was answered and not stored, and `baton down` exited with 0"


@case("--witnesses", "on", bug="L59")
def witnesses_that_stop_just_after_the_host_has_died(c):
    three, name = answer_early(c, 1)
    for it in three[1:]:
        it.terminate()
    three[0].kill()
    statuses = [it.wait() for it in three]
    assert up(c)
    if statuses[1:] == [0, 0] and name not in os.listdir(c.b):
        return "both witnesses exited with 0, and a change that was answered is gone"


@case("--witnesses", "off", "--write-lease", "5min", bug="L203")
def sync_on_a_mount_that_was_cut_off_while_witnesses_were_switched_on(c):
    other, cut, mend = mount_that_can_be_cut_off(c)
    put(c.a + "/frame", b"pixels")
    fd = os.open(other + "/frame", os.O_RDONLY)
    cut()
    assert c.baton("witnesses", "on", seconds=120) == 0
    os.chmod(c.a + "/frame", 0o600)
    outcome = within(3, os.fsync, fd)
    mend()
    if outcome is None:
        return "its fsync succeeds, and it cannot know whether the store has the new mode"
    if (outcome := within(60, os.fsync, fd)) is not None:
        return f"once it is back, its fsync gets {outcome}"
