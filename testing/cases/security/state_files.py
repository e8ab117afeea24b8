"""No other user of a machine can lock what a server or `baton up` waits for."""
import glob, os, signal
from harness import BATON, case, get, run
from helpers.processes import wait_until
from helpers.stores import start, stop
from helpers.users import ARTIST

PROMISE = "none"


def is_open_to_others(path):
    return not run("setpriv", "--reuid", str(ARTIST), "--regid", str(ARTIST), "--clear-groups", "cat", path)


@case("--mounts", "0", bug="S3814")
def any_user_can_lock_a_servers_note(c):
    """The second start finds the note as an earlier release has left it."""
    os.chmod(os.path.dirname(c.dir), 0o755), os.umask(0o022), os.mkdir(state := c.dir + "/state")
    arguments = get(f"/proc/{c.pid('server-1')}/cmdline").decode().split("\0")[1:-1] + ["--state-dir", state]
    for _ in range(2):
        stop(c, "server-1", how=signal.SIGKILL)
        served = c.times_logged("server-1", " serving ")
        start(c, "server-1", *arguments)
        assert wait_until(lambda: c.times_logged("server-1", " serving ") > served, 60)
        note, = (it for it in glob.glob(state + "/*") if "." not in os.path.basename(it))
        if is_open_to_others(note):
            return "any user can open the server's note, and so lock it"
        os.chmod(note, 0o644)
        assert is_open_to_others(note)


@case("--mounts", "0", bug="S3814")
def lock_on_a_trials_directory_stops_baton_up(c):
    if run("flock", "--close", c.dir, "timeout", "60", BATON, "up", c.dir, seconds=90):
        return "`baton up` waits for a lock that any user can take"
