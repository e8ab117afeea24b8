"""What a mount that has been frozen does at more cost than it need."""
import mmap, os, resource, signal, time
from harness import case, child, error_of, put, threads_of
from helpers.constants import IN_MEMORY, PAGE, SHORT_LEASE
from helpers.processes import wait_until

PROMISE = "none"


@case("--servers", "1", *SHORT_LEASE, bug="H224", promise="D22", fails="always")
def mapping_whose_stores_were_all_synced_gets_sigbus(c):
    put(c.a + "/f", bytes(PAGE))
    page = mmap.mmap(os.open(c.a + "/f", os.O_RDWR), PAGE)
    page[0] = 1
    page.flush()
    os.write(claim := os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT), b"x")
    c.expire()
    if wait_until(lambda: error_of(os.write, claim, b"x")) and os.waitpid(child(lambda: page[0]), 0)[1]:
        return "after an expiry, a mapping that had lost no store could not be read"


@case("--servers", "1", *SHORT_LEASE, bug="H207", fails="always")
def one_removed_file_in_doubt_has_every_read_ask(c):
    put(c.b + "/frame", bytes(PAGE)), put(c.b + "/removed", bytes(PAGE))
    removed = os.open(c.a + "/removed", os.O_RDONLY)
    os.unlink(c.a + "/removed")
    c.signal("mount-0", signal.SIGSTOP), time.sleep(12), c.signal("mount-0", signal.SIGCONT)
    frame, requests = os.open(c.a + "/frame", os.O_RDONLY), lambda: int(os.getxattr(c.a, "fuse.requests"))

    def is_open():
        before = requests()
        # A `read` always asks for the attributes, and `sendfile` asks only at a gate that is shut.
        with open(os.devnull, "wb") as sink:
            assert all(os.sendfile(sink.fileno(), frame, 0, PAGE) == PAGE for _ in range(100))
        return requests() - before < 100

    if wait_until(lambda: error_of(os.pread, removed, 1, 0), 10) and not wait_until(is_open, 10):
        return "beside a file that its mount had removed, and that was freed, each cached read of another asked the mount"


@case("--servers", "1", *IN_MEMORY, small="1G", bug="U21", fails="sometimes")
def freeze_with_many_open_files_makes_many_threads(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    for name in range(4000):
        with open(f"{c.a}/{name}", "wb") as file:
            file.write(b"x")
    [os.read(os.open(f"{c.a}/{name}", os.O_RDONLY), 1) for name in range(4000)]
    threads = lambda: len(threads_of(c.pid("mount-0")))
    before = threads()
    c.signal("mount-0", signal.SIGSTOP), time.sleep(3), c.signal("mount-0", signal.SIGCONT)
    if wait_until(lambda: threads() > before + 64, 5):
        return "a mount with 4,000 open files was frozen for 3 s, and then started over 64 threads"
