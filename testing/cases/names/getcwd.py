"""Working directories, and the renames above them."""
import itertools, os, random, signal, struct, time
from harness import case, child, error_of, get, put, timed
from helpers.processes import pauser
from helpers.renames import paths_after_moves

PROMISE = "N97"


@case(bug="W9")
def working_directory_keeps_its_old_parent(c):
    os.makedirs(c.b + "/wip/take"), os.mkdir(c.b + "/final")
    put(c.b + "/wip/notes", b"another take's notes")
    os.chdir(c.a + "/wip/take")
    os.rename(c.b + "/wip/take", c.b + "/final/take")
    time.sleep(5)
    path = []
    error_of(lambda: path.append(os.getcwd()))
    error_of(put, "../notes", b"ours")
    os.chdir("/")
    wrong = ["getcwd gave the old path"] * (path not in ([], [c.a + "/final/take"]))
    wrong += ["writing ../notes destroyed a file in the old parent"] * (get(c.b + "/wip/notes") != b"another take's notes")
    if wrong:
        return "5 s after another mount moved the working directory, " + ", and ".join(wrong)


@case(bug="W9")
def own_rename_leaves_the_real_directory_behind(c):
    """Just after another mount's rename, the kernel is given a second copy of the directory, and ours moves that."""
    def publish(wip, n):
        while error_of(lambda: os.rename("shot", str(n), src_dir_fd=wip, dst_dir_fd=final)):
            pass

    def look(take):
        while True:
            os.fstat(take)

    os.mkdir(c.b + "/wip"), os.mkdir(c.b + "/final")
    final, end = os.open(c.a + "/final", os.O_PATH), time.time() + 15
    for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
        os.makedirs(f"{c.a}/wip/{n}/take")
        wip, take = (os.open(f"{c.a}/wip/{n}/{it}", os.O_PATH) for it in (".", "take"))
        publisher, looker = child(publish, wip, n), child(look, take)
        os.rename(f"{c.b}/wip/{n}/take", f"{c.b}/wip/{n}/shot")
        os.waitpid(publisher, 0)
        if os.stat("..", dir_fd=take).st_ino != os.fstat(final).st_ino:
            return f"after its own mount's rename number {n}, a directory kept its old parent"
        os.kill(looker, signal.SIGKILL), os.waitpid(looker, 0), os.close(wip), os.close(take)


@case(bug="W9")
def getcwd_lags_behind_a_rename(c):
    return paths_after_moves(c, 0)


@case(bug="W9")
def getcwd_of_an_idle_process_lags(c):
    return paths_after_moves(c, 7)


@case(bug="W2120")
def getcwd_lags_behind_a_rename_that_follows_its_own_across_servers(c):
    """No answer to such a rename brings the directory's attributes, by which a shard knows who may be working in it."""
    os.mkdir(c.b + "/wip"), os.mkdir(c.b + "/final")
    assert c.baton("move", "/final", "--to", "server-1") == 0
    for n in range(10):
        os.makedirs(f"{c.a}/wip/{n}/take"), os.chdir(f"{c.a}/wip/{n}/take")
        os.rename(f"{c.a}/wip/{n}", f"{c.a}/final/{n}")
        os.rename(f"{c.b}/final/{n}", f"{c.b}/final/{n}.best")
        if (path := os.getcwd()) != f"{c.a}/final/{n}.best/take":
            return f"once another mount had renamed {n} to {n}.best, getcwd gave {path[len(c.a):]}"


@case(bug="W9", fails="always")
def getcwd_on_a_frozen_mount_lags(c):
    os.makedirs(c.b + "/wip/take"), os.mkdir(c.b + "/final")
    os.chdir(c.a + "/wip/take")
    c.signal("mount-0", signal.SIGSTOP)
    os.rename(c.b + "/wip/take", c.b + "/final/take")
    path = []
    error = error_of(lambda: path.append(os.getcwd()))
    c.signal("mount-0", signal.SIGCONT)
    if path != [c.a + "/final/take"]:
        return f"once another mount's rename had returned, getcwd on a frozen mount gave {error or 'the old path'}"


@case("--servers", "1", bug="W9")
def getcwd_lags_behind_its_own_renames(c, rest=0):
    """Its mount has missed another's rename of the same directory."""
    os.makedirs(c.a + "/0/take"), os.chdir(c.a + "/0/take")
    top = os.open(c.a, os.O_PATH)
    time.sleep(rest)
    pauser(c, 3, "mount-0")()
    os.rename(c.b + "/0", c.b + "/1")
    for n in range(1, 5):
        os.rename(str(n), str(n + 1), src_dir_fd=top, dst_dir_fd=top)
        if (path := os.getcwd()) != f"{c.a}/{n + 1}/take":
            return f"after its own rename to {n + 1}, getcwd gave {path[len(c.a):]}"


@case("--servers", "1", bug="W9")
def getcwd_lags_behind_its_own_renames_once_no_name_has_a_timeout(c):
    return getcwd_lags_behind_its_own_renames(c, rest=1.5)


@case(bug="W9", promise="D15")
def renames_wait_for_each_others_mounts(c):
    """Each mount keeps moving the directory in which a process of the other works."""
    def shuttle(root, name, other):
        os.chdir(f"{root}/a/{other}")
        os.write(ready, b"x"), os.read(go, 1)
        times = [timed(os.rename, f"{root}/{source}/{name}", f"{root}/{target}/{name}") for source, target in ["ab", "ba"] * 10]
        os.write(tell, struct.pack("d", sum(times)))
        time.sleep(60)

    for it in ("a/left", "a/right", "b"):
        os.makedirs(f"{c.b}/{it}")
    (are_ready, ready), (go, start), (hear, tell) = os.pipe(), os.pipe(), os.pipe()
    child(shuttle, c.a, "left", "right"), child(shuttle, c.b, "right", "left"), os.close(tell)
    os.read(are_ready, 1), os.read(are_ready, 1), os.write(start, b"xx")
    if (took := max(struct.unpack("d", os.read(hear, 8))[0] for _ in range(2))) > 12:
        return f"20 renames took {took:.0f} s, as if each had waited in vain for the other mount"


@case(bug="W112")
def getcwd_lags_behind_a_second_own_move(c):
    """Both mounts keep the two parents busy, and both move the directory."""

    def churn(folder):
        while True:
            put(name := f"{folder}/f{os.getpid()}", b""), os.unlink(name), error_of(os.listdir, folder), time.sleep(0.005)

    os.makedirs(c.a + "/x/home/a0/b"), os.makedirs(c.a + "/y/home")
    for folder in (f"{mount}/{parent}" for mount in (c.a, c.b) for parent in "xy"):
        child(churn, folder)
    os.chdir(c.a + "/x/home/a0/b")
    at, n, was_right, end = "x", 0, True, time.time() + 12
    try:
        while time.time() < end:
            mount, to = random.choice((c.a, c.a, c.b)), random.choice("xy")
            os.rename(f"{mount}/{at}/home/a{n}", f"{mount}/{to}/home/a{n + 1}")
            at, n, shown = to, n + 1, []
            error_of(lambda: shown.append(os.getcwd()))
            is_right = shown == [f"{c.a}/{at}/home/a{n}/b"]
            if mount == c.a and was_right and not is_right:
                return "getcwd was right before the process's own rename, and wrong after it"
            was_right = is_right
            time.sleep(random.choice((0, 0.02, 0.08)))
    finally:
        os.chdir("/")
