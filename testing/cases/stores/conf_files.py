"""A bucket's `conf` file is used whole or refused, and the environment never overrules it."""
import http.server, os, re, subprocess
from harness import BATON, background, case, put
from helpers.buckets import another_bucket
from helpers.commands import must, start_again_on

PROMISE = "N112"
BARE = ("--servers", "1", "--mounts", "0")
KEYS = "AWS_ACCESS_KEY_ID=farm\nAWS_SECRET_ACCESS_KEY=s\n"


def listen(heard):
    """An endpoint that refuses everything, and notes the key, the region and the token of each request."""
    class Refuse(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            signer = re.search("Credential=(.*?)/.*?/(.*?)/", self.headers["Authorization"] or "Credential=none//none/")
            heard.add((*signer.groups(), self.headers["X-Amz-Security-Token"]))
            self.send_response(403), self.send_header("Content-Length", "0"), self.end_headers()

        do_HEAD = do_PUT = do_GET
        log_message = lambda *_: None

    background((server := http.server.ThreadingHTTPServer(("127.0.0.1", 0), Refuse)).serve_forever)
    return f"http://127.0.0.1:{server.server_port}"


def open_bucket(c, text, **more):
    """What the file's endpoint has heard, what the environment's has, and what the command said."""
    at_file, at_shell, conf = set(), set(), os.path.dirname(c.dir) + "/s3.conf"
    put(conf, text.format(endpoint=listen(at_file)).encode())
    other = listen(at_shell)
    shell = dict(AWS_ENDPOINT=other, AWS_METADATA_ENDPOINT=other, AWS_ALLOW_HTTP="true", AWS_ACCESS_KEY_ID="shell", AWS_SECRET_ACCESS_KEY="s")
    shell |= {name: value.format(other=other) for name, value in more.items()}
    ran = subprocess.run([BATON, "credential", "list", "s3://bucket?conf=" + conf], env=shell, capture_output=True, text=True, timeout=60)
    return at_file, at_shell, ran.stderr


@case("--servers", "1", "--mounts", "1", bug="L1201")
def drill_on_copies_adopts_the_live_bucket_that_the_shell_names(c):
    live, root = {}, os.path.dirname(c.dir)
    url, endpoint = another_bucket(c, "live", live)
    start_again_on(c, f"{root}/meta,data={url}")
    put(c.a + "/frame", os.urandom(1 << 20)), must(c, "down", c.dir)
    subprocess.check_call(["cp", "-a", root + "/meta", root + "/meta-copy"])
    before, drill = dict(live), f"{root}/meta-copy,data={another_bucket(c, 'copy', dict(live))[0]}"
    must(c, "adopt", drill, "--discard-newer", prefix=["env", "AWS_ENDPOINT_URL_S3=" + endpoint])
    if live != before:
        return "a drill whose conf file names the copy has changed the live bucket"


@case(*BARE, bug="L1201")
def variable_overrules_the_conf_file(c):
    shells = {"AWS_ENDPOINT_URL_S3": "{other}", "AWS_REGION": "shell", "AWS_SESSION_TOKEN": "shell", "AWS_SKIP_SIGNATURE": "true"}
    for name, value in shells.items():
        heard = open_bucket(c, KEYS + "AWS_ENDPOINT={endpoint}\nAWS_DEFAULT_REGION=home\n", **{name: value})[:2]
        if heard != ({("farm", "home", None)}, set()):
            return f"with {name} set, the file's endpoint and the shell's have heard {heard}"


@case(*BARE, bug="S1103")
def conf_takes_the_keys_of_its_last_profile(c):
    at_file, _, said = open_bucket(c, "AWS_ENDPOINT={endpoint}\n[default]\n" + KEYS + "[owner]\n" + KEYS.replace("farm", "owner"))
    if at_file or "line 5" not in said:
        return f"a file with two profiles is used as {at_file}"


@case(*BARE, bug="W1104")
def conf_line_without_an_equals_sign_is_dropped(c):
    _, at_shell, said = open_bucket(c, KEYS + "AWS_ENDPOINT: {endpoint}\n")
    if at_shell or "line 3" not in said:
        return f"the line `AWS_ENDPOINT: URL` is dropped, and another endpoint hears {at_shell}"


@case(*BARE, bug="P1105")
def conf_is_refused_as_windows_or_a_shell_has_it(c):
    at_file, _, said = open_bucket(c, "\ufeff" + KEYS.replace("\n", "\r\n") + 'export AWS_ENDPOINT="{endpoint}"  # ours\r\n')
    if {it[0] for it in at_file} != {"farm"}:
        return f"a file with a byte order mark, quotes and `export` is not used: {said.strip()}"
