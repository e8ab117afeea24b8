"""Shared mappings on a kernel that cannot map a handle which bypasses the page cache."""
import mmap, os
from harness import case, error_of, get, put, sql
from helpers.constants import PAGE

PROMISE = "D64"


@case("--servers", "1", "--mount-options", "loose_mappings,ring_pages", bug="K10", kernel="6.1")
def only_mappings_that_could_be_stored_into_are_refused(c):
    """No option and no flag lets one through."""
    put(c.b + "/f", b"o" * PAGE)
    reader, writer, direct = (os.open(c.a + "/f", mode) for mode in (os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_DIRECT))
    # The second could be made writable later.
    if (errors := [error_of(mmap.mmap, fd, PAGE, mmap.MAP_SHARED, access) for fd in (writer, direct) for access in (mmap.PROT_WRITE, mmap.PROT_READ)]) != ["ENODEV"] * 4:
        return f"shared mappings of a descriptor that can write gave {errors}"
    shared, private = mmap.mmap(reader, PAGE, access=mmap.ACCESS_READ), mmap.mmap(writer, PAGE, access=mmap.ACCESS_COPY)
    private[0] = ord("p")
    assert shared[:2] == b"oo"
    os.pwrite(writer, b"n", 1)
    if (seen := (shared[:2], private[:2], get(c.b + "/f")[:2])) != (b"on", b"po", b"on"):
        return f"after a write, a shared mapping, a private one and another mount showed {seen}"
    for name, settings in {"journal": "", "wal": "pragma locking_mode=exclusive; pragma journal_mode=wal;"}.items():
        said, has_succeeded = sql(f"{c.a}/{name}", settings + "create table t(x); insert into t values(42); select x from t")
        if not (has_succeeded and said.endswith("42")):
            return f"SQLite with a {name} said {said}"
