//! A farm upgrades while it renders.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use baton_protocol::Level;
use baton_store::{StoreOp, StoreReply};
use baton_test_stores::LocalCeph;
use baton_testing::{Cluster, eventually};
use futures::TryStreamExt;
use serde_json::Value;

use crate::farm::{
    Farm, GATEWAYS, KEEPERS, MOUNTS, Release, SERVERS, WITHOUT_KEEPERS, last_words, succeed,
};
use crate::nights::Nights;

#[test]
fn a_farm_goes_forward_back_and_forward_again_and_raises_its_level_while_it_renders() {
    upgrade_while_rendering(&Release::last(), None);
}

/// The level of tests has no keepers, so this farm cannot go on to it.
#[test]
fn a_farm_with_keepers_goes_forward_back_and_forward_again_while_it_renders() {
    let (last, this) = (&Release::last(), &Release::this());
    let farm = Farm::start(last, &[]);
    let cluster = &farm.cluster;
    let (job, mut nights) = (LongJob::start(cluster), Nights::new(cluster));
    for release in [this, last, this] {
        for process in [&SERVERS[..], &KEEPERS, &GATEWAYS, &MOUNTS[1..]].concat() {
            nights.play_without(process);
            farm.replace(process, release);
            job.check(cluster);
        }
    }
    nights.end();
    job.end(cluster);
    succeed(farm.command(this, &["fsck", "--deep"]));
}

#[test]
#[ignore = "`make test-long` runs it"]
fn the_same_on_rados() {
    let (last, ceph) = (Release::last(), LocalCeph::start());
    let store = format!("{},data={}", ceph.rados_url("metadata"), ceph.rados_url("blocks"));
    upgrade_while_rendering(&last, Some(&store));
}

/// The mounts keep the last release throughout.
#[test]
fn a_farm_of_the_last_release_gains_keepers_while_it_renders() {
    let (last, this) = (&Release::last(), &Release::this());
    let farm = Farm::start(last, &[WITHOUT_KEEPERS]);
    let (cluster, dir) = (&farm.cluster, farm.cluster.dir().to_str().unwrap());
    let (job, mut nights) = (LongJob::start(cluster), Nights::new(cluster));
    let mut under_load = |step: &dyn Fn()| {
        nights.play_without("none");
        step();
        job.check(cluster);
    };
    cluster.keep_rings_in_memory();
    let add_keepers = || farm.command(this, &["up", dir, "--keepers=3"]);
    let await_segments = || {
        eventually("every log commits through three keepers", || {
            let status = cluster.json(&["status"]);
            let members = |log: &Value| log["replication"]["members"].as_array().map(Vec::len);
            let logs = status["logs"].as_array().unwrap();
            logs.len() == SERVERS.len() && logs.iter().all(|log| members(log) == Some(3))
        })
    };

    // One gateway keeps the last release too.
    for process in [&SERVERS[..], &GATEWAYS[..1]].concat() {
        under_load(&|| farm.replace(process, this));
    }
    assert_eq!(cluster.status().level, Level::L16);
    // Each refuses whenever a server is slow to answer.
    under_load(&|| {
        let upgrade = || farm.command(this, &["upgrade"]).status().unwrap().success();
        eventually("the level is raised", upgrade);
        eventually("the keepers are added", || add_keepers().status().unwrap().success());
        await_segments();
    });
    // The stand-in replays a log that begins as objects, and closes its segment.
    under_load(&|| {
        cluster.kill("server-0");
        job.check(cluster);
        farm.restart("server-0", last);
        await_segments();
    });

    nights.end();
    job.end(cluster);
    succeed(farm.command(this, &["fsck", "--deep"]));
}

