"""Databases that lock by open file descriptions."""
import fcntl, os, signal, struct
from harness import case, child, error_of, get, put
from helpers.locks import kill_and_mount_again

PROMISE = "none"


def writes_are_lost(c, write):
    put(c.a + "/db", b"a" * 8192), put(c.a + "/journal", b"a" * 8192)
    db, journal = (os.open(f"{c.a}/{it}", os.O_RDWR) for it in ("db", "journal"))
    fcntl.fcntl(db, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 1 << 30, 1, 0))
    write(db, journal)
    kill_and_mount_again(c), error_of(os.close, db), error_of(os.close, journal)
    if (count := (get(c.b + "/db") + get(c.b + "/journal")).count(b"b")) != 200:
        return f"{count} of 200 bytes are left"


@case("--servers", "1", "--write-lease", "6s", bug="P4104")
def database_with_a_lock_of_its_description_loses_writes(c):
    return writes_are_lost(c, lambda *both: [os.pwrite(it, b"b" * 100, 0) for it in both])


@case("--servers", "1", "--write-lease", "6s", bug="P4104")
def child_that_shares_a_databases_lock_loses_writes(c):
    def write(db, _):
        os.waitpid(child(lambda: (os.pwrite(db, b"b" * 200, 0), os.kill(os.getpid(), signal.SIGSTOP))), os.WUNTRACED)

    return writes_are_lost(c, write)
