"""Restarts of a mount beside piles of mounts, and beside containers that have mounts of their own."""
import os, signal, subprocess, time
from harness import case, child, error_of, get, put, run
from helpers.commands import beside
from helpers.locks import mount_again
from helpers.processes import wait_until

PROMISE = "N109"
ONE_SERVER = ("--servers", "1")


def sh(script, *words):
    assert run("sh", "-ec", script, *words) == 0, script


def restart(c):
    """It is an orderly one, and the mount has a second before and after it to follow the tables of mounts."""
    time.sleep(1), c.signal("mount-0", signal.SIGUSR1)
    assert wait_until(lambda: not c.is_running("mount-0"), 120)
    mount_again(c), time.sleep(1)


def seen(path):
    return error_of(get, path) or get(path)


def container(c, script, *words):
    """A slave namespace that has run the script, and lasts until its input ends. Returns its process, and its path of mount A."""
    sh("mount --make-rshared /")
    process = subprocess.Popen(["unshare", "--mount", "--propagation", "slave", "sh", "-ec", script + "; echo; exec cat", *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    return process, f"/proc/{process.pid}/root{c.a}"


@case(*ONE_SERVER, bug="L4642", fails="always")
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


@case(*ONE_SERVER, bug="L4643", fails="always")
def restart_unmounts_what_a_container_has_in_our_place(c):
    _process, theirs = container(c, 'umount -i -l "$0"; mount -t tmpfs none "$0"; printf own >"$0/frame"', c.a)
    assert seen(theirs + "/frame") == b"own"
    restart(c)
    if (found := seen(theirs + "/frame")) != b"own":
        return f"after a restart, a file of a container's own tmpfs, which lay in no mount of ours, gives {found}"


@case(*ONE_SERVER, bug="W4644", fails="always")
def restart_brings_a_hidden_mount_of_a_container_to_the_top(c):
    old, new = beside(c, "old"), beside(c, "new")
    os.makedirs(c.a + "/tools/lib"), os.mkdir(new + "/lib"), put(old + "/version", b"old"), put(new + "/lib/version", b"new")
    _process, theirs = container(c, 'mount --bind "$0" "$1/tools/lib"', old, c.a)
    sh('mount --bind "$0" "$1/tools"', new, c.a)
    assert seen(theirs + "/tools/lib/version") == b"new"
    restart(c)
    if (found := seen(theirs + "/tools/lib/version")) not in (b"new", "ENOTCONN"):
        return f"a file had b'new' before the restart, and gives {found} after it"


@case(*ONE_SERVER, bug="L4645", fails="always")
def restart_drops_a_covered_mount(c):
    disk, cover = beside(c, "disk"), beside(c, "cover")
    put(disk + "/frame", b"local"), os.mkdir(c.a + "/cache")
    sh('mount --bind "$0" "$2"; mount --bind "$1" "$2"', disk, cover, c.a + "/cache")
    restart(c), sh('umount "$0"', c.a + "/cache")
    if (found := seen(c.a + "/cache/frame")) not in (b"local", "ENOTCONN"):
        return f"nobody has unmounted the lower mount, and its path gives {found}"
