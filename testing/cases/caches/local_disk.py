"""Four users make random calls, one at a time, on any of three mounts and on a tmpfs. Every answer must be the same.

The seed and the tmpfs alone decide the calls. No clock is read, and the only times compared are those that a call has set.
Calls whose answers an open bug leaves to chance are not made: mappings, io_uring, `getcwd` and `O_PATH`.

SEED and ROUNDS in the environment make a longer or another run.
"""
import ctypes, errno, hashlib, os, random, stat, struct
from harness import case, libc, put
from helpers.constants import IN_MEMORY, PAGE

PROMISE = "D65"
ROOT = (0, 0, [])
USERS = [ROOT, ROOT, (1001, 1001, [2000]), (1002, 1002, [2000, 2001]), (1003, 2000, [])]
ACLS = ["system.posix_acl_access", "system.posix_acl_default"]
# Every time that a call sets is earlier, and every time that a clock gives is later.
LONG_AGO = 10**18
PUNCH_HOLE = 3
STEPS = 500


class Differs(Exception):
    pass


def become(user):
    uid, gid, groups = user
    os.setgroups(groups), libc.setfsgid(gid), libc.setfsuid(uid)


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")


def digest(data):
    return len(data), hashlib.sha256(data).hexdigest()[:16]


def sent(fd, offset, length):
    with open(os.memfd_create("sent"), "rb") as sink:
        return os.pread(sink.fileno(), os.sendfile(sink.fileno(), fd, offset, length), 0)


def attributes(target):
    it = os.stat(target, follow_symlinks=isinstance(target, int))
    size = None if stat.S_ISDIR(it.st_mode) else it.st_size
    return oct(it.st_mode), it.st_uid, it.st_gid, it.st_nlink, size, min(it.st_mtime_ns, LONG_AGO)


def extended_attributes(target):
    return {name: os.getxattr(target, name).hex() for name in sorted(os.listxattr(target)) if not name.startswith("security.")}


def names(target):
    return sorted(os.listdir(target))


def contents(path):
    with open(path, "rb") as file:
        return digest(file.read())


