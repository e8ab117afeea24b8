"""Writes and appends by io_uring, by libaio and by 32-bit programs."""
import ctypes, errno, mmap, os, struct, subprocess, time
from harness import case, error_of, get, libc, put, run, uring
from helpers.constants import PAGE
from helpers.files import appends_that_are_left, opened_on_a
from helpers.mounts import behind_a_frozen_mount, with_late_notices
from helpers.rings import RWF_NOAPPEND, ring_write, submit

PROMISE = "N92"


def append_by_io_uring(fd, data):
    """One write with RWF_APPEND. Returns its result."""
    return ring_write(fd, [data], 0, os.RWF_APPEND)


def made_again_after_eintr(call):
    """A write by io_uring that races with another mount's change may fail so, until its kernel has the new size."""
    for _ in range(7):
        if (result := call()) != -errno.EINTR:
            break
        time.sleep(1)
    return result


@case(bug="L12", promise="D34")
def append_by_io_uring_overwrites_synced_appends(c):
    return appends_that_are_left(c, c.a, append_by_io_uring)


@case(bug="L12")
def write_by_io_uring_through_a_new_descriptor_gets_eintr(c):
    """The file has grown while it was closed. The mount's own calls are too late to show that nobody has the old size."""
    put(c.a + "/f", b"old")
    os.stat(c.a + "/f"), put(c.b + "/f", b"older bytes"), os.close(os.open(c.a + "/f", os.O_RDONLY))
    if (result := with_late_notices(c, 3, lambda: ring_write(os.open(c.a + "/f", os.O_RDWR), [b"new"], 3))) != 3:
        return f"with nobody else changing the file, a write at its old size gave {result}"


APPENDER_OF_32_BITS = """
static char record[8] = "record.\\n";
static struct { char *at; unsigned len; } vector[] = {{record, 3}, {record + 3, 5}};
static unsigned block[16] = {[3] = 0x10, [4] = 8, [5] = 1, [8] = 2}, *blocks[] = {block}, context, event[8];
static int call(int number, long a, long b, long c, long d) {
    __asm__ volatile("push %%ebp; mov $0x10, %%ebp; int $0x80; pop %%ebp" : "+a"(number) : "b"(a), "c"(b), "d"(c), "S"(d), "D"(0) : "memory");
    return number;
}
void _start(void) {
    int failed = call(245, 1, (long)&context, 0, 0);
    block[6] = (long)vector;
    for (int n = 0; n < 200; n++) {
        failed |= call(379, 1, (long)vector, 2, 0) != 8;
        failed |= call(248, context, 1, (long)blocks, 0) != 1 || call(247, context, 1, 1, (long)event) != 1 || event[4] != 8;
    }
    call(1, failed != 0, 0, 0, 0);
}"""


RING_OF_32_BITS = """
static char record[8] = "record.\\n";
static struct { char *at; unsigned len; } vector[] = {{record, 3}, {record + 3, 5}};
static unsigned about[30];
static long call(long number, long a, long b, long c, long d, long e) {
    __asm__ volatile("push %%ebp; xor %%ebp, %%ebp; int $0x80; pop %%ebp" : "+a"(number) : "b"(a), "c"(b), "d"(c), "S"(d), "D"(e) : "memory");
    return number;
}
static void *map(long ring, long offset) {
    volatile long arguments[] = {0, 4096, 3, 1, ring, offset};
    return (void *)call(90, (long)arguments, 0, 0, 0, 0);
}
void _start(void) {
    long ring = call(425, 1, (long)about, 0, 0, 0), failed = 0;
    volatile unsigned *queues = map(ring, 0), *entry = map(ring, 0x10000000);
    for (unsigned n = 1, left = 400; left && !failed; n++) {
        entry[0] = 2, entry[1] = 1, entry[4] = (long)vector, entry[6] = 2, entry[7] = 0x10;
        queues[about[11] / 4] = n;
        for (long new = 1; queues[about[21] / 4] != n; new = 0) call(426, ring, new, 1, 1, 0);
        int result = queues[about[25] / 4 + 4 * (~n & 1) + 2];
        failed |= result != 8 && result != -4, left -= result == 8;
        queues[about[20] / 4] = n;
    }
    call(252, failed, 0, 0, 0, 0);
}"""


