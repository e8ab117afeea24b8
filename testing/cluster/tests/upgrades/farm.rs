//! A cluster whose processes are replaced one at a time, as docs/operations.md tells an operator to.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use baton_net::admin::Status;
use baton_net::keepers::KeeperReport;
use baton_protocol::codec::{OLDEST_WIRE_VERSION, WIRE_VERSION};
use baton_testing::{Cluster, eventually};

const BUILD_LAST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-last-release");

pub struct Release {
    binary: PathBuf,
    switches: Vec<(&'static str, String)>,
}

impl Release {
    pub fn last() -> Release {
        let built = baton_testing::outside_cargo(BUILD_LAST).stderr(Stdio::inherit()).output();
        let built = built.unwrap();
        assert!(built.status.success(), "cannot build the last release; {BUILD_LAST} has said why");
        let binary = String::from_utf8(built.stdout).unwrap().trim().into();
        Release { binary, switches: Vec::new() }
    }

    pub fn this() -> Release {
        Release { binary: baton_testing::binary().into(), switches: Vec::new() }
    }

    pub fn next() -> Release {
        Release::speaking(OLDEST_WIRE_VERSION, WIRE_VERSION + 1)
    }

    /// It also reads the level of tests.
    pub fn speaking(oldest: u16, newest: u16) -> Release {
        let wires = ("BATON_TEST_WIRES", format!("{oldest}-{newest}"));
        let switches = vec![wires, ("BATON_TEST_LEVEL", "1".into())];
        Release { binary: baton_testing::own_build(), switches }
    }

    /// Such as `0.3.0+48cf456b (wire 20, levels 12 to 18)`.
    pub fn version(&self) -> String {
        succeed(self.command(&["--version"])).trim().strip_prefix("baton ").unwrap().into()
    }

    fn command(&self, arguments: &[impl AsRef<str>]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.iter().map(AsRef::as_ref)).envs(self.switches.iter().cloned());
        command.env_remove("BATON_CLUSTER").env_remove("BATON_CREDENTIAL");
        command
    }
}

/// Three servers, two gateways and three mounts, with TLS. It has three keepers unless it is told otherwise.
pub struct Farm {
    pub cluster: Cluster,
    /// A neighbour of every release in these tests, for `status` and `clients`.
    watcher: Release,
    /// Those with which `baton up` has started each process.
    arguments: BTreeMap<&'static str, Vec<String>>,
}

pub const WITHOUT_KEEPERS: &str = "--keepers=0";
pub const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];
pub const KEEPERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];
pub const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];
pub const MOUNTS: [&str; 3] = ["mount-0", "mount-1", "mount-2"];

impl Farm {
    /// `options` are for `baton up`.
    pub fn start(release: &Release, options: &[&str]) -> Farm {
        let watcher = Release::next();
        let cluster = Cluster::builder().time_limit(Duration::from_mins(20)).prepare();
        let up = ["up", cluster.dir().to_str().unwrap(), "--tls", "--gateways=2", "--mounts=3"];
        succeed(release.command(&[&up, options].concat()));
        let keepers = if options.contains(&WITHOUT_KEEPERS) { &[][..] } else { &KEEPERS };
        let arguments = [&SERVERS, keepers, &GATEWAYS, &MOUNTS].concat().into_iter().map(|name| {
            let line = fs::read_to_string(format!("/proc/{}/cmdline", cluster.pid(name))).unwrap();
            (name, line.split_terminator('\0').skip(1).map(String::from).collect())
        });
        Farm { arguments: arguments.collect(), watcher, cluster }
    }

    /// An operator's command of that release.
    pub fn command(&self, release: &Release, arguments: &[&str]) -> Command {
        let mut command = release.command(arguments);
        command.env("BATON_CLUSTER", self.cluster.dir());
        command
    }

    /// What starts that process, in that release.
    pub fn start_of(&self, process: &str, release: &Release) -> Command {
        let mut command = release.command(&self.arguments[process]);
        command.env("BATON_CREDENTIAL", self.cluster.dir().join("credentials/mounts.pem"));
        command
    }

    /// Nothing may be using a mount.
    pub fn stop(&self, process: &str) {
        match MOUNTS.iter().position(|it| *it == process) {
            Some(number) => {
                let mut umount = Command::new("umount");
                umount.arg(self.cluster.mount(number));
                succeed(umount);
                eventually(&format!("{process} ends"), || self.cluster.has_ended(process));
            }
            None => self.cluster.terminate(process),
        }
        let log = self.cluster.log(process);
        eprintln!("---- {process} is stopped\n{log}");
        assert!(!log.contains("\nbaton: "), "{process} has ended with an error");
    }

    /// Returns once `baton status` or `baton clients` shows it in that release, and no server stands in.
    pub fn restart(&self, process: &str, release: &Release) {
        let (cluster, version) = (&self.cluster, release.version());
        cluster.spawn(process, self.start_of(process, release));
        eventually(&format!("{process} runs {version}"), || {
            assert!(!cluster.has_ended(process), "{process} does not start as {version}");
            match MOUNTS.iter().position(|it| *it == process) {
                Some(number) => {
                    let table = fs::read_to_string("/proc/self/mounts").unwrap();
                    table.contains(cluster.mount(number).to_str().unwrap())
                        && self.client(process)["release"] == version.split(' ').next().unwrap()
                }
                None if KEEPERS.contains(&process) => self.keeps_with(process, &version),
                None => self.is_settled_with(process, &version),
            }
        });
    }

    pub fn replace(&self, process: &str, release: &Release) {
        self.stop(process);
        self.restart(process, release);
    }

    /// Its line in `baton clients`, or null.
    pub fn client(&self, name: &str) -> serde_json::Value {
        let listed = self.json("clients");
        let client = listed["clients"].as_array().unwrap().iter().find(|it| it["name"] == name);
        client.cloned().unwrap_or_default()
    }

    fn json(&self, verb: &str) -> serde_json::Value {
        serde_json::from_str(&succeed(self.command(&self.watcher, &[verb, "--json"]))).unwrap()
    }

    fn keeps_with(&self, keeper: &str, version: &str) -> bool {
        let reports: Vec<KeeperReport> =
            serde_json::from_value(self.json("status")["keepers"].take()).unwrap();
        let has_it = |it: &KeeperReport| {
            it.keeper.name == keeper && it.status.iter().any(|it| it.build.to_string() == version)
        };
        reports.iter().all(|it| it.state() == "up") && reports.iter().any(has_it)
    }

    fn is_settled_with(&self, process: &str, version: &str) -> bool {
        let status: Status = serde_json::from_value(self.json("status")).unwrap();
        let has_only_its_own = status.servers.iter().all(|server| match &server.shards[..] {
            [shard] => shard.serving && SERVERS[usize::from(shard.id.0)] == server.name,
            _ => false,
        });
        let servers = status.servers.iter().map(|it| (&it.name, &it.build));
        let mut all = servers.chain(status.gateways.iter().map(|it| (&it.name, &it.build)));
        has_only_its_own && all.any(|(name, build)| name == process && build.to_string() == version)
    }
}

/// Returns what it has printed.
#[track_caller]
pub fn succeed(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} failed: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must fail, and returns its last line.
#[track_caller]
pub fn last_words(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{command:?}: {output:?}");
    String::from_utf8(output.stderr).unwrap().lines().next_back().unwrap().into()
}
