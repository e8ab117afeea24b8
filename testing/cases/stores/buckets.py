"""S3 servers that answer in unusual ways."""
import calendar, email.utils, os, subprocess, signal, time
from harness import BATON, case, error_of, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.stores import WRITE_BACK, address, frame, mount, serve, settle_on_pages, shown, start, stop, within

PROMISE = "D30"


@case("--servers", "1", "--mounts", "0", bug="L20", promise="D59")
def format_with_a_data_store_that_ignores_conditions(c):
    Bucket.ignores_conditions, data = True, bucket(c)
    if run(BATON, "format", "--without-keepers", f"{c.dir}/first,data={data}") == 0 and run(BATON, "format", "--without-keepers", f"{c.dir}/second,data={data}") == 0:
        return "format gave one data store to two file systems, each of which takes the other's blocks for garbage"


@case("--servers", "1", "--mounts", "0", bug="W19", promise="D8")
def late_writes_bring_a_removed_directory_back(c):
    """On S3, the first tries of a head's creation and of its first swap time out, and arrive after it has been deleted."""
    url, at, head, seen = bucket(c), address(), "/b/dir/i05", set()
    Bucket.is_late = staticmethod(lambda key, swap: key == head and bool(swap) not in seen and not seen.add(bool(swap)))
    assert run(BATON, "format", "--without-keepers", url, "--write-lease", "4s") == 0
    server = ("server", url, "--name", "s3", "--listen", at)
    start(c, "s3", *server)
    time.sleep(2)
    node = mount(c, "node", at)
    os.mkdir(node + "/shot")
    put(node + "/shot/removed", b"x")
    time.sleep(WRITE_BACK)
    os.unlink(node + "/shot/removed")
    os.rmdir(node + "/shot")
    for _ in range(600):
        if head not in Bucket.objects:
            break
        time.sleep(0.1)
    assert head not in Bucket.objects
    settle_on_pages(c, node)
    for request in Bucket.late:
        Bucket.apply(*request)
    stop(c, "s3")
    start(c, "s3", *server)
    time.sleep(4)
    if (fsck := subprocess.run([BATON, "fsck", "--cluster", at], capture_output=True, text=True)).returncode:
        return "a removed directory has come back, and fsck says: " + (fsck.stdout + fsck.stderr).splitlines()[0]


@case("--servers", "1", "--mounts", "0", bug="L55", promise="B16")
def bucket_that_answers_409(c):
    """A bucket that is busy says "OperationAborted", here to the first try of each block that a server compacts."""
    url, apply, refused = bucket(c), Bucket.apply, set()
    assert run(BATON, "format", "--without-keepers", url) == 0

    def conflict(_, method, key, *rest):
        if method == "PUT" and key.startswith("/b/data/i") and ".0000000000000000." in key and key not in refused:
            refused.add(key)
            return 409, {}, b"<Error><Code>OperationAborted</Code></Error>"
        return apply(method, key, *rest)

    Bucket.apply = conflict
    fd = os.open(mount(c, "writer", at := serve(c, url, "s3")) + "/log", os.O_WRONLY | os.O_CREAT)
    for n in range(30):
        os.pwrite(fd, frame("p", 10_000), n * 10_000)
        os.fsync(fd)
    os.close(fd)
    while not refused:
        time.sleep(0.1)
    time.sleep(1)
    if (left := within(30, get, mount(c, "reader", at) + "/log")) != frame("p"):
        return f"a synced file gives {shown(left)}"


