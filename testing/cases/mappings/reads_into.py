"""Reads whose buffer is a mapping of another file."""
import ctypes, mmap, os, signal, struct, time
from harness import Cluster, case, child, error_of, get, libc, put, uring
from helpers.constants import PAGE
from helpers.files import address_of, mapped
from helpers.rings import ring_read

PROMISE = "D9"
MAP_32BIT = 0x40


@case(bug="L14")
def read_into_a_mapping_is_lost_after_msync(c):
    """There is no fault and no O_DIRECT. A second process on the same mount only maps the same file."""
    size = 16 << 20
    put(c.a + "/source", b"S" * size), put(c.a + "/array", b"0" * size)

    def look():
        while True:
            with open(c.a + "/array", "r+b") as file:
                mmap.mmap(file.fileno(), size).close()
            time.sleep(0.005)

    child(look)
    source, pages = os.open(c.a + "/source", os.O_RDWR), mapped(c.a + "/array", size)
    for n in range(10):
        os.pwrite(source, (letter := bytes([65 + n])) * size, 0)
        count = []
        if error_of(lambda: (count.append(os.preadv(source, [pages], 0)), pages.flush())):
            continue
        if (left := get(c.b + "/array")[:count[0]].count(letter)) != count[0]:
            return f"read put {count[0]} bytes into a shared mapping, msync returned 0, and the file has {left} of them"


def keep_dropping(c, size):
    """Each mapping of the file on its mount drops its pages, and so does each write on the other."""
    def look():
        while True:
            with open(c.a + "/array", "r+b") as ours, open(c.b + "/array", "r+b", 0) as theirs:
                for _ in range(20):
                    mmap.mmap(ours.fileno(), size).close()
                    time.sleep(0.005)
                os.pwrite(theirs.fileno(), b"!", size)

    child(look)


