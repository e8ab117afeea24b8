"""Servers that cannot do their work, and must give their shards up."""
import glob, os, signal, time
from harness import busy_core, case, child, demote, error_of, get, libc, put, run, threads_of
from helpers.constants import IN_MEMORY
from helpers.lab import ALONE, Lab, append_and_sync, ask, at_home, create, outcome, restart_with, wait_for
from helpers.stores import make_read_only

PROMISE = "D75"


@case(*ALONE, bug="H9")
def server_cut_from_one_store_daemon(c):
    lab = Lab(c).on_ceph().up()
    number = next(it for it in (1, 2, 0) if lab.daemon_of(f"log/{it}") != lab.daemon_of(f"pulse/{it}"))
    lab.mkdir("/d", f"server-{number}")
    fd = create(c.a + "/d/f")
    lab.cut_from_daemon(f"server-{number}", lab.daemon_of(f"log/{number}"))
    if wrong := outcome(append_and_sync, fd, seconds=60):
        return f"one server cannot reach one daemon of a healthy Ceph, and fsync {wrong}"


@case(*ALONE, bug="H9")
def server_takes_no_new_connections(c):
    lab = Lab(c).up(3)
    os.mkdir(c.a + "/d")
    fd = create(c.a + "/d/f")
    lab.drop(f"ip daddr {lab.address('server-1')} ip saddr != 10.0.0.1 tcp flags & (syn | ack) == syn")
    lab.ask("move", "/d", "--to", "server-1")
    if wrong := outcome(append_and_sync, fd):
        return f"a directory was moved to the one server of 3 that takes no new connections, and fsync {wrong}"


@case(*ALONE, bug="H9", fails="always")
def one_of_two_servers_takes_no_new_connections(c):
    """The move comes first, since it would need a new connection too. With a third server the create takes 3 s."""
    lab = Lab(c).up(2)
    lab.mkdir("/d", "server-1")
    lab.drop(f"ip daddr {lab.address('server-1')} ip saddr != 10.0.0.1 tcp flags & (syn | ack) == syn")
    lab.mount(1)
    if wrong := outcome(create, c.b + "/d/f", seconds=20):
        return f"one of two servers takes no new connections, and a new mount's create there {wrong}"


@case(*ALONE, bug="H51")
def server_makes_no_new_connections(c):
    lab = Lab(c).up()
    lab.mkdir("/d", "server-1")
    put(c.a + "/d/f", b"x")
    lab.drop(f"ip saddr {lab.address('server-1')} tcp flags & (syn | ack) == syn")
    # Shard 0 changes hands, so the connections to it must be made anew. Those for heartbeats last.
    c.signal("server-0", signal.SIGSTOP)
    assert wait_for(lambda: any(b"taking a shard shard=0" in get(f"{c.dir}/log/server-{it}.log") for it in (1, 2)), 30)
    c.signal("server-0", signal.SIGCONT)
    assert wait_for(lambda: at_home({"servers": (lab.ask("status") or {}).get("servers", [])[:1]}), 30), "a server has not had its shard back"
    if wrong := outcome(os.rename, c.a + "/d/f", c.a + "/f", seconds=25):
        return f"one server of three can make no new connections, and a rename out of its shard {wrong}"


@case(*ALONE, bug="H9")
def one_server_alone_is_refused_its_log(c):
    lab = Lab(c)
    lab.up(server=lambda name: lab.server(name, apart=name == "server-1"))
    lab.mkdir("/d", "server-1")
    make_read_only(lab.store + "/log/1", ("nsenter", "--mount", "--target", str(c.pid("server-1"))))
    for number in range(80):
        if (wrong := outcome(os.mkdir, f"{c.a}/d/{number}")) and number >= 40:
            return f"one server of three is refused its log, which the others may write, and after 4 s a change still {wrong}"
        time.sleep(0.1)


@case("--mounts", "1", bug="K61", promise="D15", busy=True, fails="sometimes")
def takeover_by_servers_that_are_short_of_processors(c):
    fd, core = create(c.a + "/f"), busy_core(8)
    for pid in map(c.pid, ("server-1", "server-2")):
        for thread in threads_of(pid):
            error_of(demote, thread, core)
    c.signal("server-0", signal.SIGKILL)
    if wrong := outcome(append_and_sync, fd, seconds=4):
        return f"one server was killed while the others were short of processors, and fsync {wrong}"


def set_clock(c, offset):
    """Returns the environment of a process that goes by that clock."""
    with open(c.dir + "/clock", "w") as file:
        print(offset, file=file)
    fake = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME_TIMESTAMP_FILE": c.dir + "/clock"}
    return fake | dict.fromkeys(("FAKETIME_CACHE_DURATION", "FAKETIME_DONT_FAKE_MONOTONIC", "NO_FAKE_STAT", "FAKETIME_DISABLE_SHM"), "1")


