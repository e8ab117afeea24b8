//! The alert rules that the package ships.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use baton_net::problems::{Kind, Severity};
use baton_testing::{Cluster, eventually};
use serde_json::{Value, json};

use crate::{fetch, metrics_address, watched};

pub const RULES: &str = "packaging/alerts.yml";
const STORY: &str = "testing/cluster/tests/operating/alerts.yml";

pub fn source(path: impl AsRef<Path>) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(source(path)).unwrap()
}

#[test]
fn every_rule_is_quiet_while_all_is_well_and_fires_on_its_fault() {
    let mut promtool = Command::new("promtool");
    let output = promtool.args(["test", "rules"]).arg(source(STORY)).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let (rules, story) = (read(RULES), read(STORY));
    for name in rules.lines().filter_map(|it| it.trim().strip_prefix("- alert: ")) {
        assert!(story.contains(&format!("\"{name}\"")), "{name} never fires in {STORY}");
    }
    let errors = Kind::ALL.into_iter().filter(|it| it.severity() == Severity::Error);
    let errors = Vec::from_iter(BTreeSet::from_iter(errors.map(Kind::name))).join("|");
    assert_eq!(rules.matches(&format!("~\"{errors}\"")).count(), 2, "the errors are {errors}");
}

#[test]
fn a_real_prometheus_notices_a_dead_server_and_a_full_volume() {
    let cluster = watched(Cluster::builder().mounts(1));
    cluster.baton(&["volume", "create", "/moana", "--quota=1MiB"]);
    fs::write(cluster.mount(0).join("moana/plate"), vec![7; 1_000_000]).unwrap();

    let targets = ["server-0", "server-1", "server-2"].map(|it| metrics_address(&cluster, it));
    let settings = json!({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [source(RULES)],
        "scrape_configs": [{"job_name": "baton", "static_configs": [{"targets": targets}]}],
    });
    fs::write(cluster.dir().join("prometheus.yml"), settings.to_string()).unwrap();
    let address = TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
    let mut prometheus = Command::new("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
    prometheus.arg(format!("--web.listen-address={address}")).current_dir(cluster.dir());
    cluster.spawn("prometheus", prometheus);

    cluster.kill("server-2");
    eventually("its alerts are pending", || {
        let (_, reply) = fetch(&format!("http://{address}/api/v1/alerts"));
        let reply: Value = serde_json::from_str(&reply).unwrap_or_default();
        let alerts = reply["data"]["alerts"].as_array().into_iter().flatten();
        let is_raised = |name: &str| alerts.clone().any(|it| it["labels"]["alertname"] == name);
        ["BatonProcessDown", "BatonServerStandsIn", "BatonVolumeNearItsQuota"]
            .into_iter()
            .all(is_raised)
    });
}
