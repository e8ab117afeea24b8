"""A server dies with a change that it has logged and not answered, and its shard then cannot start."""
import os, signal, time
from harness import background, case, error_of, get, put, run
from helpers.keepers import KEEPERS, kill, ring
from helpers.lab import PATIENCE, wait_for
from helpers.stores import make_read_only, within

PROMISE = "D31"


@case("--servers", "1", "--mounts", "1", "--read-lease", "1s", bug="U16")
def change_that_was_logged_as_its_server_died(c):
    os.mkdir(c.a + "/early"), os.mkdir(c.a + "/late"), os.listdir(c.a + "/early")
    # Neither all members nor the store can commit it. On a busy machine no member may get it, which must be judged right too.
    make_read_only(index := c.dir + "/store/index")
    c.signal(KEEPERS[0], signal.SIGSTOP)
    errors = []
    caller = background(lambda: errors.append(error_of(os.mkdir, c.a + "/early/unanswered")))
    wait_for(lambda: b"unanswered" in get(ring(c, KEEPERS[1])), 3)
    kill(c, "server-0"), c.signal(KEEPERS[0], signal.SIGCONT)
    assert run("umount", "-l", index) == 0
    claim = get(path := c.dir + "/store/shard/0+")
    put(path, bytes(len(claim))), background(c.baton, "up", c.dir)
    # Until its read lease ends, the mount may know by itself that the name is missing.
    time.sleep(1)
    assert (answer := within(PATIENCE, os.stat, c.a + "/late/missing")) == "EIO", f"a lookup gives {answer}"
    assert within(PATIENCE, os.mkdir, c.a + "/late/refused") == "EIO", "a change that nobody can have made waits"
    put(path + ".repaired", claim), os.rename(path + ".repaired", path)
    caller.join(PATIENCE)
    assert wait_for(lambda: not error_of(os.mkdir, c.a + "/late/repaired"), PATIENCE) and errors, "calls do not go on"
    assert os.listdir(c.a + "/late") == ["repaired"]
    if bool(errors[0]) == os.path.exists(c.a + "/early/unanswered"):
        return f"a mkdir gave {errors[0]}, and after the repair its directory has {os.listdir(c.a + '/early')}"
