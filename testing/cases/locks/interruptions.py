"""Waits for locks that a handled signal ends."""
import ctypes, errno, fcntl, os, signal, struct, time
from harness import background, case, libc, put

PROMISE = "D37"


def range_lock(fd, command, mode):
    """The name of the errno, or None. Python's own call would hide an `EINTR`."""
    if libc.fcntl(fd, command, struct.pack("hhqqi4x", mode, os.SEEK_SET, 0, 0, 0)):
        return errno.errorcode[ctypes.get_errno()]


@case(bug="W602")
def interrupted_downgrade_gives_the_write_lock_away(c):
    def read(outcome):
        outcome.append(range_lock(b, fcntl.F_OFD_SETLKW, fcntl.F_RDLCK))

    put(c.a + "/f", b"x")
    a, b = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_RDONLY)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    timer = ctypes.c_void_p()
    assert libc.timer_create(time.CLOCK_MONOTONIC, struct.pack("Qi52x", 0, signal.SIGUSR1), ctypes.byref(timer)) == 0
    signal_after = lambda microseconds: libc.timer_settime(timer, 0, struct.pack("4q", 0, 0, 0, 1000 * microseconds), None)
    for attempt in range(40):
        assert not range_lock(a, fcntl.F_SETLKW, fcntl.F_WRLCK)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        reader = background(read, got := [])
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
        time.sleep(0.1)
        signal_after(int(100 * 1.15**attempt))
        error = range_lock(a, fcntl.F_SETLKW, fcntl.F_RDLCK)
        signal_after(0)
        reader.join(0.5)
        if error and got == [None]:
            return f"the downgrade failed with {error}, yet another mount got a read lock"
        assert not range_lock(a, fcntl.F_SETLK, fcntl.F_UNLCK)
        reader.join()
        assert got == [None] and not range_lock(b, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
