"""A mirror is where its operator thinks, and is closed to others."""
import glob, os, shutil, subprocess, time
from harness import BATON, case, put
from helpers.buckets import Bucket, bucket
from helpers.commands import begin, beside, command, content, end_of, must
from helpers.mirrors import ALONE, FRAME, forget_the_mirrors, is_healthy, listed, restored, show
from helpers.processes import wait_until
from helpers.stores import mount, servers, start

PROMISE = "N22"


@case(*ALONE, bug="L3304")
def running_mirror_fails_while_its_disk_is_away(c):
    top, vault = show(c)
    os.mkdir(disk := c.dir + "/disk"), os.mkdir(vault), subprocess.check_call(["mount", "--bind", disk, vault])
    start(c, "mirror", "mirror", "moana", vault + "/moana", "--cluster", c.dir, "--every", "1s", "--metrics", "127.0.0.1:0", "--metrics-open")
    assert wait_until(lambda: listed(vault + "/moana"), 90)
    subprocess.check_call(["umount", "-l", vault])
    assert wait_until(lambda: c.times_logged("mirror", "that was there has gone") or listed(vault + "/moana"), 120)
    if os.listdir(vault):
        return "it has begun another mirror under the mountpoint"
    assert wait_until(lambda: is_healthy(c, "mirror") is False)
    put(top + "/frame", FRAME), subprocess.check_call(["mount", "--bind", disk, vault])
    assert wait_until(lambda: is_healthy(c, "mirror"), 90) and restored(c, vault + "/moana", "frame") == FRAME


@case(*ALONE, bug="L3304")
def later_run_begins_no_mirror_where_one_has_been(c):
    """On another machine the volume's snapshots tell of it. One that takes none is noted on its own machine."""
    vault = show(c)[1]
    for place, options, meanwhile in [(vault, (), forget_the_mirrors), (vault + "2", ("--no-snapshot",), lambda c: None)]:
        must(c, "snapshot", "create", "moana@" + os.path.basename(place))
        must(c, "mirror", "moana", place, *options)
        shutil.rmtree(place), meanwhile(c)
        status, words = command(c, "mirror", "moana", place + "/", *options)
        if status == 0 or os.path.exists(place):
            return f"its place was empty, and a run with {options} says: {words}"
        assert f"new mirror, at {place}" in must(c, "mirror", "moana", place, "--new", *options)
        assert "leave --new out" in command(c, "mirror", "moana", place, "--new", *options)[1]
        must(c, "mirror", "moana", place, *options)


@case(*ALONE, bug="P4204")
def mirror_and_its_copy_leave_each_others_snapshots_alone(c):
    top, vault = show(c)
    must(c, "mirror", "moana", vault), shutil.copytree(vault, vault + "2")
    for place in [vault + "2", vault, vault + "2"]:
        must(c, "mirror", "moana", place)
    if (left := set(os.listdir(top + "/.snapshot"))) != {listed(vault)[-1], listed(vault + "2")[-1]}:
        return f"the volume has {left}, which are not the newest of the two"


@case(*ALONE, bug="L3603")
def place_that_could_mean_two_things_is_refused(c):
    here = beside(c, "here")
    show(c)
    for place in ["localhost:/vault", "root@localhost:vault", "~/vault", " vault", "vault\r", "/" + here + "/vault"]:
        for verb in [("mirror", "moana"), ("format",)]:
            status, words = command(c, *verb, place, cwd=here)
            if status == 0 or os.listdir(here):
                return f"`{verb[0]}` has taken {place!r}: {words}"


@case(*ALONE, bug="W3315")
def mount_of_another_volume_is_no_place_for_a_mirror(c):
    show(c), must(c, "volume", "create", "/backups")
    backups = mount(c, "backups", servers(c)[0] + ":/backups")
    for place in [backups, backups + "/shows/moana"]:
        status, words = command(c, "mirror", "moana", place)
        if status == 0 or "should outlive" not in words or os.listdir(backups):
            return f"a mirror in the file system itself: {words}"


