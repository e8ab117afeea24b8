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


@case("--gateways", "1", bug="H1743")
def call_that_the_kernel_does_not_announce_fails_for_a_declined_guess(c):
    data = after_a_crowd(c)[:6 * MIB + 5]

    def populated(fd):
        return mmap.mmap(fd, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)[:]

    def sent(fd):
        with open(os.memfd_create("copy"), "rb") as copy:
            assert os.sendfile(copy.fileno(), fd, 0, len(data)) == len(data)
            return os.pread(copy.fileno(), 2 * len(data), 0)

    def written_from_a_mapping(fd):
        with open(os.memfd_create("copy"), "rb") as copy:
            assert os.write(copy.fileno(), mmap.mmap(fd, 0, prot=mmap.PROT_READ)) == len(data)
            return os.pread(copy.fileno(), 2 * len(data), 0)

    def advised(fd):
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_WILLNEED)
        return os.read(fd, 2 * len(data))

    def changed_meanwhile(fd):
        pages, other = mmap.mmap(fd, 0, prot=mmap.PROT_READ), os.open(c.a + "/changed_meanwhile", os.O_WRONLY)
        assert pages[0] == data[0]
        for byte in (data[MIB] ^ 1, data[MIB]):
            os.pwrite(other, bytes([byte]), MIB), os.fsync(other)
            assert pages[MIB] == byte
        return pages[:]

    for read in (populated, sent, written_from_a_mapping, advised, changed_meanwhile):
        put(f"{c.a}/{read.__name__}", data)
        if read(os.open(f"{c.b}/{read.__name__}", os.O_RDONLY)) != data:
            return f"{read.__name__} has other bytes"