class Round:
    """A *pair* is a path or a descriptor on the tmpfs, and its like on a mount."""

    def __init__(self, c, seed):
        self.c, self.name, self.random = c, f"/round-{seed}", random.Random(seed)
        self.log, self.open_files, self.mount, self.user = [], [], 0, ROOT
        os.umask(0), os.mkdir(c.small + self.name), os.mkdir(c.a + self.name)
        # By way of descriptors, so that no user needs a right to the folders above.
        tops = [c.small, *(f"{c.dir}/mnt/{it}" for it in range(3))]
        self.local, *self.mounts = [f"/proc/self/fd/{os.open(it + self.name, os.O_PATH)}" for it in tops]

    def at(self, path):
        return f"{self.local}/{path}", f"{self.mounts[self.mount]}/{path}"

    def both(self, what, call, *pairs, compares=True):
        """Returns the two results, unless both calls fail alike."""
        self.log.append(f"{what} {[it[1] for it in pairs]} as {self.user[0]}")
        errors, results = [None, None], [None, None]
        become(self.user)
        for side, arguments in enumerate(zip(*pairs)):
            try:
                results[side] = call(*arguments)
            except OSError as error:
                errors[side] = errno.errorcode[error.errno]
        become(ROOT)
        if errors[0] != errors[1] or compares and results[0] != results[1]:
            print(*self.log, f"The mounts are {self.mounts}", sep="\n", flush=True)
            raise Differs(f"{self.name}, call {len(self.log)}: {self.log[-1]} gave {errors[1] or results[1]}, and not {errors[0] or results[0]}")
        self.log[-1] += f": {errors[1] or results[1]}"
        return None if errors[0] else results

    def paths(self, below="."):
        """Of all that there is, in an order that no file system decides."""
        yield below
        if stat.S_ISDIR(os.lstat(here := f"{self.local}/{below}").st_mode):
            for name in names(here):
                yield from self.paths(f"{below}/{name}")

    def some(self, is_wanted):
        return self.random.choice([it for it in self.paths() if is_wanted(os.lstat(f"{self.local}/{it}").st_mode)] or ["./a"])

    def new_path(self):
        return f"{self.some(stat.S_ISDIR)}/{self.random.choice('abcdef')}"

    def old_path(self):
        return self.random.choice([*self.paths(), self.new_path()][1:])

    def target(self):
        return self.random.choice(self.open_files) if self.open_files and self.random.random() < 0.3 else self.at(self.old_path())

    def mode(self):
        return self.random.choice([0o777, 0o777, 0o775, 0o755, 0o770, 0o666, 0o644, 0o700])

    def size(self):
        size = self.random.randrange(self.random.choice([100, 3 * PAGE, 20_000, 300_000]))
        return size - size % PAGE if self.random.random() < 0.2 else size

    def acl(self):
        r = self.random
        users, groups = ([(tag, r.randrange(8), it) for it in ids if r.random() < 0.5] for tag, ids in [(2, (1001, 1002)), (8, (2000, 2001))])
        mask = [(16, r.choice([7, 7, 6, 5, 0]), -1)] if users or groups else []
        entries = [(1, r.choice([7, 7, 6, 5]), -1), *users, (4, r.randrange(8), -1), *groups, *mask, (32, r.choice([7, 7, 5, 0]), -1)]
        return struct.pack("I", 2) + b"".join(struct.pack("HHi", *it) for it in entries)

    def one_of(self, *calls):
        self.both(*self.random.choice(calls))

    def change_a_name(self):
        old, new, other = self.at(self.old_path()), self.at(self.new_path()), self.at(self.old_path())
        mode, flags, text = self.mode(), self.random.choice([0, 0, 1, 2]), self.random.choice(["a", "b", "a/b"])
        rename = f"rename with flags {flags}", lambda source, to: checked(libc.renameat2(-100, source.encode(), -100, to.encode(), flags))
        mkdir = f"mkdir {mode:o}", lambda it: os.mkdir(it, mode), new
        self.one_of(mkdir, (*rename, old, new), (*rename, old, other), ("unlink", os.unlink, old), ("rmdir", os.rmdir, old),
                    ("link", lambda source, to: os.link(source, to, follow_symlinks=False), old, new),
                    (f"symlink to {text}", lambda it: os.symlink(text, it), new))

    def change_attributes(self):
        r, target = self.random, self.target()
        mode, time, name = self.mode() | r.choice([0, 0, stat.S_ISVTX]), r.randrange(LONG_AGO), r.choice(["user.a", "user.b", *ACLS])
        value = self.acl() if name in ACLS else r.randbytes(r.choice([0, 3, 30]))
        setxattr = f"setxattr {name} {value.hex()}", lambda it: os.setxattr(it, name, value), target
        self.one_of(setxattr, setxattr, (f"removexattr {name}", lambda it: os.removexattr(it, name), target),
                    (f"chmod {mode:o}", lambda it: os.chmod(it, mode), target),
                    (f"chmod g+s,{mode:o}", lambda it: os.chmod(it, mode | stat.S_ISGID), self.at(self.some(stat.S_ISDIR))),
                    (f"utimensat {time}", lambda it: os.utime(it, ns=(time, time)), target))

    def change_an_owner(self):
        path, uid, gid = self.old_path(), self.random.choice([-1, 0, 1001, 1002]), self.random.choice([1001, 2000, 2001])
        self.both(f"chown {uid}:{gid}", lambda it: os.lchown(it, uid, gid), self.at(path))
        # Until a mount has looked, Linux may go by the old owner (S3).
        self.look_everywhere(attributes, path)

    def open_a_file(self):
        r, mode = self.random, self.mode()
        path, flags = r.choice([(self.new_path(), os.O_CREAT), (self.new_path(), os.O_CREAT | os.O_EXCL), *[(self.some(stat.S_ISREG), 0)] * 3])
        flags |= r.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR | os.O_APPEND, os.O_RDWR | os.O_TRUNC])
        if os.path.isdir(f"{self.local}/{path}"):
            return
        if pair := self.both(f"open {flags:o} {mode:o}", lambda it: os.open(it, flags, mode), self.at(path), compares=False):
            self.open_files.append(pair)
        if len(self.open_files) > 6:
            self.both("close", os.close, self.open_files.pop(r.randrange(6)))

    def use_a_file(self):
        if not self.open_files:
            return self.open_a_file()
        file, offset, length = self.random.choice(self.open_files), self.size(), self.size() + 1
        data, place = self.random.randbytes(length), f"{length} at {offset}"
        write = f"pwrite {place}", lambda it: os.pwrite(it, data, offset), file

        def punch(fd):
            checked(libc.fallocate(fd, PUNCH_HOLE, ctypes.c_long(offset), ctypes.c_long(length)))

        def resize(fd):
            # File systems differ in whether it moves mtime to truncate a file to the size that it has.
            os.ftruncate(fd, offset + (offset == size))

        size = os.fstat(file[0]).st_size
        self.one_of(write, write, (f"append {length}", lambda it: os.pwritev(it, [data], 0, os.RWF_APPEND), file),
                    (f"ftruncate {offset}", resize, file), (f"punch {place}", punch, file) if offset < size else write, ("fsync", os.fsync, file),
                    (f"pread {place}", lambda it: digest(os.pread(it, length, offset)), file),
                    ("pread all", lambda it: digest(os.pread(it, size + PAGE, 0)), file),
                    ("sendfile all", lambda it: digest(sent(it, 0, size + PAGE)), file),
                    ("seek the end", lambda it: os.lseek(it, 0, os.SEEK_END), file))

    def look(self):
        target, path = self.target(), self.at(self.old_path())
        self.one_of(("attributes", attributes, target), ("extended_attributes", extended_attributes, target), ("contents", contents, path),
                    ("names", names, self.at(self.some(stat.S_ISDIR))), ("readlink", os.readlink, self.at(self.some(stat.S_ISLNK))))

    def move(self):
        path, server = self.name + self.some(stat.S_ISDIR)[1:], f"server-{self.random.randrange(3)}"
        self.log.append(f"move {path} to {server}")
        assert self.c.baton("move", "baton:" + path, "--to", server) == 0, self.log[-1]

    def look_everywhere(self, look, path):
        before, self.user = (self.mount, self.user), ROOT
        for mount in range(len(self.mounts)):
            self.mount = mount
            self.both(look.__name__, look, self.at(path))
        self.mount, self.user = before

    def work(self, steps):
        r = self.random
        weights = {self.change_a_name: 20, self.change_attributes: 12, self.change_an_owner: 2, self.open_a_file: 10, self.use_a_file: 30, self.look: 25, self.move: 1}
        for step in r.choices(list(weights), weights.values(), k=steps):
            if r.random() < 0.4:
                self.mount = r.randrange(len(self.mounts))
            if r.random() < 0.2:
                self.user = r.choice(USERS)
            step()

    def audit(self):
        for path in self.paths():
            for look in (attributes, extended_attributes, names, contents):
                self.look_everywhere(look, path)
        for file in self.open_files:
            self.both("close", os.close, file)


