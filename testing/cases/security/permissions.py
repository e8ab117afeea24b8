"""Changes that race with a chmod or a chown, and what one user can do to the files of another."""
import os, random, signal, struct, time
from harness import background, case, error_of, put
from helpers.users import ARTIST, OTHER, Turns, as_user, shared_folder

PROMISE = "N98"
MASK = 2**64 - 1
FLIP_LOW = 0x6782737BEA4239B9
FLIP_HIGH = 0xAF56BC3B0996523A


@case(bug="S11", promise="D44")
def anybody_sets_an_attribute_on_any_file(c):
    put(c.a + "/plate", b"secret")
    os.chmod(c.a + "/plate", 0o600)

    def stranger():
        return [error_of(os.setxattr, "plate", f"system.posix_acl_default{n}", b"x" * size) for n, size in enumerate((65500, 65500))]

    as_user(OTHER, c.a, stranger)()
    if planted := os.listxattr(c.b + "/plate"):
        owner = error_of(os.setxattr, c.b + "/plate", "user.checksum", b"0" * 64)
        return f"another user gave root's file of mode 600 the attributes {planted}, and root's own setxattr now gives {owner}"


def mixed(low, high, length):
    product = low * high
    return length + int.from_bytes(low.to_bytes(8, "little"), "big") + high + (product & MASK ^ product >> 64) & MASK


def name_with_the_hash_of(name):
    """XXH3 of 9 to 16 bytes is a bijection of `mixed`, which is easy to solve if its first word is zero."""
    assert 9 <= len(name) <= 16
    words = [int.from_bytes(part, "little") for part in (name[:8], name[-8:])]
    wanted = mixed(words[0] ^ FLIP_LOW, words[1] ^ FLIP_HIGH, len(name))
    twin = struct.pack("<QQ", FLIP_LOW, (wanted - 16 & MASK) ^ FLIP_HIGH)
    assert b"/" not in twin and b"\0" not in twin
    return twin


@case(bug="S6", promise="D44")
def a_stat_hides_a_file_from_every_listing(c):
    names = [b"frame-%04d.exr" % n for n in range(1, 6)]
    os.mkdir(c.a + "/final")
    for name in names:
        put(c.a.encode() + b"/final/" + name, b"pixels")
    time.sleep(5)
    as_user(OTHER, c.b + "/final", lambda: error_of(os.stat, name_with_the_hash_of(names[2])))()
    time.sleep(5)
    if missing := set(names) - set(os.listdir(c.b.encode() + b"/final")):
        return f"5 s after another user's failed stat, root's listing lacks {missing}"


