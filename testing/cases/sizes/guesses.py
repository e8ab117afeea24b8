"""Sizes in directories that a mount has fetched on a guess, and given back."""
import itertools, os, signal, time
from concurrent.futures import ThreadPoolExecutor
from harness import background, case, get, put, run

PROMISE = "B16"
TREES = 150


@case("--mounts", "3", bug="L205")
def synced_append_is_overwritten_while_guesses_go_back(c):
    """Also W220. Mount A browses, and one of its calls waits for a frozen writer throughout. The pauses only make the bug likely."""
    for tree, leaf in itertools.product(range(TREES), "uvw"):
        os.makedirs(folder := f"{c.b}/{tree}/p/{leaf}")
        put(folder + "/f", b"x")
    put(c.b + "/held", b"x")
    assert run("sync", "-f", c.b) == 0
    # Only quiet directories are guessed.
    time.sleep(11)
    os.write(os.open(c.dir + "/mnt/2/held", os.O_WRONLY), b"y")
    c.signal("mount-2", signal.SIGSTOP)
    background(put, c.a + "/held", b"z")
    time.sleep(0.3)

    def browse():
        for tree in range(TREES):
            os.listdir(f"{c.a}/{tree}")
            time.sleep(0.1)

    def append_twice(tree):
        for number in itertools.takewhile(lambda _: browser.is_alive(), itertools.count()):
            fd = os.open(c.a + (path := f"/{tree}/p/u/{number}"), os.O_RDWR | os.O_CREAT | os.O_APPEND)
            os.fsync(fd)
            seen = []
            for text in b"first", b"SECOND":
                os.write(fd, text)
                os.fsync(fd)
                seen.append(os.pread(fd, 99, 0))
            os.close(fd)
            if seen != [b"first", b"firstSECOND"]:
                return f"two synced appends read back as {seen}, and as {get(c.b + path)} on another mount"

    browser = background(browse)
    time.sleep(7)
    return next(filter(None, ThreadPoolExecutor(4).map(append_twice, range(4))), None)
