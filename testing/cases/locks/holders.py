"""Who holds a lock, and until when."""
import contextlib, fcntl, os, signal, subprocess, time
from harness import case, child, error_of, get, put, timed
from helpers.constants import IN_MEMORY
from helpers.locks import lock_files
from helpers.processes import compiled, ends, has_ended

PROMISE = "D37"


@case(bug="W12")
def lock_survives_a_close(c):
    put(c.b + "/f", b"")
    early = os.open(c.a + "/f", os.O_RDONLY)
    fcntl.lockf(os.open(c.a + "/f", os.O_RDWR), fcntl.LOCK_EX)
    os.close(early)
    time.sleep(5)
    if error_of(fcntl.lockf, os.open(c.b + "/f", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB):
        return "5 s after its process closed the file, its fcntl lock still keeps others out"


SHARED_DESCRIPTORS = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>
static char stack[65536];
static int lock(void *fd) { struct flock it = {.l_type = F_RDLCK}; return fcntl(*(int *)fd, F_SETLK, &it) != 0; }
int main(int count, char **words) {
    int fd = open(words[1], O_RDONLY), status;
    waitpid(clone(lock, stack + sizeof stack, CLONE_FILES | SIGCHLD, &fd), &status, 0);
    write(1, status ? "n" : "y", 1);
    read(0, stack, 1);
}"""


@case(bug="W12")
def lock_of_shared_descriptors_has_two_holders(c):
    put(c.b + "/f", b"")
    holder = subprocess.Popen([compiled(c, SHARED_DESCRIPTORS), c.a + "/f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.read(1) == b"y"
    time.sleep(1)
    if not error_of(fcntl.lockf, os.open(c.b + "/f", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB):
        return "another mount got an exclusive lock while a shared one was held"


@case(bug="W12", promise="N95")
def flock_outlives_its_close(c):
    put(c.a + "/lock", b"")
    refused, theirs = 0, os.open(c.b + "/lock", os.O_RDONLY)
    for _ in range(1000):
        fcntl.flock(ours := os.open(c.a + "/lock", os.O_RDONLY), fcntl.LOCK_EX)
        os.close(ours)
        refused += bool(error_of(fcntl.flock, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB))
        fcntl.flock(theirs, fcntl.LOCK_UN)
    if refused:
        return f"{refused} of 1000 times, flock was refused after the holder's last close had returned"


@case("--servers", "1", *IN_MEMORY, small="1G", bug="P304", promise="none")
def too_many_record_locks_give_efbig(c):
    fd = os.open(c.a + "/table", os.O_RDWR | os.O_CREAT)
    for record in range(4096):
        fcntl.lockf(fd, fcntl.LOCK_EX, 3, 4 * record)
    if (errors := [error_of(fcntl.lockf, fd, how, 1, at) for how, at in [(fcntl.LOCK_EX, 20_000), (fcntl.LOCK_UN, 1)]]) != ["ENOLCK"] * 2:
        return f"with 4,096 locks on a file, one more and an unlock that would split one gave {errors}"
    fcntl.lockf(fd, fcntl.LOCK_UN, 3, 0), fcntl.lockf(fd, fcntl.LOCK_EX, 1, 20_000)


@case(bug="K36", fails="always")
def lock_on_a_directory_has_two_holders(c):
    os.mkdir(c.a + "/shot")
    if not any(error_of(fcntl.flock, os.open(it + "/shot", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) for it in (c.a, c.b)):
        return "two mounts have an exclusive flock on one directory"


@case("--servers", "1", "--store", "{small}/store", small="1G", bug="H47", promise="none")
def mount_with_many_locked_files_does_not_stop(c):
    lock_files(c, 15, 1000)
    pid = c.pid("mount-0")
    spent = lambda: sum(map(int, get(f"/proc/{pid}/stat").split()[13:15]))
    before = most = spent()
    c.signal("mount-0", signal.SIGTERM)
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        while not has_ended(pid) and (most := spent()) < 2 * before:
            time.sleep(0.05)
    if most >= 2 * before:
        return "a mount took more processor time to stop than to create and lock its 15,000 files"


@case(*IN_MEMORY, small="1G", bug="H21", promise="D38")
def two_flocks_become_exclusive(c):
    def upgrade(mount):
        fcntl.flock(fd := os.open(mount + "/lock", os.O_RDWR), fcntl.LOCK_SH)
        time.sleep(2)
        fcntl.flock(fd, fcntl.LOCK_EX)

    put(c.a + "/lock", b"")
    if not all(ends(pid, 20) for pid in [child(upgrade, c.a), child(upgrade, c.a)]):
        return "two processes that turn a shared flock into an exclusive one wait for each other for ever"


@case("--mounts", "3", bug="H26", promise="D70")
def waiter_that_has_fallen_silent_gets_a_whole_lease(c):
    """The third mount's write meets one silent writer after another, and both fell silent before it began."""
    def write(mount):
        os.write(os.open(f"{c.dir}/mnt/{mount}/log", os.O_WRONLY), b"y")

    put(c.a + "/log", b"x")
    os.waitpid(child(lambda: (write(0), c.signal("mount-0", signal.SIGKILL))), 0)
    child(write, 1)
    time.sleep(5)
    c.signal("mount-1", signal.SIGSTOP)
    if (took := timed(write, 2)) > 28:
        return f"a mount that froze while it waited for a dead writer held up a third for {took:.0f} s, and the lease is 20 s"
