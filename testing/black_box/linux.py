"""The calls of Linux that Python lacks, or makes in another way."""

import contextlib, ctypes, fcntl, os, re, struct
from typing import Any

PAGE = 4096
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.syscall.restype = libc.pread.restype = libc.pwrite.restype = ctypes.c_long
L = ctypes.c_long


def checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result


def syscall(number: int, *arguments: Any) -> int:
    return checked(libc.syscall(L(number), *(L(it) if type(it) is int else it for it in arguments)))


def syncfs(fd: int) -> None:
    checked(libc.syncfs(fd))


def awaited(number: int, *arguments: Any) -> int:
    """The wait for an asynchronous call, which a signal ends on any file system."""
    while True:
        with contextlib.suppress(InterruptedError):
            return syscall(number, *arguments)


def rename2(old: str, new: str, flags: int) -> None:
    syscall(316, -100, old.encode(), -100, new.encode(), flags)


def lock(fd: int, kind: str, on: bool, wait: bool = True, start: int = 0) -> None:
    """The kind `byte` is an fcntl lock of one byte. The others cover the file."""
    if kind == "flock":
        fcntl.flock(fd, (fcntl.LOCK_EX if on else fcntl.LOCK_UN) | fcntl.LOCK_NB * (not wait))
        return
    command = ((fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW) if kind == "ofd" else (fcntl.F_SETLK, fcntl.F_SETLKW))[wait]
    fcntl.fcntl(fd, command, struct.pack("hhqqi4x", fcntl.F_WRLCK if on else fcntl.F_UNLCK, 0, start, kind == "byte", 0))


def is_free(fd: int, kind: str) -> bool:
    """Takes the lock if it is."""
    with contextlib.suppress(BlockingIOError):
        lock(fd, kind, True, wait=False)
        return True
    return False


def kernels_size(fd: int) -> int:
    """This asks the mount nothing."""
    syscall(332, fd, b"", 0x5000, 0x200, answer := ctypes.create_string_buffer(256))
    return struct.unpack_from("Q", answer, 40)[0]


def is_watchdog(pid: str, parent: str = r"\d+") -> bool:
    """Whether it is a mount's, and still runs."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", errors="replace") as file:
        return bool(re.match(rf"\d+ \(fuse-watchdog\) [^ZX] {parent} ", file.read()))
    return False


def working_directory() -> str | None:
    """Or None, as on a mount that has ended."""
    with contextlib.suppress(OSError):
        return os.getcwd()
    return None
