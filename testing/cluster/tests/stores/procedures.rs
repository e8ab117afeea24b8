//! The procedures of `docs/recovery.md`, followed rightly and wrongly, beside a file system that
//! none of them may harm.

use std::collections::BTreeMap;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use baton_store::{Condition, StoreOp, StoreReply};
use baton_test_stores::LocalCeph;
use baton_testing::{Builder, Cluster, binary, eventually, refusal};
use bytes::Bytes;
use futures::TryStreamExt;

use crate::{assert_holds, errno, noise, on, publish};

#[derive(Clone, Copy)]
enum Machine {
    Production = 0,
    /// The same URLs lead to other stores there.
    Other = 1,
}
use Machine::{Other, Production};

struct Stores {
    kind: Kind,
    keepers: usize,
}

enum Kind {
    Directories(tempfile::TempDir),
    Rados([LocalCeph; 2]),
}

impl Stores {
    fn directories(keepers: usize) -> Stores {
        let dir = tempfile::tempdir().unwrap();
        ["0", "1", "afar"].iter().for_each(|it| fs::create_dir(dir.path().join(it)).unwrap());
        Stores { kind: Kind::Directories(dir), keepers }
    }

    fn rados() -> Stores {
        let cephs = [LocalCeph::with_one_daemon(), LocalCeph::with_one_daemon()];
        Stores { kind: Kind::Rados(cephs), keepers: 3 }
    }

    /// Its meaning depends on the machine.
    fn place(&self, name: &str) -> String {
        match &self.kind {
            Kind::Directories(dir) => format!("{}/0/{name}", dir.path().display()),
            Kind::Rados(_) => format!("rados://blocks/{name}"),
        }
    }

    /// It means the same to the test as to production.
    fn exactly(&self, machine: Machine, name: &str) -> String {
        match &self.kind {
            Kind::Directories(dir) => {
                format!("{}/{}/{name}", dir.path().display(), machine as u8)
            }
            Kind::Rados(cephs) => cephs[machine as usize].rados_url(&format!("blocks/{name}")),
        }
    }

    /// How the other machine reaches a place of production's.
    fn remote(&self, name: &str) -> String {
        match &self.kind {
            Kind::Directories(dir) => format!("{}/afar/{name}", dir.path().display()),
            Kind::Rados(_) => self.exactly(Production, name),
        }
    }

    fn url(&self, metadata: &str, data: &str) -> String {
        format!("{},data={}", self.place(metadata), self.place(data))
    }

    fn builder(&self, url: &str) -> Builder {
        let builder =
            on(url).keepers(self.keepers).servers(2).mounts(1).time_limit(Duration::from_secs(400));
        match &self.kind {
            Kind::Directories(_) => builder,
            Kind::Rados(cephs) => builder.env("CEPH_CONF", &cephs[0].conf()),
        }
    }

