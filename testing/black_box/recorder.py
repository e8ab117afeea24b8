"""A client's ways to read, write and sync a file, and its record of each call."""

import contextlib, ctypes, errno, fcntl, itertools, json, mmap, os, random, signal, struct, time, zlib
from collections.abc import Callable, Iterator
from typing import Any

from black_box.linux import L, awaited, checked, kernels_size, libc, syncfs, syscall
from black_box.record import Record, now
from black_box.shared import ARTIST, Shared


class File:
    """The descriptors and mappings that one process holds of one file on one mount."""

    FLAGS = {
        "": os.O_RDONLY,
        "rw": os.O_RDWR,
        "direct": os.O_RDONLY | os.O_DIRECT,
        "wo": os.O_WRONLY,
        "append": os.O_WRONLY | os.O_APPEND,
        "sync": os.O_WRONLY | os.O_SYNC,
    }
    SPAN = 8 << 20

    def __init__(self, client: "Client", mount: int, path: str) -> None:
        self.client, self.mount, self.path = client, mount, f"{client.shared.mounts[mount]}/{path}"
        self.fds: dict[str, int] = {}
        self.maps: dict[str, int] = {}
        self.since, self.life = now(), client.shared.life[mount]

    def fd(self, kind: str = "") -> int:
        if kind not in self.fds:
            self.fds[kind] = os.open(self.path, self.FLAGS[kind])
        return self.fds[kind]

    def create(self, kind: str, flags: int = os.O_EXCL) -> int:
        self.fds[kind] = os.open(self.path, self.FLAGS[kind] | os.O_CREAT | flags, 0o644)
        return self.fds[kind]

    def map(self, kind: str) -> int:
        if kind not in self.maps:
            self.maps[kind] = checked(libc.mmap(None, L(self.SPAN), 3 if kind else 1, 1, self.fd(kind), L(0)))
        return self.maps[kind]

    def close(self) -> None:
        for address in self.maps.values():
            libc.munmap(L(address), L(self.SPAN))
        for fd in self.fds.values():
            with contextlib.suppress(OSError):
                os.close(fd)
        self.fds, self.maps, self.since, self.life = {}, {}, now(), self.client.shared.life[self.mount]

    def read(self, how: str, offset: int, length: int) -> bytes:
        """Reads until the end of the file, or until it has the length."""
        (call, _, kind), c = how.partition("-"), self.client
        if call == "reopen":
            fd = os.open(self.path, os.O_RDONLY)
            try:
                return self.gather(lambda at, n: os.pread(fd, n, at), offset, length)
            finally:
                os.close(fd)
        if call == "map":
            return c.load(self.map(kind) + offset, length)
        fd = self.fd(kind)
        return self.gather(lambda at, n: getattr(c, "by_" + call)(self, fd, at, n), offset, length)

    def gather(self, read: Callable[[int, int], bytes], offset: int, length: int) -> bytes:
        parts = []
        while length > 0 and (part := read(offset, min(length, 1 << 20))):
            parts.append(part)
            offset, length = offset + len(part), length - len(part)
        return b"".join(parts)

    def size(self, how: str) -> tuple[int, int | None]:
        """The size, and the mtime if that call tells it."""
        if how == "lseek":
            return os.lseek(self.fd(), 0, os.SEEK_END), None
        if how.startswith("statx"):
            syscall(332, self.fd(), b"", 0x1000 if how == "statx" else 0x5000, 0x240, answer := ctypes.create_string_buffer(256))
            seconds, nanoseconds = struct.unpack_from("qI", answer, 112)
            return struct.unpack_from("Q", answer, 40)[0], seconds * 10**9 + nanoseconds
        info = os.stat(self.path) if how == "stat" else os.fstat(self.fd())
        return info.st_size, info.st_mtime_ns

    def write(self, how: str, offset: int, data: bytes) -> None:
        c = self.client
        if how == "store":
            return c.store(self.map("rw") + offset, data)
        if how in ("uring", "uring-append"):
            c.buffer[: len(data)] = data
            for tries_left in reversed(range(1 if how == "uring" else 100)):
                try:
                    done = c.uring(23, self.fd("rw"), offset, len(data), os.RWF_APPEND * (how != "uring"))
                    break
                except InterruptedError:  # D19 allows that of an append which races. If it has landed, the log shows it twice.
                    if not tries_left:
                        raise
        elif how == "sendfile":
            os.pwrite(c.memory, data, 0)
            os.lseek(self.fd("wo"), offset, os.SEEK_SET)
            done = c.in_parts(lambda at: os.sendfile(self.fd("wo"), c.memory, at, len(data) - at), len(data))
        elif how == "append":
            done = os.write(self.fd("append"), data)
        elif how == "append-vector":
            piece = len(data) // c.shared.args.vector + 1
            done = os.writev(self.fd("append"), [data[at : at + piece] for at in range(0, len(data), piece)])
        elif how == "rwf-append":
            done = os.pwritev(self.fd("wo"), [data], 0, os.RWF_APPEND)
        else:
            done = os.pwrite(self.fd(how), data, offset)
        if done != len(data):
            raise OSError(errno.EMSGSIZE, "a short write")

    def sync(self, how: str) -> None:
        fd = next(fd for kind, fd in self.fds.items() if kind not in ("", "direct"))
        if how == "msync":
            checked(libc.msync(L(self.map("rw")), L(self.SPAN), 4))
        else:
            if how == "syncfs":
                syncfs(fd)
            else:
                getattr(os, how)(fd)


