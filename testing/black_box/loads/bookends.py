"""What the loads need before they begin, and the reading back of all that they have left."""

import os, time, zlib

from black_box.linux import syncfs
from black_box.loads.growing import follow
from black_box.loads.locks import BYTE_GUARD, GUARDS
from black_box.loads.logs import read_log
from black_box.loads.names import tree
from black_box.loads.races import read_published
from black_box.loads.slots import all_slots, peek
from black_box.record import Record, group, now
from black_box.recorder import Client, File
from black_box.shared import HOT


def prepare(client: Client) -> None:
    root = client.shared.mounts[0]
    for path in ["scratch", "names.0", "names.1"] + [f"d{i}/{name}" for i in range(HOT) for name in ("race", "tangle")]:
        os.makedirs(f"{root}/t/{path}")
    for i in range(HOT):
        os.mkdir(f"{root}/t/d{i}/sticky")
        os.chmod(f"{root}/t/d{i}/sticky", 0o1777)
    files = {it.path: bytes(200_000 if it.length > 8 else 100) for it in all_slots(client.count)}
    files.update({f"t/d{len(kind) % HOT}/counter.{kind}": b"%020d" % 0 for kind in ("fcntl", "flock", "ofd")})
    files.update({f"t/d{m % HOT}/published.{m}": b"%9d %9d " % (0, 0) for m in range(client.count)})
    files.update(
        {
            path: b""
            for path in ["t/d1/cut"]
            + [f"t/d{m % HOT}/{name}.{m}" for m in range(client.count) for name in ("stretched", "linked", "lock.slain")]
        }
    )
    files.update({f"t/d{(m + 1) % HOT}/slain.{m}": b"" for m in range(client.count)})
    for kind, way in (*GUARDS, BYTE_GUARD):
        files.update({f"t/d{len(kind) % HOT}/lock.{kind}.{way}": b"", f"t/d{(len(kind) + 1) % HOT}/guarded.{kind}.{way}": bytes(64)})
    for path, data in files.items():
        with open(f"{root}/{path}", "wb", 0) as file:
            file.write(data)
            syncfs(file.fileno())
    if client.shared.args.wrong_clocks:
        for m, mount in enumerate(client.shared.mounts):
            with open(f"{mount}/t/clock.{m}", "wb", 0) as file:
                file.write(b"x")
                assert abs(os.fstat(file.fileno()).st_mtime - time.time()) > 2, "the wrong clocks do not reach the program"


def audit(client: Client, history: list[Record]) -> None:
    """After every node has been killed and started again."""
    ops = group(history, lambda r: r["op"])
    for path in {r["key"] for r in ops["create"] if "grow" in r["key"] and "err" not in r}:
        follow(client, file := File(client, client.mount, path), path, "read", 0, False)
        client.look(file, "fstat", path, False)
        file.close()
    for slot in all_slots(client.count):
        peek(client, File(client, client.mount, slot.path), slot, "reopen")
    for path in {r["log"] for r in ops["sync"] if "log" in r and "err" not in r}:
        read_log(client, path)
    for m in range(client.count):
        read_published(client, m)
    for path in {r["key"] for r in ops["section"]}:
        with client.op("section", key=path) as op:
            op.update(locked=now(), val=int(File(client, client.mount, path).read("reopen", 0, 20)))
    for r in ops["expect"]:
        with client.op(
            "compare", file := File(client, client.mount, r["key"]), key=r["key"], how="audit", unsynced=[], began=r["began"], ended=r["t1"]
        ) as op:
            if r["crc"] != (tree(file.path) if "names" in r["key"] else zlib.crc32(file.read("reopen", 0, 8 << 20))):
                op["wrong"] = "it differs from what was synced"
    with client.op("listing") as op:
        op["names"] = [
            f"t/d{i}/race/{name}" for i in range(HOT) for name in os.listdir(f"{client.shared.mounts[client.mount]}/t/d{i}/race")
        ]
