"""A small S3 server that can misbehave."""
import hashlib, http.server, os, threading, time, urllib.parse
from harness import background, get, put


class Bucket(http.server.BaseHTTPRequestHandler):
    """A small S3 server. It can be slow, ignore conditions, or answer 504 to a write that it will make later."""
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    ignores_conditions, bytes_per_second, write_seconds = False, None, 0
    objects, lock, late, is_late = {}, threading.Lock(), [], staticmethod(lambda key, condition: False)

    @classmethod
    def apply(cls, method, key, headers, body):
        with cls.lock:
            old = cls.objects.get(key)
            tag = lambda body: hashlib.md5(body).hexdigest()
            if method == "PUT":
                is_lost = headers["If-None-Match"] and old is not None or headers["If-Match"] and (old is None or tag(old) != headers["If-Match"])
                if is_lost and not cls.ignores_conditions:
                    return 412, {}, b""
                cls.objects[key] = body
                return 200, {"ETag": tag(body)}, b""
            if method == "DELETE":
                cls.objects.pop(key, None)
                return 204, {}, b""
            if "list-type" in key:
                prefix = urllib.parse.parse_qs(key.split("?")[1]).get("prefix", [""])[0]
                row = "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                rows = [row % (it[3:], len(cls.objects[it])) for it in cls.objects if it.startswith("/b/" + prefix)]
                return 200, {}, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
            if old is None:
                return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
            about = {"ETag": tag(old), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
            if not headers["Range"]:
                return 200, about, old
            first, last = map(int, headers["Range"][6:].split("-"))
            part = old[first:last + 1]
            return 206, about | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(old)}"}, part

    def do_GET(self):
        request = (self.command, self.path, self.headers, self.rfile.read(int(self.headers["Content-Length"] or 0)))
        time.sleep(self.write_seconds * (self.command == "PUT"))
        if self.command == "PUT" and self.is_late(self.path, self.headers["If-Match"]):
            self.late.append(request)
            status, headers, body = 504, {}, b""
        else:
            status, headers, body = self.apply(*request)
        self.send_response_only(status)
        for header in (headers | {"Content-Length": len(body)}).items():
            self.send_header(*header)
        self.end_headers()
        for at in range(0, len(body) * (self.command != "HEAD"), 100_000):
            self.wfile.write(body[at:at + 100_000])
            time.sleep(100_000 / self.bytes_per_second if at and self.bytes_per_second else 0)

    do_PUT = do_HEAD = do_DELETE = do_GET
    log_message = lambda *_: None


def bucket(c):
    http.server.ThreadingHTTPServer.request_queue_size = 256
    http.server.ThreadingHTTPServer.handle_error = lambda *_: None
    s3 = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
    background(s3.serve_forever)
    put(c.dir + "/s3.env", b"AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b\nAWS_ALLOW_HTTP=true\nAWS_ENDPOINT=http://127.0.0.1:%d" % s3.server_port)
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    return f"s3://b?conf={c.dir}/s3.env"


def copy_bucket(c):
    """To another endpoint, which `copy.env` names."""
    Copy = type("Copy", (Bucket,), {"objects": dict(Bucket.objects)})
    background((s3 := http.server.ThreadingHTTPServer(("127.0.0.1", 0), Copy)).serve_forever)
    put(c.dir + "/copy.env", get(c.dir + "/s3.env").rsplit(b":", 1)[0] + b":%d" % s3.server_port)
    return Copy


def another_bucket(c, name, objects, refusal=lambda method, path: None):
    """A bucket with an endpoint of its own, which answers 503 where `refusal` says so. Returns its URL and its endpoint."""
    class Another(Bucket):
        @classmethod
        def apply(cls, method, key, headers, body):
            return (503, {}, b"<Error><Code>SlowDown</Code></Error>") if refusal(method, key) else super().apply(method, key, headers, body)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, handle_error = 256, lambda *_: None

    Another.objects = objects
    background((s3 := Server(("127.0.0.1", 0), Another)).serve_forever)
    endpoint, conf = f"http://127.0.0.1:{s3.server_port}", f"{os.path.dirname(c.dir)}/{name}.env"
    put(conf, f"AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b\nAWS_ALLOW_HTTP=true\nAWS_ENDPOINT={endpoint}\n".encode())
    return f"s3://b?conf={conf}", endpoint
