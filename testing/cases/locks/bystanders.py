"""Who counts as the holder of a lost lock, and who does not."""
import os, signal, subprocess, time
from harness import case, error_of, get, put
from helpers.locks import Worker, kill_and_mount_again, lose_a_lock, mount_again
from helpers.processes import wait_until
from helpers.users import ARTIST, OTHER

PROMISE = "N93"
LEASE = ("--servers", "1", "--write-lease", "6s")
KILLING = (*LEASE, "--mount-options", "kill_lock_holders")


def shell(c, user, script):
    """It has run the script in mount A, and sleeps."""
    process = subprocess.Popen(["sh", "-ec", script + "; cd /; echo; exec sleep 600"], cwd=c.a, user=user, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    return process


def makes_a_file(c):
    return not error_of(put, c.a + "/frame", b"x")


def readers_are_killed(c, fault):
    put(c.a + "/config", b"x"), os.chmod(c.a + "/config", 0o644)
    readers = {"root's": shell(c, 0, "exec 3<config")}
    holder = shell(c, ARTIST, "exec 9<config; flock 9")
    readers |= {"another user's": shell(c, OTHER, "exec 3<config"), "the same user's": shell(c, ARTIST, "exec 9<config")}
    fault(c)
    if not wait_until(lambda: holder.poll() == -signal.SIGKILL and makes_a_file(c), 60):
        return "the holder of a lost lock was not killed, or readers of its file kept the node from working"
    time.sleep(1)
    if killed := [whose for whose, it in readers.items() if it.poll() is not None]:
        return f"{' and '.join(killed)} reader had no lock, and was killed"


@case(*KILLING, bug="S3804")
def readers_of_a_locked_file_are_killed_after_an_expiry(c):
    return readers_are_killed(c, lambda c: c.expire())


@case(*KILLING, bug="S3804")
def readers_of_a_locked_file_are_killed_after_a_crash(c):
    return readers_are_killed(c, kill_and_mount_again)


@case(*KILLING, bug="S3804")
def task_that_locks_what_it_has_inherited_has_roots_agent_killed(c):
    put(c.a + "/config", b"x")
    agent = shell(c, 0, f"exec 9<config; setpriv --reuid {ARTIST} flock 9")
    c.expire(), time.sleep(2)
    if agent.poll() is not None:
        return "a user had locked a descriptor that came from root's process, and that was killed"


@case(*KILLING, bug="S3804")
def daemon_is_spared_though_nobody_else_has_its_locked_file_open(c):
    put(c.a + "/config", b"x")
    shell(c, ARTIST, "exec 9<config; flock 9; (cd /; sleep 600 &); exec 9<&-")
    kill_and_mount_again(c)
    if not wait_until(lambda: makes_a_file(c), 60):
        return "only a daemon had the descriptor of a lost lock, and it was not killed"


@case(*LEASE, bug="W43")
def opener_is_taken_for_the_holder_of_a_shared_flock(c):
    put(c.a + "/queue", b"")
    opener = Worker(c)
    opener.does("old = os.open(path, os.O_RDWR)")
    lose_a_lock(c, "fcntl.flock(old, fcntl.LOCK_SH)")
    if (error := opener.tries(f"put({c.a + '/job'!r}, b'A')")) != "None":
        return f"a process that had never had a lock got {error}"


@case(*LEASE, bug="W43", fails="always")
def opener_is_taken_for_the_holder_of_a_flock_that_has_ended_with_its_mount(c):
    opener, holder = Worker(c), Worker(c)
    opener.does("old = os.open(path, os.O_RDWR | os.O_CREAT)")
    holder.does("old = os.open(path, os.O_RDWR); fcntl.flock(old, fcntl.LOCK_EX)")
    c.signal("mount-0", signal.SIGKILL), holder.does("error_of(os.close, old)"), kill_and_mount_again(c)
    if (error := opener.tries(f"put({c.a + '/job'!r}, b'A')")) != "None":
        return f"a process that had never had a lock got {error} on the next mount"


def holder_ends_with_its_mount(c, take):
    (holder := Worker(c)).does(take)
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("mount-0") and error_of(os.statvfs, c.a))
    os.kill(holder.pid, signal.SIGKILL), os.waitpid(holder.pid, 0), mount_again(c)


