"""A copy needs the room that its bytes take, as a write does."""
import json, os, random
from harness import case, error_of, put
from helpers.commands import command, must
from helpers.copies import MIB, ZERO_RANGE, copy, fallocate

PROMISE = "N26"
NOISE = random.Random(1).randbytes(MIB)


def used(c):
    return json.loads(must(c, "volume", "list", "--json"))["volumes"][0]["bytes"]


@case(bug="P3101", promise="N29")
def copy_into_a_file_that_has_its_size_passes_the_quota(c):
    must(c, "volume", "create", "/show", "--quota", "20MiB")
    put(c.a + "/cache", NOISE * 8)
    source, target = os.open(c.a + "/cache", os.O_RDONLY), os.open(c.a + "/show/cache", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(target, 40 * MIB)
    errors = [error_of(copy, source, target, 0, part * 8 * MIB, 8 * MIB) for part in (0, 1, 2, 3, 4, 0)]
    if errors != [None, None, "EDQUOT", "EDQUOT", "EDQUOT", None] or used(c) > 20 * MIB:
        return f"five copies of 8 MiB and an overwrite gave {errors}, and a volume with a quota of 20 MiB holds {used(c) // MIB}"


@case(bug="W3102", promise="N24")
def copy_of_a_sparse_file_is_charged_for_its_holes(c):
    must(c, "volume", "create", "/show", "--quota", "40MiB")
    fd = os.open(c.a + "/show/v001", os.O_RDWR | os.O_CREAT)
    os.write(fd, NOISE * 4), os.pwrite(fd, NOISE * 4, 1024 * MIB), os.ftruncate(fd, size := 2048 * MIB), os.fsync(fd)
    status, words = command(c, "clone", "/show/v001", "/show/v002")
    if status:
        return f"the clone of a file that counts for 8 MiB fails: {words}"
    target = os.open(c.a + "/show/v003", os.O_WRONLY | os.O_CREAT)
    if error := error_of(copy, fd, target, 0, 0, size):
        return f"the copy of a file that counts for 8 MiB gives {error}"
    for name in ("v002", "v003"):
        with open(f"{c.b}/show/{name}", "rb") as file:
            assert os.fstat(file.fileno()).st_size == size and os.pread(file.fileno(), 5 * MIB, 1024 * MIB) == NOISE * 4 + bytes(MIB)
    assert used(c) == 24 * MIB
    assert [error_of(fallocate, target, mode, size, 100 * MIB) for mode in (0, ZERO_RANGE)] == ["EDQUOT"] * 2
