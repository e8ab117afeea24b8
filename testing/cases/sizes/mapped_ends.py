"""Mappings that reach beyond the size which their kernel knows."""
import ctypes, mmap, os, signal, time
from harness import background, case, libc, put
from helpers.constants import PAGE
from helpers.files import append
from helpers.mounts import mount_that_can_be_cut_off

PROMISE = "N89"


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


@case("--servers", "1", bug="W214")
def mapping_that_waited_through_an_outage_ends_at_the_old_size(c):
    """Each copy waits at the old last page, and goes on into the new ones as soon as that is there."""
    other, cut, mend = mount_that_can_be_cut_off(c)
    old, new, starts = b"o" * (PAGE + 100), b"n" * 2 * PAGE, {}
    libc.mmap.restype = ctypes.c_void_p
    for number, flags in enumerate((os.O_RDONLY, os.O_RDWR) * 2):
        put(c.b + (name := f"/{number}"), old)
        starts[name] = libc.mmap(None, ctypes.c_size_t(4 * PAGE), mmap.PROT_READ, mmap.MAP_SHARED, os.open(other + name, flags), ctypes.c_long(0))
    cut()
    for name in starts:
        append(c.b + name, new)
    copies = {name: os.memfd_create("copy") for name in starts}
    threads = [background(libc.write, copies[name], ctypes.c_void_p(start), ctypes.c_size_t(len(old + new))) for name, start in starts.items()]
    time.sleep(1), mend()
    for thread in threads:
        thread.join()
    if wrong := [len(got) for copy in copies.values() if (got := os.pread(copy, 4 * PAGE, 0)) != old + new]:
        return f"mappings that had waited for their mount gave {wrong} bytes of the {len(old + new)} that were synced before"
