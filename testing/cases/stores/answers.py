"""Answers of S3 servers that must not pass for something else: a swap that creates, a refusal that lasts, and missing figures."""
import http.server, os, ssl, subprocess, time
from harness import BATON, background, case, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.stores import address, frame, mount, serve, start, within

PROMISE = "N72"
NO_CLUSTER = ("--servers", "1", "--mounts", "0")
FULL_BUCKET = 200, {"x-rgw-bytes-used": 990 << 20, "x-rgw-quota-bucket-size": 1000 << 20}, b""
USUAL = Bucket.apply


def refusal(status, code, message=""):
    return status, {}, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


def instead(answer):
    """`answer` is given each request's method, key and headers, and may answer in the bucket's place."""
    Bucket.apply = classmethod(lambda _, method, key, headers, body: answer(method, key, headers) or USUAL(method, key, headers, body))


def let_swaps_create(is_full=lambda: False):
    """As MinIO of January 2025 does."""
    def apply(_, method, key, headers, body):
        if method == "PUT" and "/probe" in key and is_full():
            return refusal(403, "QuotaExceeded")
        if key not in Bucket.objects:
            del headers["If-Match"]
        return USUAL(method, key, headers, body)

    Bucket.apply = classmethod(apply)


def mounted(c, url):
    assert run(BATON, "format", "--without-keepers", url, seconds=120) == 0
    return mount(c, "node", serve(c, url, "s3"), "--direct")


def halves(c):
    """The bucket as a whole store, and as each half of one."""
    url = bucket(c)
    at = lambda prefix: url.replace("?", f"/{prefix}?")
    return [at("whole"), f"{at('meta')},data={c.dir}/blocks", f"{c.dir}/metadata,data={at('blocks')}"]


def last_words_of_a_server(c, url):
    """None if it serves or waits."""
    put(log := c.dir + "/log/s3.log", b"")
    process = start(c, "s3", "server", url, "--name", "s3", "--listen", address())
    while process.poll() is None:
        if any(words in get(log) for words in (b"waiting for the store", b"joined the cluster")):
            process.kill()
            return None
        time.sleep(0.1)
    return get(log).decode()


def with_tls(c, settings):
    """The bucket's URL, with a certificate from an authority of its own, which is in `ca.pem`."""
    url, tls = bucket(c), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    make = lambda name, *how: subprocess.check_call(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=" + name, "-keyout", name + ".key", "-out", name + ".pem", *how], cwd=c.dir)
    make("ca")
    make("s3", "-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE")
    tls.load_cert_chain(c.dir + "/s3.pem", c.dir + "/s3.key")
    s3 = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
    s3.socket = tls.wrap_socket(s3.socket, server_side=True, do_handshake_on_connect=False)
    background(s3.serve_forever)
    put(c.dir + "/s3.env", get(c.dir + "/s3.env") + f"\nAWS_ENDPOINT=https://127.0.0.1:{s3.server_port}\n{settings}".encode())
    return url


@case(*NO_CLUSTER, bug="W206")
def format_of_a_store_whose_swap_creates(c):
    let_swaps_create()
    for url in halves(c):
        if b"a swap created" not in subprocess.run([BATON, "format", "--without-keepers", url], capture_output=True, check=False).stderr:
            return f"format accepted {url}, where a late swap brings a deleted object back"


@case(*NO_CLUSTER, bug="W206")
def bucket_that_has_moved_to_a_server_whose_swap_creates(c):
    assert all(run(BATON, "format", "--without-keepers", url, seconds=120) == 0 for url in halves(c))
    let_swaps_create()
    for url in halves(c):
        if "a swap created" not in (last_words_of_a_server(c, url) or ""):
            return f"{url} is served, although a late swap brings a deleted object back"


@case(*NO_CLUSTER, bug="W206")
def swap_that_creates_on_a_server_that_is_full_at_the_start(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c), seconds=120) == 0
    is_full, log = [True], c.dir + "/log/s3.log"
    let_swaps_create(lambda: is_full[0])
    process = start(c, "s3", "server", url, "--name", "s3", "--listen", address())
    while process.poll() is None and b"joined the cluster" not in get(log):
        is_full[0] &= b"waiting for the store" not in get(log)
        time.sleep(0.1)
    if b"a swap created" not in get(log):
        return "a server has joined by a swap, on a store whose conditions it could not try"