@case(*LEASE, bug="H7821", fails="always")
def lost_lock_stops_the_new_tasks_of_a_process_that_never_locked(c):
    put(c.a + "/queue", b"x")
    (scheduler := Worker(c)).does("import subprocess; scene = os.open(path, os.O_RDONLY)")
    holder_ends_with_its_mount(c, "fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)")
    assert makes_a_file(c)
    scheduler.does(f"subprocess.run(['touch', {c.a + '/out'!r}], stderr=subprocess.DEVNULL)")
    if not os.path.exists(c.b + "/out"):
        return "the only holder of a shared lock has ended, and a new task of a mere reader can make no file"


INTO_A_CONTAINER = "assert libc.unshare(0x40020000) == 0"
MAP = "libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE, old, None)"


def goes_on_when_no_socket_has_a_descriptor(c):
    """One in any socket of the machine may be the lock's, and other cases send some. So only the time without one counts."""
    quiet = 0
    while quiet < 30 and not makes_a_file(c):
        time.sleep(1)
        quiet += not subprocess.run("echo /proc/[0-9]*/fdinfo/* | xargs grep -hsE '^(scm_fds|UserFiles):.[1-9]'", shell=True, capture_output=True).stdout
    return quiet < 30


def reader_in_a_container(c):
    put(c.a + "/queue", bytes(4096))
    Worker(c).does(f"{INTO_A_CONTAINER}; old = os.open(path, os.O_RDONLY); {MAP}; os.close(old)")


@case(*LEASE, bug="H7822")
def a_containers_mapping_stops_the_machine_after_a_crash(c):
    reader_in_a_container(c)
    holder_ends_with_its_mount(c, "fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)")
    if not goes_on_when_no_socket_has_a_descriptor(c):
        return "the only holder has ended, and changes fail since a reader in a container has mapped its file"


def hidden_in_a_container(c, hide):
    reader_in_a_container(c)
    hide = f"""is_hidden, hidden = os.pipe()
def keep():
    {INTO_A_CONTAINER}; {hide}; os.close(old); os.write(hidden, b'x'); time.sleep(600)
heir = child(keep); os.read(is_hidden, 1)"""
    return hidden_holder(c, hide, "os.kill(heir, signal.SIGKILL)", goes_on_when_no_socket_has_a_descriptor)


@case(*LEASE, bug="L4461")
def lost_lock_in_a_containers_mapping_stops_nobody_beside_another(c):
    return hidden_in_a_container(c, MAP)


@case(*LEASE, bug="L4461")
def lost_lock_in_a_containers_socket_stops_nobody_beside_a_mapping(c):
    return hidden_in_a_container(c, "import socket; ours, theirs = socket.socketpair(); socket.send_fds(ours, [b'x'], [old])")


@case(*LEASE, bug="L4461")
def heir_of_a_lock_is_cleared_by_a_descriptor_that_has_been_opened_again(c):
    """As a shell does in a loop, its taker has another description under the same number."""
    holder = Worker(c)
    holder.does("old = os.open(path, os.O_RDWR | os.O_CREAT); fcntl.flock(old, fcntl.LOCK_EX); child(time.sleep, 600)")
    holder.does("new = os.open(path, os.O_RDWR); os.dup2(new, old); os.close(new)")
    kill_and_mount_again(c)
    holder.does("error_of(os.close, old)")
    if makes_a_file(c):
        return "a child still had the descriptor of a lost exclusive lock, and changes were made"


def hidden_holder(c, hide, let_go, goes_on=lambda c: wait_until(lambda: makes_a_file(c), 60)):
    """The mount dies under a lock whose description is then in no process's own table."""
    holder = Worker(c)
    holder.does("put(path, bytes(4096)); old = os.open(path, os.O_RDWR); fcntl.flock(old, fcntl.LOCK_EX)")
    holder.does(hide), holder.does("os.close(old)")
    kill_and_mount_again(c)
    if makes_a_file(c):
        return "a lost exclusive lock still had its description, and changes were made"
    holder.does(let_go)
    if not goes_on(c):
        return "the description of a lost lock had gone, and changes still failed"


@case(*LEASE, bug="L4461")
def lost_lock_in_a_socket_stops_nobody(c):
    hide = "import socket; ours, theirs = socket.socketpair(); socket.send_fds(ours, [b'x'], [old])"
    return hidden_holder(c, hide, "ours.close(); theirs.close()")


