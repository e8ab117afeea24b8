"""A copy that succeeds has whole blocks of its own, and a bucket makes them by itself."""
import glob, hashlib, http.server, os, random, urllib.parse
from harness import background, case, error_of, get, put, run
from helpers.buckets import Bucket
from helpers.commands import command, must, start_again_on
from helpers.copies import MIB

PROMISE = "B16"
CACHE = random.Random(2).randbytes(9 * MIB)


class Copying(Bucket):
    """It keeps each object's note, copies objects, and counts the bytes that travel."""
    notes, moved = {}, []

    @classmethod
    def apply(cls, method, key, headers, body):
        if source := headers["x-amz-copy-source"]:
            source = "/" + urllib.parse.unquote(source)
            cls.objects[key], cls.notes[key] = cls.objects[source], cls.notes[source]
            return 200, {}, f"<CopyObjectResult><ETag>{hashlib.md5(cls.objects[key]).hexdigest()}</ETag></CopyObjectResult>".encode()
        status, about, answer = super().apply(method, key, headers, body)
        if method == "PUT" and status == 200:
            cls.notes[key] = {name: value for name, value in headers.items() if name.startswith("x-amz-meta-")}
        cls.moved.append(len(body) + len(answer))
        return status, about | cls.notes.get(key, {}) if method == "GET" else about, answer


def start_on_a_bucket(c):
    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, handle_error = 256, lambda *_: None

    background((s3 := Server(("127.0.0.1", 0), Copying)).serve_forever)
    conf = os.path.dirname(c.dir) + "/s3.env"
    put(conf, b"AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b\nAWS_ALLOW_HTTP=true\nAWS_ENDPOINT=http://127.0.0.1:%d" % s3.server_port)
    start_again_on(c, f"s3://b?conf={conf}")


def largest_block(c):
    return max(glob.glob(c.dir + "/store/data/*/i*"), key=os.path.getsize)


def unreadable_copies(c):
    """Both may fail."""
    copies = {"/by-cp": run("sh", "-ec", 'cp "$0" "$1"; sync "$1"', c.a + "/cache", c.a + "/by-cp"), "/by-clone": command(c, "clone", "/cache", "/by-clone")[0]}
    must(c, "down", c.dir), must(c, "up", c.dir)
    for name, status in copies.items():
        if not status and (error := error_of(get, c.a + name)):
            return f"the copy {name} has succeeded, and a read of it gives {error}"


@case("--store", "{dir}/store", bug="W3205")
def copy_of_a_damaged_file_succeeds(c):
    put(c.b + "/cache", CACHE)
    os.pwrite(os.open(largest_block(c), os.O_WRONLY), b"rot", 100_000)
    return unreadable_copies(c)


@case("--mounts", "0", bug="W3205")
def copy_of_a_damaged_file_succeeds_on_s3(c):
    start_on_a_bucket(c)
    put(c.a + "/cache", CACHE)
    key, block = max(Copying.objects.items(), key=lambda it: len(it[1]))
    Copying.objects[key] = block[:100_000] + b"rot" + block[100_003:]
    return unreadable_copies(c)


@case("--store", "{dir}/store", bug="W3205")
def damage_to_an_original_reaches_its_copy(c):
    put(c.a + "/cache", CACHE)
    block = largest_block(c)
    must(c, "clone", "/cache", "/copy")
    os.pwrite(os.open(block, os.O_WRONLY), b"rot", 100_000)
    if error := error_of(get, c.b + "/copy"):
        return f"a block of the original has rotted, and its copy gives {error}"


@case("--mounts", "0", bug="P3702", promise="none", fails="sometimes")
def copy_on_s3_reads_and_writes_every_block(c):
    start_on_a_bucket(c)
    put(c.a + "/cache", CACHE), Copying.moved.clear()
    must(c, "clone", "/cache", "/copy")
    moved = sum(Copying.moved)
    assert get(c.a + "/copy") == CACHE
    if moved > MIB:
        return f"a clone of 9 MiB has moved {moved // MIB} MiB to and from the store"
