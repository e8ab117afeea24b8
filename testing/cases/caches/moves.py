"""What a mount caches of directories that move while its packets are late."""
import os, threading, time
from harness import background, case, get, put
from helpers.files import by_sendfile
from helpers.links import packets_lost
from helpers.stores import within

PROMISE = "B12"


def move(c, path, server):
    assert c.baton("move", path, "--to", f"server-{server}") == 0


@case(bug="W401")
def late_give_back_leaves_a_cache_stale_for_ever(c):
    """B's packets to one server are lost for a second, in which a directory moves away and back."""
    os.mkdir(c.a + "/show")
    assert c.baton("balancer", "off") == 0
    for shot in (f"/show/{n}/shot" for n in range(3)):
        a, b = (it + shot + "/render/frames" for it in (c.a, c.b))
        look = lambda b=b: (sorted(os.listdir(b)), get(b + "/f"))
        os.makedirs(a), put(a + "/f", b"old")
        time.sleep(3)
        os.listdir(c.b + shot)  # B fetches `frames` on a guess, and gives it back 5 s later.
        time.sleep(4.4)
        with packets_lost(c, "mount-1", 0, both_ways=False):
            time.sleep(0.7)
            move(c, shot, 1), within(0.3, look), move(c, shot, 0)
        time.sleep(4)
        put(a + "/f", b"new bytes"), put(a + "/g", b"")
        if (seen := look()) != (["f", "g"], b"new bytes"):
            return f"after A had synced new bytes in f and a file g, B showed {seen}"


@case(bug="W402")
def wrong_hint_lets_a_cut_off_mount_serve_old_bytes(c):
    """B has a file of server 1 open, comes to believe that it is on server 2, and loses server 1 for 4 s."""
    def cut():
        with packets_lost(c, "mount-1", 1):
            is_cut.set(), time.sleep(4)

    assert c.baton("balancer", "off") == 0
    for work, shot in ((f"/work{n}", f"/shot{n}") for n in range(3)):
        os.makedirs(c.a + work + shot), put(c.a + work + shot + "/f", b"")
        os.rename(c.a + work + shot, c.a + shot)  # For routing, it stays under `work`.
        move(c, work, 1)
        reader = os.open(c.b + shot + "/f", os.O_RDONLY)
        move(c, shot, 0), move(c, work, 2), move(c, shot, 1)
        writer = os.open(c.a + shot + "/f", os.O_WRONLY | os.O_APPEND)
        os.write(writer, b"one "), os.fsync(writer)
        time.sleep(0.3)
        os.listdir(c.b + work)
        is_cut = threading.Event()
        cutter = background(cut)
        assert is_cut.wait(60)
        os.write(writer, b"two"), os.fsync(writer)
        if (seen := by_sendfile(reader, 4, 3)) != b"two":
            return f"after A had appended and synced, sendfile on B gave {seen}"
        cutter.join(), os.close(reader), os.close(writer)
        time.sleep(3)
