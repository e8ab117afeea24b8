"""Races of renames."""
import ctypes, errno, itertools, os, random, signal, time
from harness import child, error_of, libc

RENAME_EXCHANGE = 2


def outcome(function, *arguments, **named):
    try:
        return function(*arguments, **named)
    except OSError as error:
        return errno.errorcode[error.errno]


def exchange(first, second):
    if libc.renameat2(-100, first.encode(), -100, second.encode(), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), "renameat2")


def paths_after_moves(c, rest):
    """The directory gets a new parent, a new name and a new ancestor, and is exchanged, on one server and across two."""
    def move(source, target, flags=0):
        assert libc.renameat2(-100, f"{c.b}/{source}".encode(), -100, f"{c.b}/{target}".encode(), flags) == 0

    for it in ("wip/shot/take", "final/other", "archive"):
        os.makedirs(f"{c.b}/{it}")
    assert c.baton("move", "/final", "--to", "server-1") == 0
    os.chdir(c.a + "/wip/shot/take")
    time.sleep(rest)
    steps = [("wip/shot/take", "wip/take", 0, "wip/take"), ("wip/take", "wip/best", 0, "wip/best"), ("wip", "archive/wip", 0, "archive/wip/best"),
             ("archive/wip/best", "final/other", 2, "final/other"), ("final/other", "wip", 0, "wip")]
    for source, target, flags, expected in steps:
        move(source, target, flags)
        path = []
        error = error_of(lambda: path.append(os.getcwd()))
        if path != [f"{c.a}/{expected}"]:
            return f"once another mount had renamed {source} to {target}, getcwd gave {error or path[0][len(c.a):]}"


def judged_by_an_old_tree(c, n, wait, rename):
    """`take` was below `old`, and this kernel has not been told otherwise."""
    os.makedirs(f"{c.b}/{n}/old/shot/take/draft")
    top, take = (os.open(f"{c.a}/{n}/{it}", os.O_PATH) for it in (".", "old/shot/take"))
    time.sleep(wait)
    os.rename(f"{c.b}/{n}/old/shot", f"{c.b}/{n}/shot")
    return error_of(rename, top, take)


def wins_of_one_rename(c, make, target, rename=os.rename):
    """Both mounts claim each job. Returns the first that did not have one winner, and how many it had."""
    def claim(root, n):
        if n % 2:
            error_of(os.stat, f"{root}/todo/{n}")
        os.write(ready, b"x"), os.read(go[root][0], 1)
        time.sleep(random.random() / 500)
        return error_of(rename, f"{root}/todo/{n}", f"{root}/{target}{n}") or "won"

    def work(root):
        for n in itertools.count():
            os.read(go[root][0], 1)
            os.write(tell, claim(root, n).encode().ljust(10))

    os.makedirs(c.b + "/todo", exist_ok=True), os.makedirs(c.b + "/doing", exist_ok=True)
    go, (are_ready, ready), (hear, tell) = {c.a: os.pipe(), c.b: os.pipe()}, os.pipe(), os.pipe()
    workers, end = [child(work, it) for it in go], time.time() + 3
    start = lambda: [os.write(it, b"x") for _, it in go.values()]
    for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
        make(f"{c.b}/todo/{n}")
        start(), os.read(are_ready, 1), os.read(are_ready, 1), start()
        if (results := sorted(os.read(hear, 10).decode().strip() for _ in go)) != ["ENOENT", "won"]:
            return f"two mounts made the same rename, and got {' and '.join(results)}"
    for it in workers:
        os.kill(it, signal.SIGKILL), os.waitpid(it, 0)
