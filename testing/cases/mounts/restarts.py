"""Mounts that are started again. No call may get past them to the directory on which they are mounted."""
import configparser, contextlib, itertools, json, os, random, signal, subprocess, threading, time
from harness import BATON, CLONE_NEWNS, background, case, child, error_of, get, libc, put, run
from helpers.processes import wait_until

PROMISE = "N109"
ONE_SERVER = ("--servers", "1")
FRAME = random.Random(1).randbytes(10_000)
UNIT = os.path.join(os.path.dirname(__file__), "../../../packaging/baton-mount@.service")


def address_of(c):
    return json.loads(get(c.dir + "/cluster.json"))["servers"][0]


def mounts_at(path, pid="self"):
    return sum(line.split()[4] == path for line in get(f"/proc/{pid}/mountinfo").decode().splitlines())


def works(path):
    return not error_of(os.statvfs, path) and not error_of(get, path + "/texture")


def stop(c, how=signal.SIGKILL):
    c.signal("mount-0", how)
    assert wait_until(lambda: not c.is_running("mount-0") and not works(c.a), 60)


def start(c, *prefix):
    with open(c.dir + "/log/mount-0.log", "a") as log:
        process = subprocess.Popen([*prefix, BATON, "mount", address_of(c), c.a], stdout=log, stderr=log)
    put(c.dir + "/run/mount-0.pid", b"%d" % process.pid)
    return process


def by_mount(c):
    process = start(c)
    assert wait_until(lambda: process.poll() is not None or works(c.a), 90) and process.poll() is None


def by_up(c):
    assert c.baton("up", c.dir, seconds=120) == 0 and works(c.a), "`baton up` has not brought the mount back"


class Tasks:
    """One probes for a texture. The other makes its folder, writes a frame, syncs it and renames it. Both may fail."""

    def __init__(self, c):
        self.c, self.done, self.missing, self.is_over = c, set(), 0, threading.Event()
        put(c.b + "/texture", FRAME), os.makedirs(c.b + "/shot", exist_ok=True)
        self.threads = [background(self.repeat, it) for it in (self.probe, self.render)]

    def repeat(self, step):
        for number in itertools.takewhile(lambda _: not self.is_over.wait(0.0005), itertools.count()):
            with contextlib.suppress(OSError):
                step(number)

    def probe(self, _):
        self.missing += error_of(os.stat, self.c.a + "/texture") == "ENOENT"

    def render(self, number):
        os.makedirs(shot := self.c.a + "/shot", exist_ok=True)
        put(f"{shot}/{number}.tmp", FRAME), os.rename(f"{shot}/{number}.tmp", f"{shot}/{number}")
        self.done.add(str(number))

    def symptom(self):
        self.is_over.set(), [it.join() for it in self.threads]
        if gone := self.done - set(os.listdir(self.c.b + "/shot")):
            return f"{len(gone)} of {len(self.done)} frames were synced and renamed with no error, and are on no mount"
        if self.missing:
            return f"{self.missing} looks for a synced file gave ENOENT"


def left_by_an_unmount(c):
    assert wait_until(lambda: libc.umount2(c.a.encode(), 0) == 0), "the mount stays busy"
    if left := mounts_at(c.a):
        return f"{left} mounts are left after an unmount"


def crashes(c, restart, most_mounts):
    tasks, counts = Tasks(c), []
    for _ in range(3):
        stop(c), restart(c), counts.append(mounts_at(c.a))
    return tasks.symptom() or max(counts) > most_mounts and f"dead mounts pile up: {counts}"


def crashes_and_an_unmount(c, restart, most_mounts):
    symptom = crashes(c, restart, most_mounts)
    # A loss would keep the mount from being unmounted until it has been reported.
    run("sync", "-f", c.a)
    return symptom or left_by_an_unmount(c)


@case(*ONE_SERVER, bug="L1006")
def restart_by_baton_up_uncovers_the_disk(c):
    return crashes_and_an_unmount(c, by_up, 1)


@case(*ONE_SERVER, bug="L1006", kernel="6.1")
def restart_on_an_old_kernel_uncovers_the_disk(c):
    """It cannot attach one mount beneath another."""
    return crashes_and_an_unmount(c, by_mount, 2)


