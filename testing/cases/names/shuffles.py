"""Three mounts shuffle a few directories at random, while processes on each work in them.

SEED and ROUNDS in the environment make a longer or another run.
"""
import ctypes, multiprocessing, os, random, struct, time
from harness import case, child, error_of, libc
from helpers.renames import exchange, outcome

PROMISE = "D43"
PATHS = ["a", "b", "c", "a/a", "a/b", "b/a", "b/b", "a/a/a"]
# What a local disk can answer. Every other error is wrong.
LAWFUL = {None, "ENOENT", "EEXIST", "ENOTEMPTY", "EINVAL"}
PROCESSES_ON_A_MOUNT = 2
# A mount that is itself renaming follows another's rename a little later.
FOLLOWED_WITHIN = 60


class Tenant:
    """A process that works in one directory and has another open."""

    def __init__(self, top, seed):
        self.top, (self.pipe, theirs) = top, multiprocessing.Pipe()
        self.random, self.held = random.Random(seed), None
        child(self.serve, theirs)
        theirs.close()

    def serve(self, pipe):
        os.chdir(self.top), self.hold(self.top)
        while True:
            name, arguments = pipe.recv()
            pipe.send(getattr(self, name)(*arguments))

    def hold(self, path):
        fd = os.open(path, os.O_RDONLY)
        if self.held is not None:
            os.close(self.held)
        self.held = fd

    def shuffle(self, calls):
        """Returns what went wrong."""
        path = lambda: f"{self.top}/{self.random.choice(PATHS)}"
        kinds = [(os.mkdir, 1)] * 3 + [(os.rename, 2)] * 3 + [(exchange, 2)] * 2 + [(os.rmdir, 1), (os.chdir, 1), (self.hold, 1), (os.listdir, 1), (os.stat, 1)]
        for function, count in self.random.choices(kinds, k=calls):
            paths = [path() for _ in range(count)]
            if (error := error_of(function, *paths)) not in LAWFUL:
                return f"{function.__name__} of {[it[len(self.top):] for it in paths]} gave {error}"

    def check(self, tree):
        """`tree` has the path of each directory, by its number."""
        for what, fd, link in [("working", os.open(".", os.O_RDONLY), "cwd"), ("open", self.held, f"fd/{self.held}")]:
            info = os.fstat(fd)
            path = tree.get(info.st_ino)
            below = sorted(os.path.basename(it) for it in tree.values() if it and os.path.dirname(it) == (path or "/") and path is not None)
            seen = {
                "links": (info.st_nlink > 0, path is not None),
                "names": (outcome(lambda: sorted(os.listdir(fd))), below),
                "create": (outcome(lambda: os.mknod(it := str(os.getpid()), dir_fd=fd) or os.unlink(it, dir_fd=fd)), "ENOENT" if path is None else None),
            }
            if path:
                seen["parent"] = (outcome(lambda: tree.get(os.stat("..", dir_fd=fd).st_ino)), os.path.dirname(path).rstrip("/"))
            if what == "working":
                os.close(fd)
                wanted, end = "ENOENT" if path is None else self.top + path, time.time() + FOLLOWED_WITHIN
                # A `chdir` that has met a stand-in in both of its tries stays there, and may have no path.
                lawful = [wanted] + ["ENOENT"] * (node_of("/proc/self/cwd") >> 63)
                while (got := outcome(os.getcwd)) not in lawful and time.time() < end:
                    time.sleep(0.01)
                seen["getcwd"] = (wanted if got in lawful else got, wanted)
            for name, (got, wanted) in seen.items():
                if got != wanted:
                    return f"{name} in the {what} directory {path} ({info.st_ino}, node {node_of('/proc/self/' + link):x}, {os.readlink('/proc/self/' + link)}): {got}, and not {wanted}"

    def ask(self, name, *arguments):
        self.pipe.send((name, arguments))
        return self.pipe.recv


def node_of(link):
    """The number by which the kernel and the mount know it. That of a stand-in has its highest bit set."""
    handle = ctypes.create_string_buffer(struct.pack("I", 64), 72)
    assert libc.name_to_handle_at(-100, link.encode(), handle, ctypes.byref(ctypes.c_int()), 0x400) == 0  # AT_SYMLINK_FOLLOW
    high, low = struct.unpack_from("II", handle, 8)
    return high << 32 | low


def tree_of(top):
    return {os.stat(path).st_ino: path[len(top):] for path, _, _ in os.walk(top, onerror=fail)}


def fail(error):
    raise error


def shuffled(c, seed):
    seed, rounds = int(os.environ.get("SEED", seed)), int(os.environ.get("ROUNDS", 3))
    tops = [f"{c.dir}/mnt/{it}/top" for it in range(3)]
    os.mkdir(tops[0])
    tenants = [Tenant(top, f"{seed} {n}") for n, top in enumerate(tops * PROCESSES_ON_A_MOUNT)]
    untouched = c.dir + "/mnt/3/top"
    for n in range(rounds):
        wrong = [answer() for answer in [it.ask("shuffle", 25) for it in tenants]]
        # The tenants come first, since a walk by path would set their mounts right.
        tree = tree_of(untouched)
        wrong += [it.ask("check", tree)() for it in tenants]
        if n % 3 == 2:
            wrong += [f"{top} shows {seen}, and not {tree}" for top in tops if (seen := outcome(tree_of, top)) != tree]
        if any(wrong):
            return f"seed {seed}, round {n}: {next(filter(None, wrong))}"


@case("--mounts", "4", bug="W202")
def mounts_disagree_after_shuffling_directories(c):
    return shuffled(c, 1)


@case("--mounts", "4", bug="W202")
def mounts_disagree_after_shuffling_directories_with_buffered_names(c):
    return shuffled(c, 2)
