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
        let dir = tempfile::Builder::new().prefix("baton-ceph-").tempdir().unwrap().keep();
        let mut guard = Command::new(SCRIPT);
        guard.arg("guard").arg(&dir);
        guard.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let ceph = Self { guard: guard.spawn().unwrap(), dir, gateway: Once::new() };
        ceph.script("up", &["3", &free_port()]);
        std::thread::scope(|scope| {
            scope.spawn(|| ceph.script("pool", &["metadata"]));
            scope.spawn(|| ceph.script("pool", &["blocks"]));
        });
        ceph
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
