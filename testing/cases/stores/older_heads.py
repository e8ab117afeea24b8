"""A large directory whose head goes back by one version."""
import os, random, time
from harness import case, error_of, get, put
from helpers.processes import wait_until
from helpers.stores import WRITE_BACK, stop_servers, up

PROMISE = "D58"


@case("--servers", "1", "--store", "{small}/store", small="300M", bug="L4001")
def older_head_is_built_upon_and_the_right_one_no_longer_mends_it(c):
    head, files, noise = c.small + "/store/dir/i05+", {}, random.Random(1)

    def write(name):
        files[name] = noise.randbytes(15_000)
        put(f"{c.a}/shot/{name}", files[name])

    def unreadable():
        return [name for name, data in files.items() if error_of(get, path := f"{c.b}/shot/{name}") or get(path) != data]

    os.mkdir(c.a + "/shot")
    for number in range(40):
        write(f"frame{number}")
    assert wait_until(lambda: os.path.exists(head), 60)
    time.sleep(WRITE_BACK)
    # So many records bring a checkpoint.
    fd = os.open(c.a + "/other", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    for _ in range(1200):
        os.pwrite(fd, b"x", 0)
    os.close(fd), time.sleep(1)
    older = get(head)
    write("frame10")
    assert wait_until(lambda: get(head) != older, 60)
    time.sleep(1.5), write("frame39"), stop_servers(c)
    right = get(head)
    put(head, older), up(c)
    error_of(get, c.b + "/shot/frame0"), time.sleep(WRITE_BACK + 1)
    if unreadable():
        stop_servers(c), put(head, right), up(c)
    if not wait_until(lambda: not unreadable(), 20):
        return f"the right head has been put back, and {len(unreadable())} of {len(files)} synced files cannot be read"
