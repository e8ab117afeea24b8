"""A directory's times and link count, as other mounts show them."""
import glob, os, select, signal, subprocess, threading, time
from harness import background, case, child, error_of, get, put, run
from helpers.constants import IN_MEMORY
from helpers.processes import compiled, wait_until
from helpers.shards import directory
from helpers.stores import refuse_log, within

PROMISE = "D43"


def times(path):
    return (it := os.stat(path)).st_mtime_ns, it.st_ctime_ns, it.st_nlink


@case(bug="U14")
def busy_directory_shows_old_times(c):
    os.mkdir(c.a + "/out")
    for n in range(40):
        ours, theirs = (c.a, c.b) if n % 2 else (c.b, c.a)
        before = times(theirs + "/out")
        os.mkdir(f"{ours}/out/{n}")
        if (after := times(theirs + "/out"))[0] <= before[0] or after[2] != 3 + n:
            return f"after {n + 1} calls of mkdir had returned, another mount showed {after}, and {before} before the last"


@case(bug="U14")
def paused_mount_shows_a_directorys_old_times(c):
    os.mkdir(c.a + "/out"), time.sleep(3)
    before, after = times(held := os.open(c.b + "/out", os.O_RDONLY)), []
    c.signal("mount-1", signal.SIGSTOP)
    os.mkdir(c.a + "/out/take")
    looking = background(lambda: after.append(times(held)))
    time.sleep(0.2), c.signal("mount-1", signal.SIGCONT), looking.join()
    if after == [before]:
        return "after a mkdir had returned, a paused mount showed the directory's old times"


@case(*IN_MEMORY, "--servers", "2", small="256M", bug="U14", twin=True)
def directory_shows_old_times_behind_a_rename_that_the_store_has_stopped(c):
    """Directories are renamed into /out, whose log is then refused. That stops some rounds' last rename halfway."""
    directory(c, "in", 0), directory(c, "out", 1), put(c.a + "/out/frame", b"x")
    made, stop = [], threading.Event()

    def rename():
        while not stop.is_set():
            made.append(os.mkdir(f"{c.a}/in/{len(made)}"))
            error_of(os.rename, f"{c.a}/in/{len(made) - 1}", f"{c.a}/out/{len(made) - 1}")

    for _ in range(6):
        stop.clear()
        renamer = background(rename)
        time.sleep(0.3)
        mend = refuse_log(c, 1)
        stop.set(), renamer.join(3)
        left, shown = within(20, os.listdir, c.b + "/in"), within(20, os.stat, c.b + "/out")
        if not isinstance(left, str) and not isinstance(shown, str) and shown.st_nlink < 2 + len(made) - len(left):
            return f"{len(made) - len(left)} directories had left for another, which showed {shown.st_nlink} links"
        assert shown != "a hang" and within(20, get, c.b + "/out/frame") == b"x", "no path leads through the directory"
        mend()
        assert wait_until(lambda: not error_of(put, c.b + "/out/frame", b"x"))
        renamer.join()


