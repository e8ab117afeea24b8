"""Linux starts the timeout of an answer only when the thread that asked runs again."""
import os, select, signal, time
from harness import case, child, put, spin
from helpers.processes import is_stopped, state_of, wait_until, wait_until_held_up

PROMISE = "D4"


def run_in_real_time(pid, core, priority):
    os.sched_setaffinity(pid, [core])
    os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(priority))


def old_mode_behind_a_late_thread(c, make, is_known):
    """A thread is answered, and gets no processor until its mount is frozen and another has changed the mode. Then it looks again."""
    make(c.b + "/it"), os.chmod(c.b + "/it", 0o750)
    fd = os.open(c.a + "/it", os.O_PATH) if is_known else None
    # The kernel's attributes run out. A lookup must get as far as the server, which holds it up.
    time.sleep(2.5 * is_known), os.stat(c.a)
    holder = "mount-0" if is_known else "server-0"
    core, (hear, say) = max(os.sched_getaffinity(0)), os.pipe()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core})
    for name in ("server-0", "mount-0", "mount-1"):
        for thread in os.listdir(f"/proc/{c.pid(name)}/task"):
            os.sched_setaffinity(int(thread), os.sched_getaffinity(0))

    def look_twice():
        it = (os.fstat(fd), fd)[1] if is_known else os.open(c.a + "/it", os.O_PATH)
        os.write(say, b"%o" % (os.fstat(it).st_mode & 0o777))

    c.signal(holder, signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid(holder)))
    late = child(look_twice)
    wait_until_held_up(late, lambda stack: "request" in stack and ("getattr" if is_known else "fuse_lookup") in stack)
    # No ordinary priority would do, since Linux gives each of those a share.
    hog = child(lambda: (signal.alarm(20), spin()))
    run_in_real_time(hog, core, 2), run_in_real_time(late, core, 1)
    c.signal(holder, signal.SIGCONT)
    assert wait_until(lambda: state_of(late) == "R", 10), "it was not answered"
    c.signal("mount-0", signal.SIGSTOP)
    os.chmod(c.b + "/it", 0o700)
    assert state_of(late) == "R" and not select.select([hear], [], [], 0)[0], "it was not late"
    os.kill(hog, signal.SIGKILL), time.sleep(0.5), c.signal("mount-0", signal.SIGCONT)
    if (mode := os.read(hear, 10).decode()) != "700":
        return f"after another mount's chmod to 700 had returned, stat on a frozen mount showed {mode}"


@case("--servers", "1", bug="K24", busy=True)
def late_stat_keeps_a_files_old_attributes(c):
    return old_mode_behind_a_late_thread(c, lambda path: put(path, b"x"), True)


@case("--servers", "1", bug="K24", busy=True)
def late_stat_keeps_a_directorys_old_attributes(c):
    return old_mode_behind_a_late_thread(c, os.mkdir, True)


@case("--servers", "1", bug="K24", busy=True)
def late_lookup_keeps_a_files_old_attributes(c):
    return old_mode_behind_a_late_thread(c, lambda path: put(path, b"x"), False)


@case("--servers", "1", bug="K24", busy=True)
def late_lookup_keeps_a_directorys_old_attributes(c):
    return old_mode_behind_a_late_thread(c, os.mkdir, False)
