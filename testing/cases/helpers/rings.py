"""Calls by io_uring, each through a ring that is made for it. They return a count, or a negative errno."""
import ctypes, mmap, os, struct
from harness import libc
from helpers.constants import PAGE
from helpers.files import address_of

AT_THE_POSITION, RWF_NOAPPEND = 2**64 - 1, 0x20
READV, WRITEV = 1, 2


def submit(opcode, *fields, by_a_worker=False):
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(425, 1, parameters)
    assert ring >= 0, "io_uring is off"
    tail, cq_tail, cqes = (struct.unpack_from("I", parameters, at)[0] for at in (44, 84, 100))
    with mmap.mmap(ring, PAGE) as queues, mmap.mmap(ring, 64, offset=0x10000000) as entry:
        struct.pack_into("BBHiQQII", entry, 0, opcode, 0x10 * by_a_worker, 0, *fields)
        struct.pack_into("I", queues, tail, 1)
        while not queues[cq_tail]:
            libc.syscall(426, ring, 1, 1, 1, None, ctypes.c_size_t(0))
        result = struct.unpack_from("i", queues, cqes + 8)[0]
    os.close(ring)
    return result


def transfer(opcode, fd, memory, lengths, offset, flags=0, **how):
    vector, at = b"", address_of(memory)
    for length in lengths:
        vector, at = vector + struct.pack("QQ", at, length), at + length
    vector = ctypes.create_string_buffer(vector)
    return submit(opcode, fd, offset, ctypes.addressof(vector), len(lengths), flags, **how)


def ring_write(fd, buffers, offset, flags=0, **how):
    memory = mmap.mmap(-1, sum(map(len, buffers)))
    memory[:] = b"".join(buffers)
    return transfer(WRITEV, fd, memory, [len(it) for it in buffers], offset, flags, **how)


def ring_read(fd, length, offset, **how):
    """Returns the bytes instead of their count."""
    count = transfer(READV, fd, memory := mmap.mmap(-1, length), [length], offset, **how)
    return count if count < 0 else memory[:count]