    fn baton(&self, machine: Machine, arguments: &[&str]) -> Command {
        let mut command = Command::new(binary());
        match (&self.kind, machine) {
            (Kind::Rados(cephs), _) => _ = command.env("CEPH_CONF", cephs[machine as usize].conf()),
            (Kind::Directories(_), Production) => {}
            (Kind::Directories(dir), Other) => {
                command = Command::new("unshare");
                let bind = r#"mount --bind "$0/0" "$0/afar" && mount --bind "$0/1" "$0/0""#;
                command.args(["-m", "sh", "-c", &format!(r#"{bind} && exec "$@""#)]);
                command.arg(dir.path()).arg(binary());
            }
        }
        command.args(arguments).env_remove("BATON_CLUSTER").env_remove("BATON_CREDENTIAL");
        command
    }

    #[track_caller]
    fn run(&self, machine: Machine, arguments: &[&str]) {
        let output = self.baton(machine, arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    #[track_caller]
    fn refuses(&self, machine: Machine, arguments: &[&str], words: &[&str]) {
        let said = refusal(self.baton(machine, arguments));
        assert!(words.iter().all(|word| said.contains(word)), "{arguments:?}: {said}");
    }

    /// Starts keepers with new credentials and addresses, and adds them. Each has its name after `prefix`
    /// as the name of its process and of its disk, so with no prefix they are the cluster's own.
    fn deploy_keepers(&self, cluster: &Cluster, machine: Machine, url: &str, prefix: &str) {
        let deploy = |number| {
            let (name, at) = (&format!("keeper-{number}"), &free_address());
            let process = &format!("{prefix}{name}");
            let disk = &format!("{}/keepers/{process}", cluster.dir().display());
            let credential = &format!("{disk}.pem");
            let _ = fs::remove_file(credential);
            let issue = ["credential", "issue", url, name, "--role=keeper", "--output", credential];
            self.run(machine, &issue);
            let mut keeper =
                self.baton(machine, &["keeper", "--trial", "--name", name, "--machine", name]);
            keeper.args([
                "--credential",
                credential,
                "--listen",
                at,
                "--dir",
                disk,
                "--size=16MiB",
            ]);
            cluster.spawn(process, keeper);
            eventually("it listens", || TcpStream::connect(at).is_ok());
            format!("{name}={at}")
        };
        let listed = Vec::from_iter((0..self.keepers).map(deploy));
        if !listed.is_empty() {
            let listed = Vec::from_iter(listed.iter().map(String::as_str));
            self.run(machine, &[&["keepers", "add", url], &listed[..]].concat());
        }
    }

    fn stop_keepers(&self, cluster: &Cluster, prefix: &str) {
        (0..self.keepers).for_each(|number| cluster.terminate(&format!("{prefix}keeper-{number}")));
    }

    fn objects(&self, machine: Machine, name: &str) -> BTreeMap<String, Bytes> {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let store = baton_store::create(&self.exactly(machine, name)).await.unwrap();
            let mut objects = BTreeMap::new();
            for listed in store.list("").try_collect::<Vec<_>>().await.unwrap() {
                let get = StoreOp::Get { key: listed.key.clone() };
                if let StoreReply::Found { body, .. } = store.execute(get).await.unwrap() {
                    objects.insert(listed.key, body);
                }
            }
            objects
        })
    }

    /// From production, on top of whatever is there.
    fn copy(&self, from: &str, machine: Machine, to: &str) {
        self.change(machine, to, self.objects(Production, from).into_iter().map(put));
    }

    fn change(&self, machine: Machine, name: &str, changes: impl IntoIterator<Item = StoreOp>) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let store = baton_store::create(&self.exactly(machine, name)).await.unwrap();
            for change in changes {
                store.execute(change).await.unwrap();
            }
        });
    }
}

fn put((key, body): (String, Bytes)) -> StoreOp {
    StoreOp::Put { key, body, when: Condition::Always }
}

fn delete(key: String) -> StoreOp {
    StoreOp::Delete { key }
}

/// Below the ports that the kernel hands to outgoing connections, and those that `up` chooses. They are
/// handed out in turn, since the last one may not be in use yet.
fn free_address() -> String {
    static DRAWN: AtomicU32 = AtomicU32::new(0);
    let port = || 32_000 + (37 * std::process::id() + DRAWN.fetch_add(1, Relaxed)) % 768;
    let any = std::iter::repeat_with(|| format!("127.0.0.1:{}", port()));
    any.take(1000).find(|address| TcpListener::bind(address).is_ok()).unwrap()
}

fn frame(seed: u64) -> Vec<u8> {
    noise(seed, 100_000)
}

/// A further mount, which ends with the cluster.
fn mount(cluster: &Cluster, name: &str, server: &str, credential: &[&str]) -> PathBuf {
    let path = cluster.dir().join("mnt").join(name);
    fs::create_dir(&path).unwrap();
    let status = [&["status", "--cluster", server], credential].concat();
    eventually("it serves", || cluster.command(&status).output().unwrap().status.success());
    let arguments = [&["mount", server, path.to_str().unwrap(), "--keyless"], credential].concat();
    cluster.spawn(&format!("mount-{name}"), cluster.command(&arguments));
    eventually("it is mounted", || fs::metadata(&path).is_ok_and(|it| it.ino() == 1));
    path
}

