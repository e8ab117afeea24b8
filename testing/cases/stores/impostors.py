"""Answers that are not the store's own, and writes that reach the store long after their time."""
import os, signal, time
from harness import BATON, case, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.stores import frame, mount, said, serve, shown, stop, within

PROMISE = "B16"
NO_CLUSTER = ("--servers", "1", "--mounts", "0")
PAGE = 200, {"ETag": '"5f3a-c"', "Last-Modified": "Fri, 01 Jan 2021 00:00:00 GMT"}, b"<html><p>Back shortly</p></html>"


def formatted(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c), seconds=120) == 0
    return url


def sync_through_an_outage(c, answer, is_hit=lambda key: True):
    """For 3 s, a balancer gives this answer in the bucket's place."""
    url, usual, until = formatted(c), Bucket.apply, 0
    node = mount(c, "node", serve(c, url, "s3"), "--direct")
    Bucket.apply = staticmethod(lambda *it: PAGE if it[1] == "/sorry" else answer if time.time() < until and is_hit(it[1]) else usual(*it))
    put(node + "/frame", frame("a"))
    fd, until = os.open(node + "/frame", os.O_WRONLY), time.time() + 3
    if outcome := within(60, lambda: os.write(fd, frame("b")) and os.fsync(fd)):
        return f"a write and its fsync should have waited for the store, and gave {outcome}"
    os.close(fd), time.sleep(max(0, until - time.time())), stop(c, "mount-node"), stop(c, "s3", how=signal.SIGKILL)
    if (server := within(60, serve, c, url, "s3")) in (None, "a hang"):
        return "fsync succeeded, and the shard does not start again"
    if (found := within(60, get, mount(c, "other", server, "--direct") + "/frame")) != frame("b"):
        return f"fsync succeeded, and another mount gets {shown(found)}"


@case(*NO_CLUSTER, bug="L303")
def block_that_is_redirected_to_a_page(c):
    return sync_through_an_outage(c, (303, {"Location": "/sorry"}, b""), lambda key: "/data/i" in key)


@case(*NO_CLUSTER, bug="L303")
def every_request_is_redirected_as_it_is(c):
    return sync_through_an_outage(c, (307, {"Location": "/sorry"}, b""))


@case(*NO_CLUSTER, bug="L303")
def every_request_is_answered_with_a_page(c):
    return sync_through_an_outage(c, PAGE)


@case(*NO_CLUSTER, bug="P306", promise="D6")
def failed_order_lands_after_the_contrary_one(c):
    server = serve(c, formatted(c), "s3")
    assert said(c, "balancer", "on", "--cluster", server)[0]
    Bucket.is_late = staticmethod(lambda key, _: key.endswith("/roster"))
    assert not said(c, "balancer", "off", "--cluster", server)[0] and Bucket.late
    Bucket.is_late = staticmethod(lambda *_: False)
    assert said(c, "balancer", "on", "--cluster", server)[0]
    if any(Bucket.apply(*request)[0] == 200 for request in Bucket.late):
        return "`baton balancer on` succeeded, and then the store took the write of an earlier `off`"


@case(*NO_CLUSTER, bug="P306", promise="D49")
def write_of_an_adoption_lands_after_a_revocation(c):
    url = formatted(c)
    Bucket.is_late = staticmethod(lambda key, _: key.endswith("/authority") and not Bucket.late)
    assert said(c, "adopt", url, "--discard-newer", "--in-place")[0] and Bucket.late
    assert said(c, "credential", "issue", url, "stolen", "--role", "admin", "--output", c.dir + "/stolen.pem")[0] and said(c, "credential", "revoke", url, "stolen")[0]
    Bucket.apply(*Bucket.late[0])
    if "stolen" not in said(c, "credential", "list", url)[1]:
        return "a credential was revoked, and the store has forgotten that"


@case(*NO_CLUSTER, bug="P306", promise="N1")
def every_request_of_an_adoption_lands_again_under_its_servers(c):
    """The log has a record beyond its end, as when an append had overtaken another at a crash."""
    url, usual, sent = formatted(c), Bucket.apply, []
    last = lambda: max(int(key[-16:], 16) for key in list(Bucket.objects) if key.startswith("/b/log/0/0"))
    put(mount(c, "early", serve(c, url, "s3")) + "/older", b"synced")
    stop(c, "mount-early"), stop(c, "s3")
    Bucket.objects[f"/b/log/0/{(stray := last() + 12):016x}"] = b"given up"
    Bucket.apply = staticmethod(lambda *request: sent.append(request) or usual(*request))
    assert said(c, "adopt", url, "--discard-newer", "--in-place")[0]
    Bucket.apply = usual
    node = mount(c, "node", serve(c, url, "s3"))
    while last() < stray + 12 or not os.path.exists(node + "/newer"):
        put(node + "/newer", b"synced")
    stop(c, "mount-node"), stop(c, "s3")
    before = set(Bucket.objects)
    for request in sent:
        Bucket.apply(*request)
    if gone := sorted(before & {key for method, key, *_ in sent if method == "DELETE"}):
        return f"late deletions have removed {gone}"
    later = mount(c, "later", serve(c, url, "s3"))
    assert get(later + "/older") == get(later + "/newer") == b"synced"


@case(*NO_CLUSTER, bug="H312", promise="D17")
def block_whose_answer_begins_and_never_ends(c):
    """So radosgw answers for an object whose second piece is lost."""
    server, usual = serve(c, formatted(c), "s3"), Bucket.do_GET
    put(mount(c, "node", server, "--direct") + "/frame", frame("a"))

    def read(self):
        if "/data/i" not in self.path:
            return usual(self)
        status, headers, body = self.apply("GET", self.path, self.headers, b"")
        if int((self.headers["Range"] or "bytes=0-")[6:].split("-")[0]) >= 1000:
            status, headers, body = self.apply("GET", "/b/lost", self.headers, b"")
        self.send_response_only(status)
        for header in (headers | {"Content-Length": len(body)}).items():
            self.send_header(*header)
        self.end_headers(), self.wfile.write(body[:1000])

    Bucket.do_GET = read
    if (found := within(60, get, mount(c, "other", server, "--direct") + "/frame")) != "EIO":
        return f"a read of a block that is partly lost gave {shown(found)}"
