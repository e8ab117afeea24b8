//! The metrics that the documents and the alert rules name. `UPDATE_EXPECT=1` writes `docs/metrics.md` anew.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use baton_testing::{Cluster, eventually};

use crate::alerts::{RULES, read, source};
use crate::{get, watched};

/// One of each kind, with its heading in the reference.
const PROCESSES: [(&str, &str); 5] = [
    ("gateway-0", "Gateways"),
    ("server-0", "Servers"),
    ("keeper-0", "Keepers"),
    ("mount-0", "Mounts"),
    ("mirror", "Mirrors"),
];

const HEAD: &str = "# Metrics

This page is generated from what running processes serve. [Operations](operations.md#watching) says how to turn `/metrics` on, and which graphs to begin with.
Every process has `baton_problems`, and a server also has the metrics of the gateway inside it. A shard's counters begin anew when it starts or changes servers.
";

/// A table for each scrape, of the metrics that no earlier one has.
fn reference(scrapes: &[String]) -> String {
    let (mut page, mut listed) = (HEAD.to_owned(), BTreeSet::new());
    for ((_, heading), scrape) in PROCESSES.iter().zip(scrapes) {
        let comments = |word| -> BTreeMap<_, _> {
            scrape.lines().filter_map(|it| it.strip_prefix(word)?.split_once(' ')).collect()
        };
        let types = comments("# TYPE ");
        page += &format!("\n## {heading}\n\n| Metric | Type | Meaning |\n|---|---|---|\n");
        for (name, help) in comments("# HELP ").into_iter().filter(|it| listed.insert(it.0)) {
            let labels = scrape.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix('{'));
            let label = labels.and_then(|it| it.split_once('=')).map(|it| format!("{{{}}}", it.0));
            let (label, help) = (label.unwrap_or_default(), help.trim_end_matches('.'));
            page += &format!("| `{name}{label}` | {} | {help} |\n", types[name]);
        }
    }
    page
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
fn every_metric_that_a_document_or_a_rule_names_exists_and_the_reference_has_all() {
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
    let mut scrapes = PROCESSES.map(|_| String::new());
    eventually("every one of them is served", || {
        scrapes = PROCESSES.map(|(process, _)| get(&cluster, process, "/metrics").1);
        let samples = scrapes.iter().flat_map(|it| it.lines()).filter(|it| !it.starts_with('#'));
        let served: BTreeSet<_> = samples.flat_map(metrics_in).collect();
        let is_histogram = |name: &String| served.contains(&format!("{name}_bucket"));
        let missing = documented.difference(&served).filter(|it| !is_histogram(it));
        let missing = Vec::from_iter(missing.chain(in_rules.difference(&served)));
        println!("missing: {missing:?}");
        missing.is_empty()
    });
    expect_test::expect_file![source("docs/metrics.md")].assert_eq(&reference(&scrapes));
}