/// `mount-0` keeps the last release throughout.
fn upgrade_while_rendering(last: &Release, store: Option<&str>) {
    let (this, next) = (&Release::this(), &Release::next());
    assert_ne!(last.version(), this.version());
    let mut options = store.map_or(Vec::new(), |url| vec!["--store", url]);
    options.push(WITHOUT_KEEPERS);
    let farm = Farm::start(last, &options);
    let cluster = &farm.cluster;
    let store = store.map_or(cluster.dir().join("store").display().to_string(), String::from);
    let (job, mut nights) = (LongJob::start(cluster), Nights::new(cluster));
    let mut under_load = |process: &str, step: &dyn Fn()| {
        nights.play_without(process);
        step();
        job.check(cluster);
    };
    // It also refuses whenever a server is slow to answer, and then gives that as its reason.
    let assert_is_refused = |words: &str| {
        eventually(&format!("`baton upgrade` says that {words}"), || {
            last_words(farm.command(next, &["upgrade"])).contains(words)
        });
        assert!(cluster.status().level <= Level::NEWEST);
    };
    let assert_is_held_back_by = |it| assert_is_refused(&format!("{it} runs {}", last.version()));

    for release in [this, last] {
        for process in [&SERVERS[..], &GATEWAYS, &MOUNTS[1..]].concat() {
            under_load(process, &|| farm.replace(process, release));
        }
    }
    // Any order will do.
    for process in [&MOUNTS[1..], &GATEWAYS, &SERVERS].concat() {
        under_load(process, &|| {
            match process {
                "server-1" | "server-2" => assert_is_held_back_by(process),
                _ => assert_is_refused("a server reads levels only up to 18"),
            }
            farm.replace(process, next);
        });
    }
    under_load("gateway-1", &|| {
        farm.replace("gateway-1", last);
        assert_is_held_back_by("gateway-1");
        farm.replace("gateway-1", next);
    });

    under_load("none", &|| {
        assert!(!has_the_level_of_tests(&store, "log/"));
        eventually("the level is raised", || {
            farm.command(next, &["upgrade"]).status().unwrap().success()
        });
        eventually("every server has the new level", || {
            cluster.status().servers.iter().all(|server| server.level == Level::OF_TESTS)
        });
        eventually("a log has the new level", || has_the_level_of_tests(&store, "log/"));
    });
    // The stand-ins replay logs of both levels.
    for process in [&SERVERS[..], &GATEWAYS[..1]].concat() {
        under_load(process, &|| {
            farm.stop(process);
            for release in [last, this] {
                let why = last_words(farm.start_of(process, release));
                let levels = format!("in store format {}, and this program reads", Level::OF_TESTS);
                assert!(why.contains(&levels) && why.contains("run a newer release"), "{why}");
            }
            farm.restart(process, next);
        });
    }
    under_load("mount-1", &|| farm.replace("mount-1", last));

    nights.end();
    job.end(cluster);
    succeed(farm.command(next, &["fsck", "--deep", "--store", &store]));
}

fn has_the_level_of_tests(url: &str, prefix: &str) -> bool {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(url).await.unwrap();
        let mut listing = store.list(prefix);
        while let Some(listed) = listing.try_next().await.unwrap() {
            let found = store.execute(StoreOp::Get { key: listed.key.clone() }).await.unwrap();
            if let StoreReply::Found { body, .. } = found
                && Level::NEWEST.passed_by(&listed.key, &body) == Some(Level::OF_TESTS)
            {
                return true;
            }
        }
        false
    })
}

/// A program on `mount-0` that outlasts every night. It has a file open that has no name, and it keeps
/// appending numbers to another, which it has locked, and syncing them.
struct LongJob {
    nameless: File,
    synced: Arc<AtomicU64>,
    /// Returns its longest wait.
    appender: JoinHandle<Duration>,
}

impl LongJob {
    const SCRATCH: &[u8] = &[7; 100_000];

    fn start(cluster: &Cluster) -> LongJob {
        let [scratch, log] = ["scratch", "job.log"].map(|name| cluster.mount(0).join(name));
        let mut nameless = File::create_new(&scratch).unwrap();
        nameless.write_all(Self::SCRATCH).and_then(|()| nameless.sync_all()).unwrap();
        fs::remove_file(scratch).unwrap();
        let mut log = File::options().create(true).append(true).open(log).unwrap();
        log.lock().unwrap();

        let synced = Arc::new(AtomicU64::new(0));
        let wanted = Arc::downgrade(&synced);
        let appender = thread::spawn(move || {
            let mut longest = Duration::ZERO;
            while let Some(synced) = wanted.upgrade() {
                let began = Instant::now();
                log.write_all(&synced.load(SeqCst).to_le_bytes()).unwrap();
                log.sync_all().unwrap();
                longest = longest.max(began.elapsed());
                synced.fetch_add(1, SeqCst);
                thread::sleep(Duration::from_millis(20));
            }
            longest
        });
        LongJob { nameless, synced, appender }
    }

    /// Every mount shows all that it has synced, and honours its lock.
    fn check(&self, cluster: &Cluster) {
        assert!(!self.appender.is_finished(), "an append has failed");
        for (number, mount) in MOUNTS.iter().enumerate() {
            let (log, synced) = (cluster.mount(number).join("job.log"), self.synced.load(SeqCst));
            let numbers = Vec::from_iter((0..synced).flat_map(u64::to_le_bytes));
            assert!(fs::read(&log).unwrap().starts_with(&numbers), "{mount} lacks an append");
            let locked = File::open(log).unwrap().try_lock();
            assert!(matches!(locked, Err(TryLockError::WouldBlock)), "{mount} gets {locked:?}");
        }
    }

    fn end(mut self, cluster: &Cluster) {
        self.check(cluster);
        self.nameless.write_all(Self::SCRATCH).and_then(|()| self.nameless.sync_all()).unwrap();
        let mut scratch = vec![0; 2 * Self::SCRATCH.len()];
        self.nameless.read_exact_at(&mut scratch, 0).unwrap();
        assert!(scratch == Self::SCRATCH.repeat(2), "the file without a name has changed");
        let syncs = self.synced.load(SeqCst);
        drop(self.synced);
        println!("the longest of {syncs} synced appends: {:?}", self.appender.join().unwrap());
    }
}
