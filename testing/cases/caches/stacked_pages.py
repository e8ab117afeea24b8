"""The pages of a mount that programs map through an overlay, as in a container."""
import os
from caches.dead_pages import ONE_SERVER, Reader, mapped, replace
from harness import case, put, run
from helpers.commands import beside
from helpers.constants import PAGE

PROMISE = "N89"


def old_page_in_an_overlay(c, end):
    os.mkdir(c.b + "/tools"), put(c.b + "/tools/f", b"o" * PAGE)
    assert run("mount", "-t", "overlay", "none", "-o", f"lowerdir={c.a}/tools:{beside(c, 'base')}", top := beside(c, "top")) == 0
    reader = Reader(lambda: os.open(top + "/f", os.O_RDONLY), mapped)
    run("umount", "-l", top), end(), replace(c.b + "/tools/f")
    if reader.is_alive() and reader.ask(10) == b"o":
        return "after another mount's fsync had returned, a mapping through an overlay showed replaced bytes"


@case(*ONE_SERVER, bug="W1503")
def mapping_through_an_overlay_outlives_a_forced_unmount(c):
    return old_page_in_an_overlay(c, lambda: run("umount", "-fi", c.a))