@case(*NO_CLUSTER, bug="H202", promise="D28")
def refusals_of_blocks_that_last(c):
    node = mounted(c, bucket(c))
    for number, (answer, expected) in enumerate([
        (refusal(400, "XMinioAdminBucketQuotaExceeded"), "ENOSPC"),
        (refusal(500, "InternalError", "cause(write /data/tmp: no space left on device)"), "ENOSPC"),
        ((507, {}, b""), "ENOSPC"),
        ((413, {}, b"<html>Request Entity Too Large</html>"), "EIO"),
        (refusal(400, "ExpiredToken"), "EIO"),
        (refusal(501, "NotImplemented"), "EIO"),
        ((301, {}, b""), "EIO"),
    ]):
        instead(lambda method, key, _, answer=answer: method == "PUT" and key.startswith("/b/data/i") and answer)
        if (outcome := within(60, put, f"{node}/{number}", frame("x"))) != expected:
            return f"the bucket answered {answer}, and a write and its fsync gave {outcome}, not {expected}"


@case(*NO_CLUSTER, bug="H202", promise="D17")
def refusals_of_blocks_that_pass(c):
    node = mounted(c, bucket(c))
    for number, answer in enumerate([refusal(400, "RequestTimeout"), refusal(429, "RateLimit", "Quota exceeded"), refusal(503, "SlowDown")]):
        until = time.time() + 3
        instead(lambda method, key, _, answer=answer, until=until: method == "PUT" and key.startswith("/b/data/i") and time.time() < until and answer)
        if outcome := within(60, put, f"{node}/{number}", frame("x")):
            return f"the bucket answered {answer} for 3 s, and a write and its fsync gave {outcome}"


@case(*NO_CLUSTER, bug="H202")
def server_with_a_setting_that_no_retry_mends(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c), seconds=120) == 0
    sound = get(conf := c.dir + "/s3.env")
    for settings, cause in [(sound.replace(b"http:", b"https:"), "does not speak TLS"), (sound.replace(b"http://", b""), "must begin with"),
                            (sound + b"\nAWS_CONDITIONAL_PUT=disabled", "conditional put is disabled"), (sound + b"\nAWS_CA_BUNDLE=/no/such", "AWS_CA_BUNDLE")]:
        put(conf, settings)
        if cause not in (words := last_words_of_a_server(c, url) or "nothing, and went on"):
            return f"a server should have ended with '{cause}', and said {words}"
    put(conf, sound)
    if "not trusted" not in (last_words_of_a_server(c, with_tls(c, "")) or ""):
        return "a server waits for a bucket whose certificate it does not trust"
    instead(lambda *_: refusal(400, "AuthorizationHeaderMalformed", "the region is wrong"))
    if "the region is wrong" not in (last_words_of_a_server(c, bucket(c)) or ""):
        return "a server waits for a bucket in another region"


def df_over_tls(c, settings):
    assert (node := mounted(c, with_tls(c, settings)))
    put(node + "/frame", frame("x"))
    if isinstance(outcome := within(60, os.statvfs, node), str):
        return f"files can be written, but statfs gave {outcome}"


@case(*NO_CLUSTER, bug="H203", promise="N104")
def df_with_a_certificate_that_is_not_checked(c):
    return df_over_tls(c, "AWS_ALLOW_INVALID_CERTIFICATES=true")


@case(*NO_CLUSTER, bug="H203", promise="N104")
def df_with_a_certificate_of_a_private_authority(c):
    return df_over_tls(c, f"AWS_CA_BUNDLE={c.dir}/ca.pem")


@case(*NO_CLUSTER, bug="W207", promise="N104")
def full_bucket_that_stops_giving_figures(c):
    instead(lambda method, *_: method == "HEAD" and FULL_BUCKET)
    node = mounted(c, bucket(c))
    assert os.statvfs(node).f_bavail == 0
    for answer in [(503, {}, b""), (403, {}, b""), (404, {}, b""), (200, {}, b"")]:
        instead(lambda method, *_, answer=answer: method == "HEAD" and answer)
        time.sleep(3)
        if not isinstance(seen := within(3, os.statvfs, node), str) and seen.f_bavail:
            return f"after a {answer[0]}, df shows {seen.f_bavail * seen.f_frsize >> 40} TiB available in a bucket that is full"
        if within(60, put, f"{node}/{answer[0]}", frame("x")) is None:
            return f"after a {answer[0]}, a block has gone into the reserve"


@case(*NO_CLUSTER, bug="W207", promise="N104")
def keys_that_may_not_ask_for_figures(c):
    instead(lambda method, *_: method == "HEAD" and (403, {}, b""))
    put((node := mounted(c, bucket(c))) + "/frame", frame("x"))
    if isinstance(outcome := within(60, os.statvfs, node), str):
        return f"a bucket that works and tells of no limit makes statfs give {outcome}"