@case("--servers", "1", "--mounts", "0", bug="L56", promise="D59")
def bucket_that_has_moved_to_a_server_that_ignores_conditions(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    Bucket.ignores_conditions = True
    if serve(c, url, "s3"):
        return "it is served, although no fence can hold there"
    assert b"ignores conditional writes" in get(c.dir + "/log/s3.log")


@case("--servers", "1", "--mounts", "0", bug="W19", promise="D17")
def proxy_that_answers_404(c):
    """A load balancer before the bucket has lost its backends for a while."""
    url, at, apply = bucket(c), address(), Bucket.apply
    assert run(BATON, "format", "--without-keepers", url) == 0
    start(c, "s3", "server", url, "--name", "s3", "--listen", at)
    time.sleep(2)
    put(mount(c, "writer", at) + "/frame", frame("p"))
    reader, until = mount(c, "reader", at), time.time() + 4
    is_lost = lambda key: key.startswith("/b/data/i") and time.time() < until
    Bucket.apply = lambda _, method, key, *rest: (404, {}, b"") if is_lost(key) else apply(method, key, *rest)
    if (left := within(60, get, reader + "/frame")) != frame("p"):
        return f"a read did not wait for the store, and gave {shown(left)}"


def write_while_the_bucket_is_ahead(c, seconds, patience):
    """Its clock is 20 minutes ahead for so long, and it refuses what is signed with another time, as S3 does."""
    url, apply, until = bucket(c), Bucket.apply, [0]
    assert run(BATON, "format", "--without-keepers", url) == 0
    node = mount(c, "node", serve(c, url, "s3"))
    put(node + "/before", frame("b"))

    def check_the_time(_, method, key, headers, body):
        if time.time() < until[0] and headers["x-amz-date"]:
            now = time.time() + 1200
            if abs(calendar.timegm(time.strptime(headers["x-amz-date"], "%Y%m%dT%H%M%SZ")) - now) > 900:
                return 403, {"Date": email.utils.formatdate(now, usegmt=True)}, b"<Error><Code>RequestTimeTooSkewed</Code></Error>"
        return apply(method, key, headers, body)

    Bucket.apply, until[0] = classmethod(check_the_time), time.time() + seconds
    outcome = within(patience, put, node + "/frame", frame("f"))
    until[0] = 0
    return outcome and f"a synced write ended in {outcome}"


@case("--servers", "1", "--mounts", "0", bug="H112", promise="D62")
def clock_of_a_bucket_is_wrong_for_a_while(c):
    return write_while_the_bucket_is_ahead(c, 4, 60)


@case("--servers", "1", "--mounts", "0", bug="H112", promise="D62", fails="always")
def clock_of_a_bucket_stays_wrong(c):
    return write_while_the_bucket_is_ahead(c, 1000, 6)


@case("--servers", "1", "--mounts", "0", bug="H117")
def files_use_up_a_buckets_quota_of_objects(c):
    """The bucket tells of that quota as radosgw does."""
    return use_up_a_quota_of_objects(c, bucket(c), 400, told=400)


@case("--servers", "1", "--mounts", "0", bug="H117")
def files_use_up_a_quota_of_objects_that_the_operator_has_stated(c):
    url = bucket(c)
    put(c.dir + "/s3.env", get(c.dir + "/s3.env") + b"\nBATON_BUCKET_MAX_OBJECTS=400")
    return use_up_a_quota_of_objects(c, url, 400, told=-1)


def use_up_a_quota_of_objects(c, url, quota, told):
    apply = Bucket.apply

    def with_a_quota(_, method, key, *rest):
        if method == "HEAD" and key.split("?")[0].rstrip("/") == "/b":
            return 200, {"x-rgw-object-count": len(Bucket.objects), "x-rgw-quota-bucket-objects": told}, b""
        if method == "PUT" and key not in Bucket.objects and len(Bucket.objects) >= quota:
            return 403, {}, b"<Error><Code>QuotaExceeded</Code></Error>"
        return apply(method, key, *rest)

    Bucket.apply = classmethod(with_a_quota)
    assert run(BATON, "format", "--without-keepers", url) == 0
    node, made = mount(c, "node", serve(c, url, "s3")), 0
    while not (error := error_of(put, f"{node}/{made}", frame("x", 20_000))):
        made += 1
    assert error == "ENOSPC" and made > 30, (error, made)
    for n in range(30):
        if error := within(30, os.unlink, f"{node}/{n}"):
            return f"with {len(Bucket.objects)} objects of {quota}, a removal gave {error}"


@case("--servers", "1", "--mounts", "0", bug="H117", fails="always")
def files_use_up_a_quota_of_objects_that_the_bucket_does_not_show(c):
    """As that of a radosgw user."""
    url, apply, quota = bucket(c), Bucket.apply, 150

    def with_a_quota(_, method, key, *rest):
        if method == "PUT" and key not in Bucket.objects and len(Bucket.objects) >= quota:
            return 403, {}, b"<Error><Code>QuotaExceeded</Code></Error>"
        return apply(method, key, *rest)

    Bucket.apply = classmethod(with_a_quota)
    assert run(BATON, "format", "--without-keepers", url) == 0
    node, made = mount(c, "node", serve(c, url, "s3")), 0
    while not (error := error_of(put, f"{node}/{made}", frame("x", 20_000))):
        made += 1
    assert error == "ENOSPC" and made > 20, (error, made)
    for n in range(made):
        if error := within(30, os.unlink, f"{node}/{n}"):
            return f"with {len(Bucket.objects)} objects of {quota}, a removal gave {error}"


@case("--servers", "1", "--mounts", "0", bug="H117", promise="N30", fails="always")
def quota_that_is_switched_off_refuses_writes(c):
    """The bucket still tells of it, as radosgw does."""
    url, apply, quota = bucket(c), Bucket.apply, [-1]

    def with_a_quota(_, method, key, *rest):
        if method == "HEAD" and key.split("?")[0].rstrip("/") == "/b":
            return 200, {"x-rgw-object-count": len(Bucket.objects), "x-rgw-quota-bucket-objects": quota[0]}, b""
        return apply(method, key, *rest)

    Bucket.apply = classmethod(with_a_quota)
    assert run(BATON, "format", "--without-keepers", url) == 0
    node, quota[0] = mount(c, "node", serve(c, url, "s3")), 1
    deadline = time.time() + 60
    while time.time() < deadline:
        if error := error_of(put, node + "/frame", frame("x", 20_000)):
            return f"a write that the bucket would take gave {error}"
        time.sleep(0.1)


@case("--servers", "1", "--mounts", "0", bug="H117", promise="N30")
def operator_says_that_a_quota_is_switched_off(c):
    url, apply = bucket(c), Bucket.apply
    figures = {"x-rgw-object-count": 9, "x-rgw-quota-bucket-objects": 1, "x-rgw-bytes-used": 9, "x-rgw-quota-bucket-size": 1}
    is_of_bucket = lambda method, key: method == "HEAD" and key.split("?")[0].rstrip("/") == "/b"
    Bucket.apply = classmethod(lambda _, method, key, *rest: (200, figures, b"") if is_of_bucket(method, key) else apply(method, key, *rest))
    put(c.dir + "/s3.env", get(c.dir + "/s3.env") + b"\nBATON_BUCKET_MAX_OBJECTS=none\nBATON_BUCKET_MAX_BYTES=none")
    if run(BATON, "format", "--without-keepers", url) != 0:
        return "the settings were refused"
    if error := error_of(put, mount(c, "node", serve(c, url, "s3")) + "/frame", frame("x", 20_000)):
        return f"a write that the bucket would take gave {error}"


@case("--servers", "1", "--mounts", "0", bug="H116", promise="D17")
def read_that_takes_longer_than_the_store_may_be_silent(c):
    url = bucket(c)
    assert run(BATON, "format", "--without-keepers", url) == 0
    server, texture = serve(c, url, "s3"), frame("t", 20_000)
    put(path := mount(c, "writer", server) + "/texture", texture)
    with open(path, "r+b") as file:
        os.fsync(file)
    # Its gateway has kept the block.
    c.signal("s3", signal.SIGKILL)
    while c.is_running("s3"):
        time.sleep(0.05)
    assert serve(c, url, "s3", server)
    reader, answer = mount(c, "reader", server), Bucket.do_GET

    def trickle(it):
        if "/b/data/i" not in it.path:
            return answer(it)
        status, headers, body = it.apply("GET", it.path, it.headers, b"")
        it.send_response_only(status)
        for header in (headers | {"Content-Length": len(body)}).items():
            it.send_header(*header)
        it.end_headers()
        for piece in range(34):
            time.sleep(1)
            it.wfile.write(body[len(body) * piece // 34:len(body) * (piece + 1) // 34])

    Bucket.do_GET, began, found = trickle, time.time(), []
    within(55, lambda: found.append(get(reader + "/texture")))
    assert time.time() - began > 30, "the block did not come from the bucket"
    if found != [texture]:
        return "a read that the bucket answers in 34 s has not ended after 55"
