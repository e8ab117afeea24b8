//! A private Ceph cluster with three replicas, by way of `scripts/ceph-local`.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Once;

use crate::run;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/ceph-local");

/// Has the pools `metadata` and `blocks`, and on demand buckets of the same names. It is stopped
/// and deleted when dropped, or when this process ends in any way, so it can live in a static.
pub struct LocalCeph {
    dir: PathBuf,
    guard: Child,
    gateway: Once,
}

impl LocalCeph {
    pub fn start() -> Self {
        Self::start_with("3", &[])
    }

    pub fn with_one_daemon() -> Self {
        Self::start_with("1", &[])
    }

    /// With cephx, and only one daemon. [`LocalCeph::new_user`] makes keys.
    pub fn with_authentication() -> Self {
        Self::start_with("1", &[("CEPH_AUTH", "cephx")])
    }

    /// Each daemon has a disk of under 3 GB, and a manager tells how full they are.
    pub fn with_small_disks() -> Self {
        let ceph = Self::start_with("3", &[("CEPH_OSD_BYTES", "2900000000")]);
        ceph.script("mgr", &[]);
        ceph
    }

    fn start_with(daemons: &str, settings: &[(&str, &str)]) -> Self {
        let dir = tempfile::Builder::new().prefix("baton-ceph-").tempdir().unwrap().keep();
        let mut guard = Command::new(SCRIPT);
        guard.arg("guard").arg(&dir);
        guard.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let ceph = Self { guard: guard.spawn().unwrap(), dir, gateway: Once::new() };
        let mut up = Command::new("timeout");
        up.args(["300", SCRIPT, "up"]).arg(&ceph.dir).args([daemons, &free_port()]);
        run(up.env("CEPH_AUTH", "none").envs(settings.iter().copied()));
        std::thread::scope(|scope| {
            scope.spawn(|| ceph.script("pool", &["metadata"]));
            scope.spawn(|| ceph.script("pool", &["blocks"]));
        });
        ceph
    }

    /// For `CEPH_CONF`.
    pub fn conf(&self) -> String {
        format!("{}/ceph.conf", self.dir.display())
    }

    /// `place` is `POOL` or `POOL/NAMESPACE`.
    pub fn rados_url(&self, place: &str) -> String {
        format!("rados://{place}?conf={}/ceph.conf", self.dir.display())
    }

    /// `place` is `BUCKET` or `BUCKET/PREFIX`.
    pub fn s3_url(&self, place: &str) -> String {
        self.gateway.call_once(|| self.script("s3", &[&free_port(), "metadata", "blocks"]));
        format!("s3://{place}?conf={}/s3.env", self.dir.display())
    }

    /// Makes a cephx user, whom `CEPH_ID=NAME` then chooses.
    pub fn new_user(&self, name: &str, osd_caps: &str) {
        let user = format!("client.{name}");
        let keyring = format!("{}/{user}.keyring", self.dir.display());
        let caps = ["mon", "allow r", "osd", osd_caps, "-o", &keyring];
        self.tool("ceph", &[&["auth", "get-or-create", &user], &caps[..]].concat());
    }

    /// Makes an S3 user who owns nothing, and returns the variables that choose that user.
    pub fn new_s3_user(&self, name: &str) -> Vec<(&'static str, String)> {
        let endpoint = self.s3_endpoint();
        let user = ["--uid", name, "--display-name", name, "--access-key", name, "--secret", name];
        self.tool("radosgw-admin", &[&["user", "create"], &user[..]].concat());
        vec![
            ("AWS_ACCESS_KEY_ID", name.into()),
            ("AWS_SECRET_ACCESS_KEY", name.into()),
            ("AWS_ENDPOINT", endpoint),
            ("AWS_ALLOW_HTTP", "true".into()),
        ]
    }

