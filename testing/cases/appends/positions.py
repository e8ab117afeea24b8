"""io_uring and the position of a descriptor. Every ring here is made after its file has been opened."""
import ctypes, errno, fcntl, itertools, mmap, os, re, struct, subprocess
from harness import case, get, libc, put
from helpers.constants import PAGE
from helpers.files import address_of
from helpers.mounts import another_mount
from helpers.processes import forbid_call
from helpers.rings import AT_THE_POSITION, RWF_NOAPPEND, WRITEV, ring_read, ring_write, submit

PROMISE = "N92"
FRAMES = [letter * PAGE for letter in (b"a", b"b", b"c")]
REFUSED = -errno.EOPNOTSUPP


def may_be_refused(flags):
    """Whether this kernel may lose a ring's position in a descriptor with these flags."""
    release = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    return bool(flags & os.O_ACCMODE) and release < (7, 3) and (release >= (6, 13) or bool(flags & os.O_DIRECT))


def is_refused(c, fd, place, how):
    """Both kinds of call fail, and change nothing."""
    before, reads = get(c.b + "/f"), fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_RDWR
    results = [ring_write(fd, [FRAMES[0]], place(0), **how)] + ([ring_read(fd, PAGE, place(0), **how)] if reads and before else [])
    return set(results) == {REFUSED} and get(c.b + "/f") == before and os.lseek(fd, 0, os.SEEK_CUR) == 0


