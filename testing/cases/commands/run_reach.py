"""`baton run` answers for every mount that its task can reach below its directory."""
import mmap, os, shutil, signal, subprocess
from commands.run import SHORT_LEASE, begin, end
from harness import BATON, case, get, put, run
from helpers.commands import beside, must
from helpers.processes import wait_until
from helpers.stores import start, stop
from helpers.users import ARTIST

PROMISE = "N107"


def mount_late(c):
    """As an automounter does, below the folder of the cluster's mounts."""
    address = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    run("mkdir", path := c.dir + "/mnt/late")
    start(c, "late", "mount", address, path, "--name", "late")
    assert wait_until(lambda: os.path.exists(path + "/is-mounted"), 60)


def write_on_a_late_mount(c, name):
    """The task has written its frame, and has not yet ended."""
    task = begin(c.dir + "/mnt", f"echo; read go; exec 3>{c.dir}/mnt/late/{name}; echo first >&3; echo second >&3; echo; read go")
    mount_late(c)
    task.stdin.write(b"\n"), task.stdin.flush()
    assert task.stdout.readline()
    return task


@case(*SHORT_LEASE, bug="L3202")
def run_vouches_for_a_mount_that_came_during_the_task(c):
    def crash():
        stop(c, "late", how=signal.SIGKILL)

    def crash_and_restart():
        crash(), mount_late(c)

    def crash_and_unmount():
        crash(), run("umount", "-l", c.dir + "/mnt/late")

    def evict():
        c.signal("late", signal.SIGSTOP), c.baton("evict", "late"), c.signal("late", signal.SIGCONT)

    put(c.a + "/is-mounted", b"")
    for fault in (crash, crash_and_restart, crash_and_unmount, evict):
        task = write_on_a_late_mount(c, fault.__name__)
        fault()
        if (status := end(task)) != 75:
            return f"a task ends with {status}, though a mount that came below its directory has met {fault.__name__}"
        crash_and_unmount()


@case(*SHORT_LEASE, bug="L3202")
def run_ends_before_a_late_mount_has_stored_the_frame(c):
    put(c.a + "/is-mounted", b"")
    task = write_on_a_late_mount(c, "frame")
    # Nothing else has a store written back so soon.
    frame = mmap.mmap(os.open(c.dir + "/mnt/late/frame", os.O_RDWR), 0)
    frame[:5] = b"FIRST"
    status = end(task)
    c.signal("late", signal.SIGKILL)
    if (status, get(c.b + "/frame")) != (0, b"FIRST\nsecond\n"):
        return f"the task ends with {status}, and its frame is {get(c.b + '/frame')}"


@case(*SHORT_LEASE, bug="P3208")
def run_refuses_a_directory_for_what_is_bound_below_it(c):
    """The binds lie in a local directory, as in a container, so each has to answer for the mount."""
    must(c, "volume", "create", "/show")
    show, work, binary = c.a + "/show", beside(c, "work"), shutil.copy(BATON, beside(c, "bin"))
    os.chmod(os.path.dirname(c.dir), 0o755), os.mkdir(show + "/private", 0o700), put(show + "/config", b"x")
    os.mkdir(work + "/dir"), put(work + "/file", b""), os.makedirs(work + "/closed/dir"), os.chmod(work + "/closed", 0o700)
    must(c, "snapshot", "create", "show@monday")
    binds = {
        "a file": f"mount --bind {show}/config file",
        "a snapshot": f"mount --bind {show}/.snapshot/monday dir",
        "a directory that the user cannot read": f"mount --bind {show}/private dir",
        "one that the user cannot reach": f"mount --bind {show}/config file; mount --bind {show} closed/dir",
        "one that is covered": f"mount --bind {show}/config file; mount --bind {show} dir; mount -t tmpfs none dir",
    }
    for what, bind in binds.items():
        script = f"{bind}; exec setpriv --reuid {ARTIST} --regid {ARTIST} --clear-groups {binary} run . -- sh -c 'exit 7'"
        ran = subprocess.run(["unshare", "--mount", "sh", "-ec", script], cwd=work, capture_output=True, text=True, timeout=60)
        if ran.returncode != 7:
            return f"with {what} bound below its directory, it ends with {ran.returncode}: {ran.stderr.strip()}"