@case(bug="L80", promise="D34")
def appends_by_the_rings_of_32_bit_programs_fail(c):
    """Each is an `IORING_OP_WRITEV` with `RWF_APPEND`, and is made again after `EINTR`."""
    return appends_of_32_bit_programs_overwrite_each_other(c, RING_OF_32_BITS)


@case(bug="L80", promise="D34")
def appends_of_32_bit_programs_overwrite_each_other(c, source=APPENDER_OF_32_BITS):
    """Each appends with `RWF_APPEND`, by `pwritev2` and by libaio in turn."""
    put(c.dir + "/program.c", source.encode()), put(c.a + "/log", b"")
    if run(*"gcc -m32 -O1 -static -nostdlib -fno-pic -fno-stack-protector -o".split(), program := c.dir + "/program", program + ".c"):
        return print("this machine builds no program for i386")
    logs, appenders = [os.open(it + "/log", os.O_WRONLY) for it in (c.a, c.b)], []
    if error_of(lambda: appenders.extend(subprocess.Popen([program], stdout=it) for it in logs)) == "ENOEXEC":
        return print("this kernel runs no 32-bit program")
    assert [it.wait() for it in appenders] == [0, 0], "a call failed"
    [os.fsync(it) for it in logs]
    if (left := get(c.a + "/log")) != b"record.\n" * 800:
        return f"800 appends returned and were synced, and the file has {len(left) // 8}"


def write_by_io_uring(fd, data, offset):
    buffer = ctypes.create_string_buffer(data)
    return uring(True, fd, ctypes.addressof(buffer), len(data), offset)


@case(bug="L12")
def plain_write_by_io_uring_fails_with_no_race(c):
    """Two mounts take turns. A few failures are excused, since a starved mount is waited for only so long."""
    put(c.b + "/f", b"")
    ours, theirs, failed = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY), 0
    for at in range(0, 100_000, 100):
        os.pwrite(theirs, b"B" * 100, at)
        failed += write_by_io_uring(ours, b"A" * 100, at) != 100
    if failed > 2:
        return f"{failed} of 1000 writes failed, each of which began after another mount's had returned"


@case(bug="L12")
def racing_write_by_io_uring_fails_once_and_changes_nothing(c):
    """Nothing shows that it is no append."""
    fd = opened_on_a(c, os.O_WRONLY)
    first = behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 100, 100), lambda: write_by_io_uring(fd, b"A" * 100, 100))
    if (first, get(c.b + "/f")) != (-errno.EINTR, b"o" * 100 + b"B" * 100):
        return f"a write that could have been an append returned {first}, or changed the file"
    if (second := write_by_io_uring(fd, b"A" * 100, 100), get(c.b + "/f")) != (100, b"o" * 100 + b"A" * 100):
        return f"the second try returned {second}, and failed or did not land at its offset"


@case(bug="L12", promise="D34")
def append_by_io_uring_lands_in_a_hole(c):
    fd = opened_on_a(c, os.O_WRONLY)
    count = behind_a_frozen_mount(c, lambda it: os.ftruncate(it, 1 << 20), lambda: append_by_io_uring(fd, b"A" * 100))
    if count > 0 and (at := get(c.b + "/f").index(b"A")) != 1 << 20:
        return f"an append landed at {at}, in a file that had been synced with {1 << 20} bytes"


