"""Permissions that are judged by an owner who has changed."""
import ctypes, os, random, signal, stat, struct, time
from harness import case, child, error_of, get, libc, put
from helpers.users import ARTIST, OTHER, Turns, as_user, shared_folder

PROMISE = "D44"
ACL = struct.pack("<I" + "HHI" * 5, 2, 1, 7, 0, 2, 7, ARTIST, 4, 5, 0, 16, 7, 0, 32, 5, 0)


@case(bug="S3")
def former_owner_changes_the_mode(c):
    shared_folder(c.a + "/shot", 0o777)
    turns = Turns()

    def artist():
        put("frame", b"final")
        kept = os.open("frame", os.O_RDONLY)
        turns.let_root_act()
        refusal = error_of(os.fchmod, kept, 0o666)
        error_of(put, "frame", b"spoilt")
        return refusal

    def publish():
        os.chown(c.b + "/shot/frame", 0, 0)
        os.chmod(c.b + "/shot/frame", 0o444)
        os.chmod(c.b + "/shot", 0o755)
        time.sleep(5)

    wait = as_user(ARTIST, c.a + "/shot", artist)
    turns.meanwhile(publish)
    refusal, left = wait(), os.stat(c.b + "/shot/frame")
    if refusal is None or get(c.b + "/shot/frame") != b"final":
        return f"5 s after root took the file, its former owner changed its mode; it has owner {left.st_uid}, mode {stat.S_IMODE(left.st_mode):o} and the bytes {get(c.b + '/shot/frame')}"


@case(bug="S3")
def former_owner_changes_the_mode_by_path(c):
    put(c.a + "/frame", b"final")
    turns, rounds = Turns(), 5

    def artist():
        changed = 0
        for _ in range(rounds):
            turns.let_root_act()
            for _ in range(30):
                os.stat("frame")
                time.sleep(0.01)
            turns.let_root_act()
            changed += not error_of(os.chmod, "frame", 0o666)
        return changed

    wait = as_user(ARTIST, c.a, artist)
    for _ in range(rounds):
        turns.meanwhile(lambda: (os.chown(c.b + "/frame", ARTIST, ARTIST), time.sleep(4)))
        turns.meanwhile(lambda: os.chown(c.b + "/frame", 0, 0))
    if changed := wait():
        return f"after root's chown had returned on another mount, the former owner's chmod succeeded {changed} times of {rounds}"


@case(bug="S3")
def new_owner_cannot_change_the_mode(c):
    put(c.a + "/frame", b"draft")
    turns = Turns()

    def artist():
        kept = os.open("frame", os.O_RDONLY)
        turns.let_root_act()
        return error_of(os.fchmod, kept, 0o600)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(lambda: (os.chown(c.b + "/frame", ARTIST, ARTIST), time.sleep(3)))
    if refusal := wait():
        return f"3 s after another mount gave it the file, its owner's fchmod gave {refusal}"


def after_a_chown(c, make, old, new, attempts):
    """What the artist's attempts give through a descriptor, once another mount has changed the owner."""
    make(c.a + "/frame")
    os.chown(c.a + "/frame", *old)
    turns = Turns()

    def artist():
        kept, results = os.open("frame", os.O_RDONLY), {}
        for what, attempt in attempts.items():
            turns.let_root_act()
            os.fstat(kept)
            turns.let_root_act()
            results[what] = error_of(attempt, kept)
        return results

    wait = as_user(ARTIST, c.a, artist)
    for _ in attempts:
        turns.meanwhile(lambda: os.chown(c.b + "/frame", *old))
        turns.meanwhile(lambda: os.chown(c.b + "/frame", *new))
    return wait()


