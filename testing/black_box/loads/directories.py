"""Directories that are moved, changed and listed by one mount while another looks."""

import collections, itertools, os, struct, time

from black_box.linux import syncfs, syscall, working_directory
from black_box.record import now
from black_box.recorder import Client, File
from black_box.shared import HOT


def dweller(client: Client, number: int) -> None:
    """A directory is open, and is the working directory, while it or its parent is moved, mostly by another mount."""
    rng = client.rng
    for step in client.steps(0.1):
        homes, names = [f"t/d{i}/home.{client.mount}.{number}.{step}" for i in rng.sample(range(HOT), 2)], ["a", "b"]
        here, at, root, moves = File(client, client.mount, f"{homes[0]}/a/b"), 0, client.shared.mounts[client.mount], []
        with client.op("draft", here, key=homes[0], how="settle") as op:
            for home in homes:
                os.makedirs(f"{root}/{home}/a/b" if home == homes[0] else f"{root}/{home}")
                os.symlink(home, f"{root}/{home}/notes")
            os.fchdir(here.fd())
            op["how"] = "syncfs"
            syncfs(here.fd())
        for turn in itertools.islice(client.steps(0.05), 8):
            if "err" in op or "wrong" in op:
                break
            mover, old = File(client, rng.randrange(client.count), "t"), f"{homes[at]}/{names[0]}"
            time.sleep(rng.choice((0, 0, 0, 0.4, client.shared.R + 0.5)))
            with client.op("draft", mover, key=old, how="move") as op:
                if rng.random() < 0.7:
                    at, names[0] = rng.choice((at, 1 - at, 1 - at)), f"a{turn}"
                    os.rename(f"{mover.path}/{old[2:]}", f"{mover.path}/{homes[at][2:]}/{names[0]}")
                else:
                    os.rename(f"{mover.path}/{old[2:]}/{names[1]}", f"{mover.path}/{old[2:]}/b{turn}")
                    names[1] = f"b{turn}"
            moves += [(op["t0"], op["t1"])] * (mover.mount != client.mount)
            if "err" not in op:
                how, want, ask = rng.choice(
                    [
                        ("getcwd", "/".join([root, homes[at], *names]), os.getcwd),
                        ("..", homes[at], lambda: os.readlink("../../notes")),
                        ("..", homes[at], lambda: os.readlink("../../notes", dir_fd=here.fd())),
                        ("..", [names[1]], lambda: os.listdir("..")),
                    ]
                )
                with client.op(
                    "story", here, key=homes[0], how=how, rule="D4 names", known="W9" if how == "getcwd" else None, moves=moves
                ) as op:
                    try:
                        got = ask()
                    except FileNotFoundError:
                        got = "ENOENT"
                    if got != want:
                        op["wrong"] = f"{got} for {want}, after a rename on {mover.mount}"
                moves = [] if how == "getcwd" else moves  # Those of other mounts, since getcwd was last asked.
                if "wrong" in op and op["known"]:
                    # W9 lasts for a moment only.
                    while working_directory() != want and now() < op["t1"] + client.shared.R + 2:
                        time.sleep(0.02)
                    with client.op("story", here, key=homes[0], how=how, rule="D4 names", calm_since=op["t0"]) as later:
                        if (cwd := working_directory()) != want:
                            later["wrong"] = f"still {cwd} for {want}, {now() - op['t0']:.1f} s after a rename on {mover.mount}"
        os.chdir("/")
        here.close()


def stamper(client: Client) -> None:
    """One mount changes a directory and syncs it. Every other must then show a later mtime and the right link count."""
    rng = client.rng
    for generation in client.steps(0.05):
        key, subdirectories = f"t/d{rng.randrange(HOT)}/stamped.{client.mount}.{generation}", 0
        folders = [File(client, m, key) for m in range(client.count)]
        with client.op("create", folders[client.mount], key=key) as op:
            os.mkdir(folders[client.mount].path)
            os.fsync(folders[client.mount].fd())
        for step in itertools.islice(client.steps(0.02), 30):
            (changer, watcher), how, way = rng.sample(folders, 2), rng.choice(("mkdir", "create", "rename")), rng.choice(("stat", "fstat"))
            if "err" in op or "wrong" in op:
                break
            with client.op("draft", watcher, key=key, how=way, by_path=way == "stat" or not watcher.fds) as op:
                before = os.stat(watcher.path if way == "stat" else watcher.fd()).st_mtime_ns
            if "err" not in op:
                with client.op("draft", changer, key=key, how=how) as op:
                    if how == "mkdir":
                        os.mkdir(f"{changer.path}/{step}")
                    else:
                        os.close(os.open(f"{changer.path}/{step}", os.O_CREAT | os.O_WRONLY))
                    if how == "rename":
                        os.rename(f"{changer.path}/{step}", f"{changer.path}/{step}.new")
                    subdirectories += how == "mkdir"
            if "err" not in op:
                with client.op("sync", changer, of=key, how="fsync" if rng.random() < 0.8 else "syncfs") as op:
                    if op["how"] == "fsync":
                        os.fsync(changer.fd())
                    else:
                        syncfs(changer.fd())
            if "err" not in op:
                with client.op("story", watcher, key=key, how=way, rule="B2 directories") as op:
                    info = os.stat(watcher.path if way == "stat" else watcher.fd())
                    if info.st_mtime_ns <= before or info.st_nlink != 2 + subdirectories:
                        op["wrong"] = (
                            f"mtime rose by {info.st_mtime_ns - before} ns and it has {info.st_nlink} links for {2 + subdirectories}, after a synced {how} on {changer.mount}"
                        )
        for folder in folders:
            folder.close()


def browser(client: Client) -> None:
    """A listing goes on from its position on one mount after another, while names come and go."""
    rng, key = client.rng, f"t/d{client.mount % HOT}/browsed.{client.mount}"
    folder, lasting = File(client, client.mount, key), {b".", b".."}
    with client.op("create", folder, key=key) as op:
        os.mkdir(folder.path)
        syncfs(folder.fd())
    folder.close()
    for step in client.steps(0.05) if "err" not in op else ():
        seen: collections.Counter[bytes] = collections.Counter()
        position: int | None = 0
        op = {}
        while "err" not in op and position is not None and not client.shared.stop.value:
            folder, name = File(client, rng.randrange(client.count), key), f"{step}.{len(seen)}"
            with client.op("draft", folder, key=key, how="getdents") as op:
                os.lseek(folder.fd(), position, os.SEEK_SET)
                length, at, position = syscall(217, folder.fd(), client.address, rng.choice((100, 500, 5000))), 0, None
                while at < length:
                    _, position, size = struct.unpack_from("QqH", client.buffer, at)
                    seen[client.buffer[at + 19 : at + size].split(b"\0")[0]] += 1
                    at += size
                os.mknod(f"{folder.path}/passing.{name}")
                if rng.random() < 0.8:
                    os.unlink(f"{folder.path}/passing.{name}")
            folder.close()
        folder = File(client, client.mount, key)
        if "err" not in op and position is None:
            with client.op("story", folder, key=key, how="getdents", rule="D41 listings") as op:
                if wrong := {name: seen[name] for name in lasting if seen[name] != 1}:
                    op["wrong"] = f"it gave these names so many times: {wrong}"
        with client.op("draft", folder, key=key, how="mknod"):
            os.mknod(f"{folder.path}/{step}")
            os.fsync(folder.fd())
            lasting.add(b"%d" % step)
        folder.close()
