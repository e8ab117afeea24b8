"""The losses that a mount has left under a credential that has since been renewed."""
import os, signal
from harness import case
from helpers.commands import command, must
from helpers.processes import wait_until
from helpers.stores import mount, servers
from helpers.users import ARTIST, Turns, as_user, shared_folder

PROMISE = "none"
TLS = ("--servers", "1", "--mounts", "1", "--write-lease", "6s", "--tls")


def squashed_mount(c, name, holder):
    """With a new credential, which renews any other of that holder."""
    must(c, "credential", "issue", c.dir, holder, "--role", "root-squashed", "--output", pem := f"{c.dir}/{name}.pem")
    return mount(c, name, servers(c)[0], "--credential", pem)


@case(*TLS, bug="P3808")
def renewed_credential_cannot_end_the_loss_of_the_one_that_it_renews(c):
    shared_folder(c.a + "/show", 0o777)
    first, turns = squashed_mount(c, "first", "farm"), Turns()

    def paint():
        fd = os.open("image", os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(fd, bytes(100)), os.fsync(fd), os.pwrite(fd, b"tile", 5), turns.let_root_act()

    as_user(ARTIST, first + "/show", paint)
    turns.meanwhile(lambda: c.signal("mount-first", signal.SIGKILL))
    is_listed = lambda: "doubtful" in must(c, "losses", c.a)
    assert wait_until(is_listed, 60)
    if command(c, "losses", squashed_mount(c, "other", "stranger"), "--acknowledge")[0] == 0 or not is_listed():
        return "another credential has acknowledged the loss, or its command has exited with 0"
    status, words = command(c, "losses", squashed_mount(c, "next", "farm"), "--acknowledge")
    if status != 0 or not wait_until(lambda: not is_listed()):
        return f"the record has stayed, and the command said: {words}"
