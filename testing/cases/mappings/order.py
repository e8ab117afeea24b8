"""Three mounts store into, write, punch, copy into and truncate the same bytes, one call after another, under faults."""
import contextlib, ctypes, itertools, mmap, os, random, signal, time
from concurrent.futures import ThreadPoolExecutor
from harness import case, child, error_of, libc, put

PROMISE = "N96"
PAGE, FAR = 4096, 1 << 36
SECONDS = 12
LEASES = ("--mounts", "3", "--read-lease", "500ms", "--write-lease")
libc.mmap.restype = ctypes.c_void_p
size_t, off_t = ctypes.c_size_t, ctypes.c_long


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")


class View:
    """A file as one mount has it open and mapped. The kernel makes its stores and loads, which then fail without a signal."""

    def __init__(self, path, size):
        self.fd, self.size = os.open(path, os.O_RDWR), size
        self.address = libc.mmap(None, size_t(size), 3, mmap.MAP_SHARED, self.fd, off_t(0))

    def store(self, at, value, pipe):
        os.write(pipe[1], value)
        try:
            checked(libc.read(pipe[0], ctypes.c_void_p(self.address + at), size_t(1)))
        except OSError:
            os.read(pipe[0], 1)
            raise

    def load(self, at, pipe):
        checked(libc.write(pipe[1], ctypes.c_void_p(self.address + at), size_t(1)))
        return os.read(pipe[0], 1)

    def close(self):
        libc.munmap(ctypes.c_void_p(self.address), size_t(self.size))
        return error_of(os.close, self.fd)


def retry(function, *arguments):
    for _ in range(600):
        with contextlib.suppress(OSError):
            return function(*arguments)
        time.sleep(0.1)
    return function(*arguments)


def work(c, names, cells, is_alone, may_lose, until):
    """Only this thread changes these cells of these files. If it `is_alone`, it may change all their bytes."""
    mounts, size = [f"{c.dir}/mnt/{n}/shot/" for n in range(3)], max(cells) // PAGE * PAGE + PAGE
    pipe, values = os.pipe(), (bytes([it]) for it in itertools.cycle(range(1, 256)))
    sources = [retry(os.open, it + "values", os.O_RDONLY) for it in mounts]
    # For each cell its changes, oldest first, as [value, mount, how]. A failed one may take effect at any time.
    changes = {(name, at): [[b"\0", None, "found"]] for name in names for at in cells}
    failed = {cell: set() for cell in changes}

    def allowed(cell):
        sure = max(n for n, it in enumerate(changes[cell]) if it[2] != "lost")
        return {it[0] for it in changes[cell][sure:]} | failed[cell]

    def change(name, mount, touched, value, how, call):
        error = error_of(call)
        for at in cells:
            if at in touched:
                failed[name, at].add(value) if error else changes[name, at].append([value, mount, how])
        return error

    def read(mount, name, at):
        """A machine that has lost a write refuses the file. The fourth mount never writes."""
        try:
            with open(mount + name, "rb", buffering=0) as file:
                return os.pread(file.fileno(), 1, at)
        except OSError:
            if not may_lose or mount not in mounts:
                raise
            return read(f"{c.dir}/mnt/3/shot/", name, at)

    def lengthen(path):
        fd = os.open(path, os.O_WRONLY)
        try:
            os.ftruncate(fd, size)
        finally:
            os.close(fd)

    while time.time() < until:
        views = {(name, n): retry(View, mounts[n] + name, size) for name in names for n in range(3)}
        for _ in range(random.choice([4, 12]) * len(names)):
            name, mount, at, value = random.choice(names), random.randrange(3), random.choice(cells), next(values)
            view, path, page, one = views[name, mount], mounts[mount] + name, at // PAGE * PAGE, range(at, at + 1)
            whole = range(page, page + PAGE)
            how = random.choice(["store"] * 8 + ["write", "write", "load", "punch"] + ["fill", "copy", "cut", "empty", "rename"] * is_alone)
            if how == "store":
                change(name, mount, one, value, how, lambda: view.store(at, value, pipe))
            elif how == "write":
                change(name, mount, one, value, how, lambda: os.pwrite(view.fd, value, at))
            elif how == "fill":
                change(name, mount, whole, value, how, lambda: os.pwrite(view.fd, value * PAGE, page))
            elif how == "copy":
                change(name, mount, whole, value, how, lambda: os.copy_file_range(sources[mount], view.fd, PAGE, value[0] * PAGE, page))
            elif how == "punch":
                change(name, mount, one, b"\0", how, lambda: checked(libc.fallocate(view.fd, 3, off_t(at), off_t(1))))
            elif how == "rename":
                error_of(os.link, path, path + "'"), error_of(os.unlink, path + "'")
            elif how == "load":
                with contextlib.suppress(OSError):
                    if not may_lose and (found := view.load(at, pipe)) not in allowed((name, at)):
                        return f"a load on mount {mount} found {found} at {at} of {name}, after {changes[name, at][-4:]}"
            else:
                cut = (lambda: os.truncate(path, at)) if how == "cut" else lambda: os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
                change(name, mount, range(at * (how == "cut"), size), b"\0", how, cut)
                retry(lengthen, path)
                # A mapping may be used up to the size that its mount has last been told.
                for it in mounts:
                    retry(os.stat, it + name)
        for (name, mount), view in random.sample(list(views.items()), len(views)):
            while (error := error_of(os.fsync, view.fd)) == "ENOSPC":
                time.sleep(0.1)
            if error and not may_lose:
                return f"fsync of {name} on mount {mount} gave {error}"
            for it in (it for at in cells for it in changes[name, at] if error and it[1] == mount):
                it[2] = "lost"
        for view in views.values():
            view.close()
        for name in names:
            reader = random.choice(mounts)
            for at in cells:
                if (found := retry(read, reader, name, at)) not in allowed((name, at)):
                    return f"after all had synced, {name} has {found} at {at}, after {changes[name, at][-4:]}"
                changes[name, at] = [[found, None, "found"]]


