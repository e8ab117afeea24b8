"""A change of names or attributes that has returned stays, whatever fails afterwards."""
import fcntl, os, signal, time
from harness import background, case, error_of, get, put
from helpers.constants import SHORT_LEASE
from helpers.mounts import mount_that_can_be_cut_off
from helpers.outages import power_cut_after
from helpers.stores import up, within

PROMISE = "D8"


def claim(path):
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)


@case("--witnesses", "on", bug="L301")
def rotation_across_a_power_cut_destroys_a_synced_file(c):
    """`mv f f.1`, and then a new `f`, whose `O_TRUNC` waits through the outage."""
    for n in range(4):
        a, b = f"{c.a}/{n}", f"{c.b}/{n}"
        os.mkdir(a), put(a + "/f", b"a night of work"), time.sleep(3)
        power_cut_after(c, os.rename, a + "/f", a + "/f.1")
        program = background(put, a + "/f", b"new")
        assert up(c)
        program.join()
        if (left := {name: get(f"{b}/{name}") for name in os.listdir(b)}) != {"f": b"new", "f.1": b"a night of work"}:
            return f"a rotation has left {left}"


@case(bug="U2", promise="D32")
def name_is_won_twice_across_a_power_cut(c):
    os.mkdir(c.b + "/jobs")
    fcntl.flock(log := claim(c.a + "/log"), fcntl.LOCK_EX)
    for n in range(3):
        time.sleep(3), os.listdir(c.b + "/jobs")
        won = power_cut_after(c, claim, f"{c.a}/jobs/{n}")
        assert up(c)
        if (error := error_of(claim, f"{c.b}/jobs/{n}")) != "EEXIST":
            return f"a second O_EXCL of one name gave {error or 'no error'}"
        for fd in (won, log):
            if error := error_of(os.write, fd, b"x") or error_of(os.fsync, fd):
                return f"a mount that was never touched gave {error}"


@case(bug="L310")
def name_that_another_mount_has_seen_is_lost(c):
    for n in range(3):
        a, b = f"{c.a}/{n}", f"{c.b}/{n}"
        os.mkdir(b), put(b + "/draft", b"pixels")
        held = os.open(b, os.O_RDONLY)
        time.sleep(3)
        power_cut_after(c, lambda: (os.rename(a + "/draft", a + "/final"), os.stat(b + "/final")))
        assert up(c)
        if (left := (os.listdir(b), error_of(os.fsync, held))) != (["final"], None):
            return f"the names and the fsync of the directory are {left}"


@case(bug="U10", promise="D32")
def name_is_won_by_a_mount_that_is_cut_off(c):
    other, cut, mend = mount_that_can_be_cut_off(c)
    for make in (claim, os.mkdir):
        os.mkdir(jobs := f"{other}/{make.__name__}")
        names, is_over = [], False

        def keep_winning():
            while not is_over:
                make(f"{jobs}/{len(names)}"), names.append(str(len(names))), time.sleep(0.01)

        winner = background(keep_winning)
        while len(names) < 20:
            time.sleep(0.01)
        cut()
        is_over, answered = True, set(names)
        missing = answered - set(os.listdir(f"{c.b}/{make.__name__}"))
        mend(), winner.join()
        if missing:
            return f"a mount that is cut off has won {len(missing)} names that another does not find"


@case(*SHORT_LEASE, bug="L311")
def rename_of_a_new_file_is_lost_with_its_mount(c):
    """It copies as `rsync` does."""
    mount = c.pid("mount-0")
    os.mkdir(c.a + "/out")
    for n in range(20):
        os.write(fd := claim(draft := f"{c.a}/out/{n}.tmp"), b"pixels"), os.close(fd), os.utime(draft, (5, 5))
        fd = os.open(draft, os.O_RDONLY)
        time.sleep(0.01), os.rename(draft, f"{c.a}/out/{n}")
    os.kill(mount, signal.SIGSTOP)
    put(c.b + "/out/other", b"")
    os.kill(mount, signal.SIGCONT)
    if (left := (error_of(os.fsync, fd), within(30, get, c.b + "/out/19"))) != (None, b"pixels"):
        return f"the fsync of a renamed file, and a read of its new name, gave {left}"


@case(*SHORT_LEASE, bug="L308")
def times_of_a_new_directory_are_lost_with_its_mount(c):
    mount = c.pid("mount-0")
    os.mkdir(c.a + "/shot"), os.utime(c.a + "/shot", (1000, 1000))
    os.kill(mount, signal.SIGKILL)
    if (mtime := os.stat(c.b + "/shot").st_mtime) != 1000:
        return f"after utimensat to 1000 and the mount's death, the mtime is {mtime:.0f}"