def status_beside_a_crash(c, script, *prefix):
    """The task writes on mount B, and B then dies. Without a mount of B's in sight, its directory is one of A."""
    task = begin(".", f"{script}; echo first >&3; echo second >&3; echo; read go", *prefix)
    stop(c, "mount-1", how=signal.SIGKILL)
    if (status := end(task)) != 75:
        return f"the task ends with {status}, though the mount that it has written on has died"


def within(folder, script="true"):
    return "unshare", "--mount", "sh", "-ec", f'cd {folder}; {script}; exec "$@"', "-"


@case(*SHORT_LEASE, bug="L4543")
def run_misses_a_mount_below_its_renamed_directory(c):
    os.makedirs(c.a + "/draft/out")
    return status_beside_a_crash(c, f"mv {c.a}/draft {c.a}/job; mount --bind {c.b} {c.a}/job/out; exec 3>out/frame", *within(c.a + "/draft"))


@case(*SHORT_LEASE, bug="L4546")
def run_misses_the_covered_mount_of_its_working_directory(c):
    covered = within(c.b, f"mount --bind {c.a} {c.b}")
    assert run(*covered, BATON, "run", ".", "--", "true") == 0
    return status_beside_a_crash(c, "exec 3>frame", *covered)


@case(*SHORT_LEASE, bug="L4542")
def run_misses_a_mount_in_its_tasks_own_namespace(c):
    os.mkdir(c.a + "/out")
    script = f"mount --bind {c.b} out; exec 3>out/frame; echo first >&3; echo second >&3; echo; read go"
    return status_beside_a_crash(c, f"exec unshare --mount sh -ec '{script}'", *within(c.a))


@case(*SHORT_LEASE, bug="L4544")
def run_misses_a_bind_that_lasts_only_a_moment(c):
    """It is stopped meanwhile, as when it gets no processor."""
    os.mkdir(c.a + "/out")
    return status_beside_a_crash(c, f"kill -STOP $PPID; mount --bind {c.b} out; exec 3>out/frame; umount -il out; kill -CONT $PPID", *within(c.a))


def as_an_artist(c):
    os.chmod(os.path.dirname(c.dir), 0o755), os.chmod(c.b, 0o777)
    return "setpriv", "--reuid", str(ARTIST), "--regid", str(ARTIST), "--clear-groups", shutil.copy(BATON, beside(c, "bin")), "run", c.a, "--"


@case(*SHORT_LEASE, bug="L4542")
def run_ends_before_a_mount_behind_a_link_has_stored_the_frame(c):
    put(c.b + "/frame", b"first"), os.chmod(c.b + "/frame", 0o666), os.symlink(c.b, c.a + "/out")
    # The mapping outlasts the task, and nothing else has a store written back so soon.
    frame = mmap.mmap(os.open(c.b + "/frame", os.O_RDWR), 0)
    task = subprocess.Popen([*as_an_artist(c), "sh", "-ec", f"exec 3>>{c.a}/out/frame; echo; read go"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert task.stdout.readline()
    frame[:] = b"FIRST"
    status = end(task)
    c.signal("mount-1", signal.SIGKILL)
    if (status, found := get(c.a + "/frame")) != (0, b"FIRST"):
        return f"the task ends with {status}, and its frame is {found}"


@case(*SHORT_LEASE, bug="L4542")
def run_answers_for_a_mount_that_its_task_has_only_read(c):
    put(c.b + "/texture", b"x")
    task = begin(c.a, f"cat {c.b}/texture >{c.a}/frame; echo; read go")
    stop(c, "mount-1", how=signal.SIGKILL)
    if status := end(task):
        return f"a task ends with {status} for the death of a mount on which it has written nothing"


@case(*SHORT_LEASE, bug="L4542", fails="always")
def run_misses_the_outside_mount_of_a_task_that_has_reset_its_limits(c):
    os.symlink(c.b, c.a + "/out")
    return status_beside_a_crash(c, "prlimit --pid $$ --locks=unlimited:; exec 3>out/frame", *within(c.a))