@case(bug="S3")
def former_owner_changes_other_things(c):
    attempts = {
        "chmod": lambda fd: os.fchmod(fd, 0o777),
        "chown": lambda fd: os.fchown(fd, ARTIST, -1),
        "chgrp": lambda fd: os.fchown(fd, -1, ARTIST),
        "utimes": lambda fd: os.utime(fd, (1, 1)),
        "touch": lambda fd: os.utime(fd),
        "setfacl": lambda fd: os.setxattr(fd, "system.posix_acl_access", ACL),
        "setfacl -b": lambda fd: os.removexattr(fd, "system.posix_acl_access"),
        "setfacl -d": lambda fd: os.setxattr(fd, "system.posix_acl_default", ACL),
    }
    results = after_a_chown(c, lambda path: shared_folder(path, 0o755), (ARTIST, 0), (0, 0), attempts)
    if allowed := [what for what, refusal in results.items() if not refusal]:
        return f"after another mount's chown, the former owner could still {allowed}"


@case(bug="S3")
def former_member_makes_a_setgid_program(c):
    after_a_chown(c, lambda path: shared_folder(path, 0o755), (ARTIST, ARTIST), (ARTIST, 0), {"chmod": lambda fd: os.fchmod(fd, 0o2755)})
    if os.stat(c.b + "/frame").st_mode & stat.S_ISGID:
        return "after another mount's chgrp, the owner set the setgid bit for a group that it is not in"


@case(bug="S3")
def chmod_races_with_a_chown(c):
    shared_folder(c.a + "/shot", 0o777)
    put(c.a + "/shot/tool", b"")
    end = time.time() + 10

    def artist():
        kept = os.open("tool", os.O_RDONLY)
        while time.time() < end:
            os.fstat(kept)
            error_of(os.fchmod, kept, 0o755)
            error_of(os.fchmod, kept, 0o4755)

    wait, tool = as_user(ARTIST, c.a + "/shot", artist), c.b + "/shot/tool"
    while time.time() < end:
        os.chown(tool, ARTIST, ARTIST)
        time.sleep(random.uniform(0, 0.005))
        os.chown(tool, 0, 0)
        time.sleep(0.005)
        if os.stat(tool).st_mode & stat.S_ISUID:
            return "a user's chmod, beside root's chown on another mount, left a program that is setuid root"
    wait()


@case(bug="S3")
def new_owner_at_once(c):
    results = after_a_chown(c, lambda path: put(path, b"draft"), (0, 0), (ARTIST, ARTIST), {"chmod": lambda fd: os.fchmod(fd, 0o644), "utimes": lambda fd: os.utime(fd, (1, 1))})
    if any(results.values()):
        return f"once another mount's chown had returned, the new owner got {results}"


@case(bug="S3")
def new_owner_of_an_open_directory(c):
    results = after_a_chown(c, lambda path: shared_folder(path, 0o755), (0, 0), (ARTIST, ARTIST), {"chmod": lambda fd: os.fchmod(fd, 0o755)})
    if any(results.values()):
        return f"once another mount's chown had returned, the directory's new owner got {results}"


def new_owner_by_path(c, make, give, path="frame"):
    """The artist has the name cached when another mount gives it what that leads to."""
    make(c.a + "/frame")
    turns = Turns()

    def artist():
        turns.let_root_act()
        for _ in range(30):
            os.stat(path)
            time.sleep(0.01)
        turns.let_root_act()
        return error_of(os.chmod, path, 0o700)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(lambda: time.sleep(4))
    turns.meanwhile(lambda: give(c.b + "/frame"))
    if refusal := wait():
        return f"once another mount's chown had returned, the new owner's chmod by path gave {refusal}"


def draft(path):
    put(path, b"draft")


def give(path):
    os.chown(path, ARTIST, ARTIST)


@case("--mount-options", "long_names", bug="S3")
def new_owner_by_a_cached_name(c):
    return new_owner_by_path(c, draft, give)


@case("--mount-options", "long_names", bug="S3")
def new_owner_of_a_directory_by_a_cached_name(c):
    return new_owner_by_path(c, os.mkdir, give)