fn a_drill_never_touches_production(stores: &Stores, tls: bool) {
    let (metadata, data) = (&format!("meta-{tls}"), &format!("data-{tls}"));
    let url = &stores.url(metadata, data);
    let cluster = if tls { stores.builder(url).tls() } else { stores.builder(url) }.start();
    let file = |name: &str| cluster.dir().join(name).to_str().unwrap().to_owned();
    let (dir, admin, live) = (&file(""), &file("credentials/admin.pem"), &cluster.addresses()[0]);
    let with = |credential| if tls { vec!["--credential", credential] } else { vec![] };
    publish(&cluster.mount(0).join("frame"), &frame(0)).unwrap();
    cluster.down();
    [metadata, data].iter().for_each(|half| stores.copy(half, Other, half));
    cluster.up();
    let terms = || {
        let shards = cluster.status().servers.into_iter().flat_map(|server| server.shards);
        Vec::from_iter(shards.map(|shard| (shard.id, shard.term)))
    };

    let drills_own = &file("drill.pem");
    for (round, credential) in [admin, drills_own].into_iter().enumerate() {
        let is_adopted = round == 1;
        if is_adopted {
            stores.run(Other, &["adopt", url, "--discard-newer"]);
            let issue =
                ["credential", "issue", url, "drill", "--role=admin", "--output", credential];
            stores.run(Other, &issue);
        }
        let new = cluster.mount(0).join(format!("new-{round}"));
        publish(&new, &frame(1)).unwrap();

        // Whatever opens the copy for production names both, and leaves it alone.
        let both = ["the servers run file system", "leads to"];
        let before = stores.objects(Other, data);
        stores.refuses(Other, &["gc", "--cluster", dir], &both);
        stores.refuses(Other, &["fsck", "--cluster", dir], &both);
        stores.refuses(Other, &["fsck", "--cluster", dir, "--store", url], &both);
        stores.refuses(Other, &[&["mount", live, &file("log")], &with(admin)[..]].concat(), &both);
        assert!(stores.objects(Other, data) == before);

        stores.deploy_keepers(&cluster, Other, url, "drill-");
        if stores.keepers > 0 && !is_adopted {
            stores.run(Other, &["keepers", "found", url, "--store-is-current"]);
        }
        let (at, tls_flag) = (&free_address(), if tls { "--tls=on" } else { "--tls=off" });
        let server = ["server", url, "--name=server-0", "--listen", at, tls_flag];
        cluster.spawn("drill-server", stores.baton(Other, &server));
        let gateway = ["gateway", url, "--name=drill", "--listen", &free_address(), tls_flag];
        cluster.spawn("drill-gateway", stores.baton(Other, &gateway));
        let drill = mount(&cluster, &format!("drill-{round}"), at, &with(credential));
        eventually("its gateway joins", || cluster.log("drill-gateway").contains("joined"));
        assert!(!drill.join("new-0").exists() && !drill.join("new-1").exists());
        if is_adopted {
            assert_holds(&drill.join("frame"), &frame(0));
            fs::remove_file(drill.join("frame")).unwrap();
        }
        publish(&drill.join("test"), &frame(2)).unwrap();
        stores.refuses(
            Production,
            &[&["gc", "--cluster", at], &with(credential)[..]].concat(),
            &both,
        );
        stores.run(Other, &[&["gc", "--cluster", at], &with(credential)[..]].concat());
        if tls && is_adopted {
            let foreign = ["not issued by this cluster"];
            stores.refuses(
                Other,
                &["status", "--cluster", live, "--credential", credential],
                &foreign,
            );
            stores.refuses(Other, &["status", "--cluster", at, "--credential", admin], &foreign);
        }
        for process in [&format!("mount-drill-{round}"), "drill-gateway", "drill-server"] {
            cluster.terminate(process);
        }
        stores.stop_keepers(&cluster, "drill-");
        assert!(cluster.status().gateways.is_empty());
        assert!(terms().iter().all(|(_, term)| *term < 1 << 32));
        assert!(!cluster.mount(0).join("test").exists());
        publish(&new, &frame(3)).unwrap();
    }

    // One half of each is no file system, whether production is running or not.
    let half = |machine, name| stores.exactly(machine, name);
    let mixed = [(Production, Other), (Other, Production)]
        .map(|(first, second)| format!("{},data={}", half(first, metadata), half(second, data)));
    for is_running in [true, false] {
        if !is_running {
            cluster.down();
        }
        let before =
            (!is_running).then(|| [metadata, data].map(|it| stores.objects(Production, it)));
        for url in &mixed {
            stores.refuses(
                Production,
                &["adopt", url, "--discard-newer"],
                &["another file system"],
            );
            stores.refuses(Production, &["server", url, "--name=x", "--listen=127.0.0.1:0"], &[]);
            stores.refuses(Production, &["credential", "revoke", url, "admin"], &[]);
        }
        assert!(
            before.is_none_or(|it| it == [metadata, data].map(|it| stores.objects(Production, it)))
        );
    }
    cluster.up();
    for (name, seed) in [("frame", 0), ("new-0", 3), ("new-1", 3)] {
        assert_holds(&cluster.mount(0).join(name), &frame(seed));
    }
    cluster.baton(&["fsck", "--deep", "--store", url]);
}

