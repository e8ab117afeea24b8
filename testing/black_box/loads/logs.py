"""Logs to which all mounts append."""

import os, re
from collections.abc import Sequence

from black_box.noise import noise
from black_box.record import SIZES, SYNCS, now
from black_box.recorder import Client, File
from black_box.shared import HOT


def appender(client: Client, ways: Sequence[str] = ("append",) * 9 + ("append-vector",), series: int = 0) -> None:
    file = None
    # The records that no sync has covered.
    waiting: list[str] = []
    for step in client.steps(0.04):
        path = f"t/d{int(now() / 15) % HOT}/log.{series}.{int(now() / 15)}"
        if not file or not file.path.endswith(path) or client.rng.random() < 0.02:
            if file:
                file.close()
            file, waiting = File(client, client.mount, path), []
        name, length = f"{series + client.mount}.{step}", client.rng.choices((40, 700, 5000, 40_000, 512 << 10), (40, 30, 20, 3, 0.3))[0]
        how = client.rng.choice(ways)
        with client.op("append", file, key=path, id=name, length=length, how=how) as op:
            if not file.fds:
                file.create("append", 0)
            file.write(how, 0, (head := f"<{name}:{length}>".encode()) + noise(name, 0, length - len(head)))
            if how.startswith("append"):
                op["end"] = os.lseek(file.fd("append"), 0, os.SEEK_CUR)
            waiting.append(name)
        if "err" not in op and client.rng.random() < 0.3:
            op = client.look(file, client.rng.choice(SIZES), path, True)
        if "err" not in op and client.rng.random() < 0.3:
            op, waiting = {} if client.sync(file, client.rng.choice(SYNCS), log=path, ids=waiting) else {"err": 1}, []
        if "err" in op:
            file.close()
            file = None


def grafter(client: Client) -> None:
    """It appends by a flag of the call, and not of the descriptor."""
    appender(client, ("rwf-append", "uring-append"), 100)


def read_log(client: Client, path: str) -> None:
    with client.op("log", key=path) as op, open(f"{client.shared.mounts[client.mount]}/{path}", "rb") as file:
        data, at, op["ids"], op["ends"], op["junk"] = file.read(), 0, [], [], 0
        for match in re.finditer(rb"<(\d+\.\d+):(\d+)>", data):
            end = match.start() + int(match[2])
            if data[match.end() : end] == noise(match[1].decode(), 0, end - match.end()):
                op["ids"].append(match[1].decode())
                op["ends"].append(end)
                op["junk"], at = op["junk"] + match.start() - at, end
        op["junk"] += len(data) - at
