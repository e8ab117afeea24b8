"""Processes that run short of threads, descriptors or room for their logs."""
import glob, mmap, os, random, shutil, signal, struct, threading, time
from harness import case, child, libc, put, run
from helpers.lab import append_and_sync, ask, create, outcome, restart_with
from helpers.locks import another_mount
from helpers.processes import wait_until

PROMISE = "N62"


def while_files_pile_up(c, use, count=100_000, seconds=155):
    """Has `use` applied to more and more open files. Returns what befell a program beside them that syncs a file of its own."""
    def pile_up(number):
        os.mkdir(f"{c.a}/{number}")
        for name in range(1000):
            use(os.open(f"{c.a}/{number}/{name}", os.O_RDWR | os.O_CREAT))
        time.sleep(3600)

    for number in range(count // 1000):
        child(pile_up, number)
    fd, end = os.open(c.a + "/own", os.O_WRONLY | os.O_CREAT), time.time() + seconds
    while time.time() < end:
        if wrong := outcome(append_and_sync, fd, seconds=15):
            holds = sum(it["gauges"]["holds"] for server in ask(c.dir, "status")["servers"] for it in server["shards"])
            return f"{wrong}, at {holds} holds"
        time.sleep(0.2)


def log_to_the_small_disk(c):
    assert c.baton("down", c.dir) == 0
    shutil.rmtree(c.dir + "/log")
    os.symlink(c.small, c.dir + "/log")
    assert c.baton("up", c.dir) == 0


def fill_logs(c, names):
    c.fill()
    for log in glob.glob(f"{c.small}/{names}.log"):
        run("dd", "if=/dev/zero", "of=" + log, "bs=1", "oflag=append", "conv=notrunc")


@case(small="1M", bug="H1")
def full_log_disks_kill_the_servers(c):
    log_to_the_small_disk(c)
    fd = create(c.a + "/f")
    fill_logs(c, "server-*")
    c.signal("server-2", signal.SIGKILL)
    time.sleep(3)
    if dead := [it for it in ("server-0", "server-1") if not c.is_running(it)]:
        return f"one server was killed, and {' and '.join(dead)} then died of a full log disk"
    if wrong := outcome(append_and_sync, fd):
        return f"the servers' log disk is full, and fsync {wrong}"


@case("--gateways", "2", small="1M", bug="H1")
def full_log_disk_kills_a_mount(c):
    log_to_the_small_disk(c)
    put(c.a + "/f", b"x" * 60_000_000)
    fill_logs(c, "mount-0")
    c.signal("gateway-0", signal.SIGKILL)
    if wrong := outcome(put, c.a + "/g", b"x" * 60_000_000):
        return f"one of two gateways was killed, and a write on a mount whose log disk is full {wrong}"


@case("--gateways", "1", bug="H52")
def terminal_hangs_up(c):
    fd, names = create(c.a + "/f"), ("mount-0", "server-0", "gateway-0")
    for name in names:
        c.signal(name, signal.SIGHUP)
    wrong = outcome(append_and_sync, fd)
    if dead := [it for it in names if not c.is_running(it)] or wrong:
        return f"a terminal hung up, and that ended {dead}"


NO_THREADS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void *thread, void *how, void *work, void *with) {
    int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access(getenv("ONCE_THERE_IS"), F_OK) ? real(thread, how, work, with) : EAGAIN;
}
"""


@case("--mounts", "0", bug="H52", promise="D17")
def machine_has_no_thread_to_spare(c):
    """As for a moment under a limit on tasks that a mount shares with a job."""
    def work(file):
        append_and_sync(fd := create(file, 1 << 20))
        mmap.mmap(os.open(file, os.O_RDWR), 4096)[0] = 1
        os.truncate(fd, 5), os.close(fd)
        assert libc.syncfs(os.open(c.a, os.O_RDONLY)) == 0

    restart_with(c, NO_THREADS, ONCE_THERE_IS=c.dir + "/limit")
    os.mkdir(c.dir + "/limit")
    threading.Timer(3, os.rmdir, [c.dir + "/limit"]).start()
    if wrong := outcome(work, c.a + "/f"):
        return f"no thread could be started for 3 s, and a program's call {wrong}"


@case("--store", "{small}/store", small="2G", bug="H3", promise="B10", busy=True)
def many_files_open_for_writing(c):
    if wrong := while_files_pile_up(c, lambda fd: os.write(fd, b"x")):
        return f"with no fault, an fsync of one byte {wrong}"


@case("--servers", "1", bug="H48", promise="D15")
def fetches_need_the_threads_that_wait_for_them(c):
    """Mount A is led to believe that it may have few threads, so that three dozen files do what takes thousands."""
    def work(number, path, step):
        fd = os.open(path, os.O_RDWR if step is resize else os.O_RDONLY)
        pages = step is load and mmap.mmap(fd, 65536, prot=mmap.PROT_READ)
        while True:
            step(fd, pages), struct.pack_into("d", last_steps, 8 * number, time.time()), time.sleep(0.2)

    load = lambda fd, pages: pages[random.randrange(65536)]
    resize = lambda fd, pages: os.ftruncate(fd, 66000 + random.randrange(9000))
    assert run("sh", "-ec", "mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir pids; echo 96 | tee pids.max pids/pids.max") == 0
    another_mount(c, "unshare", "--fork", "--kill-child")
    for name in range(36):
        put(f"{c.b}/{name}", bytes(70000))
    jobs = [(f"{mount}/{name}", step) for name in range(36) for mount, step in [(c.a, load), (c.b, resize)]]
    last_steps = mmap.mmap(-1, 8 * len(jobs))
    all_work_after = lambda moment: wait_until(lambda: min(struct.unpack(f"{len(jobs)}d", last_steps)) > moment, 60)
    for number, job in enumerate(jobs):
        child(work, number, *job)
    if all_work_after(time.time()):
        c.signal("server-0", signal.SIGSTOP), time.sleep(4), c.signal("server-0", signal.SIGCONT)
        if all_work_after(time.time()):
            return None
    return "more files were mapped than their mount has threads to drop pages, and after an outage their readers hung"