fn a_restore_ends_all_that_went_before(stores: &Stores) {
    let (url, restored) = (&stores.url("old", "blocks"), &stores.url("backup", "blocks"));
    let cluster = stores.builder(url).gateways(1).start();
    let (here, thief) = (cluster.mount(0), cluster.dir().join("thief.pem"));
    let thief = thief.to_str().unwrap();
    stores
        .run(Production, &["credential", "issue", url, "thief", "--role=admin", "--output", thief]);
    publish(&here.join("frame"), &frame(0)).unwrap();
    cluster.down();
    stores.copy("old", Production, "backup");
    stores.copy("blocks", Production, "spare");
    cluster.up();
    stores.run(Production, &["credential", "revoke", url, "thief"]);
    let names = |cluster: &[&str], mount: &Path| {
        fs::create_dir(mount.join("newer")).unwrap();
        publish(&mount.join("newer/frame"), &frame(1)).unwrap();
        let id =
            stores.baton(Production, &[&["where", "/newer", "--json"], cluster].concat()).output();
        let id =
            serde_json::from_slice::<serde_json::Value>(&id.unwrap().stdout).unwrap()["id"].take();
        (id, ["newer", "newer/frame"].map(|it| fs::metadata(mount.join(it)).unwrap().ino()))
    };
    let at = &cluster.addresses()[0];
    let (given_up, given_up_inos) = names(&["--cluster", at], &here);

    // Neither half can be adopted from under its servers.
    let adopt = |url| ["adopt", url, "--discard-newer"];
    stores.refuses(Production, &adopt(restored), &["servers are using the data store"]);
    let moved = &stores.url("old", "spare");
    stores.refuses(Production, &adopt(moved), &["servers are using the metadata"]);

    // Frozen ones pass for stopped, and end when they wake.
    let frozen = ["server-0", "server-1", "gateway-0"];
    frozen.iter().for_each(|process| cluster.pause(process));
    stores.run(Production, &adopt(restored));
    // A write of an anchor may have been under way.
    let blocks = || {
        let objects = stores.objects(Production, "blocks").into_iter();
        Vec::from_iter(objects.filter(|(key, _)| !key.starts_with("data/anchor.")))
    };
    let before = blocks();
    frozen.iter().for_each(|process| cluster.resume(process));
    for process in frozen {
        eventually("it ends", || cluster.log(process).contains("baton: this process works for"));
    }
    assert!(blocks() == before);
    stores.refuses(
        Production,
        &["server", url, "--name=x", "--listen=127.0.0.1:0"],
        &["is a copy"],
    );

    stores.stop_keepers(&cluster, "");
    stores.deploy_keepers(&cluster, Production, restored, "");
    eventually("its port is free", || TcpListener::bind(at).is_ok());
    let server = ["server", restored, "--name=server-0", "--listen", at];
    cluster.spawn("restored", stores.baton(Production, &server));
    let fresh = mount(&cluster, "fresh", at, &[]);
    assert_holds(&fresh.join("frame"), &frame(0));
    let (id, inos) = names(&["--cluster", at], &fresh);
    assert!(id != given_up && inos.iter().all(|ino| !given_up_inos.contains(ino)));
    assert_eq!(errno(publish(&here.join("newer/frame"), b"from the past")), libc::ENOTCONN);
    assert_holds(&fresh.join("newer/frame"), &frame(1));
    let status = ["status", "--cluster", at, "--credential", thief];
    stores.refuses(Production, &status, &["not issued by this cluster"]);
}

fn a_store_that_has_moved_is_served_without_the_old_one(stores: &Stores) {
    let (old, new) = (&stores.place("before"), &stores.place("after"));
    let cluster = stores.builder(old).start();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    cluster.move_to("/shot", "server-1");
    publish(&cluster.mount(0).join("shot/frame"), &frame(0)).unwrap();
    cluster.down();
    stores.copy("before", Production, "after");
    stores.deploy_keepers(&cluster, Production, new, "");

    // The operator has skipped `adopt`, and left one server on the old store.
    let seeds = cluster.addresses();
    for (number, url) in [new, old].into_iter().enumerate() {
        let name = format!("server-{number}");
        let server = ["server", url, "--name", &name, "--listen", &seeds[number]];
        cluster.spawn(&name, stores.baton(Production, &server));
    }
    let moved = mount(&cluster, "moved", &seeds[0], &[]);
    publish(&moved.join("shot/notes"), &frame(1)).unwrap();
    assert!(cluster.log("server-0").contains("has been answered by file system"));
    cluster.kill("server-1");
    let later = mount(&cluster, "later", &seeds[0], &[]);
    assert_holds(&later.join("shot/frame"), &frame(0));
    assert_holds(&later.join("shot/notes"), &frame(1));
}