    pub fn set_bucket_policy(&self, bucket: &str, policy: &str) {
        let mut curl = Command::new("curl");
        curl.args(["-fsS", "--noproxy", "*", "-X", "PUT", "--data-binary", policy]);
        curl.args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "baton:local"]);
        curl.args([
            "-H",
            "content-type: text/plain",
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        ]);
        run(curl.arg(format!("{}/{bucket}?policy=", self.s3_endpoint())));
    }

    /// Returns its URL.
    pub fn new_pool(&self, name: &str) -> String {
        self.script("pool", &[name]);
        self.rados_url(name)
    }

    /// Returns once no daemon has any of it left. A daemon serves a pool until it hears the news.
    pub fn delete_pool(&self, name: &str) {
        let pools = self.tool("ceph", &["osd", "lspools"]);
        let id = pools.lines().find_map(|line| line.strip_suffix(&format!(" {name}"))).unwrap();
        let group = format!("\"pg\": \"{id}.");
        let is_held =
            || self.tool("ceph", &["tell", "osd.*", "dump_pgstate_history"]).contains(&group);
        assert!(is_held(), "no daemon lists the pool {name}");
        self.tool("ceph", &["osd", "pool", "delete", name, name, "--yes-i-really-really-mean-it"]);
        while is_held() {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }

    /// Returns its URL.
    pub fn new_bucket(&self, name: &str) -> String {
        assert!(self.put("baton:local", name, 0), "cannot make the bucket {name}");
        self.s3_url(name)
    }

    /// Returns its URL. The user has the same name as the bucket.
    pub fn bucket_of_a_new_user(&self, name: &str) -> String {
        let endpoint = self.s3_endpoint();
        let user = ["--uid", name, "--display-name", name, "--access-key", name, "--secret", name];
        self.tool("radosgw-admin", &[&["user", "create"], &user[..]].concat());
        assert!(self.put(&format!("{name}:{name}"), name, 0), "cannot make the bucket {name}");
        let file = self.dir.join(format!("{name}.env"));
        let keys = format!("AWS_ACCESS_KEY_ID={name}\nAWS_SECRET_ACCESS_KEY={name}");
        std::fs::write(&file, format!("{keys}\nAWS_ENDPOINT={endpoint}\nAWS_ALLOW_HTTP=true"))
            .unwrap();
        format!("s3://{name}?conf={}", file.display())
    }

    /// Puts zeros at `BUCKET/KEY` as another program would, and returns whether they were taken.
    pub fn put_object(&self, place: &str, bytes: usize) -> bool {
        self.put("baton:local", place, bytes)
    }

    fn put(&self, keys: &str, place: &str, bytes: usize) -> bool {
        let endpoint = self.s3_endpoint();
        let curl = format!(
            "head -c {bytes} /dev/zero | curl -fs --noproxy '*' -X PUT --data-binary @- \
             --aws-sigv4 aws:amz:us-east-1:s3 --user {keys} -H 'content-type: text/plain' \
             -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' {endpoint}/{place}"
        );
        Command::new("sh").args(["-c", &curl]).output().unwrap().status.success()
    }

    fn s3_endpoint(&self) -> String {
        self.s3_url("");
        let settings = std::fs::read_to_string(self.dir.join("s3.env")).unwrap();
        settings.lines().find_map(|line| line.strip_prefix("AWS_ENDPOINT=")).unwrap().into()
    }

    /// Runs one of Ceph's own programs, such as `ceph`, against this cluster.
    pub fn tool(&self, program: &str, arguments: &[&str]) -> String {
        let conf = self.dir.join("ceph.conf");
        run(Command::new("timeout").args(["120", program]).args(arguments).env("CEPH_CONF", conf))
    }

    /// Of a daemon such as `osd.1`.
    pub fn pid(&self, daemon: &str) -> i32 {
        let file = self.dir.join(format!("run/{daemon}.pid"));
        std::fs::read_to_string(file).unwrap().trim().parse().unwrap()
    }

    /// Starts a daemon again, once it has finished dying.
    pub fn restart(&self, daemon: &str) {
        let again = format!("until {SCRIPT} start $0 {daemon}; do sleep 0.2; done");
        run(Command::new("timeout").args(["300", "sh", "-c", &again]).arg(&self.dir));
    }

    fn script(&self, verb: &str, arguments: &[&str]) {
        run(Command::new("timeout").args(["300", SCRIPT, verb]).arg(&self.dir).args(arguments));
    }
}

impl Drop for LocalCeph {
    fn drop(&mut self) {
        // Closes the guard's input first.
        let _ = self.guard.wait();
    }
}

fn free_port() -> String {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port().to_string()
}
