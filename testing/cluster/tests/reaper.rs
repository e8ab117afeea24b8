//! Tests run side by side, so the end of one cluster must leave all others alone.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use baton_testing::{Cluster, eventually};

#[test]
fn a_cluster_ends_its_own_processes_and_none_that_has_come_by_one_of_their_pids() {
    let (ending, other) = (Cluster::builder(), Cluster::builder());
    let [ending, other] = [ending, other].map(|it| it.servers(1).mounts(0).start());
    let (own, stale) = (ending.pid("server-0"), ending.dir().join("run/gone.pid"));
    fs::write(&stale, other.pid("server-0").to_string()).unwrap();
    let earlier = SystemTime::now() - Duration::from_secs(600);
    File::open(stale).unwrap().set_modified(earlier).unwrap();
    drop(ending);
    let is_gone = || fs::read(format!("/proc/{own}/cmdline")).unwrap_or_default().is_empty();
    eventually("its own server ends", is_gone);
    assert!(other.status().servers[0].up);
}