def write_by_libaio(fd, data, offset, flags):
    context, buffer, event = ctypes.c_ulong(), ctypes.create_string_buffer(data), ctypes.create_string_buffer(32)
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", 0, 0, flags, 1, 0, fd, ctypes.addressof(buffer), len(data), offset))
    assert libc.syscall(206, 1, ctypes.byref(context)) == 0
    assert libc.syscall(209, context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
    assert libc.syscall(208, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    return struct.unpack_from("q", event, 16)[0]


@case(bug="L12")
def submitted_writes_land_right_before_their_mount_has_heard(c):
    ours, overwrite, cut = b"A" * 100, lambda it: os.pwrite(it, b"B" * 150, 100), lambda it: os.ftruncate(it, 50)
    for how, change, write, wanted in [
        ("an append by io_uring", overwrite, lambda: made_again_after_eintr(lambda: append_by_io_uring(fd, ours)), b"o" * 100 + b"B" * 150 + ours),
        ("an append by io_uring", cut, lambda: made_again_after_eintr(lambda: append_by_io_uring(fd, ours)), b"o" * 50 + ours),
        ("an append by libaio", overwrite, lambda: write_by_libaio(fd, ours, 100, os.RWF_APPEND), b"o" * 100 + b"B" * 150 + ours),
        ("a plain write by libaio", overwrite, lambda: write_by_libaio(fd, ours, 100, 0), b"o" * 100 + ours + b"B" * 50),
    ]:
        fd = opened_on_a(c, os.O_WRONLY)
        if (count := behind_a_frozen_mount(c, change, write)) != 100 or get(c.b + "/f") != wanted:
            return f"{how} returned {count}, and failed or did not land where it should"
        os.close(fd)


@case(bug="L12")
def write_that_overrides_o_append_is_appended(c):
    """Before Linux 6.9 there is no such flag, and where a ring would lose its position the write is refused."""
    fd = opened_on_a(c, os.O_WRONLY | os.O_APPEND)
    if (count := ring_write(fd, [b"A" * 10], 5, RWF_NOAPPEND)) != -errno.EOPNOTSUPP and (count, get(c.b + "/f").find(b"A")) != (10, 5):
        return f"a write by io_uring at offset 5 returned {count}, and landed elsewhere"
    for write in (lambda: error_of(os.pwritev, fd, [b"A" * 100], 100, RWF_NOAPPEND) != "ENOTSUP", lambda: write_by_libaio(fd, b"A" * 100, 100, RWF_NOAPPEND) > 0):
        fd = opened_on_a(c, os.O_WRONLY | os.O_APPEND)
        if behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 150, 100), write) and (at := get(c.b + "/f").find(b"A")) != 100:
            return f"a write at the old end, 100, landed at {at}"


def append_beside_a_look_alike(fd, data, reuses_the_entry):
    """Another entry of the ring has the same buffer, and an offset. The vector is used again once the append is submitted, as it may be."""
    buffer, parameters, vector = ctypes.create_string_buffer(data), ctypes.create_string_buffer(120), ctypes.create_string_buffer(16)
    ring = libc.syscall(425, 2, parameters)
    tail, cqes = struct.unpack_from("I", parameters, 44)[0], struct.unpack_from("I", parameters, 100)[0]
    queues, entries = mmap.mmap(ring, PAGE), mmap.mmap(ring, 128, offset=0x10000000)
    struct.pack_into("QQ", vector, 0, ctypes.addressof(buffer), len(data))
    struct.pack_into("BBHiQQII", entries, 0, 2, 0, 0, fd, 0, ctypes.addressof(vector), 1, os.RWF_APPEND)
    struct.pack_into("BBHiQQII", entries, 64, 23, 0, 0, fd, 100, ctypes.addressof(buffer), len(data), 0)
    struct.pack_into("I", queues, tail, 1)
    libc.syscall(426, ring, 1, 0, 0, None, ctypes.c_size_t(0))
    struct.pack_into("QQ", entries if reuses_the_entry else vector, 0, 0, 0)
    libc.syscall(426, ring, 0, 1, 1, None, ctypes.c_size_t(0))
    return struct.unpack_from("i", queues, cqes + 8)[0]


@case(bug="L12", promise="D34")
def append_by_io_uring_is_taken_for_another_entry(c, reuses_the_entry=False):
    """An error would be honest."""
    fd = opened_on_a(c, os.O_WRONLY)
    behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 150, 100), lambda: append_beside_a_look_alike(fd, b"A" * 100, reuses_the_entry))
    if (left := get(c.b + "/f").count(b"B")) != 150:
        return f"{left} of 150 synced bytes are left: another mount's append overwrote the rest"


@case(bug="L12", promise="D34")
def append_by_io_uring_whose_entry_is_used_again_is_taken_for_another(c):
    return append_by_io_uring_is_taken_for_another_entry(c, True)


@case(bug="K43", promise="D19")
def truncate_by_io_uring_gets_eintr(c):
    """Before Linux 6.9, io_uring has no such call."""
    fd = opened_on_a(c, os.O_WRONLY)
    result = behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 100, 100), lambda: submit(55, fd, 100, 0, 0, 0))
    if result != -errno.EINVAL and (result, get(c.b + "/f")) != (0, b"o" * 100):
        return f"a truncate to the size that its kernel still believed returned {result}, and failed or was not made"
