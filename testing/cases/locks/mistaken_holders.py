"""Processes that are taken for holders of a lost lock, and holders that are overlooked."""
import fcntl, os, signal, subprocess, time
from harness import case, error_of, get, put
from helpers.locks import kill_and_mount_again, mount_again
from helpers.processes import wait_until
from helpers.users import ARTIST, OTHER

PROMISE = "N93"
LEASE = ("--servers", "1", "--write-lease", "6s")
KILLING = (*LEASE, "--mount-options", "kill_lock_holders")
MAPS_THE_TABLE = "mapping = mmap.mmap(os.open('table', os.O_RDONLY), 4096, prot=mmap.PROT_READ)"


def start(*command, user=None, cwd="/"):
    """Returns once it has printed a line. It ends with its input."""
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, user=user, cwd=cwd)
    assert process.stdout.readline(), command
    return process


def python(code, **how):
    return start("/usr/bin/python3", "-c", f"import fcntl, mmap, os, socket, sys\n{code}\nos.chdir('/'), print(flush=True), sys.stdin.read()", **how)


def make_table(c):
    put(c.a + "/table", bytes(4096)), os.chmod(c.a + "/table", 0o644)


def makes_a_file(c):
    return not error_of(put, c.a + "/frame", b"x")


def have_a_holder_killed(c, user=None):
    holder = start("sh", "-ec", "exec 9<table; flock 9; cd /; echo; read _", user=user, cwd=c.a)
    kill_and_mount_again(c)
    assert wait_until(lambda: holder.poll() == -signal.SIGKILL, 60)


@case(*KILLING, bug="S4646")
def holder_of_a_path_descriptor_is_killed(c):
    make_table(c)
    bystander = python("os.open('table', os.O_PATH)", user=OTHER, cwd=c.a)
    have_a_holder_killed(c)
    if wait_until(lambda: bystander.poll() is not None, 8):
        return f"another user's process, which only had an `O_PATH` descriptor of the file, has ended with {bystander.poll()}"


@case(*KILLING, bug="S4646")
def mapper_from_before_an_expiry_is_killed(c):
    make_table(c)
    bystander = python(MAPS_THE_TABLE, user=OTHER, cwd=c.a)
    os.write(fd := os.open(c.a + "/other", os.O_WRONLY | os.O_CREAT), b"x"), c.expire(), error_of(os.close, fd)
    have_a_holder_killed(c)
    if wait_until(lambda: bystander.poll() is not None, 8):
        return f"another user's process, which only had the file mapped, has ended with {bystander.poll()}"


@case(*LEASE, bug="H4647")
def strangers_socket_stops_the_machine(c):
    make_table(c)
    _idle = start("sh", "-c", "echo; read _", user=ARTIST, cwd=c.a)
    stranger = python("a, b = socket.socketpair(); socket.send_fds(a, [b'x'], [os.open('/dev/null', os.O_RDONLY)])", user=OTHER)
    holder = python("fcntl.flock(os.open('table', os.O_RDONLY), fcntl.LOCK_EX)", user=ARTIST, cwd=c.a)
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("mount-0"))
    holder.kill(), holder.wait(), mount_again(c)
    if not wait_until(lambda: makes_a_file(c)):
        error = error_of(put, c.a + "/frame", b"x")
        stranger.kill()
        return f"30 s after the only holder has ended, a new file gives {error}, while a stranger has /dev/null in a socket"


@case(*KILLING, bug="H4648", fails="always")
def cleared_reader_that_maps_stops_the_machine(c):
    make_table(c)
    reader = python(MAPS_THE_TABLE, user=OTHER, cwd=c.a)
    have_a_holder_killed(c, ARTIST)
    works = wait_until(lambda: makes_a_file(c))
    assert reader.poll() is None, "the reader was killed"
    if not works:
        return f"30 s after the only holder was killed, a new file gives {error_of(put, c.a + '/frame', b'x')}"


def outlasts_its_shared_lock(c, script):
    """The script prints a line under a shared lock, reads one, and runs `step`, whose child has no descriptor of the file."""
    put(c.a + "/queue", b"one\ntwo\n"), put(c.a + "/job", b"0")
    step = f"""step() {{ /usr/bin/python3 -c 'import subprocess; subprocess.run("echo A > {c.a}/job", shell=True)' 2>/dev/null; }}; """
    job = start("bash", "-c", step + script, c.a + "/queue")
    c.signal("mount-0", signal.SIGSTOP)
    fcntl.flock(os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX), put(c.b + "/job", b"B")
    c.signal("mount-0", signal.SIGCONT), time.sleep(3)
    assert wait_until(lambda: makes_a_file(c))
    job.communicate(b"\n")
    if get(c.b + "/job") != b"B":
        return "what a script had started under a lost shared lock has overwritten the synced work of the next holder"


@case(*LEASE, bug="L4649")
def subshell_outlasts_its_shared_lock(c):
    return outlasts_its_shared_lock(c, 'exec 9<"$0"; (sleep .1; flock -s 9; echo; read _; step; true); true')


@case(*LEASE, bug="L4649")
def script_that_reads_its_locked_file_outlasts_its_shared_lock(c):
    return outlasts_its_shared_lock(c, 'exec 9<"$0"; flock -s 9; read first <&9; echo; read _; step; true')


def bystander_stops_the_machine(c, code):
    """It keeps the dead mount's file in use, and no search finds a holder."""
    make_table(c)
    _bystander = python(code, user=OTHER, cwd=c.a)
    _idle = start("sh", "-c", "echo; read _", user=ARTIST, cwd=c.a)
    holder = python("fcntl.flock(os.open('table', os.O_RDONLY), fcntl.LOCK_EX)", user=ARTIST, cwd=c.a)
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("mount-0"))
    holder.kill(), holder.wait(), mount_again(c)
    if not wait_until(lambda: makes_a_file(c)):
        return "30 s after the only holder has ended, changes still fail"


@case(*LEASE, bug="H4647")
def watcher_of_a_locked_file_stops_the_machine(c):
    return bystander_stops_the_machine(c, "import ctypes; libc = ctypes.CDLL(None); assert libc.inotify_add_watch(libc.inotify_init(), b'table', 2) > 0")


@case(*LEASE, bug="H4647")
def path_descriptor_of_a_locked_file_stops_the_machine(c):
    return bystander_stops_the_machine(c, "os.open('table', os.O_PATH)")