@case(bug="W304")
def finished_tree_changes_under_tar(c):
    """Both mounts copy into one directory, one of them with times and modes."""
    for half in "ab":
        os.makedirs(f"{c.dir}/{half}/{half}.sub")
        for n in range(20):
            put(f"{c.dir}/{half}/{half}{n}", os.urandom(n * 5000))
    for n, reader in enumerate((c.a, c.b)):
        os.mkdir(f"{c.a}/{n}")
        assert run("cp", "-r", c.dir + "/b/.", f"{c.b}/{n}") == 0 and run("cp", "-a", c.dir + "/a", f"{c.a}/{n}/a") == 0
        times(f"{c.b}/{n}"), os.mkdir(f"{c.a}/{n}/last")
        paths = [top := f"{reader}/{n}", *glob.glob(top + "/a/*")]
        before = list(map(times, paths))
        tar = subprocess.Popen(["tar", "-C", top, "-cf", "-", "."], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        time.sleep(2.5)
        complaint = tar.communicate()[1]
        if (moved := [path for path, old in zip(paths, before) if times(path) != old]) or tar.returncode:
            return f"the times of {moved} moved after their writers had ended, and tar said {complaint}"


def times_that_go_back(c, watched, change):
    """Several processes keep looking at the inode, on the mount that changes it."""
    fd, (complaints, complain) = os.open(watched, os.O_PATH), os.pipe()

    def watch():
        last = 0
        while (ctime := os.fstat(fd).st_ctime_ns) >= last:
            last = ctime
        os.write(complain, f"the ctime went back by {last - ctime} ns\n".encode())

    for _ in range(4):
        child(watch)
    end = time.time() + 10
    while time.time() < end:
        for step in change:
            before = os.fstat(fd).st_ctime_ns
            step()
            if os.fstat(fd).st_ctime_ns <= before:
                return "after a change had returned, its own mount showed the old ctime"
        if select.select([complaints], [], [], 0)[0]:
            return os.read(complaints, 4096).decode().splitlines()[0]


@case(bug="W483", promise="D4", busy=True)
def own_links_and_renames_set_a_files_ctime_back(c):
    first, second, third = (f"{c.a}/{name}" for name in "fgh")
    put(first, b"x")
    return times_that_go_back(c, first, [lambda: os.link(first, second), lambda: os.rename(second, third), lambda: os.unlink(third)])


@case(bug="W483", busy=True)
def own_changes_leave_a_directorys_old_times(c):
    os.mkdir(out := c.a + "/out")
    return times_that_go_back(c, out, [lambda: os.mkdir(out + "/take"), lambda: os.rmdir(out + "/take")])


WATCHES_STALE_ATTRIBUTES = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/openat2.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
_Atomic int watched = -1, looks;

/* Such a walk makes the test that `stat` makes, but fails where that would wait for the mount. */
int is_trusted(int dir) {
    struct open_how how = {.flags = O_PATH, .resolve = RESOLVE_CACHED};
    int found = syscall(SYS_openat2, dir, ".", &how, sizeof how);
    return found >= 0 && !close(found);
}

void *watch(void *nothing) {
    for (int dir;; looks++)
        if ((dir = watched) >= 0 && is_trusted(dir)) exit(1);
}

/* Takes the watched mount, the mount that changes, the number of turns, and the process to pause or 0. */
int main(int count, char **words) {
    int other = open(words[2], O_PATH), paused = atoi(words[4]);
    char path[4096];
    struct stat shown;
    pthread_t watcher;
    pthread_create(&watcher, 0, watch, 0);
    for (int turn = 0; turn < atoi(words[3]); turn++) {
        sprintf(path, "%s/XXXXXX", words[1]);
        int dir = open(mkdtemp(path), O_PATH);
        while (!is_trusted(dir))
            if (fstat(dir, &shown)) exit(2);
        if (paused) kill(paused, SIGSTOP), usleep(250000), kill(paused, SIGCONT), usleep(20000);
        if (strcmp(words[1], words[2]) ? fchmodat(other, strrchr(path, '/') + 1, 0750, 0) : mkdirat(dir, "take", 0755)) exit(2);
        watched = dir;
        for (int before = looks; looks < before + 2;) usleep(50);
        /* These are too few requests to earn a new timeout. */
        if (fstat(dir, &shown) || utimensat(dir, "", 0, AT_EMPTY_PATH)) exit(2);
        watched = -1;
    }
}
"""


@case("--servers", "1", bug="W483", promise="D5", busy=True)
def stale_attributes_of_a_directory_are_trusted_for_an_instant(c):
    """A `stat` meets that instant once in ten thousand times, since it can look only once for each request.
    A mount that has been paused cannot end the timeout before the change, and must wait it out."""
    program = compiled(c, WATCHES_STALE_ATTRIBUTES)
    for changer, turns, paused in [(c.a, 100, 0), (c.b, 100, 0), (c.b, 1, c.pid("mount-0"))]:
        status = run(program, c.a, changer, str(turns), str(paused), seconds=600)
        assert status in (0, 1)
        if status:
            return f"after a change through {changer}, the kernel took a directory's old attributes for valid"


@case(bug="W608", promise="D5")
def touch_that_waited_through_a_takeover_takes_mtime_back(c):
    put(c.a + "/f", b"x")
    os.utime(fd := os.open(c.b + "/f", os.O_RDONLY))
    c.signal("server-0", signal.SIGSTOP)
    toucher = background(os.utime, fd)
    time.sleep(0.2)
    c.signal("mount-1", signal.SIGSTOP)
    put(c.a + "/f", b"new")
    shown = os.stat(c.a + "/f").st_mtime_ns
    c.signal("mount-1", signal.SIGCONT)
    toucher.join()
    if (later := os.stat(c.a + "/f").st_mtime_ns) < shown:
        return f"the mtime of a synced write went back by {(shown - later) / 1e9:.2f} s"


@case(bug="W608", promise="D5")
def touch_leaves_an_mtime_in_the_future(c):
    put(c.a + "/f", b"x"), os.utime(c.a + "/f", (0, time.time() + 3600))
    before = time.time_ns()
    os.utime(c.b + "/f")
    if not before <= (shown := os.stat(c.a + "/f")).st_mtime_ns <= time.time_ns() or shown.st_atime_ns < before:
        return f"a touch at {before} left {shown}"
