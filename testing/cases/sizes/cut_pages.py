"""Calls that wait for a page whose fetch is failed, to make way for a truncate. They use only bytes that the file always has."""
import mmap, os, random, select, signal, time
from harness import case, child, error_of, put

PROMISE = "D35"
KEPT = 10_000


def beside_truncates(c, prepare):
    """B cuts logs back to `KEPT` bytes, and A appends to them. `prepare` gives a step for A that returns its complaint."""
    (complaints, complain), end = os.pipe(), time.time() + 20

    def repeat(step, pause):
        while time.time() < end and not select.select([complaints], [], [], random.random() * pause)[0]:
            if complaint := step():
                os.write(complain, f"{complaint}\n".encode())

    def append(path):
        with open(path, "ab", buffering=0) as log:
            log.write(b"x" * random.choice([10, 300, 5000]))

    def start(name):
        put(c.a + name, b"x" * KEPT)
        readers = [(prepare(os.open(c.a + name, os.O_RDONLY)), 0.004) for _ in range(2)]
        return [child(repeat, *it) for it in [(lambda: os.truncate(c.b + name, KEPT), 0.03), (lambda: append(c.a + name), 0.004), *readers]]

    workers = [pid for n in range(4) for pid in start(f"/log{n}")]
    os.close(complain)
    assert not any([os.waitpid(pid, 0)[1] for pid in workers])
    return os.read(complaints, 4096).decode().partition("\n")[0] or None


@case("--servers", "1", bug="W1501", busy=True)
def read_beside_a_truncate_ends_before_the_file_ever_did(c):
    def read(fd):
        os.lseek(fd, 0, os.SEEK_SET)
        if (count := len(os.read(fd, KEPT))) < KEPT:
            return f"a read gave {count} bytes of a file that never had fewer than {KEPT}"

    return beside_truncates(c, lambda fd: lambda: read(fd))


@case("--servers", "1", bug="W1502", busy=True)
def write_from_a_mapping_fails_beside_a_truncate(c):
    def prepare(fd):
        last, copy = memoryview(mmap.mmap(fd, KEPT, prot=mmap.PROT_READ))[-100:], os.memfd_create("copy")
        return lambda: (failed := error_of(os.pwrite, copy, last, 0)) and f"a write from a mapping of bytes that the file always had gave {failed}"

    return beside_truncates(c, prepare)


@case("--servers", "1", bug="H1504", promise="D64", busy=True, fails="sometimes")
def mapper_that_is_continued_beside_a_truncate_gets_sigbus(c):
    """The signal must come while the mount traces the mapper, and only few of those faults raise a `SIGBUS` to withhold."""
    def prepare(fd):
        pages, mappers = mmap.mmap(fd, KEPT, prot=mmap.PROT_READ), []

        def look():
            while pages[-1]:
                time.sleep(random.random() * 0.004)

        def step():
            if not mappers:
                mappers.append(child(look))
            for _ in range(20):
                os.kill(mappers[0], signal.SIGCONT), time.sleep(0.0001)
            os.pread(fd, KEPT, 0)
            if status := os.waitpid(mappers[0], os.WNOHANG)[1]:
                return f"a mapper of a byte that the file always had has ended with status {status}"
        return step

    return beside_truncates(c, prepare)
