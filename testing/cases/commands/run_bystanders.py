"""What `baton run` and a mount say to each other holds nobody else up."""
import os, resource, socket, subprocess
from commands.run_reach import mount_late
from harness import BATON, case, child, error_of, get, libc, put, run
from helpers.processes import wait_until
from helpers.stores import start, within
from helpers.users import ARTIST

PROMISE = "N107"
RLIMIT_LOCKS = 10


def open_with_an_unread_mark(c, path, flags):
    """As a user whose own socket is full. Returns, once the call has begun, a function that waits for its errno."""
    def user():
        os.setgid(ARTIST), os.setuid(ARTIST), libc.prctl(1, 9)
        mark = 0x0BA7 << 48 | int.from_bytes(os.urandom(6), "big")
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as inbox:
            inbox.bind(name := f"\0baton-run-{mark:x}")
            while not error_of(inbox.sendto, b"x", name):
                pass
            resource.setrlimit(RLIMIT_LOCKS, (mark, -1))
            os.write(tell, b"x")
            outcome = error_of(os.open, path, flags)
            os.write(tell, str(outcome).encode())
        os._exit(0)

    os.chmod(os.path.dirname(c.dir), 0o755)
    hear, tell = os.pipe()
    pid = child(user)
    assert os.read(hear, 1)
    wait_until(lambda: b"request_wait_answer" in get(f"/proc/{pid}/stack"), 1)
    return lambda: within(20, lambda: os.read(hear, 99).decode())


def command_of(c, name):
    return get(f"/proc/{c.pid(name)}/cmdline").decode().split("\0")[1:-1]


@case("--servers", "1", bug="H7810")
def one_users_unread_mark_blocks_a_shared_directory(c):
    os.mkdir(shared := c.a + "/tmp"), os.chmod(shared, 0o1777)
    outcome = open_with_an_unread_mark(c, shared + "/hers", os.O_WRONLY | os.O_CREAT)
    jobs = [subprocess.Popen(["sh", "-c", it], stdout=subprocess.DEVNULL) for it in (f"echo >{shared}/roots", f"ls {shared}")]
    if not wait_until(lambda: all(it.poll() == 0 for it in jobs), 13):
        return "another user can neither create in the directory nor list it"
    if (found := (outcome(), os.listdir(shared))) != ("EIO", ["roots"]):
        return f"a call of which `baton run` has not heard gives {found[0]}, and leaves {found[1]}"


@case("--servers", "1", bug="H7810")
def an_unread_mark_blocks_a_replacement(c):
    put(c.a + "/hers", b""), os.chmod(c.a + "/hers", 0o666)
    open_with_an_unread_mark(c, c.a + "/hers", os.O_WRONLY)
    start(c, "heir", *command_of(c, "mount-0"), "--replace")
    if not wait_until(lambda: not c.is_running("mount-0"), 40):
        return "the mount has not been replaced in 40 s"


@case("--servers", "1", bug="P7811", fails="always")
def run_keeps_a_task_from_unmounting_an_outside_mount(c):
    put(c.a + "/is-mounted", b""), mount_late(c)
    late = c.dir + "/mnt/late"
    is_held = f"ls -l /proc/$PPID/fd | grep -q {late}"
    script = f"echo x >{late}/frame; for _ in $(seq 50); do {is_held} && break; sleep 0.1; done; umount {late}"
    if status := run(BATON, "run", c.a, "--", "sh", "-ec", script):
        return f"a task that writes on another mount, and then unmounts that, ends with {status}"