@case(*ALONE, bug="L3312")
def bucket_whose_conditions_are_not_atomic_is_refused(c):
    show(c)
    url, atomic = bucket(c), Bucket.apply.__func__

    def check_and_then_write(cls, method, key, headers, body):
        if method == "PUT" and headers["If-None-Match"] and key not in cls.objects:
            time.sleep(0.2)
            del headers["If-None-Match"]
        return atomic(cls, method, key, headers, body)

    Bucket.apply = classmethod(check_and_then_write)
    status, words = command(c, "mirror", "moana", url)
    if status == 0 or "atomic" not in words:
        return f"it was not refused for that: {words}"


@case(*ALONE, bug="P4381")
def snapshot_and_path_are_read_wherever_the_url_has_its_option(c):
    top = show(c)[0]
    os.mkdir(top + "/shot"), put(top + "/shot/logo@2x", FRAME), must(c, "snapshot", "create", "moana@final"), put(top + "/shot/logo@2x", b"")
    option = bucket(c).removeprefix("s3://b")
    must(c, "mirror", "moana", "s3://b/moana" + option), must(c, "mirror", "moana", vault := c.dir + "/me@home/moana")
    forms = [f"s3://b/moana@final/shot/logo@2x{option}", f"s3://b/moana{option}@final/shot/logo@2x", vault + "@final/shot/logo@2x"]
    for number, form in enumerate(forms):
        words = command(c, "restore", form, f"baton:/{number}")[1]
        if content(f"{c.a}/{number}") != FRAME:
            return f"{form}: {words}"
    assert restored(c, f"s3://b/moana@final{option}", "shot/logo@2x") == FRAME
    must(c, "mirror", "moana", vault + "@final")
    assert "could mean" in command(c, "restore", vault + "@final", "--list")[1]


@case(*ALONE, bug="S3812", promise="none")
def only_its_owner_can_enter_a_mirror(c):
    show(c), os.umask(0o002), os.chmod(backups := beside(c, "backups"), 0o2775), os.mkdir(backups + "/empty")
    for place in [backups + "/new", backups + "/empty"]:
        must(c, "mirror", "moana", place)
        if (mode := os.stat(place).st_mode) & 0o077:
            return f"{place} has the mode {mode:o}"


@case(*ALONE, bug="P3810", promise="none")
def oversized_objects_of_a_mirror_are_refused_in_bounded_memory(c):
    top, vault = show(c)
    put(top + "/frame", FRAME), must(c, "mirror", "moana", vault)
    objects = sorted(glob.glob(vault + "/data/*/*+"), key=os.path.getsize)
    for path in [objects[-1], *objects[:-1], vault + "/mirror+"]:
        os.truncate(path, 700 << 20)
        restore = subprocess.Popen([BATON, "restore", vault, "--verify"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        _, status, usage = os.wait4(restore.pid, 0)
        if status == 0 or usage.ru_maxrss >> 10 > 500:
            return f"with {path} oversized, --verify took {usage.ru_maxrss >> 10} MiB, and its status was {status}"


@case(*ALONE, "--tls", bug="H3807", promise="D49")
def commands_end_once_their_credential_is_revoked(c):
    top, vault = show(c)
    must(c, "volume", "set", "/moana", "--events", "1d"), put(top + "/frame", b"frame")
    must(c, "credential", "issue", c.dir, "backup", "--role", "admin", "--output", pem := c.dir + "/backup.pem")
    mirror = begin(c, "mirror", "moana", vault, "--every", "1s", "--credential", pem)
    events = begin(c, "events", "/moana", "--follow", "--since", "1h", "--credential", pem)
    assert events.stdout.readline() and wait_until(lambda: listed(vault), 90)
    must(c, "credential", "revoke", c.dir, "backup")
    for process in [mirror, events]:
        if not wait_until(lambda it=process: it.poll() is not None, 60):
            return f"`{process.args[1]}` has not ended"
        status, words = end_of(process)
        assert status == 1 and "revoked" in words, words


@case(*ALONE, "--tls", bug="H3807", promise="N76")
def follower_ends_once_its_credential_has_expired(c):
    show(c), must(c, "volume", "set", "/moana", "--events", "1d")
    must(c, "credential", "issue", c.dir, "backup", "--role", "admin", "--valid-for", "6s", "--output", pem := c.dir + "/backup.pem")
    events = begin(c, "events", "/moana", "--follow", "--credential", pem)
    if not wait_until(lambda: events.poll() is not None, 60):
        return "it has not ended"
    status, words = end_of(events)
    assert status == 1 and "expired" in words, words
