"""Files that are truncated and lengthened while they are measured and read."""

import itertools, os

from black_box.linux import PAGE, syscall
from black_box.noise import difference, noise
from black_box.record import EXACT, LAZY, MAPPED, SIZES
from black_box.recorder import Client, File
from black_box.shared import HOT


def resize(file: File, how: str, size: int) -> None:
    fd = file.fd("wo")
    if how == "allocate":
        syscall(285, fd, 0, size - 1, 1)
    elif how.endswith("truncate"):
        os.truncate(fd if how == "ftruncate" else file.path, size)
    else:
        file.write(how, size - 1, b"x")


def cutter(client: Client) -> None:
    file, rng = File(client, client.mount, path := "t/d1/cut"), client.rng
    for _ in client.steps(0.1):
        how, size = rng.choice(("ftruncate", "truncate", "wo", "append", "allocate")), rng.randrange(1, 20_000)
        with client.op("draft", file, key=path, how=how) as op:
            resize(file, how, size)
        if "err" not in op and rng.random() >= 0.5:
            client.sync(file, "fsync", of=path)
        if "err" in op or file.life != client.shared.life[client.mount] or rng.random() < 0.1:
            file.close()


def stretcher(client: Client) -> None:
    file, size = File(client, client.mount, path := f"t/d{client.mount % HOT}/stretched.{client.mount}"), 0
    for _ in client.steps(0.1):
        how, size = client.rng.choice(("ftruncate", "truncate", "wo", "allocate")), size + client.rng.choice((1, 100, 5000))
        with client.op("put", file, key=path, val=size, how=how) as op:
            resize(file, how, size)
        if (
            "err" in op
            or (client.rng.random() < 0.3 and not client.sync(file, "fsync", key=path, val=size))
            or file.life != client.shared.life[client.mount]
        ):
            file.close()


def measurer(client: Client) -> None:
    files = [File(client, client.mount, path) for path in ["t/d1/cut"] + [f"t/d{m % HOT}/stretched.{m}" for m in range(client.count)]]
    for _ in client.steps(0.02):
        file, how = client.rng.choice(files), client.rng.choice(SIZES)
        key, shrinks = file.path[file.path.rindex("/t/") + 1 :], file is files[0]
        with client.op("get", file, key=key, how=how, own=shrinks or key.endswith(f".{client.mount}")) as op:
            op["val"], op["mtime"] = file.size(how)
            op["val"] *= not shrinks
        if "err" in op or file.life != client.shared.life[client.mount]:
            file.close()


def shearer(client: Client, number: int) -> None:
    rng, sheared, cuts = client.rng, client.shared.sheared, client.shared.shears
    for generation in client.steps(0.05):
        path, size = f"t/d{(number + generation) % HOT}/sheared.{number}.{generation}", 0
        files, favourite = [File(client, m, path) for m in range(client.count)], rng.randrange(client.count)
        with client.op("create", files[favourite], key=path) as op:
            os.fsync(files[favourite].create("wo"))
            sheared[number] = generation
        for _ in itertools.islice(client.steps(0.02), 200):
            if "err" in op or any(it.life != client.shared.life[it.mount] for it in files):
                break
            file = rng.choice(files + [files[favourite]] * 3)
            how = rng.choice(("ftruncate", "truncate") + ("wo", "append") * (size < 600_000))
            with client.op("draft", file, key=path, how=how) as op:
                if how.endswith("truncate"):
                    cuts[number] += 1
                    resize(file, how, size := rng.randrange(size + 1))
                    cuts[number] += 1
                else:
                    file.write(how, size, data := noise(path, size, rng.choice((100, 5000, 300_000))))
                    size += len(data)
            if "err" not in op and not client.sync(file, "fsync", of=path):
                break
        cuts[number] += cuts[number] % 2
        for file in files:
            file.close()


def skimmer(client: Client, number: int) -> None:
    """A `read` never shows zeros there. The calls that are lent pages can, on any file system, but only beside a truncate."""
    rng, cuts, generation, file = client.rng, client.shared.shears, -1, None
    for _ in client.steps(0.01):
        if client.shared.sheared[number] != generation or (file and rng.random() < 0.02):
            if file:
                file.close()
            generation, how = client.shared.sheared[number], rng.choice(EXACT * 2 + LAZY + MAPPED)
            file = File(client, client.mount, path := f"t/d{(number + generation) % HOT}/sheared.{number}.{generation}")
        if file:
            before, offset = cuts[number], rng.choice((0, rng.randrange(100) * PAGE))
            with client.op("story", file, key=path, how=how, rule="D35 truncates") as op:
                data = file.read(how, offset, 1 << 20)
                data = data.rstrip(b"\0") if how in MAPPED else data
                is_exact = how in EXACT or (how not in MAPPED and before == cuts[number] and before % 2 == 0)
                if data != (want := noise(path, offset, len(data))) and (
                    is_exact or any(got and got != byte for got, byte in zip(data, want))
                ):
                    op["wrong"] = f"from {offset}, {difference(want, data)}"
            if "err" in op or file.life != client.shared.life[client.mount]:
                file.close()
