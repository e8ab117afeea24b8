"""Restarts of a mount beside piles of mounts, and beside containers that have mounts of their own."""
import os, signal, subprocess, time
from harness import case, child, error_of, get, libc, put, run
from helpers.commands import beside
from helpers.locks import mount_again
from helpers.processes import wait_until
from mounts.nested_identity import await_inodes, damage_a_shard

PROMISE = "N109"
ONE_SERVER = ("--servers", "1")


def sh(script, *words):
    assert run("sh", "-ec", script, *words) == 0, script


def stop(c, how):
    c.signal("mount-0", how)
    assert wait_until(lambda: not c.is_running("mount-0"), 120)


def restart(c, how=signal.SIGUSR1):
    """The mount has a second before and after it to follow the tables of mounts."""
    time.sleep(1), stop(c, how)
    mount_again(c), time.sleep(1)


def seen(path):
    return error_of(get, path) or get(path)


def container(c, script, *words):
    """A slave namespace that has run the script, and lasts until its input ends. Returns its process, and its path of mount A."""
    sh("mount --make-rshared /")
    process = subprocess.Popen(["unshare", "--mount", "--propagation", "slave", "sh", "-ec", script + "; echo; exec cat", *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    return process, f"/proc/{process.pid}/root{c.a}"


@case(*ONE_SERVER, bug="L4642")
def restart_bares_the_own_mount_of_a_busy_container(c):
    """A lookup must meet the end of the connection, which takes a few restarts."""
    put((disk := beside(c, "disk")) + "/frame", b"local"), os.makedirs(c.a + "/shot/cache")
    _process, theirs = container(c, 'mount --bind "$0" "$1/shot/cache"', disk, c.a)

    def work():
        while True:
            error_of(os.mkdir, theirs + "/shot/cache"), error_of(put, theirs + "/shot/cache/x", b"x")

    child(work), child(work)
    for _ in range(30):
        restart(c)
        if (found := seen(theirs + "/shot/cache/frame")) not in (b"local", "ENOTCONN") or os.listdir(c.b + "/shot/cache"):
            return f"after a restart, a file of the container's own mount gives {found}, and the bare directory has {os.listdir(c.b + '/shot/cache')}"


@case(*ONE_SERVER, bug="L4643")
def restart_unmounts_what_a_container_has_in_our_place(c):
    _process, theirs = container(c, 'umount -i -l "$0"; mount -t tmpfs none "$0"; printf own >"$0/frame"', c.a)
    assert seen(theirs + "/frame") == b"own"
    restart(c)
    if (found := seen(theirs + "/frame")) != b"own":
        return f"after a restart, a file of a container's own tmpfs, which lay in no mount of ours, gives {found}"


@case(*ONE_SERVER, bug="W4644")
def restart_brings_a_hidden_mount_of_a_container_to_the_top(c):
    old, new = beside(c, "old"), beside(c, "new")
    os.makedirs(c.a + "/tools/lib"), os.mkdir(new + "/lib"), put(old + "/version", b"old"), put(new + "/lib/version", b"new")
    _process, theirs = container(c, 'mount --bind "$0" "$1/tools/lib"', old, c.a)
    sh('mount --bind "$0" "$1/tools"', new, c.a)
    assert seen(theirs + "/tools/lib/version") == b"new"
    restart(c)
    if (found := seen(theirs + "/tools/lib/version")) not in (b"new", "ENOTCONN"):
        return f"a file had b'new' before the restart, and gives {found} after it"


@case(*ONE_SERVER, bug="L4645")
def restart_drops_a_covered_mount(c):
    disk, cover = beside(c, "disk"), beside(c, "cover")
    put(disk + "/frame", b"local"), os.mkdir(c.a + "/cache")
    sh('mount --bind "$0" "$2"; mount --bind "$1" "$2"', disk, cover, c.a + "/cache")
    restart(c), sh('umount "$0"', c.a + "/cache")
    if (found := seen(c.a + "/cache/frame")) not in (b"local", "ENOTCONN"):
        return f"nobody has unmounted the lower mount, and its path gives {found}"


def note_of(c, ending):
    device = os.stat(c.a).st_dev
    return f"/run/baton/{os.major(device)}:{os.minor(device)}.{ending}"


def crashes_under_new_containers(c, wait):
    """Each round has a container of its own, since one whose mount has been detached fails every call from then on."""
    os.makedirs(c.a + "/shot/cache")

    def work(theirs):
        while True:
            error_of(os.mkdir, theirs + "/shot/cache")

    for round in range(12):
        put((disk := beside(c, f"disk-{round:02}")) + "/frame", b"local")
        process, theirs = container(c, 'mount --bind "$0" "$1/shot/cache"', disk, c.a)
        workers = [child(work, theirs), child(work, theirs)]
        wait(disk), c.signal("mount-0", signal.SIGKILL)
        assert wait_until(lambda: not c.is_running("mount-0"), 120)
        mount_again(c)
        if (found := seen(theirs + "/shot/cache/frame")) not in (b"local", "ENOTCONN"):
            return f"after a crash, a file of the container's own mount gives {found}"
        [(os.kill(it, signal.SIGKILL), os.waitpid(it, 0)) for it in workers], process.communicate()


@case(*ONE_SERVER, bug="L4642")
def crash_bares_the_own_mount_of_a_busy_container(c):
    """A release that keeps no note gets five seconds."""
    return crashes_under_new_containers(c, lambda disk: wait_until(lambda: disk.encode() in (not error_of(get, note := note_of(c, "foreign")) and get(note) or b""), 5))


@case(*ONE_SERVER, bug="L4651", fails="sometimes")
def crash_bares_a_mount_that_a_container_has_just_made(c):
    return crashes_under_new_containers(c, lambda _: time.sleep(0.05))


def id_of_copy(c, process):
    return next(int(it.split()[0]) for it in get(f"/proc/{process.pid}/mountinfo").splitlines() if it.split()[4] == c.a.encode())


def container_with_one_of(c, ids):
    """Linux gives out the lowest free id, so each clone that we keep moves those of the next container up. None if other programs have them."""
    clones, found = [], None
    for _ in range(200):
        process, theirs = container(c, "true")
        if (its := id_of_copy(c, process)) in ids:
            found = process, theirs
            break
        process.communicate()
        if its < max(ids):
            clones.append(libc.syscall(428, -100, c.dir.encode(), 1 | os.O_CLOEXEC))
        elif clones:
            os.close(clones.pop())
    [os.close(it) for it in clones]
    return found


@case(*ONE_SERVER, bug="H7820")
def restart_shuts_a_plain_container_that_began_during_the_outage(c):
    """Its copy has the id of one that had a mount in it, and has ended."""
    os.mkdir(c.a + "/cache"), put(c.a + "/frame", b"x")
    disk = beside(c, "disk")
    for _ in range(8):
        old = [container(c, 'mount --bind "$0" "$1/cache"', disk, c.a)[0] for _ in range(12)]
        ids = [id_of_copy(c, it) for it in old]
        stop(c, signal.SIGUSR1), [it.communicate() for it in old]
        new = container_with_one_of(c, ids)
        mount_again(c), time.sleep(1)
        if new:
            break
    assert new, "no id was used again"
    if (found := seen(new[1] + "/frame")) != b"x":
        return f"after a restart, a container with no mount of its own gives {found}"


@case(*ONE_SERVER, bug="H7823", fails="sometimes")
def crash_shuts_a_container_that_has_unmounted_its_own_mount(c):
    """The mount may look between the unmount and its crash."""
    os.mkdir(c.a + "/cache"), put(c.a + "/frame", b"x")
    process, theirs = container(c, 'mount --bind "$0" "$1/cache"', beside(c, "disk"), c.a)
    time.sleep(2.5), sh('nsenter -t "$0" -m umount "$1/cache"', str(process.pid), c.a)
    stop(c, signal.SIGKILL), mount_again(c), time.sleep(1)
    if (found := seen(theirs + "/frame")) != b"x":
        return f"a container had unmounted its own mount before a crash, and gives {found} after the restart"


@case(*ONE_SERVER, bug="L4643")
def restarts_pile_mounts_up_beneath_what_a_container_has_in_our_place(c):
    process, theirs = container(c, 'umount -i -l "$0"; mount --bind "$1" "$0"', c.a, c.b)
    for _ in range(3):
        restart(c)
        if os.stat(theirs).st_dev != os.stat(c.b).st_dev:
            return "after a restart, a container has lost the other mount of batonfs that it had in the place of ours"
    if (count := get(f"/proc/{process.pid}/mountinfo").count(f" {c.a} ".encode())) > 2:
        return f"{count} mounts have piled up in the container"


@case(*ONE_SERVER, bug="L4645")
def restart_drops_a_mount_that_a_later_one_above_it_hides(c):
    old, new = beside(c, "old"), beside(c, "new")
    os.makedirs(c.a + "/tools/lib"), os.mkdir(new + "/lib"), put(old + "/version", b"old"), put(new + "/lib/version", b"new")
    sh('mount --bind "$0" "$2/tools/lib"; mount --bind "$1" "$2/tools"', old, new, c.a)
    restart(c), restart(c, signal.SIGKILL)
    upper = seen(c.a + "/tools/lib/version")
    sh('umount "$0"', c.a + "/tools")
    if (found := (upper, seen(c.a + "/tools/lib/version"))) != (b"new", b"old"):
        return f"after two restarts, the upper mount and the lower one give {found}"


@case(*ONE_SERVER, bug="L4645")
def restart_puts_a_covered_mount_on_a_directory_that_another_machine_has_put_there(c):
    """The two come so close together that the inodes of the lower one are not noted."""
    os.makedirs(c.a + "/shot/cache"), os.makedirs(c.a + "/new/cache"), put(c.a + "/new/cache/frame", b"shared")
    for it in (beside(c, "disk"), beside(c, "cover")):
        assert libc.mount(it.encode(), (c.a + "/shot/cache").encode(), None, 4096, None) == 0
    await_inodes(c, c.a + "/shot/cache")
    os.rename(c.b + "/shot", c.b + "/old"), os.rename(c.b + "/new", c.b + "/shot"), restart(c, signal.SIGKILL)
    if (found := seen(c.a + "/shot/cache/frame")) != b"shared":
        return f"a directory on which nobody has mounted gives {found}"


@case("--servers", "2", bug="L4447")
def failed_lookup_detaches_the_own_mount_of_a_container(c):
    """Some kernels keep it whatever the error is, so that must be one for which all do."""
    os.makedirs(c.a + "/shot/cache"), put((disk := beside(c, "disk")) + "/frame", b"local")
    process = subprocess.Popen(["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" "$1/shot/cache"; echo; exec cat', disk, c.a], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    damage_a_shard(c, "/shot")
    assert wait_until(lambda: error_of(os.stat, c.a + "/shot/cache"), 60), "no call has failed"
    errors = {error_of(os.mkdir, c.a + "/shot") for _ in range(5)}
    if (found := (errors, f" {c.a}/shot/cache ".encode() in get(f"/proc/{process.pid}/mountinfo"))) != ({"ENOMEM"}, True):
        return f"the errors of a lookup on the way to a container's mount, and whether that is still there: {found}"
