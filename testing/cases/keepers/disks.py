"""Keepers whose disks are empty, old, rotten or full when a takeover needs them. Shards may wait, but take no answer back."""
import os, signal, time
from harness import case, get, put
from helpers.commands import command, must
from helpers.keepers import KEEPERS, SERVERS, Load, arguments_of, heal, kill, lose_disk, problems, ring, rot, status
from helpers.lab import PATIENCE, start, wait_for

PROMISE = "B15"


def bad_disk_while_another_keeper_is_away(c, load, spoil):
    """Only keeper-2 is left to know the truth, and cannot prove that to anybody."""
    names = [*SERVERS, "keeper-0"]
    arguments = [arguments_of(c, name) for name in names]
    heal(c), kill(c, *names), c.signal("keeper-1", signal.SIGSTOP), spoil()
    for name, its in zip(names, arguments):
        start(c, name, *its)
    if not wait_for(lambda: ["keeper-1" in it for it in problems(c, "log_waits").values()] == [True] * 3, PATIENCE):
        return f"one keeper is away and one cannot vouch, and status has {problems(c)}"
    if not load.stands_still(1):
        return "shards serve that only one keeper vouches for"
    c.signal("keeper-1", signal.SIGCONT)
    return load.symptom("with the frozen keeper back") or heal(c) or load.end()


@case(bug="R1")
def empty_disk(c):
    return bad_disk_while_another_keeper_is_away(c, Load(c), lambda: lose_disk(c, "keeper-0"))


@case(bug="R1")
def old_disk(c):
    load = Load(c)
    old = get(ring(c, "keeper-0"))
    assert load.advances()
    return bad_disk_while_another_keeper_is_away(c, load, lambda: put(ring(c, "keeper-0"), old))


@case(bug="R1")
def rotten_disk(c):
    if wrong := bad_disk_while_another_keeper_is_away(c, Load(c), lambda: rot(c, "keeper-0")):
        return wrong
    if not c.times_logged("keeper-0", "the ring is damaged") or "DAMAGED" not in must(c, "status"):
        return "nobody is told of the damage"


@case(bug="R1", small="80M")
def full_disk(c):
    """A keeper that has its ring needs no more room. One that cannot make it says so, and the others do without it."""
    load, disk = Load(c), os.path.dirname(ring(c, "keeper-0"))
    kill(c, "keeper-0"), lose_disk(c, "keeper-0"), os.symlink(c.small, disk), c.fill()
    code, words = command(c, "up", c.dir)
    if code == 0 or "No space left" not in words or os.listdir(c.small) != ["filler"]:
        return f"on a full disk `up` says: {words}"
    kill(c, "server-0")
    if wrong := load.symptom("while a keeper cannot start"):
        return wrong
    os.unlink(c.small + "/filler"), heal(c), c.fill(), kill(c, "keeper-0"), heal(c), kill(c, "server-1", "keeper-1")
    return load.symptom("with a keeper whose disk has filled") or load.end()


@case(bug="R1")
def two_lost_disks(c):
    """The third has every record. But it cannot vouch for the store alone, so the operator must."""
    load = Load(c)
    heal(c), kill(c, *SERVERS, *KEEPERS[:2]), lose_disk(c, "keeper-0"), lose_disk(c, "keeper-1")
    code, words = command(c, "up", c.dir)
    if code == 0 or "an empty disk at keeper-0, keeper-1" not in words or not load.stands_still(1):
        return f"with two empty keepers `up` says: {words}"
    if c.baton("keepers", "found", c.dir) == 0:
        return "keepers are founded without the operator's word"
    must(c, "keepers", "found", c.dir, "--store-is-current")
    return load.symptom("after the operator's word") or heal(c) or load.end()


@case(bug="R1")
def three_lost_disks(c):
    """Only `adopt` gives up what they may have had."""
    load, store = Load(c), c.dir + "/store"
    heal(c), put(c.a + "/drained", b"old")
    assert load.advances()
    time.sleep(2)
    # An index names each keeper once, and again as a member. A late member closes its segment, and the store then has all.
    logs_with_members = lambda: {f"shard {n}" for n in range(3) if get(f"{store}/index/{n}+").count(b"keeper-0") > 1}

    def freeze_with_members():
        [c.signal(it, signal.SIGSTOP) for it in SERVERS], time.sleep(0.3)
        if logs_with_members():
            return True
        [c.signal(it, signal.SIGCONT) for it in SERVERS], time.sleep(2)

    assert wait_for(freeze_with_members, PATIENCE)
    kill(c, *SERVERS, *KEEPERS, "mount-0", "mount-1"), [lose_disk(c, it) for it in KEEPERS]
    assert (open_logs := logs_with_members())
    assert c.baton("up", c.dir) != 0
    must(c, "keepers", "found", c.dir, "--store-is-current")
    assert c.baton("up", c.dir) != 0
    if not wait_for(lambda: {log: "lost their disks" in why for log, why in problems(c, "log_waits").items()} == dict.fromkeys(open_logs, True), PATIENCE):
        return f"nobody knows where the logs of {open_logs} end, and status has {problems(c)} and {status(c)['logs']}"
    c.baton("down", c.dir), must(c, "adopt", store, "--discard-newer", "--in-place", "--accept-unclean"), heal(c)
    if get(c.b + "/drained") != b"old" or c.baton("fsck"):
        return "the adopted file system is not whole"