def pause(c, name, seconds):
    c.signal(name, signal.SIGSTOP), time.sleep(seconds), c.signal(name, signal.SIGCONT)


def short_faults(c):
    server = f"server-{random.randrange(3)}"
    random.choice([
        lambda: pause(c, f"mount-{random.randrange(3)}", 1.2),
        lambda: pause(c, server, 1.5),
        lambda: c.baton("move", "/shot", "--to", server),
        lambda: (c.signal(server, signal.SIGKILL), time.sleep(1), c.baton("up", c.dir)),
    ])()


def under(c, fault, files=1, may_lose=False):
    """Two threads have files of their own, and two share the pages of one."""
    os.mkdir(shot := c.a + "/shot/")
    put(shot + "values", b"".join(bytes([it]) * PAGE for it in range(256)))
    loads = [([f"near{n}" for n in range(files)], [0, 1, PAGE + 7, 40 * PAGE], True), (["far"], [5, PAGE, FAR], True),
             (["both"], [0, 2, PAGE], False), (["both"], [1, 3, PAGE + 1], False)]
    for names, cells, _ in loads:
        for name in names:
            put(shot + name, b""), os.truncate(shot + name, max(cells) // PAGE * PAGE + PAGE)
    until = time.time() + SECONDS

    def make_faults():
        while time.time() < until:
            time.sleep(random.random()), fault(c)

    # A process of its own, since a child of this one would close the files, which writes them back.
    faults = child(make_faults)
    with ThreadPoolExecutor(len(loads)) as pool:
        verdicts = list(pool.map(lambda load: work(c, *load, may_lose, until), loads))
    assert os.waitpid(faults, 0)[1] == 0, "a fault could not be made"
    return next(filter(None, verdicts), None)


@case(*LEASES, "120s", bug="L1")
def changes_keep_their_order_through_pauses_moves_and_takeovers(c):
    return under(c, short_faults, files=3)


@case("--mounts", "4", *LEASES[2:], "2s", bug="L1")
def changes_keep_their_order_through_expiries(c):
    return under(c, lambda c: pause(c, f"mount-{random.randrange(3)}", random.uniform(1.5, 3.5)) if random.random() < 0.6 else short_faults(c), may_lose=True)


@case(*LEASES, "120s", "--store", "{small}/store", small="200M", bug="L1")
def changes_keep_their_order_through_a_full_store(c):
    def fill(c):
        for _ in range(20):
            c.fill(), time.sleep(0.1)
        os.unlink(c.small + "/filler"), time.sleep(1)

    return under(c, fill)
