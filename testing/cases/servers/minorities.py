"""Lasting faults of a minority of the servers, beside which every shard must serve every mount that reaches the rest."""
import os, signal, time
from harness import background, case, get
from helpers.lab import ALONE, Lab, append_and_sync, create, outcome, start, wait_for
from helpers.shards import directory

PROMISE = "D18"


@case(bug="H301", promise="B10")
def server_that_keeps_crashing(c):
    """It is always back before both others have noticed its death."""
    directory(c, "d", 1)
    fd, wrongs, arguments = create(c.a + "/d/f"), [], get(f"/proc/{c.pid('server-1')}/cmdline").split(b"\0")[1:-1]
    writer = background(lambda: wrongs.extend(outcome(append_and_sync, fd, seconds=20) or time.sleep(1) for _ in range(5)))
    while writer.is_alive() and not any(wrongs):
        c.signal("server-2", signal.SIGSTOP), c.signal("server-1", signal.SIGKILL), start(c, "server-1", *arguments)
        time.sleep(0.3), c.signal("server-2", signal.SIGCONT), time.sleep(0.7)
    if any(wrongs):
        return f"two of three servers are well, and fsync {next(filter(None, wrongs))}"


@case(*ALONE, bug="H301", promise="D77")
def status_of_a_shard_that_cannot_start(c):
    lab = Lab(c).up(mounts=0)
    c.signal("server-1", signal.SIGSTOP)
    os.rename(lab.store + "/log/1", lab.store + "/log/away"), c.signal("server-1", signal.SIGKILL)
    stuck = lambda: {it["subject"] for it in (lab.ask("status") or {"problems": []})["problems"] if it["kind"] == "no_progress"}
    if not wait_for(lambda: stuck() == {"shard 1"}, 60):
        return f"shard 1 has had no host for a minute, and status says that {stuck() or 'no shard'} makes no progress"


@case(*ALONE, bug="H302")
def one_server_of_nine_joins_two_rooms(c):
    lab, far = Lab(c).up(servers=9), [f"server-{it}" for it in range(1, 5)]
    files = [lab.mkdir("/" + it, it) or create(f"{c.a}/{it}/f") for it in far]
    rooms = ["{ %s }" % ", ".join(map(lab.address, room)) for room in (far, ["mount-0", *(f"server-{it}" for it in range(5, 9))])]
    lab.drop(*(f"ip saddr {one} ip daddr {other}" for one, other in (rooms, rooms[::-1])))
    # A mount that waits for this long expires.
    if wrong := outcome(lambda: [append_and_sync(fd) for fd in files], seconds=20):
        return f"the mount reaches five of nine servers, and a sync on each of the others {wrong}"


def sync_by_two_hops(c, lost):
    lab = Lab(c).up()
    fd = create(c.a + "/f")
    lab.cut("mount-0", "server-0", "server-1", only=lost), lab.cut("server-2", "server-0", only=lost)
    if wrong := outcome(append_and_sync, fd):
        return f"the mount reaches one server, which reaches the shard's only by the third, and fsync {wrong}"


@case(*ALONE, bug="H303")
def mount_two_hops_from_its_server(c):
    return sync_by_two_hops(c, "")


@case(*ALONE, bug="H303")
def two_hops_round_ways_that_open_and_carry_nothing(c):
    return sync_by_two_hops(c, "tcp flags & syn == 0")
