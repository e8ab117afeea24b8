"""One user's locks, and the other users of the mount."""
import fcntl, os
from concurrent.futures import ThreadPoolExecutor
from harness import case, error_of, put
from helpers.users import ARTIST, OTHER, Turns, as_user, shared_folder

PROMISE = "none"


@case("--servers", "1", bug="S3803")
def shared_locks_of_one_user_keep_all_others_from_making_files(c):
    """She takes 256 ranges in each of 520 files that she may only read, or as many as she is given."""
    shared_folder(show := c.a + "/show", 0o1777)
    names, turns = [f"table{it}" for it in range(520)], Turns()
    for name in names:
        put(f"{show}/{name}", b""), os.chmod(f"{show}/{name}", 0o644)

    def hoard():
        def lock(fd):
            return next(filter(None, (error_of(fcntl.lockf, fd, fcntl.LOCK_SH, 1, 2 * at) for at in range(256))), None)
        whole, *others = [os.open(it, os.O_RDONLY) for it in names]
        fcntl.lockf(whole, fcntl.LOCK_SH)
        with ThreadPoolExecutor(65) as pool:
            refusals = set(pool.map(lock, others))
        refusals.add(error_of(fcntl.lockf, whole, fcntl.LOCK_UN, 1, 5) or "a split")
        turns.let_root_act()
        return refusals - {None}

    def work():
        lock = lambda: fcntl.flock(os.open("table0", os.O_RDONLY), fcntl.LOCK_SH)
        return [error_of(put, "frame", b"x"), error_of(lock)]

    refusals, errors = as_user(ARTIST, show, hoard), []
    turns.meanwhile(lambda: errors.extend(as_user(OTHER, show, work)()))
    if any(errors) or (got := refusals()) != {"ENOLCK"}:
        return f"another user's new file and lock gave {errors}" if any(errors) else f"the hoarder got {got}"