@case(*ONE_SERVER, bug="L1006")
def restart_by_mount_8_uncovers_the_disk(c):
    os.mkdir(helpers := c.dir + "/sbin"), os.symlink(BATON, helpers + "/mount.baton")
    assert run("mount", "-t", "overlay", "none", "-o", f"lowerdir={helpers}:/sbin", "/sbin") == 0
    put(fstab := c.dir + "/fstab", f"{address_of(c)} {c.a}/ baton log={c.dir}/log/mount-0.log 0 0\n".encode())

    def restart(c):
        assert run("mount", "--fstab", fstab, "-a") == 0 and works(c.a), "`mount -a` has not brought the mount back"
        # Once `mount` has ended, the mount's process is our parent's child.
        siblings = get(f"/proc/{os.getppid()}/task/{os.getppid()}/children").split()
        put(c.dir + "/run/mount-0.pid", next(it for it in siblings if is_mount_process(int(it))))

    def is_mount_process(pid):
        with contextlib.suppress(OSError):
            return not get(f"/proc/{pid}/comm").startswith(b"fuse") and c.a.encode() in get(f"/proc/{pid}/cmdline")

    return crashes(c, restart, 1)


@case(*ONE_SERVER, bug="L1006")
def restart_of_the_unit_uncovers_the_disk(c):
    """As `systemctl restart` does it. What was not synced is saved too."""
    (unit := configparser.ConfigParser(strict=False, interpolation=None)).read(UNIT)
    assert not any(key.startswith("execstop") for key in unit["Service"]), "this case knows no steps of a stop"
    tasks, fd = Tasks(c), os.open(c.a + "/unsynced", os.O_WRONLY | os.O_CREAT)
    os.write(fd, FRAME)
    for _ in range(3):
        stop(c, signal.Signals[unit["Service"].get("RestartKillSignal", "SIGTERM")]), time.sleep(0.2), by_mount(c)
    return tasks.symptom() or get(c.b + "/unsynced") != FRAME and "a restart has lost a write"


@case(*ONE_SERVER, bug="L1006")
def mount_that_fails_to_start_uncovers_the_disk(c):
    """With each further descriptor that it may have, it fails at a later step."""
    tasks = Tasks(c)
    stop(c)
    for limit in range(8, 64):
        process = start(c, "prlimit", f"--nofile={limit}")
        assert wait_until(lambda: process.poll() is not None or works(c.a))
        if process.poll() is None:
            break
        if mounts_at(c.a) != 1:
            return f"a mount that failed with {limit} descriptors has left {mounts_at(c.a)} mounts"
    assert 8 < limit < 63, f"it started with {limit} descriptors"
    return tasks.symptom()


@case(*ONE_SERVER, bug="L1006")
def mount_that_is_killed_while_it_starts_uncovers_the_disk(c):
    """It is killed as it makes each of its calls that change mounts."""
    tasks, counts = Tasks(c), []
    stop(c)
    for call in ["fsmount", "mount", "open_tree", "move_mount", "umount2", "umount2", "umount2:when=2", "move_mount"]:
        process = start(c, "strace", "-Df", "-o", "/dev/null", "-e", f"trace={call.split(':')[0]}", "-e", f"inject={call}:signal=KILL")
        assert wait_until(lambda: process.poll() is not None or works(c.a)) and process.poll() == -signal.SIGKILL, f"it has made no {call}, or hangs"
        counts.append(mounts_at(c.a))
        if not 0 < counts[-1] <= 2:
            return f"it has left these numbers of mounts: {counts}"
    by_mount(c)
    return tasks.symptom() or mounts_at(c.a) != 1 and f"{mounts_at(c.a)} mounts are there in the end"


def restarts_beside_a_container(c, most_mounts):
    """The container has the directory above the mount, as with `--volume /farm:/farm:rslave`."""
    put(c.b + "/texture", FRAME)
    assert run("mount", "--make-rshared", "/") == 0
    ready, tell = os.pipe()

    def contain():
        assert libc.unshare(CLONE_NEWNS) == 0 and run("mount", "--make-rslave", "/") == 0
        os.write(tell, b"x"), signal.pause()

    pid = child(contain)
    os.read(ready, 1)
    inside, missing, is_over = f"/proc/{pid}/root{c.a}", [], threading.Event()

    def probe():
        while not is_over.wait(0.0005):
            missing.extend([1] * (error_of(os.stat, inside + "/texture") == "ENOENT"))

    background(probe)
    for _ in range(3):
        stop(c), by_mount(c)
        if not wait_until(lambda: works(inside), 10) or mounts_at(c.a, pid) > most_mounts:
            return f"the container has {mounts_at(c.a, pid)} mounts, and {'sees' if works(inside) else 'misses'} the new one"
    is_over.set(), time.sleep(0.1)
    if missing:
        return f"{len(missing)} looks for a synced file gave ENOENT in the container"
    return left_by_an_unmount(c) or mounts_at(c.a, pid) and "an unmount has left a mount in the container"


@case(*ONE_SERVER, bug="W1006")
def file_is_missing_in_a_container_during_a_restart(c):
    return restarts_beside_a_container(c, 1)


@case(*ONE_SERVER, bug="W1006", kernel="6.1")
def file_is_missing_in_a_container_on_an_old_kernel(c):
    return restarts_beside_a_container(c, 2)
