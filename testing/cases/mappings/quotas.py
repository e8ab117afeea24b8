"""A volume's quota, and stores into mappings."""
import json, mmap, os
from harness import case, child
from helpers.commands import must

PROMISE = "N29"
MIB = 1 << 20


@case("--servers", "1", "--mounts", "1", bug="U31", fails="always")
def stores_into_a_mapping_pass_a_quota(c):
    def fill():
        os.ftruncate(fd := os.open(c.a + "/show/sparse", os.O_RDWR | os.O_CREAT), 128 * MIB)
        pages = mmap.mmap(fd, 0)
        for _ in range(16):
            pages.write(b"x" * 8 * MIB), pages.flush()

    must(c, "volume", "create", "/show", "--quota", "8MiB")
    os.waitpid(child(fill), 0)
    if (used := json.loads(must(c, "volume", "list", "--json"))["volumes"][0]["bytes"]) > (8 + 64) * MIB:
        return f"a volume of 8 MiB has {used // MIB}"