@case(bug="S5", promise="D44")
def rename_replaces_anothers_file_in_a_sticky_folder(c):
    shared_folder(c.a + "/tmp", 0o1777)
    end = time.time() + 30

    def thief():
        while time.time() < end:
            put("mine", b"forged")
            if not error_of(os.rename, "mine", "result"):
                error_of(os.unlink, "result")

    def artist():
        made = 0
        while time.time() < end:
            try:
                fd = os.open("result", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            except OSError:
                continue
            made += 1
            os.write(fd, b"pixels")
            os.fsync(fd)
            time.sleep(0.05)
            if os.fstat(fd).st_nlink == 0:
                return made
            if error_of(os.unlink, "result"):
                return made
            os.close(fd)

    as_user(OTHER, c.a + "/tmp", thief)
    if made := as_user(ARTIST, c.b + "/tmp", artist)():
        return f"in a sticky folder, another user's rename or unlink removed somebody's synced file, at try {made}"


@case("--mounts", "3", bug="S16")
def a_waiting_change_of_names_outlasts_a_chmod(c):
    idle = c.dir + "/mnt/2"
    close, make_sticky = lambda it: os.chmod(it, 0o755), lambda it: os.chmod(it, 0o1777)
    calls = {
        "unlink": (close, lambda: os.unlink("old")),
        "unlink-sticky": (make_sticky, lambda: os.unlink("old")),
        "rmdir": (close, lambda: os.rmdir("empty")),
        "rename": (close, lambda: os.rename("old", "new")),
        "rename-sticky": (make_sticky, lambda: os.rename("own", "old")),
        "rename-into": (close, lambda: os.rename("../loose", "new")),
        "link": (close, lambda: os.link("own", "new")),
        "mkdir": (close, lambda: os.mkdir("new")),
        "create": (close, lambda: put("new", b"")),
        "create-allowed": (make_sticky, lambda: put("new", b"")),
        "unlink-allowed": (make_sticky, lambda: os.unlink("own")),
    }
    for it in calls:
        shared_folder(f"{c.b}/{it}", 0o777)
        shared_folder(folder := f"{c.b}/{it}/shot", 0o777)
        os.mkdir(folder + "/empty")
        for name in ("old", "own", "../loose"):
            put(f"{folder}/{name}", b"final")
        os.chown(folder + "/own", ARTIST, ARTIST)
    # The third mount comes to cache each folder's names and not its mode, so only the artist waits for it.
    for it in calls:
        error_of(os.stat, f"{idle}/{it}/shot/new")
        os.stat(f"{idle}/{it}/shot/old"), os.stat(f"{idle}/{it}/shot/own"), os.stat(f"{idle}/{it}/shot/empty")
    for it in calls:
        os.utime(f"{c.b}/{it}/shot")
    c.signal("mount-2", signal.SIGSTOP)
    waits = {it: as_user(ARTIST, f"{c.a}/{it}/shot", lambda: error_of(call)) for it, (_, call) in calls.items()}
    time.sleep(0.4)
    before = {}
    for it, (change, _) in calls.items():
        change(f"{c.b}/{it}/shot")
        before[it] = sorted(os.listdir(f"{c.b}/{it}/shot"))
    refusals = {it: wait() for it, wait in waits.items()}
    c.signal("mount-2", signal.SIGCONT)
    if refused := [it for it in calls if it.endswith("allowed") and refusals[it]]:
        return f"a chmod that forbade nothing made these fail: {refused}"
    late = [it for it in calls if not it.endswith("allowed") and before[it] != sorted(os.listdir(f"{c.b}/{it}/shot"))]
    if late:
        return f"after root's chmod had returned on another mount, a user still changed the folder by {', '.join(late)}"


@case("--mounts", "3", "--write-lease", "6s", bug="S16")
def a_waiting_touch_outlasts_a_chmod(c, allow=lambda it: os.chmod(it, 0o666), forbid=lambda it: os.chmod(it, 0o644)):
    """It waits for the buffer of a writer that is frozen, and a chmod does not."""
    put(c.b + "/frame", b"final"), allow(c.b + "/frame"), os.utime(c.b + "/frame", (1, 1))
    turns = Turns()

    def artist():
        frame = os.open("frame", os.O_PATH)
        turns.let_root_act()
        return error_of(os.utime, f"/proc/self/fd/{frame}")

    def freeze_a_writer():
        os.write(os.open(c.dir + "/mnt/2/frame", os.O_WRONLY), b"f")
        c.signal("mount-2", signal.SIGSTOP)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(freeze_a_writer)
    time.sleep(3)
    forbid(c.b + "/frame")
    before = os.stat(c.b + "/frame").st_mtime_ns
    wait()
    if os.stat(c.b + "/frame").st_mtime_ns != before:
        return "after root's chmod had returned on another mount, a user who may not write the file still changed its mtime"


def let_write(path, user):
    """Gives the file an ACL with one named entry, and the mode 664."""
    entries = [(1, 6, -1), (2, 6, user), (4, 4, -1), (16, 6, -1), (32, 4, -1)]
    os.setxattr(path, "system.posix_acl_access", struct.pack("I", 2) + b"".join(struct.pack("HHi", *it) for it in entries))


@case("--mounts", "3", "--write-lease", "6s", bug="S16")
def a_waiting_touch_outlasts_a_change_of_an_acl(c):
    return a_waiting_touch_outlasts_a_chmod(c, lambda it: let_write(it, ARTIST), lambda it: let_write(it, 7000))


@case("--servers", "1", bug="S16", promise="D44")
def a_chmod_brings_an_old_acl_back(c):
    put(c.b + "/frame", b""), let_write(c.b + "/frame", 7000)
    background(lambda: [os.chmod(c.a + "/frame", 0o664) for _ in iter(int, 1)])
    for user in range(7001, 7201):
        let_write(c.b + "/frame", user)
        time.sleep(0.003)
        if struct.pack("i", user) not in os.getxattr(c.b + "/frame", "system.posix_acl_access"):
            return "another mount's chmod gave a file back a named entry that had been taken out of its ACL"


@case(bug="S5", promise="D44")
def a_removal_races_with_a_chown_in_a_sticky_folder(c):
    shared_folder(c.a + "/tmp", 0o1777)
    end, frame = time.time() + 10, c.b + "/tmp/frame"

    def artist():
        while time.time() < end:
            error_of(os.unlink, "frame")

    as_user(ARTIST, c.a + "/tmp", artist)
    while time.time() < end:
        with open(frame, "w") as file:
            os.fchown(file.fileno(), ARTIST, ARTIST)
            time.sleep(random.uniform(0, 0.001))
            os.fchown(file.fileno(), 0, 0)
            was_named = os.fstat(file.fileno()).st_nlink == 1
            time.sleep(0.01)
            if was_named and os.fstat(file.fileno()).st_nlink == 0:
                return "in a sticky folder, a file's former owner removed it after root's chown had returned"