fn a_backup_is_restored_in_place_and_then_moved_half_by_half(stores: &Stores) {
    let (url, halves) = (&stores.url("tree", "film"), ["tree", "film"]);
    let cluster = stores.builder(url).start();
    let (here, objects) = (cluster.mount(0), || halves.map(|it| stores.objects(Production, it)));
    publish(&here.join("frame"), &frame(0)).unwrap();
    cluster.down();
    let backup = objects();
    cluster.up();
    publish(&here.join("frame"), &frame(1)).unwrap();
    cluster.down();
    for ((half, newer), older) in halves.into_iter().zip(objects()).zip(backup.clone()) {
        let changes = newer.into_keys().map(delete).chain(older.into_iter().map(put));
        stores.change(Production, half, changes);
    }

    let advice = format!("baton adopt {url} --discard-newer --in-place");
    stores.refuses(Production, &["adopt", url, "--discard-newer"], &[&advice]);
    assert!(objects() == backup);
    stores.run(Production, &Vec::from_iter(advice.split(' ').skip(1)));
    cluster.up();
    assert_holds(&here.join("frame"), &frame(0));
    cluster.down();

    let mut left = url.clone();
    let moves = [
        ("film", "reel", stores.url("tree", "reel")),
        ("tree", "bush", stores.url("bush", "reel")),
    ];
    for (from, to, url) in moves {
        stores.copy(from, Production, to);
        stores.run(Production, &["adopt", &url, "--discard-newer"]);
        stores.refuses(Production, &["server", &left, "--name=x", "--listen=127.0.0.1:0"], &[]);
        stores.deploy_keepers(&cluster, Production, &url, "");
        let at = &free_address();
        let server = ["server", &url, "--name=server-0", "--listen", at];
        cluster.spawn("moved", stores.baton(Production, &server));
        assert_holds(&mount(&cluster, to, at, &[]).join("frame"), &frame(0));
        stores.run(Production, &["fsck", "--deep", "--cluster", at, "--store", &url]);
        [&format!("mount-{to}"), "moved"].iter().for_each(|process| cluster.terminate(process));
        stores.stop_keepers(&cluster, "");
        left = url;
    }
}

fn an_older_head_and_a_lost_owner_are_repaired(stores: &Stores) {
    let url = &stores.url("heads", "tails");
    let cluster = stores.builder(url).start();
    let (shot, objects) = (cluster.mount(0).join("shot"), || stores.objects(Production, "heads"));
    fs::create_dir(&shot).unwrap();
    // So much is followed by a checkpoint as soon as it is in the pages, and then leaves the log.
    let [older, newer] = ["older", "newer"].map(|name| {
        let claim = objects().remove("shard/0");
        (0..8).for_each(|n| publish(&shot.join(format!("{name}-{n}")), &noise(n, 15_000)).unwrap());
        while objects().remove("shard/0") == claim {
            std::thread::sleep(Duration::from_millis(500));
        }
        [put(objects().remove_entry("dir/i05").unwrap())]
    });
    let restart_after = |changes: &[StoreOp]| {
        cluster.down();
        stores.change(Production, "heads", changes.to_vec());
        cluster.up();
    };
    let names = || fs::read_dir(&shot).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    restart_after(&older);
    assert_eq!(errno(names()), libc::EIO);
    stores.change(Production, "heads", newer);
    eventually("it is read again by itself", || names().is_ok_and(|it| it.len() == 16));
    restart_after(&older);
    stores.run(Production, &["accept-older", "dir/i05", "--cluster", &cluster.addresses()[0]]);
    assert_eq!(names().unwrap().len(), 8);

    cluster.down();
    stores.change(Production, "tails", [delete("data/owner".into())]);
    let server = ["server", url, "--name=x", "--listen=127.0.0.1:0"];
    stores.refuses(Production, &server, &["baton adopt"]);
    stores.run(Production, &["adopt", url, "--discard-newer"]);
    cluster.up();
    assert_holds(&shot.join("older-0"), &noise(0, 15_000));
}

