#!/usr/bin/env python3
"""Makes the stores that every later release must open, and describes what a mount shows of one.

    store.py make BATON LEVEL    as root; writes LEVEL.tar.gz and LEVEL.txt.gz beside this script
    store.py describe MOUNT      prints what LEVEL.txt.gz must hold

The store is left as by a power cut in an outage. Shard 0 has an undelivered move to shard 1 and an
undecided rename into shard 2, whose last changes are, below level 16, only in a deposit. Every shard
has a log tail, and shard 3 a checkpoint with holds, a lock and an orphan. From level 14 on there is a
volume. From 15 on it has a snapshot, and imports have left whole heads, and packed puts in a log.
From 16 on there is a record of a lost write.

From level 17 on it is left with its keepers' disks instead, which have changes that the store lacks.
It has a mirror beside it. From 18 on it has a striped directory, a clone, a limited
client, and events. The file `events` has those as they were shown.
"""

import fcntl
import gzip
import hashlib
import json
import os
import signal
import stat
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

HERE = Path(__file__).parent
# Owner rwx, user 1234 r-x, group r-x, mask r-x, others nothing.
ACL = struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, 5, 1234, 4, 5, -1, 16, 5, -1, 32, 0, -1)


def describe(root: Path) -> Iterator[str]:
    for path in sorted(root.rglob("*")):
        it, name = path.lstat(), str(path.relative_to(root))
        words: list[object] = [name, it.st_ino, oct(it.st_mode), it.st_uid, it.st_gid]
        words += [it.st_nlink, it.st_rdev, it.st_size, it.st_blocks]
        if name != "to":  # The outage changes its times.
            words += [it.st_mtime_ns, it.st_ctime_ns]
        if stat.S_ISLNK(it.st_mode):
            words.append(path.readlink())
        else:
            words += [f"{key}={os.getxattr(path, key).hex()}" for key in sorted(os.listxattr(path))]
        if stat.S_ISREG(it.st_mode):
            words.append(hashlib.sha256(path.read_bytes()).hexdigest()[:12])
        yield " ".join(map(str, words)) + "\n"


