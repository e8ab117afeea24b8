"""What is peculiar to one kind of store."""
import itertools, os, signal, string, subprocess, time
from harness import BATON, case, error_of, get, put, run
from helpers.stores import mount, serve, stop, within

PROMISE = "N104"
NO_CLUSTER = ("--servers", "1", "--mounts", "0")


@case(*NO_CLUSTER, bug="H428")
def df_after_a_pool_has_been_renamed(c):
    """A quota that is set afterwards tells fresh figures from old ones."""
    ceph, deadline = c.dir + "/ceph", time.time() + 240
    os.environ |= {"CEPH_CONF": ceph + "/ceph.conf", "CEPH_OSD_BYTES": str(1 << 30)}
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def comes_to_show(pool, quota):
        assert run("ceph", "osd", "pool", "set-quota", pool, "max_bytes", str(quota)) == 0
        while within(10, lambda: (it := os.statvfs(node)).f_blocks * it.f_frsize <= quota) is not True:
            if time.time() > deadline:
                return False
            time.sleep(0.2)
        return True

    with subprocess.Popen(["scripts/ceph-local", "guard", ceph], stdin=subprocess.PIPE, **quiet):
        subprocess.check_call(["scripts/ceph-local", "up", ceph], **quiet)
        subprocess.check_call(["scripts/ceph-local", "pool", ceph, "film"], **quiet)
        subprocess.check_call(["scripts/ceph-local", "mgr", ceph], **quiet)
        assert run(BATON, "format", "--without-keepers", "rados://film") == 0
        os.makedirs(c.dir + "/mnt", exist_ok=True)
        node = mount(c, "node", serve(c, "rados://film", "first"))
        assert comes_to_show("film", 200 << 20) and run("ceph", "osd", "pool", "rename", "film", "feature") == 0
        is_shown = comes_to_show("feature", 100 << 20)
        stop(c, "mount-node", "first", how=signal.SIGKILL)
    if not is_shown:
        return "df has no figures for a pool that has been renamed"


@case(*NO_CLUSTER, small="128M", bug="U35", promise="D63", fails="always")
def folder_of_pages_is_as_large_as_ext4_allows(c):
    """A limit on the size of folders stands for that of their index, and links for ten million heads."""
    image, disk = c.small + "/image", c.small + "/disk"
    os.mkdir(disk), os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert run("mkfs.ext4", "-q", image, "64M") == 0 and run("mount", "-o", "loop,max_dir_size_kb=128", image, disk) == 0
    assert run(BATON, "format", "--without-keepers", store := disk + "/store") == 0
    put(disk + "/other", b"")
    for name in itertools.product(string.ascii_lowercase + string.digits, repeat=3):
        error_of(os.link, disk + "/other", f"{store}/dir/{''.join(name)}")
    node = mount(c, "node", serve(c, store, "first"))
    os.mkdir(node + "/shot"), put(node + "/shot/frame", b"x")
    while not os.path.exists(store + "/dir/i05+"):
        if b"store full" in get(c.dir + "/log/first.log"):
            return "the store counts as full, and takes no new directory's page, though its disk is nearly empty"
        time.sleep(0.2)
