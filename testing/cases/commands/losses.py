"""`baton losses` tells of every loss below its path, and acknowledges no other."""
import os, signal
from harness import case, error_of, get, put
from helpers.commands import beside, command, must

PROMISE = "D26"
SHORT_LEASE = ("--servers", "1", "--write-lease", "6s")


def lose_a_write(c, name):
    """It tries again if the mount has flushed before it was frozen."""
    fd = os.open(c.a + name, os.O_WRONLY | os.O_CREAT)
    for _ in range(10):
        os.write(fd, b"x" * 100_000)
        c.expire()
        if error_of(os.fsync, fd):
            break
    error_of(os.close, fd)
    assert name in must(c, "losses", c.a)


def acknowledge_another_shot(c):
    lose_a_write(c, "/shot020/frame.tmp")
    must(c, "losses", c.a + "/shot010", "--acknowledge"), must(c, "losses", c.b + "/shot010", "--acknowledge")
    if not error_of(os.rename, c.a + "/shot020/frame.tmp", c.a + "/shot020/frame"):
        return f"the frame of shot020 was published with {len(get(c.b + '/shot020/frame'))} bytes"


@case(*SHORT_LEASE, bug="L640", promise="N88")
def acknowledging_a_large_shot_clears_the_losses_of_another(c):
    source = beside(c, "source")
    for number in range(3000):
        os.mkdir(f"{source}/{number}")
    must(c, "import", source, "/shot010"), os.mkdir(c.a + "/shot020")
    return acknowledge_another_shot(c)


@case(*SHORT_LEASE, bug="L640", promise="N88")
def acknowledging_a_shot_clears_a_file_that_was_only_born_there(c):
    os.mkdir(c.a + "/shot010"), os.mkdir(c.a + "/shot020"), put(c.a + "/shot010/scene", b"")
    os.rename(c.a + "/shot010/scene", c.a + "/shot020/frame.tmp")
    return acknowledge_another_shot(c)


@case(*SHORT_LEASE, bug="W642")
def losses_through_a_symbolic_link_finds_none(c):
    os.makedirs(c.a + "/shots/shot010"), os.symlink(c.a + "/shots", c.a + "/current")
    lose_a_write(c, "/shots/shot010/frame")
    for tail in ("", "/shot010", "/shot010/frame"):
        status, words = command(c, "losses", c.a + "/current" + tail)
        if "/shots/shot010/frame" not in words:
            return f"it ends with {status}: {words}"


@case(*SHORT_LEASE, bug="H649")
def losses_gives_no_report_while_the_servers_are_away(c):
    lose_a_write(c, "/frame")
    c.signal("server-0", signal.SIGKILL)
    if c.baton("losses", c.a, seconds=100):
        return "no report in 100 s"


@case(*SHORT_LEASE, bug="P682")
def acknowledging_a_shot_leaves_the_loss_of_its_nameless_file(c):
    os.mkdir(c.a + "/shot010"), os.mkdir(c.a + "/shot020")
    for _ in range(10):
        fd = os.open(c.a + "/shot010/scratch", os.O_RDWR | os.O_CREAT)
        os.fsync(fd), os.unlink(c.a + "/shot010/scratch"), os.write(fd, b"x" * 100_000)
        c.expire()
        if error_of(os.rename, c.a + "/shot010", c.a + "/done"):
            break
        os.rename(c.a + "/done", c.a + "/shot010")
    must(c, "losses", c.a + "/shot020", "--acknowledge")
    assert error_of(os.rename, c.a + "/shot010", c.a + "/done"), "the loss has ended with another shot's"
    must(c, "losses", c.a + "/shot010", "--acknowledge")
    if failed := error_of(os.rename, c.a + "/shot010", c.a + "/done"):
        return f"the shot has been acknowledged, and its rename gives {failed}"


@case("--servers", "1", "--mounts", "1", bug="W1208")
def losses_vouches_for_a_path_that_does_not_exist(c):
    os.mkdir(c.a + "/shot010"), put(c.a + "/shot010/frame", b"pixels"), must(c, "losses", c.a + "/shot010/frame")
    for mistyped in (["/shot01O"], ["/shot010/frame/1"], ["/shot010/fram", "--acknowledge"]):
        status, words = command(c, "losses", c.a + mistyped[0], *mistyped[1:])
        if status == 0:
            return f"for the mistyped {mistyped[0]}, losses exits with 0: {words}"
