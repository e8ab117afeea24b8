"""Keepers in front of RADOS and S3."""
import os, shutil, subprocess
from harness import case
from helpers.commands import must
from helpers.keepers import WITH_KEEPERS, Load
from helpers.lab import ALONE
from keepers.processes import all_die, servers_die_with_keepers

PROMISE = "D63"


@case(*ALONE, bug="R1", busy=True)
def takeovers_on_rados_and_s3(c):
    ceph, quiet = os.path.dirname(c.dir) + "/ceph", dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    os.environ |= {"CEPH_CONF": ceph + "/ceph.conf", "CEPH_OSD_BYTES": str(1 << 30)}
    with subprocess.Popen(["scripts/ceph-local", "guard", ceph], stdin=subprocess.PIPE, **quiet):
        for step in (["up"], ["pool", "film"], ["s3", "7480", "film"]):
            subprocess.check_call(["scripts/ceph-local", step[0], ceph, *step[1:]], **quiet)
        for url in ("rados://film", f"s3://film?conf={ceph}/s3.env"):
            must(c, "down", c.dir), shutil.rmtree(c.dir), must(c, "up", c.dir, *WITH_KEEPERS, "--tls", "--store", url)
            load = Load(c)
            if wrong := all_die(c, load) or servers_die_with_keepers(c, load):
                return f"on {url}, {wrong}"