class Client:
    """One process. Each operation becomes one line of the history."""

    def __init__(self, shared: Shared, name: str, mount: int) -> None:
        self.shared, self.name, self.mount, self.count = shared, name, mount, len(shared.mounts)
        self.rng, self.log = random.Random(f"{shared.args.seed} {name}"), open(f"{shared.records}/{name}", "a", buffering=1)
        # By mount, the file that it copies into.
        self.scratch: dict[int, File] = {}
        self.pending = mmap.mmap(os.open(f"{shared.pending}/{name}", os.O_RDWR), 512)
        self.memory, self.pipe, self.buffer = os.memfd_create("copy"), os.pipe(), mmap.mmap(-1, 8 << 20)
        self.address, self.aio = ctypes.addressof(ctypes.c_char.from_buffer(self.buffer)), L(0)
        fcntl.fcntl(self.pipe[1], fcntl.F_SETPIPE_SZ, 1 << 20)
        self.ring = syscall(425, 1, parameters := ctypes.create_string_buffer(120))
        self.ring_at = [struct.unpack_from("I", parameters, at)[0] for at in (44, 80, 100)]
        self.queues, self.entry, self.sent = mmap.mmap(self.ring, 4096), mmap.mmap(self.ring, 64, offset=0x10000000), 0
        if zlib.crc32(name.encode()) % 2:
            libc.prctl(15, "отрисовка".encode())  # Linux cuts this name in the middle of a letter.
        if shared.args.squashed:
            os.setgroups([])
            os.setgid(ARTIST)
            os.setuid(ARTIST)
            libc.prctl(1, signal.SIGKILL)  # A change of user has cleared it.
        if shared.args.signals:
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.setitimer(signal.ITIMER_REAL, *[0.05 + self.rng.random() * 0.3] * 2)

    @contextlib.contextmanager
    def op(self, op: str, file: File | None = None, **fields: Any) -> Iterator[Record]:
        record = dict(who=self.name, op=op, m=file.mount if file else self.mount, t0=now())
        record.update(since=file.since if file else record["t0"], **fields)
        self.pending[:] = json.dumps({k: record.get(k) for k in ("who", "op", "m", "t0", "key", "how")}).encode().ljust(512)[:512]
        try:
            yield record
        except OSError as error:
            record["err"] = errno.errorcode.get(error.errno, str(error))
        record["t1"], self.pending[:1] = now(), b"\0"
        self.log.write(json.dumps(record) + "\n")

    def note(self, op: str, **fields: Any) -> None:
        self.log.write(json.dumps({"who": self.name, "op": op, "m": self.mount, "t0": now(), "t1": now(), **fields}) + "\n")

    def steps(self, pause: float) -> Iterator[int]:
        """Now and then it rests for longer than a lease, since idle clients have bugs of their own."""
        for step in itertools.takewhile(lambda _: not self.shared.stop.value, itertools.count()):
            yield step
            time.sleep(
                self.rng.random() * (3 if self.rng.random() < pause / 8 / self.shared.args.pace else pause * 2 / self.shared.args.pace)
            )

    def uring(self, opcode: int, fd: int, offset: int, length: int, flags: int = 0) -> int:
        tail, head, results = self.ring_at
        struct.pack_into("BBHiQQII", self.entry, 0, opcode, 0, 0, fd, offset, self.address, length, flags)
        slot, self.sent = self.sent % 2, self.sent + 1
        struct.pack_into("I", self.queues, tail, self.sent)
        syscall(426, self.ring, 1, 0, 0, 0, 0)
        awaited(426, self.ring, 0, 1, 1, 0, 0)
        result = struct.unpack_from("i", self.queues, results + 16 * slot + 8)[0]
        struct.pack_into("I", self.queues, head, self.sent)
        if result < 0:
            raise OSError(-result, "")
        return result

    def in_parts(self, copy: Callable[[int], int], length: int) -> int:
        """A signal cuts a copy short on any file system."""
        done = part = copy(0)
        while self.shared.args.signals and part and done < length:
            done += (part := copy(done))
        return done

    def by_read(self, _: File, fd: int, offset: int, length: int) -> bytes:
        return self.buffer[: os.preadv(fd, [memoryview(self.buffer)[:length]], offset)]

    def by_uring(self, _: File, fd: int, offset: int, length: int) -> bytes:
        return self.buffer[: self.uring(22, fd, offset, length)]

    def by_aio(self, _: File, fd: int, offset: int, length: int) -> bytes:
        if not self.aio.value:
            syscall(206, 1, ctypes.byref(self.aio))
        block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, fd, self.address, length, offset, 0, 0, 0))
        syscall(209, self.aio.value, 1, ctypes.byref(L(ctypes.addressof(block))))
        awaited(208, self.aio.value, 1, 1, event := ctypes.create_string_buffer(32), 0)
        if (result := struct.unpack_from("q", event, 16)[0]) < 0:
            raise OSError(-result, "")
        return self.buffer[:result]

    def by_sendfile(self, _: File, fd: int, offset: int, length: int) -> bytes:
        os.lseek(self.memory, 0, os.SEEK_SET)
        return os.pread(self.memory, os.sendfile(self.memory, fd, offset, length), 0)

    def by_splice(self, _: File, fd: int, offset: int, length: int) -> bytes:
        moved = os.splice(fd, self.pipe[1], length, offset_src=offset)  # type: ignore[attr-defined]
        return os.read(self.pipe[0], moved) if moved else b""

    def by_copy(self, file: File, fd: int, offset: int, length: int) -> bytes:
        target = self.scratch.get(file.mount)
        if not target or target.life != self.shared.life[file.mount] or now() - target.since > 3:
            if target:
                target.close()
            target = self.scratch[file.mount] = File(self, file.mount, f"t/scratch/{self.name}.{file.mount}")
        try:
            copy = target.fds.get("rw") or target.create("rw", os.O_TRUNC)
            size = kernels_size(fd)
            try:
                copied = os.copy_file_range(fd, copy, length, offset, 0)
            except PermissionError as error:
                if error.errno != errno.EPERM or kernels_size(fd) <= size:
                    raise
                return os.pread(fd, length, offset)  # The file has grown while the call waited (D17), so we read instead, as `cp` does.
            return os.pread(copy, copied, 0) if copied else b""
        except OSError:
            target.close()
            raise

    def load(self, address: int, length: int) -> bytes:
        """Reads a mapping by way of the kernel, so that SIGBUS becomes the end of what is read."""
        done = libc.pwrite(self.memory, L(address), L(length), L(0))
        return os.pread(self.memory, done, 0) if done > 0 else b""

    def store(self, address: int, data: bytes) -> None:
        os.pwrite(self.memory, data, 0)
        if checked(libc.pread(self.memory, L(address), L(len(data)), L(0))) != len(data):
            raise OSError(errno.EFAULT, "")

    def sync(self, file: File, how: str, **fields: Any) -> bool:
        how = "fsync" if how == "syncfs" and int(now() / 20) % 2 else how  # Constant syncfs would hide what stays unsynced.
        with self.op("sync", file, how=how, **fields) as op:
            file.sync(how)
        return "err" not in op

    def look(self, file: File, how: str, key: str, own: bool) -> Record:
        with self.op("get", file, key=key, how=how, own=own) as op:
            op["val"], op["mtime"] = file.size(how)
        return op
