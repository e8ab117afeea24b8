"""`baton snapshot` and `baton volume` take a name or a path, and act on no namesake of what the path leads to."""
import contextlib, json, os
from harness import BATON, case, get, put, run
from helpers.commands import beside, command, must
from helpers.stores import mount, servers

PROMISE = "N47"


def make_volume(c, name, *where):
    must(c, "volume", "create", name, *where), must(c, "snapshot", "create", name + "@final", *where)


def lost(c, name, *where):
    if not json.loads(must(c, "snapshot", "list", "baton:/" + name, "--json", *where))["snapshots"]:
        return f"{name}@final has been deleted"


@contextlib.contextmanager
def trial_cluster(c):
    """Its directory and its mount. Both clusters have moana@final."""
    assert run(BATON, "up", other := c.dir + "2", "--servers", "1", "--mounts", "0") == 0
    try:
        make_volume(c, "moana"), make_volume(c, "moana", "--cluster", other)
        yield other, mount(c, "trial", json.loads(get(other + "/cluster.json"))["servers"][0])
    finally:
        run(BATON, "down", other)


@case("--servers", "1", "--mounts", "1", bug="L540")
def snapshot_is_deleted_from_the_top_of_another_clusters_mount(c):
    with trial_cluster(c) as (other, trial):
        for typed in ("moana/.snapshot/final", "moana@final", "moana/@final"):
            command(c, "snapshot", "delete", typed, cwd=trial)
        command(c, "volume", "set", "moana", "--files", "1", cwd=trial)
        if symptom := lost(c, "moana"):
            return symptom
        if json.loads(must(c, "volume", "list", "--json"))["volumes"][0]["quota"]["files"]:
            return "the other cluster's volume has got the quota"
        must(c, "snapshot", "delete", "./moana/.snapshot/final", cwd=trial)
        assert lost(c, "moana", "--cluster", other)
        return lost(c, "moana")


@case("--servers", "1", "--mounts", "1", bug="L540")
def typed_cluster_is_not_that_of_the_path(c):
    with trial_cluster(c) as (other, _):
        put(frame := c.a + "/moana/frame", b"pixels")
        command(c, "snapshot", "delete", c.a + "/moana@final", "--cluster", other), command(c, "rm", frame, "--cluster", other)
        return lost(c, "moana") or lost(c, "moana", "--cluster", other) or (None if os.path.exists(frame) else "the file is gone")


@case("--servers", "1", "--mounts", "1", bug="L540")
def mount_point_has_the_name_of_another_volume(c):
    make_volume(c, "moana"), make_volume(c, "test")
    above = os.path.dirname(mount(c, "moana", servers(c)[0] + ":/test"))
    command(c, "snapshot", "delete", "moana/.snapshot/final", cwd=above)
    os.makedirs(c.a + "/moana/shots/moana")
    # A name stays a name wherever it can be nothing else.
    for place in ("", "/moana", "/moana/shots", "/test/.snapshot"):
        must(c, "snapshot", "list", "moana", cwd=c.a + place)
    return lost(c, "moana")


@case("--servers", "1", "--mounts", "1", bug="L540")
def snapshot_is_deleted_through_a_read_only_mount(c):
    make_volume(c, "moana")
    assert run("mount", "--bind", "-o", "ro", c.a, job := beside(c, "cluster/mnt/job")) == 0
    command(c, "snapshot", "delete", job + "/moana/.snapshot/final")
    return lost(c, "moana")


@case("--servers", "1", "--mounts", "1", bug="L540")
def local_directory_has_a_namesake_in_the_cluster(c):
    os.makedirs(namesake := c.a + (local := beside(c, "cache")))
    command(c, "rm", local)
    if not os.path.exists(namesake):
        return "rm of a local directory has removed its namesake"
    must(c, "rm", "baton:" + local)
    assert not os.path.exists(namesake)


@case("--servers", "1", "--mounts", "0", bug="L673")
def relative_path_of_a_local_snapshot_has_a_namesake(c):
    make_volume(c, "moana"), beside(c, "filer/moana/.snapshot/final")
    command(c, "snapshot", "delete", "moana/.snapshot/final", cwd=os.path.dirname(c.dir) + "/filer")
    return lost(c, "moana")


@case("--servers", "1", "--mounts", "1", bug="L674")
def typed_cluster_is_also_that_of_the_environment(c):
    with trial_cluster(c) as (_, trial):
        put(frame := trial + "/frame", b"pixels")
        command(c, "rm", frame, "--cluster", c.dir)
        return None if os.path.exists(frame) else "the other cluster's file is gone"


@case("--servers", "1", "--mounts", "0", bug="P672")
def volume_is_named_in_a_directory_that_cannot_be_searched(c):
    make_volume(c, "moana"), os.chmod(shut := beside(c, "shut"), 0)
    status, words = command(c, "snapshot", "list", "moana", cwd=shut, prefix=["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"])
    return words if status else None
