"""The zeros with which Linux fills up the last page of a file that then grows."""
import os, random, signal, time
from harness import background, case, child, demote, put, spin
from helpers.files import by_sendfile
from helpers.mounts import with_late_notices
from helpers.processes import wait_until_held_up
from helpers.starving import crowded_core, feed

PROMISE = "D1"


def zeros_in_growing_logs(c, writers_mount, niceness):
    """Each log gets lines as from `echo`, and mount A follows it and changes its mode."""
    (complaints, complain), end = os.pipe(), time.time() + 15

    def append(name, _):
        with open(writers_mount + name, "ab", buffering=0) as log:
            log.write(b"x" * random.choice([10, 300, 1000]))

    def follow(read):
        def step(name, fd):
            if 0 in (data := read(fd, start := max(0, os.fstat(fd).st_size - 5000), 30_000)):
                os.write(complain, f"{name} had zeros from byte {start + data.index(0)}\n".encode())
                os._exit(0)
        return step

    def change_mode(_, fd):
        os.setpriority(os.PRIO_PROCESS, 0, niceness), os.fchmod(fd, 0o600 | random.randrange(64))

    def repeat(step, name):
        fd = os.open(c.a + name, os.O_RDONLY)
        while time.time() < end:
            step(name, fd), time.sleep(random.random() * 0.004)

    steps = append, append, change_mode, follow(by_sendfile), follow(by_sendfile), follow(lambda fd, at, length: os.pread(fd, length, at))
    for name in (names := [f"/log{n}" for n in range(8)]):
        put(c.a + name, b"x")
    workers = [child(repeat, step, name) for name in names for step in steps]
    os.close(complain)
    assert not any([os.waitpid(pid, 0)[1] for pid in workers])
    return os.read(complaints, 4096).decode().partition("\n")[0] or None


@case(bug="W621", busy=True)
def followers_on_the_writers_mount_read_zeros(c):
    return zeros_in_growing_logs(c, c.a, niceness=0)


@case(bug="W622", promise="N90", busy=True)
def chmod_beside_another_mounts_appends_shows_zeros(c):
    return zeros_in_growing_logs(c, c.b, niceness=19)


def splice_beside_a_late_chmod(c, core, hog, name):
    """Returns what a pipe holds that was filled before the `chmod` took its answer in."""
    put(c.b + name, b"x" * 100)
    second, third = (os.open(mount + name, os.O_WRONLY | os.O_SYNC) for mount in (c.b, c.dir + "/mnt/2"))
    os.pwrite(second, b"x", 0), os.pwrite(third, b"x", 0), time.sleep(2)
    reader, (wait, go), (spliced, pipe) = os.open(c.a + name, os.O_RDONLY), os.pipe(), os.pipe()
    chmod = child(lambda: (os.read(wait, 1), os.fchmod(reader, 0o600)))

    def append(fd, offset):
        writer = background(os.pwrite, fd, b"x" * 100, offset)
        time.sleep(0.1)
        return writer

    def while_no_size_can_be_raised():
        calls = [append(second, 100)]
        os.write(go, b"!"), wait_until_held_up(chmod, lambda stack: "request" in stack), time.sleep(0.1), demote(chmod, core)
        # The third mount's append is made, but that mount is frozen before it can tell anybody.
        c.signal("server-0", signal.SIGSTOP), calls.append(append(third, 200))
        c.signal("mount-2", signal.SIGSTOP), time.sleep(0.05), c.signal("server-0", signal.SIGCONT), time.sleep(0.2)
        os.sched_setscheduler(hog, os.SCHED_FIFO, os.sched_param(1))
        return [*calls, background(os.fstat, reader)]

    calls = with_late_notices(c, 1.35, while_no_size_can_be_raised)
    time.sleep(0.05)
    calls.append(background(os.splice, reader, pipe, 1000, 0)), calls[-1].join(0.5)
    demote(hog, core), feed(chmod), c.signal("mount-2", signal.SIGCONT), os.waitpid(chmod, 0)
    [it.join() for it in calls], [os.close(it) for it in (second, third, reader)]
    return os.read(spliced, 1000)


@case("--servers", "1", "--mounts", "3", "--read-lease", "8s", "--write-lease", "60s", bug="W622", promise="N90", busy=True)
def starved_chmod_puts_zeros_over_an_append_that_a_stat_has_found(c):
    """The `chmod` is answered with one size while a `stat` is about to show a greater one."""
    core, hog = crowded_core(0), child(spin)
    demote(hog, core)
    for n in range(2):
        if 0 in (data := splice_beside_a_late_chmod(c, core, hog, f"/{n}")):
            return f"a splice gave {len(data)} bytes, with zeros from byte {data.index(0)}"