@case("--mount-options", "long_names", bug="S3")
def new_owner_by_a_name_whose_attributes_were_revoked_before(c):
    return new_owner_by_path(c, draft, lambda path: (os.chmod(path, 0o640), give(path)))


@case("--mount-options", "long_names", bug="S3")
def new_owner_by_another_link(c):
    return new_owner_by_path(c, lambda path: (draft(path), os.link(path, c.a + "/link")), give, "link")


@case("--mount-options", "buffer_names", bug="S3")
def new_owner_of_a_file_that_was_created_in_a_buffer(c):
    """Its creator still has it open, and may still buffer its changes."""
    for n, how in enumerate(["fchmod", "chmod"] * 3):
        shared_folder(f"{c.a}/{n}", 0o755)
        for earlier in range(8):
            os.close(os.open(f"{c.a}/{n}/{earlier}", os.O_WRONLY | os.O_CREAT))
            time.sleep(0.01)
        fd, turns = os.open(f"{c.a}/{n}/frame", os.O_WRONLY | os.O_CREAT, 0o644), Turns()
        os.fsync(fd)

        def artist():
            frame = os.open("frame", os.O_RDONLY) if how == "fchmod" else "frame"
            os.stat(frame)
            turns.let_root_act()
            return error_of(os.chmod, frame, 0o600)

        result = as_user(ARTIST, f"{c.b}/{n}", artist)
        turns.meanwhile(lambda: os.fchown(fd, ARTIST, ARTIST))
        if error := result():
            return f"once another mount's chown had returned, the new owner's {how} got {error}"


@case(bug="S3")
def new_owner_of_a_directory_that_has_long_been_open(c):
    os.mkdir(c.a + "/shot")
    turns = Turns()

    def artist():
        kept = os.open("shot", os.O_RDONLY)
        turns.let_root_act()
        return error_of(os.fchmod, kept, 0o700)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(lambda: (time.sleep(6), give(c.b + "/shot")))
    if refusal := wait():
        return f"once another mount's chown had returned, the directory's new owner got {refusal}"


@case(bug="S3")
def new_owner_of_an_open_directory_whose_mode_was_changed_first(c):
    os.mkdir(c.a + "/shot")
    turns = Turns()

    def artist():
        kept = os.open("shot", os.O_RDONLY)
        turns.let_root_act()
        return error_of(os.fchmod, kept, 0o700)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(lambda: (os.chmod(c.b + "/shot", 0o750), give(c.b + "/shot")))
    if refusal := wait():
        return f"once another mount's chown had returned, the directory's new owner got {refusal}"


@case(bug="S3")
def new_owner_behind_a_slow_server(c, call=lambda: os.chmod("frame", 0o600)):
    """The kernel still has the inode, and its mount has the name but no attributes."""
    draft(c.a + "/frame")
    os.mkdir(c.a + "/shot")
    os.rename(c.a + "/frame", c.a + "/shot/frame")
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    os.stat(c.a + "/shot/frame")
    os.chmod(c.b + "/shot/frame", 0o640)
    give(c.b + "/shot/frame")
    os.chdir(c.a + "/shot")
    c.signal("server-0", signal.SIGSTOP)
    wait = as_user(ARTIST, ".", lambda: error_of(call))
    os.chdir("/")
    time.sleep(0.3)
    c.signal("server-0", signal.SIGCONT)
    if refusal := wait():
        return f"once another mount's chown had returned, the new owner's call by path gave {refusal}"


@case(bug="S3")
def new_owner_sets_times_by_an_old_call_behind_a_slow_server(c):
    def utime():
        if libc.syscall(132, b"frame", bytes(16)) != 0:
            raise OSError(ctypes.get_errno(), "utime")

    return new_owner_behind_a_slow_server(c, utime) if os.uname().machine == "x86_64" else None