/// One of a server's two URLs leads to a copy that nobody has adopted.
fn half_a_copy_is_never_served(stores: &Stores) {
    let url = &stores.url("names", "bytes");
    let cluster = stores.builder(url).start();
    publish(&cluster.mount(0).join("frame"), &frame(0)).unwrap();
    cluster.down();
    ["names", "bytes"].iter().for_each(|half| stores.copy(half, Other, half));
    let originals = || ["names", "bytes"].map(|half| stores.objects(Production, half));
    let before = originals();

    let url = &format!("{},data={}", stores.place("names"), stores.exactly(Other, "bytes"));
    let server = ["server", url, "--name=x", "--listen=127.0.0.1:0"];
    stores.refuses(Production, &server, &["the data store", "is a copy"]);

    let url = &format!("{},data={}", stores.place("names"), stores.remote("bytes"));
    for name in ["server-0", "newcomer"] {
        let server = ["server", url, "--name", name, "--listen=127.0.0.1:0"];
        cluster.spawn("drill", stores.baton(Other, &server));
        let refuses =
            || eventually("it refuses", || cluster.log("drill").contains("this log is a copy"));
        match name == "newcomer" && cluster.dir().join("keepers/keeper-0").exists() {
            true => baton_known_bugs::expect_failure("P4696", "until it refuses", refuses),
            false => refuses(),
        }
        assert!(!cluster.log("drill").contains(" serving shard"));
        cluster.kill("drill");
    }
    assert!(originals() == before);
}

fn format_takes_no_half_of_another_file_system(stores: &Stores) {
    stores.run(Production, &["format", &stores.url("first", "second")]);
    let all = || ["first", "second", "third"].map(|it| stores.objects(Production, it));
    let before = all();
    for (metadata, data) in [("third", "second"), ("third", "first"), ("second", "third")] {
        stores.refuses(
            Production,
            &["format", &stores.url(metadata, data)],
            &["another file system"],
        );
    }
    stores.refuses(Production, &["format", &stores.place("second")], &["another file system"]);
    let empty = &stores.url("first", "third");
    stores.refuses(Production, &["adopt", empty, "--discard-newer"], &["has no data/owner"]);
    assert!(all() == before);
}

macro_rules! in_directories {
    ($module:ident, $keepers:expr) => {
        mod $module {
            use super::*;

            #[test]
            fn a_drill_in_a_directory() {
                a_drill_never_touches_production(&Stores::directories($keepers), false);
            }

            #[test]
            fn a_drill_in_a_directory_with_tls() {
                a_drill_never_touches_production(&Stores::directories($keepers), true);
            }

            #[test]
            fn a_restore_in_a_directory() {
                a_restore_ends_all_that_went_before(&Stores::directories($keepers));
            }

            #[test]
            fn a_move_in_a_directory() {
                a_store_that_has_moved_is_served_without_the_old_one(&Stores::directories(
                    $keepers,
                ));
            }

            #[test]
            fn a_restore_in_place_in_a_directory() {
                a_backup_is_restored_in_place_and_then_moved_half_by_half(&Stores::directories(
                    $keepers,
                ));
            }

            #[test]
            fn repairs_in_a_directory() {
                an_older_head_and_a_lost_owner_are_repaired(&Stores::directories($keepers));
            }

            #[test]
            fn half_a_copy_in_a_directory() {
                half_a_copy_is_never_served(&Stores::directories($keepers));
            }

            #[test]
            fn a_format_in_a_directory() {
                format_takes_no_half_of_another_file_system(&Stores::directories($keepers));
            }
        }
    };
}
in_directories!(with_keepers, 3);
in_directories!(without_keepers, 0);

#[test]
fn every_procedure_on_two_ceph_clusters_with_the_same_pools() {
    let stores = &Stores::rados();
    std::thread::scope(|scope| {
        scope.spawn(|| a_backup_is_restored_in_place_and_then_moved_half_by_half(stores));
        scope.spawn(|| an_older_head_and_a_lost_owner_are_repaired(stores));
        a_drill_never_touches_production(stores, true);
        a_restore_ends_all_that_went_before(stores);
        a_store_that_has_moved_is_served_without_the_old_one(stores);
        half_a_copy_is_never_served(stores);
        format_takes_no_half_of_another_file_system(stores);
    });
}

#[test]
fn a_copy_of_a_local_clusters_directory_stops_none_of_the_originals_processes() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let copy = tempfile::tempdir().unwrap();
    let mut cp = Command::new("cp");
    cp.arg("-a").args(["cluster.json", "run", "log"].map(|it| cluster.dir().join(it)));
    assert!(cp.arg(copy.path()).status().unwrap().success());
    cluster.baton(&["down", copy.path().to_str().unwrap()]);
    assert!(cluster.status().servers[0].up);
}