def pattern(length: int) -> bytes:
    return (bytes(range(251)) * (length // 251 + 1))[:length]


def fill(at: Path, names: int) -> None:
    (at / "large").mkdir(parents=True)
    for number in range(names):
        (at / f"large/frame.{number:04}.exr").write_text(str(number))
    (at / "inline").write_bytes(pattern(100))
    (at / "blocks").write_bytes(pattern((4 << 20) + 70_000))
    with (at / "blocks").open("r+b") as file:
        file.seek(100_000)
        file.write(b"overwritten")
    with (at / "sparse").open("wb") as file:
        file.seek(5 << 20)
        file.write(pattern(100_000))
        file.truncate(9 << 20)
    os.link(at / "inline", at / "large/link")
    os.setxattr(at / "inline", "user.shot", b"010")
    os.setxattr(at / "blocks", "system.posix_acl_access", ACL)
    os.setxattr(at / "large", "system.posix_acl_default", ACL)
    os.chown(at / "sparse", 1234, 5678)
    (at / "symlink").symlink_to("large/link")
    os.mkfifo(at / "fifo")
    os.mknod(at / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    at.joinpath(*"abcdefghijklmnopqrstuvwxyz").mkdir(parents=True)


def wait_until(has_happened: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not has_happened():
        if time.monotonic() > deadline:
            sys.exit("waited in vain")
        time.sleep(0.02)


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def cut_power(top: Path) -> None:
    for pid in sorted(top.glob("run/*.pid"), reverse=True):
        os.kill(int(pid.read_text()), signal.SIGKILL)


def lose_a_write(top: Path) -> None:
    """Kills the second mount."""
    lost = os.open(top / "mnt/1/lost", os.O_CREAT | os.O_WRONLY)
    os.write(lost, pattern(100_000))
    os.kill(int((top / "run/mount-1.pid").read_text()), signal.SIGKILL)
    (top / "run/mount-1.pid").unlink()
    (top / "mnt/0/lost").stat()


def make(binary: str, level: str, top: Path) -> None:
    root, store = top / "mnt/0", top / "store"
    os.environ["BATON_CLUSTER"] = str(top)

    def start(*command: str | Path) -> subprocess.Popen[bytes]:
        return subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def are_both_stuck() -> bool:
        gauges = json.loads(run(binary, "status", "--json"))["servers"][0]["shards"][0]["gauges"]
        return bool(gauges["moves_in_flight"] == gauges["transactions_in_flight"] == 1)

    has_witnesses = int(level) < 16
    options = ["--mounts=1", "--witnesses=on"] if has_witnesses else ["--mounts=2", "--keepers=0"]
    run(binary, "up", top, "--servers=4", "--read-lease=4s", *options)
    blocked, stuck = [store / "log/1", store / "log/2"], []
    try:
        run(binary, "balancer", "off")
        for name in ["paged", "from", "to", "moving", "logged"]:
            (root / name).mkdir()
        run(binary, "volume", "create", "/volume", "--quota=1GiB", "--files=1000")
        run(binary, "pin", "/paged", "--to", "server-3")
        run(binary, "move", "/to", "--to", "server-2")
        # These stay open until the mount is dead.
        held, _ = (os.open(root / "paged" / it, os.O_CREAT | os.O_RDWR) for it in ["held", "gone"])
        fcntl.lockf(held, fcntl.LOCK_EX, 10)
        (root / "paged/gone").unlink()
        if int(level) >= 15:
            for number in range(1300):
                (top / f"shots/{number}").mkdir(parents=True)
            run(binary, "import", top / "shots", "/paged/shots")
        fill(root / "paged", 1500)
        wait_until(lambda: any(store.glob("leaf/*")) and any(store.glob("snap/3/*")))
        for name in ["logged", "moving", "volume"]:
            fill(root / name, 3)
        if int(level) >= 15:
            run(binary, "snapshot", "create", "volume@final")
            (root / "volume/blocks").unlink()
            (root / "volume/inline").write_text("changed")
            (top / "frames").mkdir()
            for number in range(40):
                (top / f"frames/frame.{number:04}.exr").touch()
            run(binary, "import", top / "frames", "/logged/frames")
        if int(level) >= 16:
            lose_a_write(top)
        (root / "from/renamed").write_text("renamed")
        os.link(root / "paged/inline", root / "logged/across")
        run("sync", "-f", root)
        expected = list(describe(root))

        for folder in blocked:
            run("mount", "--bind", "-o", "ro", folder, folder)
        if has_witnesses:
            (root / "to/deposited").symlink_to("only a deposit has this")
            it = (root / "to/deposited").lstat()
            expected.append(
                f"to/deposited {it.st_ino} 0o120777 0 0 1 0 {it.st_size} {it.st_blocks} "
                f"{it.st_mtime_ns} {it.st_ctime_ns} only a deposit has this\n"
            )
        stuck = [
            start(binary, "move", "/moving", "--to", "server-1"),
            start("mv", root / "from/renamed", root / "to/renamed"),
        ]
        wait_until(lambda: not has_witnesses or (store / "tail/2+").exists())
        wait_until(are_both_stuck)
    finally:
        cut_power(top)
        for process in stuck:
            process.kill()
            process.wait()
        subprocess.run(["umount", "-l", *top.glob("mnt/*"), *blocked], check=False)
    pack(top, level, [], expected)


def add_what_level_18_has(binary: str, top: Path) -> None:
    volume = top / "mnt/0/volume"
    run(binary, "volume", "set", "/volume", "--events=36500d")
    client = json.loads(run(binary, "clients", "--json"))["clients"][0]["name"]
    run(binary, "limit", client, "--requests=123456")
    # Their events fill a segment.
    (top / "many").mkdir()
    for number in range(1400):
        (top / f"many/{number}").touch()
    run(binary, "import", top / "many", "/volume/many")
    run(binary, "rm", "/volume/many")
    run(binary, "stripe", "/volume", "--names=frames", "--stripes=4")
    (volume / "frames/take").mkdir(parents=True)
    for number in range(40):
        (volume / f"frames/frame.{number:04}.exr").write_text(str(number))
    (volume / "frames/take/cache").write_bytes(pattern(100_000))
    (volume / "frames").chmod(0o750)
    (volume / "frames/frame.0000.exr").rename(volume / "first")
    (volume / "frames/frame.0001.exr").unlink()
    os.truncate(volume / "frames/frame.0002.exr", 0)
    run("sync", "-f", volume)
    run(binary, "clone", "/volume/frames", "/volume/clone")
    run(binary, "pin", "/volume/clone", "--to", "server-0")
    (volume / "clone/take/cache").rename(volume / "frames/cloned")
    wait_until(lambda: any(top.glob("store/events/*/*")))


def make_with_keepers(binary: str, level: str, top: Path) -> None:
    root, index = top / "mnt/0", top / "store/index"
    os.environ["BATON_CLUSTER"] = str(top)
    run(binary, "up", top, "--servers=2", "--mounts=2", "--read-lease=4s", "--write-lease=8s")
    try:
        run(binary, "balancer", "off")
        run(binary, "volume", "create", "/volume")
        run(binary, "pin", "/volume", "--to", "server-1")
        fill(root / "paged", 1500)
        if int(level) >= 18:
            add_what_level_18_has(binary, top)
        fill(root / "volume", 3)
        run(binary, "snapshot", "create", "volume@final")
        run(binary, "mirror", "volume", top / "mirror")
        lose_a_write(top)
        run("sync", "-f", root)
        list(describe(root))
        run("mount", "--bind", "-o", "ro", index, index)
        for folder in [root, root / "volume"]:
            (folder / "kept").symlink_to("only the keepers have this")
        expected = list(describe(root))
        if int(level) >= 18:
            (top / "events").write_text(run(binary, "events", "/volume", "--json"))
    finally:
        cut_power(top)
        subprocess.run(["umount", "-l", root, top / "mnt/1", index], check=False)
    pack(top, level, ["keepers", "mirror", *(["events"] if int(level) >= 18 else [])], expected)


def pack(top: Path, level: str, more: list[str], expected: list[str]) -> None:
    archive = HERE / f"{level}.tar.gz"
    run("tar", "-C", top, "--sort=name", "-czf", archive, "store", "cluster.json", *more)
    (HERE / f"{level}.txt.gz").write_bytes(gzip.compress("".join(expected).encode()))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["make", binary, level]:
            with tempfile.TemporaryDirectory() as scratch:
                (make_with_keepers if int(level) >= 17 else make)(binary, level, Path(scratch))
        case ["describe", mount]:
            sys.stdout.writelines(describe(Path(mount)))
        case _:
            sys.exit(__doc__)
