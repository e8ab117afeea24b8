"""How much a mount fetches for programs that map files, after it has heard that its gateway is crowded."""
import ctypes, mmap, os, random, time
from harness import case, get, libc, put
from helpers.traffic import MIB, on_loopback

PROMISE = "none"
PAGE = mmap.PAGESIZE


def after_a_crowd(c):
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


@case("--gateways", "1", bug="H1743")
def scattered_faults_fetch_megabytes_each(c):
    data = after_a_crowd(c)
    pages, before = mapping(c.b + "/cache"), on_loopback()
    for at in random.sample(range(2 * MIB, len(data), 4 * MIB), 16):
        assert pages[at:at + PAGE] == data[at:at + PAGE]
    # The gateway has room again, so a page may come with all of a small block.
    fetched, kept = on_loopback() - before, sum(has_page(pages, it) for it in range(len(data) // PAGE))
    if fetched > 17 * MIB or kept > 16:
        return f"16 pages fetched {fetched // MIB} MiB, and the kernel got {kept}"


def goes_page_by_page(c, reader_of):
    """A fault has its guess declined, and then the file is read in order."""
    data = after_a_crowd(c)
    pages = mapping(c.b + "/cache")
    assert pages[9 * PAGE] == data[9 * PAGE] and not has_page(pages, 120), "the guess was not declined"
    read = reader_of(pages)
    for at in range(10 * PAGE, 110 * PAGE, PAGE):
        assert read(at, PAGE) == data[at:at + PAGE]
        time.sleep(0.05)
        if has_page(pages, at // PAGE + 2):
            return None if read(0, len(data)) == data else "it has other bytes"
    return "100 pages in order were fetched one by one"


@case("--gateways", "1", bug="H1743")
def faults_in_order_go_page_by_page(c):
    return goes_page_by_page(c, lambda pages: lambda at, size: pages[at:at + size])


@case("--gateways", "1", bug="H1743")
def read_after_a_declined_guess_goes_page_by_page(c):
    fd = lambda: os.open(c.b + "/cache", os.O_RDONLY)
    return goes_page_by_page(c, lambda _: lambda at, size, fd=fd(): os.pread(fd, size, at))