@case(bug="W110")
def new_owner_in_a_sticky_directory_behind_a_slow_server(c):
    """As above, for the calls that Linux allows there only to a file's owner."""
    os.mkdir(c.a + "/shot")
    os.chmod(c.a + "/shot", 0o1777)
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    refused = []
    for name, call in dict(removed=os.unlink, renamed=lambda it: os.rename(it, "moved"), replaced=lambda it: put("new", b"") or os.rename("new", it)).items():
        draft(f"{c.a}/{name}")
        os.rename(f"{c.a}/{name}", f"{c.a}/shot/{name}")
        os.stat(f"{c.a}/shot/{name}")
        os.chmod(f"{c.b}/shot/{name}", 0o640)
        give(f"{c.b}/shot/{name}")
        os.chdir(c.a + "/shot")
        c.signal("server-0", signal.SIGSTOP)
        wait = as_user(ARTIST, ".", lambda: error_of(call, name))
        os.chdir("/")
        time.sleep(0.3)
        c.signal("server-0", signal.SIGCONT)
        refused += [name] * bool(wait())
    if refused:
        return f"once another mount's chown had returned, the new owner's file could not be {' or '.join(refused)}"


@case(bug="W110")
def new_owner_links_behind_a_slow_server(c):
    """With `fs.protected_hardlinks`, only its owner may link what is no regular file."""
    shared_folder(c.a + "/shot", 0o777)
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    os.mkfifo(c.a + "/frame"), os.rename(c.a + "/frame", c.a + "/shot/frame"), os.stat(c.a + "/shot/frame")
    os.chmod(c.b + "/shot/frame", 0o444), give(c.b + "/shot/frame"), os.chdir(c.a + "/shot")
    c.signal("server-0", signal.SIGSTOP)
    wait = as_user(ARTIST, ".", lambda: error_of(os.link, "frame", "second"))
    time.sleep(0.3)
    c.signal("server-0", signal.SIGCONT)
    if refusal := wait():
        return f"once another mount's chown had returned, the new owner's link gave {refusal}"


@case(bug="S3", fails="always")
def new_owner_of_what_is_only_pointed_at(c):
    draft(c.a + "/frame")
    turns = Turns()

    def artist():
        kept = os.open("frame", os.O_PATH)
        turns.let_root_act()
        return error_of(os.chmod, f"/proc/self/fd/{kept}", 0o600)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(lambda: (os.chmod(c.b + "/frame", 0o640), give(c.b + "/frame")))
    if refusal := wait():
        return f"once another mount's chown had returned, the new owner's chmod through O_PATH gave {refusal}"


@case(bug="S3", fails="always")
def new_owner_on_a_frozen_mount(c):
    """The call must wait for its mount, and Linux refuses it unasked."""
    draft(c.a + "/frame")
    turns = Turns()

    def artist():
        kept = os.open("frame", os.O_RDONLY)
        turns.let_root_act()
        return error_of(os.fchmod, kept, 0o600)

    wait = as_user(ARTIST, c.a, artist)
    turns.meanwhile(lambda: (c.signal("mount-0", signal.SIGSTOP), give(c.b + "/frame")))
    time.sleep(1)
    c.signal("mount-0", signal.SIGCONT)
    if refusal := wait():
        return f"once another mount's chown had returned, the new owner's fchmod on a frozen mount gave {refusal}"


@case(bug="S3")
def new_owner_of_a_directory_that_root_has_opened(c):
    """A supervisor hands it on. The attributes are revoked, and the mount must fetch them again by itself."""
    os.mkdir(c.a + "/shot")
    kept, turns = os.open(c.a + "/shot", os.O_RDONLY), Turns()
    wait = as_user(ARTIST, "/", lambda: (turns.let_root_act(), error_of(os.fchmod, kept, 0o700))[1])
    turns.meanwhile(lambda: (os.chmod(c.b + "/shot", 0o751), time.sleep(5), give(c.b + "/shot")))
    if refusal := wait():
        return f"once another mount's chown had returned, the directory's new owner got {refusal}"


