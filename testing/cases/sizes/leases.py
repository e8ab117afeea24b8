"""Programs that hold a lease of `F_SETLEASE`, as Samba does. A read that comes to the gate fails for them."""
import fcntl, os, signal
from harness import case, error_of, put
from helpers.processes import wait_until

PROMISE = "none"


def appends_and_reads(c, writers_mount, is_open_elsewhere):
    signal.signal(signal.SIGIO, signal.SIG_IGN), put(c.a + "/log", b"line\n")
    holder = os.open(c.a + "/log", os.O_RDWR)
    writer = holder if writers_mount == c.a else os.open(writers_mount + "/log", os.O_WRONLY)
    if is_open_elsewhere:
        os.read(os.open(c.b + "/log", os.O_RDONLY), 1)
    os.read(holder, 1)  # A mount's first read comes to the gate.
    assert wait_until(lambda: not error_of(fcntl.fcntl, holder, fcntl.F_SETLEASE, fcntl.F_WRLCK))
    for number in range(1, 51):
        os.pwrite(writer, b"line\n", 5 * number), os.fsync(writer)
        if error := error_of(os.pread, holder, 5, 5 * number):
            return f"the holder's read of line {number} gave {error}"


@case("--read-lease", "8s", "--write-lease", "40s", bug="U7")
def lease_holder_reads_what_it_has_written(c):
    return appends_and_reads(c, c.a, False)


@case("--read-lease", "8s", "--write-lease", "40s", bug="U7")
def lease_holder_reads_what_it_has_written_to_a_file_that_is_open_elsewhere(c):
    return appends_and_reads(c, c.a, True)


@case("--read-lease", "8s", "--write-lease", "40s", bug="U7")
def lease_holder_reads_what_another_mount_has_written(c):
    return appends_and_reads(c, c.b, False)