@case(bug="L14")
def every_call_that_reads_into_a_mapping(c):
    size, skipped = 3 << 20, 1000
    put(c.a + "/source", b""), put(c.a + "/array", bytes(size + 1))
    source, pages = os.open(c.a + "/source", os.O_RDWR), mapped(c.a + "/array", size)
    view, private = memoryview(pages), bytearray(77)
    keep_dropping(c, size)

    def plain(call, buffer):
        return lambda: call(source, ctypes.c_void_p(address_of(pages) + buffer), ctypes.c_size_t(size - buffer), ctypes.c_long(skipped))

    ways = {
        "read": (plain(libc.read, 5), lambda data: (5, data[:size - 5])),
        "pread": (plain(libc.pread, 0), lambda data: (0, data[:size])),
        "readv": (lambda: os.readv(source, [private, view[9:]]), lambda data: (9, data[77:size + 68])),
        "preadv": (lambda: os.preadv(source, [view[size // 2:], private, view[:size // 2]], skipped),
                   lambda data: (0, data[size // 2 + 77:size + 77] + data[:size // 2])),
    }
    for way, (read, expect) in [*ways.items()] * 3:
        os.pwrite(source, data := os.urandom(size + PAGE), 0)
        os.lseek(source, skipped, os.SEEK_SET)
        (start, expected), before = expect(data[skipped:]), pages[:9]
        assert read() >= len(expected)
        pages.flush()
        if get(c.b + "/array")[:size] != before[:start] + expected:
            return f"{way} put bytes into a shared mapping, msync returned 0, and the file has others"


def first_loss(c, size, source, msync, ways):
    """Each way reads the source, from its second byte on, into all of the mapping."""
    keep_dropping(c, size)
    for way, read in [*ways.items()] * 3:
        os.pwrite(source, data := os.urandom(size + 1), 0)
        os.lseek(source, 1, os.SEEK_SET)
        assert read() == size, way
        msync()
        if get(c.b + "/array")[:size] != data[1:]:
            return f"{way} put bytes into a shared mapping, msync returned 0, and the file has others"


def libaio():
    """Returns a function that submits reads in one call, each as (descriptor, kind, address, count, offset), and sums their results."""
    context, word = ctypes.c_ulong(), ctypes.c_long
    assert libc.syscall(206, 8, ctypes.byref(context)) == 0, "libaio is off"

    def submit(*reads):
        blocks = [ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", 0, 0, 0, kind, 0, fd, *rest)) for fd, kind, *rest in reads]
        count, events = word(len(blocks)), (word * 32)()
        assert libc.syscall(209, context, count, (word * len(blocks))(*map(ctypes.addressof, blocks))) == len(blocks)
        assert libc.syscall(208, context, count, count, events, None) == len(blocks)
        return sum(events[2::4])

    return submit


@case(bug="L14", promise="N90")
def libaio_beside_a_file_with_the_same_number_elsewhere(c):
    """Two clusters number their files alike."""
    other = Cluster(c.dir + "/other")
    os.mkdir(c.dir + "/other")
    assert other.baton("up", other.dir) == 0, "the other cluster did not start"

    def files(cluster, byte):
        paths = [f"{cluster.a}/{n}" for n in range(20)]
        return {(put(it, byte * PAGE), os.stat(it).st_ino)[1]: it for it in paths}

    ours, theirs = files(c, b"1"), files(other, b"2")
    assert (both := ours.keys() & theirs.keys()), "no two files have the same number"
    put(c.a + "/array", bytes(2 * PAGE))
    pages, (first, second) = mapped(c.a + "/array", 2 * PAGE), (os.open(it[min(both)], os.O_RDWR) for it in (theirs, ours))
    pages[0] = 1
    assert libaio()((first, 0, address_of(pages), PAGE, 0), (second, 0, address_of(pages) + PAGE, PAGE, 0)) == 2 * PAGE
    if pages[:] != b"2" * PAGE + b"1" * PAGE:
        return "a read by libaio from another file system gave the bytes of one of our files"


@case(bug="L14")
def read_by_libaio_into_a_mapping(c):
    size, submit_all = 4 << 20, libaio()
    put(c.a + "/source", b""), put(c.a + "/array", bytes(size + 1))
    source, pages = os.open(c.a + "/source", os.O_RDWR), mapped(c.a + "/array", size)
    at, half = address_of(pages), size // 2
    vector, submit = (ctypes.c_long * 4)(at, 77, at + 77, size - 77), lambda *reads: submit_all(*[(source, *it) for it in reads])
    return first_loss(c, size, source, pages.flush, {
        "two reads by libaio": lambda: submit((0, at + half, half, 1 + half), (0, at, half, 1)),
        "a vector by libaio": lambda: submit((7, ctypes.addressof(vector), 2, 1)),
        "reads by libaio that overlap": lambda: submit((0, at, size, 1), (0, at + half, 100, 1 + half)) - 100,
    })


@case(bug="L14")
def read_by_a_32_bit_call_into_a_mapping(c):
    size, low = 4 << 20, MAP_32BIT
    put(c.a + "/source", b""), put(c.a + "/array", bytes(size + 1))
    source, pages = os.open(c.a + "/source", os.O_RDWR), mmap.mmap(os.open(c.a + "/array", os.O_RDWR), size, mmap.MAP_SHARED | low)
    code = mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE | low, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    at, vector = address_of(pages), address_of(code) + 256
    struct.pack_into("4I", code, 256, at, 77, at + 77, size - 77)

    def call(number, *arguments):
        """Saves rbx and rbp, loads eax, ebx, ecx, edx, esi, edi and ebp, and makes the call by `int 0x80`."""
        loads = b"".join(struct.pack("<BI", *it) for it in zip(b"\xb8\xbb\xb9\xba\xbe\xbf\xbd", [number, *arguments] + [0] * 6))
        code[:42] = b"\x53\x55" + loads + b"\xcd\x80\x5d\x5b\xc3"
        return ctypes.CFUNCTYPE(ctypes.c_int)(address_of(code))()

    if os.waitpid(child(call, 20), 0)[1]:
        return print("this kernel runs no 32-bit program")
    return first_loss(c, size, source, pages.flush, {
        "a 32-bit read": lambda: call(3, source, at, size),
        "a 32-bit pread": lambda: call(180, source, at, size, 1),
        "a 32-bit readv": lambda: call(145, source, vector, 2),
        "a 32-bit preadv": lambda: call(333, source, vector, 2, 1),
        "a 32-bit preadv2": lambda: call(378, source, vector, 2, 0xffffffff, 0xffffffff),
    })


@case(bug="L14", promise="N92")
def read_by_io_uring_into_a_mapping(c):
    """The mount cannot see where the buffer is, so an error is honest."""
    size = 16 << 20
    put(c.a + "/source", b""), put(c.a + "/array", bytes(size + 1))
    source, pages = os.open(c.a + "/source", os.O_RDWR), mapped(c.a + "/array", size)
    keep_dropping(c, size)
    for n in range(10):
        os.pwrite(source, (letter := bytes([65 + n])) * size, 0)
        count = uring(False, source, address_of(pages), size, 0)
        if count > 0 and not error_of(pages.flush) and (left := get(c.b + "/array")[:count].count(letter)) != count:
            return f"io_uring put {count} bytes into a shared mapping, msync returned 0, and the file has {left} of them"


@case(bug="L14", promise="N92")
def read_by_io_uring_beside_a_mapping_fails(c):
    """Its buffer is private, and the mapping has just been stored into."""
    put(c.a + "/source", b"source"), put(c.a + "/array", bytes(PAGE))
    source, pages = os.open(c.a + "/source", os.O_RDWR), mapped(c.a + "/array", PAGE)
    for n in range(1, 20):
        pages[n] = n
        if (got := ring_read(source, 100, 0)) != b"source":
            return f"a read by io_uring gave {got}"
    pages.flush()
    if get(c.b + "/array")[:20] != bytes(range(20)):
        return "the stores beside those reads are not in the file"


@case("--mounts", "3", "--read-lease", "4s", "--write-lease", "120s", bug="L14", promise="N94")
def killed_read_into_a_mapping_stores_nothing_later(c):
    """The read waits for one frozen mount and loses its page, and the page's fetch then waits for another."""
    put(c.a + "/source", b"S" * PAGE), put(c.a + "/array", bytes(2 * PAGE))
    source, pages, (wait, go) = os.open(c.a + "/source", os.O_RDWR), mapped(c.a + "/array", PAGE), os.pipe()
    reader = child(lambda: (os.read(wait, 1), os.preadv(source, [pages], 0)))
    theirs = mapped(c.dir + "/mnt/2/array", 2 * PAGE)
    with mapped(c.b + "/source", PAGE) as lent:
        assert lent[0] == ord("S")
        c.signal("mount-1", signal.SIGSTOP)
        os.write(go, b"!")
        time.sleep(0.5)
        theirs[PAGE] = 1
        c.signal("mount-2", signal.SIGSTOP), c.signal("mount-1", signal.SIGCONT)
        time.sleep(2)
        os.kill(reader, signal.SIGKILL)
        was_killed = os.WIFSIGNALED(os.waitpid(reader, 0)[1])
        c.signal("mount-2", signal.SIGCONT)
    time.sleep(2)
    pages.flush()
    if was_killed and get(c.b + "/array")[:PAGE] != bytes(PAGE):
        return "a read into a shared mapping was killed, and its bytes were stored after its process had gone"
