"""Mappings that reach beyond the size which their kernel knows."""
import ctypes, mmap, os, signal
from harness import background, case, libc, put
from helpers.constants import PAGE


@case(bug="W214", fails="always")
def mapping_on_a_frozen_mount_gets_sigbus_in_a_synced_append(c):
    put(c.b + "/log", b"o" * PAGE)
    reader, writer, copy = os.open(c.a + "/log", os.O_RDONLY), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND), os.memfd_create("copy")
    libc.mmap.restype = ctypes.c_void_p
    start = libc.mmap(None, ctypes.c_size_t(2 * PAGE), mmap.PROT_READ, mmap.MAP_SHARED, reader, ctypes.c_long(0))
    assert ctypes.string_at(start, PAGE) == b"o" * PAGE
    c.signal("mount-0", signal.SIGSTOP)
    os.write(writer, b"n" * PAGE)
    os.fsync(writer)
    # The kernel touches the page for us, so that SIGBUS becomes a write of nothing.
    toucher = background(libc.write, copy, ctypes.c_void_p(start + PAGE), ctypes.c_size_t(PAGE))
    toucher.join(5)
    c.signal("mount-0", signal.SIGCONT)
    toucher.join()
    if (got := os.pread(copy, PAGE, 0)) != b"n" * PAGE:
        return f"after another mount's fsync had returned, a mapping gave {got.count(b'n')} of the {PAGE} bytes that it had appended"