@case("--mounts", "3", *IN_MEMORY, small="1G", bug="W303")
def mounts_answer_otherwise_than_a_local_disk(c):
    first = int(os.environ.get("SEED", 1))
    try:
        for seed in range(first, first + int(os.environ.get("ROUNDS", 4))):
            it = Round(c, seed)
            it.work(STEPS), it.audit()
    except Differs as difference:
        return str(difference)


def flip_a_bit(path):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, PAGE)[0] ^ 1]), PAGE)


@case("--mounts", "3", *IN_MEMORY, small="1G", bug="W303", promise="none")
def comparison_with_a_local_disk_misses_a_planted_error(c):
    plants = [(contents, flip_a_bit), (attributes, lambda it: os.truncate(it, PAGE)), (attributes, lambda it: os.chmod(it, 0o600)),
              (attributes, lambda it: os.utime(it, (7, 7))), (extended_attributes, lambda it: os.setxattr(it, "user.a", b"")), (names, os.unlink)]
    for seed, (look, plant) in enumerate(plants):
        it = Round(c, seed)
        it.both("create", lambda path: put(path, b"x" * 2 * PAGE), frame := it.at("frame"))
        it.audit(), plant(frame[1])
        try:
            it.audit()
            return f"planted error {seed} went unseen"
        except Differs:
            assert it.log[-1].startswith(look.__name__), it.log[-1]
