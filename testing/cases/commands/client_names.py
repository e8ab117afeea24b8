"""The ways to name a client."""
import os
from harness import case
from helpers.commands import command, must
from helpers.locks import address_of
from helpers.stores import mount

PROMISE = "none"


@case("--servers", "1", "--mounts", "1", bug="P4484")
def client_is_limited_and_evicted_by_its_machine(c):
    for number, name in enumerate(("render-1.farm:/film/", "render-10.farm:/film", "render-10.farm:/tools")):
        os.listdir(mount(c, f"other{number}", address_of(c), "--name", name))
    for arguments in (("limit", "render-10", "--requests", "500"), ("limit", "render-10", "--requests", "none"), ("evict", "render-1"), ("evict", "render-10:/tools/")):
        if (ran := command(c, *arguments))[0] != 0:
            return f"{arguments} says {ran[1]}"
    assert "No client is limited" in must(c, "limit")
    os.listdir(c.dir + "/mnt/other2")
    status, said = command(c, "evict", "render-10")
    assert status != 0 and "render-10.farm:/film" in said and "render-10.farm:/tools" in said, said
