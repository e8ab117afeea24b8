"""How much a mount fetches for programs that map files, also just after its gateway has been busy."""
import ctypes, mmap, random
from harness import case, get, libc, put
from helpers.traffic import MIB, on_loopback

PROMISE = "none"
PAGE = mmap.PAGESIZE


def after_a_stream(c):
    """Returns the bytes of a large file, which mount B has not read."""
    data = random.randbytes(64 * MIB)
    put(c.a + "/cache", data), put(c.a + "/large", data * 4)
    get(c.b + "/large")
    return data


def mapping(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)


def has_page(pages, number):
    """The mapping must be private, for its address to be known."""
    address, found = ctypes.addressof(ctypes.c_char.from_buffer(pages)), ctypes.c_ubyte()
    assert libc.mincore(ctypes.c_void_p(address + number * PAGE), ctypes.c_size_t(PAGE), ctypes.byref(found)) == 0
    return found.value & 1


@case("--gateways", "1", bug="H1743", fails="always")
def scattered_faults_fetch_megabytes_each(c):
    data = after_a_stream(c)
    pages, before = mapping(c.b + "/cache"), on_loopback()
    for at in random.sample(range(2 * MIB, len(data), 4 * MIB), 16):
        assert pages[at:at + PAGE] == data[at:at + PAGE]
    # A page may come with all of a small block.
    fetched, kept = on_loopback() - before, sum(has_page(pages, it) for it in range(len(data) // PAGE))
    if fetched > 17 * MIB or kept > 16:
        return f"16 pages fetched {fetched // MIB} MiB, and the kernel got {kept}"