@case(*LEASE, bug="L4461")
def lost_lock_in_a_threads_own_table_stops_nobody(c):
    hide = """import threading
is_apart, may_end = threading.Event(), threading.Event()
background(lambda: (libc.unshare(0x400), is_apart.set(), may_end.wait())); is_apart.wait()"""
    return hidden_holder(c, hide, "may_end.set()")


@case(*LEASE, bug="L4461")
def lost_lock_in_a_childs_mapping_stops_nobody(c):
    hide = """has_mapped, mapped = os.pipe()
heir = child(lambda: (libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, old, None), os.close(old), os.write(mapped, b'x'), time.sleep(600)))
os.read(has_mapped, 1)"""
    return hidden_holder(c, hide, "os.kill(heir, signal.SIGKILL)")


@case(*LEASE, bug="L4461")
def lost_lock_in_a_ring_stops_nobody(c):
    hide = """import ctypes
ring = libc.syscall(425, 1, ctypes.create_string_buffer(120))
assert libc.syscall(427, ring, 2, struct.pack('i', old), 1) == 0"""
    return hidden_holder(c, hide, "os.close(ring)")


def in_a_loop_device(c):
    """The device clears itself when it is closed. Another may take a free one first."""
    hide = """control, config = os.open('/dev/loop-control', os.O_RDWR), struct.pack('I56xI240x', old, 4)
while (error := error_of(fcntl.ioctl, loop := os.open(f'/dev/loop{fcntl.ioctl(control, 0x4C82)}', os.O_RDWR), 0x4C0A, config)) == 'EBUSY':
    os.close(loop)
assert not error, error"""
    return hidden_holder(c, hide, "os.close(loop)")


@case(*LEASE, bug="L4461")
def lost_lock_in_a_loop_device_stops_nobody(c):
    return in_a_loop_device(c)


@case(*LEASE, bug="L4461", fails="sometimes")
def lost_lock_in_a_loop_device_stops_nobody_beside_a_reader(c):
    """Any descriptor that waits in a socket of the machine hides this."""
    put(c.a + "/queue", b""), Worker(c).does("reader = os.open(path, os.O_RDONLY)")
    return in_a_loop_device(c)


def children_go_on(c, fault):
    """They have no descriptor of the locked file, as under `flock --close`."""
    put(c.a + "/queue", b"")
    holder = Worker(c)
    holder.does(f"""import subprocess
def start():
    return subprocess.Popen(['sh', '-c', 'read it; (echo A > {c.a}/job)'], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
def check(helper, may_write):
    helper.communicate(b'\\n')
    if (helper.returncode == 0) != may_write:
        raise OSError(22, 'wrong')
old = os.open(path, os.O_RDONLY); fcntl.lockf(old, fcntl.LOCK_SH); helper = start()""")
    fault(c)
    if holder.tries("check(helper, False); check(start(), False)") != "None":
        return "a process had lost a shared lock, and its children made changes"
    assert makes_a_file(c)
    if holder.tries("error_of(os.close, old); check(start(), True)") != "None":
        return "a process had given up its lost lock, and its child could make no change"


@case(*LEASE, bug="L4462")
def children_outlast_a_shared_lock_that_has_expired(c):
    return children_go_on(c, lambda c: c.expire())


@case(*LEASE, bug="L4462")
def children_outlast_the_shared_lock_of_a_dead_mount(c):
    return children_go_on(c, kill_and_mount_again)


def orphan_goes_on(c, first):
    """Its parent does something `first`. The holder has a session of its own, as a scheduler's task has."""
    loser = lose_a_lock(c, "os.setsid(); fcntl.lockf(old, fcntl.LOCK_SH)")
    loser.has_a_daemon_try(f"error_of(put, {c.a + '/job'!r}, b'A')", first)
    assert makes_a_file(c)
    if get(c.b + "/job") != b"B":
        return "an orphan of a process that had lost a shared lock has overwritten the synced work of the next holder"


@case(*LEASE, bug="L4462")
def orphan_outlasts_a_shared_lock(c):
    return orphan_goes_on(c, "None")


@case(*LEASE, bug="L4462", fails="always")
def daemon_with_a_session_of_its_own_outlasts_a_shared_lock(c):
    return orphan_goes_on(c, "os.setsid()")
