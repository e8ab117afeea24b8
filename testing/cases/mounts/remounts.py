"""Remounts of a mount that has a line in fstab."""
import os
from harness import BATON, case, error_of, put, run
from helpers.stores import servers

PROMISE = "N99"


@case("--servers", "1", "--mounts", "0", bug="P446")
def remount_that_repeats_the_options_of_fstab(c):
    """mount(8) gives them all to the helper."""
    os.symlink(BATON, helper := c.dir + "/mount.baton"), os.makedirs(path := c.dir + "/mnt/film")
    mount = lambda options: run(helper, servers(c)[0], path, "-o", f"{options},_netdev,allow_suid,cache_dir={c.dir}/cache,log={c.dir}/log/film.log") == 0
    assert mount("rw")
    try:
        for option, error in (("ro", "EROFS"), ("rw", None)):
            if not mount(option + ",remount") or error_of(put, path + "/file", b"") != error:
                return f"-o remount,{option} did not work"
            assert os.statvfs(path).f_flag & (os.ST_NOSUID | os.ST_NODEV) == os.ST_NODEV
        assert not mount("ro,remount,sync_close"), "the mount's process would never hear of it"
    finally:
        run("umount", path)