@case("--mount-options", "long_names", bug="S3")
def new_owner_of_a_file_that_has_just_been_renamed(c):
    """The chown goes by a descriptor, so its mount has not looked the new name up."""
    kept = []
    make = lambda path: (draft(c.b + "/draft"), kept.append(os.open(c.b + "/draft", os.O_RDONLY)), os.rename(c.b + "/draft", c.b + "/frame"))
    return new_owner_by_path(c, make, lambda _: (os.fchmod(kept[-1], 0o640), os.fchown(kept[-1], ARTIST, ARTIST)))


@case("--mount-options", "long_names", bug="S3")
def former_owner_goes_where_a_chown_does_not_reach(c):
    """The kernel lets all of these through, since it still takes the artist for the owner."""
    acl = struct.pack("I" + "HHi" * 3, 2, 1, 7, -1, 4, 7, -1, 0x20, 7, -1)
    attempts = {"chmod": lambda it: os.chmod(it, 0o777), "chown": lambda it: os.chown(it, -1, ARTIST), "utime": lambda it: os.utime(it, (1, 1)),
                "touch": os.utime, "an ACL": lambda it: os.setxattr(it, "system.posix_acl_access", acl), "an attribute": lambda it: os.setxattr(it, "user.a", b"")}
    ways = {"O_PATH": "file", "O_PATH of a directory": "folder", "another link": "link", "the mount point": "."}
    draft(c.a + "/file"), os.link(c.a + "/file", c.a + "/link"), os.mkdir(c.a + "/folder")
    turns, rounds = Turns(), [(way, what) for way in ways for what in attempts]

    def artist():
        pointers, made = {it: os.open(it, os.O_PATH) for it in ways.values()}, []
        for way, what in rounds:
            path = "link" if way == "another link" else f"/proc/self/fd/{pointers[ways[way]]}"
            turns.let_root_act()
            assert all(os.stat(path).st_uid == ARTIST for _ in range(5))
            turns.let_root_act()
            made += [f"{what} by {way}"] * (error_of(attempts[what], path) is None)
        return made

    wait = as_user(ARTIST, c.a, artist)
    for way, _ in rounds:
        path = f"{c.b}/{ways[way].replace('link', 'file')}"
        turns.meanwhile(lambda: give(path))
        turns.meanwhile(lambda: (os.chmod(path, 0o755), os.chown(path, 0, 0)))
    if made := wait():
        return "the former owner got through with " + ", ".join(made)


@case(bug="S3")
def owners_and_the_privileged_are_not_refused(c):
    """Once a file has changed hands the mount judges for itself, and must allow all that the kernel would."""
    shared_folder(c.a + "/tmp", 0o1777)
    put(c.a + "/tmp/frame", b"draft")
    os.chown(c.b + "/tmp/frame", ARTIST, OTHER)

    def become(uid, groups, capabilities=0):
        os.chdir(c.a + "/tmp")
        libc.prctl(8, 1)  # PR_SET_KEEPCAPS
        os.setgroups(groups)
        os.setgid(uid)
        os.setuid(uid)
        assert libc.capset(struct.pack("Ii", 0x20080522, 0), struct.pack("6I", capabilities, capabilities, 0, 0, 0, 0)) == 0
        os.stat("frame")

    def owner():
        become(ARTIST, [OTHER, 77])
        os.chown("frame", -1, 77)
        os.chmod("frame", 0o2775)
        assert os.stat("frame").st_mode & stat.S_ISGID
        os.utime("frame", (1, 1))

    def member():
        become(OTHER, [77])
        os.utime("frame")

    def privileged():
        become(OTHER, [], 1 << 0 | 1 << 3)  # CAP_CHOWN and CAP_FOWNER
        os.chmod("frame", 0o644)
        os.chown("frame", 5003, 5003)
        os.rename("frame", "other")
        os.unlink("other")

    for user in (owner, member, privileged):
        if os.waitpid(child(user), 0)[1]:
            return f"the {user.__name__} was refused"