@case(*ALONE, bug="H9", promise="D62")
def one_of_two_servers_is_restarted_with_a_wrong_clock(c):
    lab = Lab(c).up(servers=2)
    lab.mkdir("/d", "server-1")
    fd, old = create(c.a + "/d/f"), c.pid("server-1")
    os.kill(old, signal.SIGKILL), os.waitpid(old, 0)
    lab.server("server-1", environment=set_clock(c, "+2y"))
    deadline = time.time() + 30
    while not (wrong := outcome(append_and_sync, fd, seconds=20)) and at_home(lab.ask("status")) < 2 and time.time() < deadline:
        time.sleep(0.1)
    if wrong := wrong or outcome(append_and_sync, fd, seconds=20) or time.time() >= deadline and "never reached it":
        return f"one server of two was restarted with a clock that is two years ahead, and fsync {wrong}"


@case(*ALONE, bug="H9", promise="D62")
def clock_of_one_server_jumps(c):
    fake = set_clock(c, "+0")
    lab = Lab(c)
    lab.up(server=lambda name: lab.server(name, environment=fake if name == "server-1" else {}))
    lab.mkdir("/d", "server-1")
    set_clock(c, "+2y")
    time.sleep(3)
    lab.mount(1)
    if wrong := outcome(put, c.b + "/d/f", b"x"):
        return f"the clock of one server of three is two years ahead, and a create with an fsync {wrong}"


@case(bug="H9", promise="B10")
def stuck_shard_thread(c):
    fd = create(c.a + "/f")
    thread = next(it for it, name in threads_of(c.pid("server-0")).items() if name == "shard-0")
    assert libc.ptrace(0x4206, thread, None, None) == libc.ptrace(0x4207, thread, None, None) == 0
    if wrong := outcome(append_and_sync, fd, seconds=15):
        return f"one server's shard has stopped running, and fsync {wrong}"


SPIN = """
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int epoll_wait(int epoll, void *events, int most, int timeout) {
    char name[16];
    if (!prctl(PR_GET_NAME, name) && !strcmp(name, "shard-0") && !rmdir(getenv("SPIN_ONCE_THERE_IS"))) for (;;);
    return syscall(SYS_epoll_pwait, epoll, events, most, timeout, NULL, 0);
}
"""


def spin(c):
    os.mkdir(c.dir + "/spin")
    assert wait_for(lambda: not os.path.exists(c.dir + "/spin"), 30), "the shard's thread does not spin"


@case("--mounts", "0", bug="H9", promise="B10", busy=True)
def spinning_shard_thread(c):
    restart_with(c, SPIN, SPIN_ONCE_THERE_IS=c.dir + "/spin")
    fd = create(c.a + "/f")
    spin(c)
    if wrong := outcome(append_and_sync, fd, seconds=10):
        return f"one server's shard spins, and fsync {wrong}"


@case(*ALONE, bug="H9", promise="B10", busy=True, fails="always")
def second_spin_on_one_server(c):
    restart_with(c, SPIN, SPIN_ONCE_THERE_IS=c.dir + "/spin")
    fd = create(c.a + "/f")
    spin(c)
    assert not outcome(append_and_sync, fd), "the first spin does not end"
    spin(c)
    if wrong := outcome(append_and_sync, fd, seconds=8):
        return f"a server's shard spins for the second time, and fsync {wrong}"


@case("--mounts", "0", bug="H9", promise="B10", busy=True, fails="always")
def successor_that_spins_in_its_replay(c):
    restart_with(c, SPIN, SPIN_ONCE_THERE_IS=c.dir + "/spin")
    assert wait_for(lambda: at_home(ask(c.dir, "status")) == 3, 30), "a shard is not at home"
    fd = create(c.a + "/f")
    os.kill(c.pid("server-0"), signal.SIGSTOP)
    assert wait_for(lambda: all(b") T " in get(it) for it in glob.glob(f"/proc/{c.pid('server-0')}/task/*/stat")), 10)
    spin(c)
    if wrong := outcome(append_and_sync, fd, seconds=8):
        return f"a successor spins before it serves, and fsync {wrong}"


@case(*IN_MEMORY, small="1G", bug="H7", promise="B7")
def dead_mount_keeps_its_lease_while_a_server_keeps_crashing(c):
    """Two of three servers are up throughout. The lease is 20 s, and the third is killed about every 12 s."""
    os.mkdir(c.a + "/shot")
    assert c.baton("pin", "/shot", "--to", "server-1") == 0
    put(c.a + "/shot/log", b"x")
    os.waitpid(child(lambda: (os.write(os.open(c.a + "/shot/log", os.O_WRONLY), b"y"), c.signal("mount-0", signal.SIGKILL))), 0)
    died, crashes = time.time(), 0
    run("umount", "-l", c.a)
    writer = child(lambda: os.write(os.open(c.b + "/shot/log", os.O_WRONLY | os.O_SYNC), b"z"))
    while time.time() < died + 90:
        for _ in range(100):
            time.sleep(0.1)
            if os.waitpid(writer, os.WNOHANG)[0]:
                return None if get(c.b + "/shot/log") == b"z" else "the write failed"
        c.signal("server-1", signal.SIGKILL)
        crashes += 1
        time.sleep(1)
        assert c.baton("up", c.dir) == 0
    return f"{time.time() - died:.0f} s and {crashes} crashes of one server after a mount died, it still has its lease of 20 s, and another mount's O_SYNC write has not returned"
