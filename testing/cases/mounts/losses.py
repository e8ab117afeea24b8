"""What `baton losses` and `baton status` say of the writes that a mount has lost."""
import json
import os
import signal
import time

from harness import case, get, put
from helpers.constants import SHORT_LEASE
from helpers.processes import wait_until
from helpers.stores import said

PROMISE = "N87"


def others(c, path, *flags):
    """The state of each file that other mounts have left, by its path."""
    files = json.loads(said(c, "losses", path, "--json", *flags)[1])["others"]
    return {file["path"]: file["state"] for file in files}


def becomes(look, wanted):
    """Returns nothing once it does, and otherwise what it stays."""
    deadline = time.time() + 40
    while (seen := look()) != wanted:
        if time.time() > deadline:
            return f"{seen}, and not {wanted}"
        time.sleep(0.2)


def write_frame(path):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(fd, os.urandom(3_000_000))
    return fd


def up_again(c, *dead):
    assert wait_until(lambda: not any(c.is_running(name) for name in dead))
    assert c.baton("up", c.dir) == 0


def lose_a_closed_frame(c):
    """Its write-back can win the race against the mount's death, and then there is nothing to show."""
    for number in range(10):
        mount, frame = c.pid("mount-0"), f"/shot/frame{number}.exr"
        os.close(write_frame(c.a + frame))
        os.kill(mount, signal.SIGKILL)
        if os.stat(c.b + frame).st_size == 0:
            return frame
        os.unlink(c.b + frame)
        up_again(c, "mount-0")
    raise AssertionError("no frame was lost")


@case(*SHORT_LEASE, bug="W209")
def closed_frame_of_a_dead_mount_is_said_not_to_be_lost(c):
    os.mkdir(c.a + "/shot")
    put(c.a + "/shot/synced.exr", b"whole")
    get(c.b + "/shot/synced.exr")
    frame = lose_a_closed_frame(c)
    for path in (c.b, c.b + frame):
        if frame not in (text := said(c, "losses", path)[1]):
            return f"just after the mount's death, another mount says: {text}"
    up_again(c, "mount-0")
    if wrong := becomes(lambda: others(c, c.a), {c.a + frame: "doubtful"}):
        return f"after a remount, the losses are {wrong}"
    for command in (("losses", c.a), ("losses", c.b), ("status",)):
        text = said(c, *command)[1]
        if not all(part in text for part in ("mount-0", frame)) or "given errors" in text:
            return f"`baton {command[0]}` says: {text}"


@case(*SHORT_LEASE, bug="W209")
def loss_is_forgotten_when_mount_and_servers_die_together_or_its_file_moves(c):
    os.mkdir(c.a + "/shot")
    names = ["shot/accepted", "shot/rendered", "shot/removed"]
    for name in names:
        os.write(os.open(f"{c.a}/{name}", os.O_WRONLY | os.O_CREAT), b"unsynced")
    c.signal("mount-0", signal.SIGKILL)
    doubtful = {f"{c.b}/{name}": "doubtful" for name in names}
    for event in ("restart", "move", "restart"):
        if event == "move":
            assert c.baton("move", "/shot", "--to", "server-2") == 0
        else:
            servers = [f"server-{number}" for number in range(3)]
            for server in servers:
                c.signal(server, signal.SIGKILL)
            up_again(c, *servers)
        if wrong := becomes(lambda: others(c, c.b), doubtful):
            return f"after a {event}, the losses are {wrong}"
        if becomes(lambda: all(part in said(c, "status")[1] for part in ("mount-0", "/shot/accepted")), True):
            return f"after a {event}, `baton status` says: {said(c, 'status')[1]}"
    put(c.b + "/shot/rendered", b"whole")
    os.unlink(c.b + "/shot/removed")
    assert others(c, c.b + "/shot", "--acknowledge") == {c.b + "/shot/accepted": "acknowledged"}
    if "No write is lost" not in (text := said(c, "losses", c.a)[1]):
        return f"when all is mended or accepted, it says: {text}"


@case(*SHORT_LEASE, bug="W209")
def expired_mount_tells_nobody_what_it_has_lost(c):
    lost, whole = (os.open(f"{c.a}/{name}", os.O_WRONLY | os.O_CREAT) for name in ("lost", "whole"))
    os.write(whole, b"synced")
    os.fsync(whole)
    os.write(lost, os.urandom(300_000))
    c.expire()
    if wrong := becomes(lambda: others(c, c.b), {c.b + "/lost": "lost"}):
        return f"after the expiry, another mount lists {wrong}"
    fd = os.open(c.a + "/lost", os.O_WRONLY)
    os.write(fd, bytes(300_000))
    os.fsync(fd)
    if wrong := becomes(lambda: others(c, c.b), {}):
        return f"after the bytes were written again, another mount lists {wrong}"
