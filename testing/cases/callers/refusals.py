"""A mount serves only the callers that it can see, and does not start without what that takes."""
import fcntl, os, shutil, socket
from harness import BATON, case, error_of, get, libc, put, run
from helpers.constants import PAGE
from helpers.containers import PRIVILEGED, Container, start_mount

PROMISE = "D66"
ONE_SERVER = ("--servers", "1")
# A container's /dev has the devices that there were when it started.
BARE_DEV = "mkdir /run/baton/dev; mount -t tmpfs none /run/baton/dev; cp -a /dev/fuse /dev/loop-control /dev/null /run/baton/dev; mount --bind /dev/shm /mnt; mount --move /run/baton/dev /dev; mkdir /dev/shm; mount --move /mnt /dev/shm"


def refused(c, advice, *prefix, **how):
    _, said = start_mount(c, *prefix, **how)
    if said is None:
        return f"a mount started under {' '.join(prefix)}"
    if not all(it in said for it in advice):
        return f"a mount that could not start under {' '.join(prefix)} said {said!r}"
    if b"/mnt/other" in get("/proc/self/mounts"):
        return "a mount that refused to start was left behind"


@case(*ONE_SERVER, small="1G", bug="W36")
def ordinary_user_mounts(c):
    os.chmod(os.path.dirname(c.dir), 0o755)
    return refused(c, ["is user 65534", "mount as root"], "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", binary=shutil.copy(BATON, c.small))


@case(*ONE_SERVER, bug="L13")
def root_of_a_user_namespace_mounts(c):
    return refused(c, ["user namespace", "privileged container"], "unshare", "--map-root-user", "--mount")


@case(*ONE_SERVER, bug="L11", promise="D10")
def root_without_a_capability_mounts(c):
    for it in ("sys_admin", "sys_ptrace", "dac_read_search", "dac_override", "fowner"):
        if wrong := refused(c, [f"lacks CAP_{it.upper()}:"], "setpriv", f"--bounding-set=-{it}"):
            return wrong


@case(*ONE_SERVER, bug="L13")
def mount_starts_without_a_loop_device(c):
    return refused(c, ["loop device", "modprobe loop"], "unshare", "--mount", "sh", "-ec", 'mount --bind /dev/null /dev/loop-control; exec "$@"', "-")


@case(*ONE_SERVER, bug="L8", promise="D10")
def mount_starts_with_the_proc_of_another_pid_namespace(c):
    return refused(c, ["--mount-proc"], "unshare", "--pid", "--fork", "--kill-child")


@case(*ONE_SERVER, bug="L8", promise="D10")
def mount_starts_without_stacks(c):
    """It is the first process of its own pid namespace, and its entry in /proc is covered."""
    return refused(c, ["/proc/thread-self/stack", "CONFIG_STACKTRACE"], *PRIVILEGED, "sh", "-ec", 'mount -t tmpfs none /proc/1; echo "NSpid: 1" > /proc/1/status; exec "$@"', "-")


def ordinary_work(root):
    os.mkdir(root + "/shot"), put(root + "/shot/draft", b"0" * PAGE), os.rename(root + "/shot/draft", root + "/shot/frame")
    fcntl.flock(fd := os.open(root + "/shot/frame", os.O_RDWR), fcntl.LOCK_EX)
    os.pwritev(fd, [b"A"], 0, os.RWF_APPEND)
    return libc.syncfs(fd), get(root + "/shot/frame")


@case(*ONE_SERVER, bug="K38", promise="none")
def privileged_container_fails_its_own_callers(c):
    """It has no node for its loop device, and a /proc that hides other users' processes."""
    container = Container(c, "mount -t tmpfs none /run/baton; mount -o remount,hidepid=2 /proc; " + BARE_DEV)
    os.chmod(c.b, 0o777)
    root = os.open(container.path, os.O_PATH)
    outcome = container.inside(lambda: (os.fchdir(root), os.setuid(65534), ordinary_work("."))[2])
    if outcome != (0, b"0" * PAGE + b"A") or get(c.b + "/shot/frame") != outcome[1]:
        return "a user's work in a privileged container went wrong"


@case(*ONE_SERVER, bug="K38", promise="none")
def container_with_a_bind_mount_fails_its_callers(c):
    """It has namespaces of its own for pids, mounts and users, and only its bind mount is left."""
    os.mkdir(inner := c.dir + "/inner")
    script = f"mount --bind {c.a} {inner}; cd {inner}; mkdir shot; echo A >> shot/draft; mv shot/draft shot/frame; flock shot/frame sync -f shot/frame"
    if run("unshare", "--map-root-user", *PRIVILEGED[1:], "sh", "-ec", script) != 0 or get(c.b + "/shot/frame") != b"A\n":
        return "work through a bind mount in a container went wrong"


