"""Paths beside a file whose writer has fallen silent."""
import os, signal
from harness import background, case, child, error_of
from helpers.users import as_user

PROMISE = "D16"

# Whatever waits for the writer does so for longer than a case lasts.
LONG_WRITE_LEASE = ("--servers", "1", "--write-lease", "600s")
USER = 1234


def ends(call):
    outcome = []
    background(lambda: outcome.append(error_of(call))).join(45)
    assert outcome in ([], [None]), f"it gave {outcome}"
    return bool(outcome)


def freeze_a_writer_of(c, *names):
    """Each file has two writes in the buffer of mount A, unless this machine has taken a second to freeze that."""
    def write():
        files = [os.open(f"{c.a}/shot/{name}", os.O_WRONLY | os.O_CREAT) for name in names]
        for fd in files:
            os.fchmod(fd, 0o666), os.fchown(fd, USER, USER)
        for fd in files:
            os.write(fd, b"x"), os.write(fd, b"y")
        c.signal("mount-0", signal.SIGSTOP), os.write(tell, b"!"), signal.pause()

    os.mkdir(c.a + "/shot"), os.chmod(c.a + "/shot", 0o1777), os.stat(c.b + "/shot")
    heard, tell = os.pipe()
    # Any process that had those descriptors would wait for the frozen mount as it ended.
    child(write), os.close(tell)
    assert os.read(heard, 1)
    return c.b + "/shot/"


@case(*LONG_WRITE_LEASE, bug="H488")
def first_lookup_of_a_silent_writers_file_keeps_its_directory_locked(c):
    shot, found, sizes = freeze_a_writer_of(c, "log"), [], []
    if not ends(lambda: found.append(os.open(shot + "log", os.O_PATH))):
        return "a lookup waited for a frozen writer, with its directory locked"
    looks = [background(lambda it=it: sizes.append(os.stat(it).st_size)) for it in (found[0], shot + "log")]
    if not ends(lambda: (os.mkdir(shot + "take"), os.rename(shot + "take", c.b + "/take"))):
        return "a change waited behind the stat of a frozen writer's file"
    c.signal("mount-0", signal.SIGCONT)
    for look in looks:
        look.join()
    if sizes != [2, 2]:
        return f"after two writes of a byte had returned, stat gave the sizes {sizes}"


@case(*LONG_WRITE_LEASE, bug="H225")
def change_of_a_silent_writers_name_keeps_its_directory_locked(c):
    shot = freeze_a_writer_of(c, "linked", "shared", "moved", "replaced", "removed")
    by = lambda user, *call: lambda: as_user(user, shot, lambda: call[0](*call[1:]))()
    changes = {
        "link": lambda: os.link(shot + "linked", shot + "link"),
        "link by another user": by(USER + 1, os.link, "shared", "theirs"),
        "rename": by(USER, os.rename, "moved", "replaced"),
        "unlink": by(USER, os.unlink, "removed"),
    }
    for name, change in changes.items():
        if not ends(change):
            return f"a {name} waited for a frozen writer, with its directory locked"
    c.signal("mount-0", signal.SIGCONT)
    if (sizes := {it: os.stat(shot + it).st_size for it in os.listdir(shot)}) != dict.fromkeys(["linked", "link", "shared", "theirs", "replaced"], 2):
        return f"afterwards the directory had {sizes}"
