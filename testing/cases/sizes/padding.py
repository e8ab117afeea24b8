"""The zeros with which Linux fills up the last page of a file that then grows."""
import os, random, time
from harness import case, child, error_of, put
from helpers.files import by_sendfile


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


@case(bug="W622", busy=True, fails="sometimes")
def chmod_beside_another_mounts_appends_shows_zeros(c):
    return zeros_in_growing_logs(c, c.b, niceness=19)


@case(bug="W420", busy=True)
def emptying_a_log_fails_its_readers_on_the_writers_mount(c):
    (complaints, complain), end = os.pipe(), time.time() + 15

    def repeat(step, pause):
        while time.time() < end:
            if failed := error_of(step):
                return os.write(complain, f"a call gave {failed} with no fault\n".encode())
            time.sleep(random.random() * pause)

    def write(path, mode):
        with open(path, mode, buffering=0) as log:
            log.write(b"x" * random.choice([10, 300, 5000]))

    def start(name):
        put(c.a + name, b"x")
        fd = os.open(c.a + name, os.O_RDONLY)
        steps = (lambda: write(c.b + name, "wb"), 0.03), (lambda: write(c.a + name, "ab"), 0.004), (lambda: os.pread(fd, 30_000, 0), 0.004), (lambda: by_sendfile(fd, 0, 30_000), 0.004)
        return [child(repeat, *it) for it in steps]

    workers = [pid for n in range(4) for pid in start(f"/log{n}")]
    os.close(complain)
    assert not any([os.waitpid(pid, 0)[1] for pid in workers])
    return os.read(complaints, 4096).decode().partition("\n")[0] or None