@case(*ONE_SERVER, bug="W40", promise="N80")
def unseen_caller_is_served(c):
    """Callers inside keep the kernel's caches warm, so that its calls get as far as they can."""
    os.makedirs(c.b + "/shot/empty"), put(c.b + "/shot/f", b"00"), put(c.b + "/shot/g", b"11")
    container = Container(c)
    at = container.path + "/shot/"
    calls = {
        "open": lambda: os.open(at + "f", os.O_RDONLY), "create": lambda: put(at + "new", b"A"), "listdir": lambda: os.listdir(at),
        "truncate": lambda: os.truncate(at + "f", 1), "chmod": lambda: os.chmod(at + "f", 0o600), "unlink": lambda: os.unlink(at + "f"),
        "rename": lambda: os.rename(at + "f", at + "g"), "link": lambda: os.link(at + "f", at + "new"), "mkdir": lambda: os.mkdir(at + "new"),
        "rmdir": lambda: os.rmdir(at + "empty"), "symlink": lambda: os.symlink("f", at + "new"), "statfs": lambda: os.statvfs(at),
        "setxattr": lambda: os.setxattr(at + "f", "user.a", b"A"), "getxattr": lambda: os.getxattr(at + "f", "user.a"),
    }
    for warm in (lambda: None, lambda: container.inside(lambda: [os.path.exists(at + it) for it in ("f", "g", "empty", "new")])):
        for name, call in calls.items():
            warm()
            if (error := error_of(call)) != "EACCES":
                return f"{name} from outside the mount's pid namespace gave {error}"
    if (sorted(os.listdir(c.b + "/shot")), get(c.b + "/shot/f"), os.listxattr(c.b + "/shot/f")) != (["empty", "f", "g"], b"00", []):
        return "a refused call was made"


@case(*ONE_SERVER, bug="W42", promise="N80")
def kernel_shows_an_unseen_caller_what_is_stale(c):
    container = Container(c)
    for size in range(1, 20):
        put(c.b + "/draft", b"x" * size)
        container.inside(lambda: [os.path.exists(container.path + it) for it in ("/draft", "/frame")])
        os.rename(c.b + "/draft", c.b + "/frame")
        for name, due in (("/draft", "ENOENT"), ("/frame", size)):
            seen = []
            if (got := error_of(lambda: seen.append(os.stat(container.path + name).st_size)) or seen[0]) not in (due, "EACCES"):
                return f"stat of {name} from outside gave {got}, and not {due}"


@case(*ONE_SERVER, bug="W9", promise="N80")
def refusal_takes_a_working_directory_its_path(c):
    """Linux drops a name whose revalidation fails. One that the mount has just made is revalidated at each use."""
    container, (is_ready, ready), (wait, go) = Container(c), os.pipe(), os.pipe()

    def work():
        os.chdir(container.path), os.mkdir("shot"), os.stat("."), os.chdir("shot")
        os.write(ready, b"x"), os.read(wait, 1)
        return os.readlink("/proc/self/cwd")

    path = container.start(work)
    os.read(is_ready, 1)
    assert error_of(os.listdir, container.path + "/shot") == "EACCES"
    os.write(go, b"x")
    if not (path := path()).endswith("/shot"):
        return f"after a call from outside, a working directory inside was {path}"


@case(*ONE_SERVER, bug="L10", promise="N80")
def unseen_caller_with_a_descriptor_writes_or_cannot_let_go(c):
    """It has been sent the descriptor, with a lock and an unsynced write, by a process inside that has ended."""
    put(c.b + "/f", b"0" * PAGE)
    container, (ours, theirs) = Container(c), socket.socketpair()

    def send():
        fcntl.flock(fd := os.open(container.path + "/f", os.O_RDWR), fcntl.LOCK_EX)
        os.pwrite(fd, b"A", 0), socket.send_fds(theirs, [b"x"], [fd])

    container.inside(send)
    fd = socket.recv_fds(ours, 1, 1)[1][0]
    calls = {"write": lambda: os.pwrite(fd, b"B", 1), "ftruncate": lambda: os.ftruncate(fd, 1), "fallocate": lambda: os.posix_fallocate(fd, 0, 2 * PAGE), "lockf": lambda: fcntl.lockf(fd, fcntl.LOCK_EX)}
    for name, call in calls.items():
        if (error := error_of(call)) != "EACCES":
            return f"{name} from outside the mount's pid namespace gave {error}"
    if error := error_of(os.fsync, fd) or libc.syncfs(fd) or error_of(os.close, fd):
        return f"a sync or a close from outside gave {error}"
    fcntl.flock(os.open(c.b + "/f", os.O_RDONLY), fcntl.LOCK_EX)
    if get(c.b + "/f") != b"A" + b"0" * (PAGE - 1):
        return "a write from inside was lost, or one from outside was made"
