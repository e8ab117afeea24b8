//! The alert rules that the package ships, and the metrics that they and the documents name.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use baton_net::problems::{Kind, Severity};
use baton_testing::{Cluster, eventually};
use serde_json::{Value, json};

use crate::{fetch, get, metrics_address, watched};

const RULES: &str = "packaging/alerts.yml";
const STORY: &str = "testing/cluster/tests/operating/alerts.yml";

fn source(path: impl AsRef<Path>) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(source(path)).unwrap()
}

/// The names of metrics in a text, in which `baton_a_{b,c}` stands for two.
fn metrics_in(text: &str) -> BTreeSet<String> {
    fn spell_out(text: &str) -> Vec<String> {
        let end = text.find(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        let (name, rest) = text.split_at(end.unwrap_or(text.len()));
        match rest.strip_prefix('{').and_then(|it| it.split_once('}')) {
            Some((choices, tail)) if name.ends_with('_') => {
                choices.split(',').flat_map(|it| spell_out(&[name, it, tail].concat())).collect()
            }
            // A crate, or a pattern.
            _ if rest.starts_with("::") || name.ends_with('_') => Vec::new(),
            _ => vec![name.into()],
        }
    }
    text.match_indices("baton_").flat_map(|(at, _)| spell_out(&text[at..])).collect()
}

#[test]
fn every_metric_that_a_document_or_a_rule_names_exists() {
    let pages = fs::read_dir(source("docs")).unwrap().map(|it| it.unwrap().path());
    let pages = pages.filter(|it| it.extension().is_some_and(|it| it == "md"));
    let documented = metrics_in(&pages.chain(["README.md".into()]).map(read).collect::<String>());
    let in_rules = metrics_in(&read(RULES));
    assert!(!documented.is_empty() && in_rules.contains("baton_problems"));
    assert_eq!(metrics_in("baton_a_{b,c}_{d,e}{label}").last().unwrap(), "baton_a_c_e");

    let cluster = watched(Cluster::builder().servers(1).mounts(1).gateways(1).keepers(3).tls());
    cluster.baton(&["volume", "create", "/moana", "--quota=1GiB", "--files=9", "--keep=daily=1"]);
    let mut mirror = cluster.command(&["mirror", "moana", "--every=1h", "--log-format=json"]);
    mirror.args(["--metrics=127.0.0.1:0", "--metrics-open"]).arg(cluster.dir().join("vault"));
    cluster.spawn("mirror", mirror);
    eventually("the mirror is whole", || cluster.log("mirror").contains("Copied"));
    eventually("every one of them is served", || {
        let scrapes = ["server-0", "gateway-0", "keeper-0", "mount-0", "mirror"]
            .map(|it| get(&cluster, it, "/metrics").1);
        let samples = scrapes.iter().flat_map(|it| it.lines()).filter(|it| !it.starts_with('#'));
        let served: BTreeSet<_> = samples.flat_map(metrics_in).collect();
        let is_histogram = |name: &String| served.contains(&format!("{name}_bucket"));
        let missing = documented.difference(&served).filter(|it| !is_histogram(it));
        let missing = Vec::from_iter(missing.chain(in_rules.difference(&served)));
        println!("missing: {missing:?}");
        missing.is_empty()
    });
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