def writes(c, fd, place, how):
    counts = [ring_write(fd, [frame[:PAGE // 2], frame[PAGE // 2:]], place(n * PAGE), **how) for n, frame in enumerate(FRAMES)]
    os.fsync(fd)
    return counts == [PAGE] * 3 and get(c.b + "/f") == b"".join(FRAMES)


def reads(c, fd, place, how):
    return [ring_read(fd, PAGE, place(n * PAGE), **how) for n in range(4)] == FRAMES + [b""]


def short_read(c, fd, place, how):
    return ring_read(fd, 3 * PAGE, place(0), **how) == b"0123456789"


def short_write(c, fd, place, how):
    """Its buffer ends in a page that cannot be read, so Linux stops there, and tries the rest again."""
    memory = mmap.mmap(-1, 2 * PAGE)
    memory[:PAGE] = FRAMES[0]
    assert libc.mprotect(ctypes.c_void_p(address_of(memory) + PAGE), ctypes.c_size_t(PAGE), 0) == 0
    vector = ctypes.create_string_buffer(struct.pack("QQ", address_of(memory), 2 * PAGE))
    return submit(WRITEV, fd, place(0), ctypes.addressof(vector), 1, 0, **how) == PAGE and get(c.b + "/f") == FRAMES[0]


@case(bug="L201")
def every_call_of_a_ring_keeps_its_place(c):
    stories = [(writes, b"", os.O_WRONLY), (writes, b"", os.O_RDWR), (writes, bytes(3 * PAGE), os.O_RDWR), (short_write, b"", os.O_WRONLY)]
    stories += [(story, data, mode) for story, data in ((reads, b"".join(FRAMES)), (short_read, b"0123456789")) for mode in (os.O_RDONLY, os.O_RDWR)]
    for (story, data, mode), direct, at_the_position, by_a_worker in itertools.product(stories, (0, os.O_DIRECT), (False, True), (False, True)):
        put(c.b + "/f", data)
        fd = os.open(c.a + "/f", mode | direct)
        call = (c, fd, (lambda _: AT_THE_POSITION) if at_the_position else int, {"by_a_worker": by_a_worker})
        if not (story(*call) or may_be_refused(mode | direct) and get(c.b + "/f") == data and is_refused(*call)):
            return f"{story.__name__} failed or went wrong, with the flags {mode | direct:#o}, {at_the_position=} and {by_a_worker=}"
        os.close(fd)


@case("--servers", "1", bug="L201", kernel="6.1")
def every_call_of_a_ring_keeps_its_place_on_linux_6_1(c):
    return every_call_of_a_ring_keeps_its_place(c) or calls_that_would_lose_their_place_fail(c, os.O_DIRECT)


@case("--servers", "1", bug="L201", kernel="6.12")
def every_call_of_a_ring_keeps_its_place_on_linux_6_12(c):
    return every_call_of_a_ring_keeps_its_place(c) or calls_that_would_lose_their_place_fail(c, os.O_DIRECT)


def calls_that_would_lose_their_place_fail(c, direct=0):
    """An append needs no position, so it alone is made."""
    put(c.a + "/log", b"")
    fd = os.open(c.a + "/log", os.O_RDWR | os.O_APPEND | direct)
    if [ring_write(fd, [frame], AT_THE_POSITION) for frame in FRAMES] != [PAGE] * 3:
        return "an append failed"
    results = [ring_read(fd, 4 * PAGE, 0), ring_write(fd, [b"x"], 1, RWF_NOAPPEND)]
    fcntl.fcntl(fd, fcntl.F_SETFL, direct)
    if (results := [*results, ring_write(fd, [b"x"], AT_THE_POSITION)]) != [REFUSED] * 3:
        return f"a read and two writes that do not append gave {results}"
    if os.preadv(fd, [memory := mmap.mmap(-1, 4 * PAGE)], 0) != 3 * PAGE or memory[:3 * PAGE] != b"".join(FRAMES):
        return "the file has not just the appends"


@case(bug="L201")
def mount_that_cannot_try_a_ring_trusts_none(c):
    IO_URING_SETUP = 425
    fd = os.open(another_mount(c, preexec_fn=lambda: forbid_call(IO_URING_SETUP)) + "/f", os.O_RDWR | os.O_CREAT)
    if os.write(fd, b"plain") != 5 or (results := [ring_write(fd, [b"x"], AT_THE_POSITION), ring_read(fd, 5, 0)]) != [REFUSED] * 2:
        return f"a write and a read gave {results}"


NODE = """
const fs = require('fs'), data = Buffer.from(Array.from({length: 3000000}, (_, at) => at % 251));
(async () => {
    await fs.promises.writeFile('frame', data);
    for (const piece of [data.subarray(0, 70001), data.subarray(70001)]) {
        await new Promise((done, fail) => fs.write(1, piece, (error) => error ? fail(error) : done()));
        await fs.promises.appendFile('log', piece);
    }
    for (const flag of ['r', 'r+']) if (!data.equals(await fs.promises.readFile('frame', {flag}))) process.exit(1);
})();"""


@case(bug="L201")
def node_and_fio_work(c):
    """Node.js also writes to a file that it has inherited. They use io_uring wherever the kernel keeps its position."""
    subprocess.run(["node", "-e", NODE], cwd=c.a, env=os.environ | ({} if may_be_refused(os.O_RDWR) else {"UV_USE_IO_URING": "1"}), stdout=os.open(c.a + "/out", os.O_WRONLY | os.O_CREAT), check=True)
    if wrong := [name for name in ("frame", "out", "log") if get(f"{c.b}/{name}") != (bytes(range(251)) * 11953)[:3_000_000]]:
        return f"Node.js left wrong bytes in {wrong}"
    for engine, direct, order in itertools.product(("io_uring", "libaio"), (0, 1), ("write", "randrw")):
        if engine == "io_uring" and may_be_refused(os.O_RDWR | direct * os.O_DIRECT):
            continue
        job = f"--name={engine}-{direct}-{order} --ioengine={engine} --direct={direct} --rw={order} --size=1m --bsrange=4k-64k --iodepth=8 --verify=crc32c"
        if (ran := subprocess.run(["fio", *job.split()], cwd=c.a, capture_output=True, text=True)).returncode:
            return f"fio {job}: {ran.stderr}"


@case("--servers", "1", bug="L201", kernel="6.18")
def every_call_of_a_ring_keeps_its_place_on_linux_6_18(c):
    return every_call_of_a_ring_keeps_its_place(c) or calls_that_would_lose_their_place_fail(c)


@case("--servers", "1", bug="L201", kernel="6.18")
def node_and_fio_work_on_linux_6_18(c):
    return node_and_fio_work(c)


@case("--servers", "1", bug="L201", kernel="6.1")
def node_and_fio_work_on_linux_6_1(c):
    return node_and_fio_work(c)
