//! `baton fsck` finds no damage in a sound file system however busy it is, and names each kind of damage.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use baton_keeper::index::{Index, Run};
use baton_net::{AdminClient, Dialer};
use baton_protocol::codec::{encode, unseal_bytes};
use baton_protocol::{Entry, Ino, Inode, Level};
use baton_store::{Condition, Store, StoreOp, StoreReply};
use baton_testing::{Cluster, eventually, refusal, syncfs};
use bytes::Bytes;
use futures::TryStreamExt;
use serde_json::Value;

/// Each problem as its fault and its path, or its subject if it has no path.
fn problems(cluster: &Cluster, options: &[&str]) -> BTreeSet<String> {
    let output = cluster.command(&[&["fsck", "--json"], options].concat()).output().unwrap();
    let report: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(report["sound"], output.status.success());
    assert!(report["sound"] == true || report["problems"][0].is_object(), "{report}");
    let problems = report["problems"].as_array().unwrap().iter().map(|problem| {
        let place = problem["path"].as_str().or(problem["subject"].as_str());
        format!("{} {}", problem["fault"].as_str().unwrap(), place.unwrap())
    });
    problems.collect()
}

#[test]
fn renames_links_and_moves_under_its_feet_are_not_damage() {
    let cluster = Cluster::builder().mounts(1).start();
    let root = cluster.mount(0);
    for shot in ["a", "b", "b/deep"] {
        fs::create_dir(root.join(shot)).unwrap();
        (0..40).for_each(|n| fs::write(root.join(format!("{shot}/{n}.exr")), "pixels").unwrap());
    }
    fs::write(root.join("a/plate"), vec![7; 5 << 20]).unwrap();
    fs::hard_link(root.join("a/plate"), root.join("b/plate")).unwrap();
    symlink("a/plate", root.join("latest")).unwrap();
    syncfs(&root).unwrap();
    cluster.move_to("/b", "server-1");
    // Only what is in a page can seem to have no name.
    let page =
        format!("store/dir/{}+", cluster.json(&["where", "/b/deep"])["id"].as_str().unwrap());
    eventually("its page is written", || cluster.dir().join(&page).exists());

    let report = cluster.json(&["fsck", "--deep"]);
    assert_eq!([&report["directories"], &report["files"]], [4, 122], "{report}");
    assert_eq!(report["bytes"], 120 * 6 + (5 << 20));
    assert!(report["blocks"].as_u64() >= Some(2) && report["objects"].as_u64() > Some(0));

    let moving = ["/b/deep", "/a/plate"].map(|it| cluster.json(&["where", it])["id"].clone());
    let (done, cluster) = (AtomicBool::new(false), &cluster);
    let found = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                for (from, to) in [("a", "b"), ("b", "a")] {
                    let _ = fs::rename(root.join(from).join("deep"), root.join(to).join("deep"));
                    fs::hard_link(root.join("a/plate"), root.join(to).join("copy")).unwrap();
                    fs::write(root.join(to).join("scratch"), vec![1; 100_000]).unwrap();
                    fs::remove_file(root.join(to).join("copy")).unwrap();
                }
            }
        });
        scope.spawn(|| {
            let servers = ["server-2", "server-0"].into_iter().cycle();
            servers.take_while(|_| !done.load(Relaxed)).for_each(|to| cluster.move_to("/a", to));
        });
        let check = |_| cluster.command(&["fsck", "--json"]).output().unwrap();
        let found = scope.spawn(move || Vec::from_iter((0..10).map(check))).join();
        done.store(true, Relaxed);
        found.unwrap()
    });
    // The two whose names keep changing may go unjudged, and nothing else.
    for output in found {
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let unchecked = report["unchecked"].as_array().unwrap();
        assert_eq!(report["problems"], serde_json::json!([]));
        assert!(unchecked.iter().all(|it| moving.contains(&it["subject"])), "{report}");
        assert_eq!(output.status.code(), Some(if unchecked.is_empty() { 0 } else { 3 }));
    }
    assert_eq!(problems(cluster, &[]), BTreeSet::new());
}

#[tokio::test]
async fn a_wrong_link_count_of_something_that_keeps_changing_is_not_sound() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let root = cluster.mount(0);
    fs::create_dir(root.join("shot")).unwrap();
    fs::write(root.join("log"), "begun").unwrap();
    syncfs(&root).unwrap();
    let connect = async || AdminClient::new(&Dialer::connect(&cluster.addresses()).await.unwrap());
    let (mut admin_client, mut inodes) = (connect().await, Vec::new());
    for path in ["shot", "log"] {
        let id = admin_client.resolve(path).await.unwrap().id;
        inodes.push(admin_client.inode(id).await.unwrap());
    }
    drop(admin_client);
    cluster.down();
    let store = &*baton_store::open(cluster.dir().join("store").to_str().unwrap()).await.unwrap();
    for inode in inodes {
        forge(store, encode(&inode), encode(&Inode { nlink: inode.nlink + 1, ..inode })).await;
    }
    cluster.up();

    let done = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        for name in ["shot", "log"] {
            let (file, done) = (fs::File::open(root.join(name)).unwrap(), &done);
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    file.set_modified(std::time::SystemTime::now()).unwrap();
                }
            });
        }
        let output = cluster.command(&["fsck", "--json"]).output();
        done.store(true, Relaxed);
        output.unwrap()
    });
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let names = |list: &str, path: &str| {
        let mut listed = report[list].as_array().unwrap().iter();
        listed.any(|it| it["fault"] == "link_count" && it["path"] == path)
    };
    assert!(names("problems", "/shot"), "{report}");
    assert!(names("problems", "/log") || names("unchecked", "/log"), "{report}");
}

#[tokio::test]
async fn nor_is_a_file_with_a_wrong_link_count_that_keeps_being_renamed() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let root = cluster.mount(0);
    fs::write(root.join("0"), "pixels").unwrap();
    syncfs(&root).unwrap();
    let mut admin_client = AdminClient::new(&Dialer::connect(&cluster.addresses()).await.unwrap());
    let id = admin_client.resolve("0").await.unwrap().id;
    let inode = admin_client.inode(id).await.unwrap();
    drop(admin_client);
    cluster.down();
    let store = &*baton_store::open(cluster.dir().join("store").to_str().unwrap()).await.unwrap();
    forge(store, encode(&inode), encode(&Inode { nlink: 2, ..inode })).await;
    cluster.up();

    let (done, name) = (AtomicBool::new(false), |number: u64| root.join(number.to_string()));
    let outputs = std::thread::scope(|scope| {
        scope.spawn(|| {
            let numbers = (0..).take_while(|_| !done.load(Relaxed));
            numbers.for_each(|it| fs::rename(name(it), name(it + 1)).unwrap());
        });
        let outputs = [(); 5].map(|()| cluster.command(&["fsck", "--json"]).output());
        done.store(true, Relaxed);
        outputs.map(Result::unwrap)
    });
    for output in outputs {
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let listed = ["problems", "unchecked"].map(|list| &report[list][0]["subject"]);
        assert!(listed.contains(&&id.to_string().into()) && !output.status.success(), "{report}");
    }
}

async fn objects(store: &dyn Store, prefix: &str) -> Vec<(String, Vec<u8>)> {
    let mut objects = Vec::new();
    for listed in store.list(prefix).try_collect::<Vec<_>>().await.unwrap() {
        let got = store.execute(StoreOp::Get { key: listed.key.clone() }).await.unwrap();
        let StoreReply::Found { body, .. } = got else { panic!("{listed:?} has gone") };
        objects.push((listed.key, body.to_vec()));
    }
    objects.sort();
    objects
}

async fn put(store: &dyn Store, key: String, body: impl Into<Bytes>) {
    store.execute(StoreOp::Put { key, body: body.into(), when: Condition::Always }).await.unwrap();
}

/// Changes a record wherever it is, in pages and in the log, as a bug in a server would have.
async fn forge(store: &dyn Store, true_record: Vec<u8>, forgery: Vec<u8>) {
    assert_eq!(true_record.len(), forgery.len());
    let mut forged = 0;
    let mut alter = |key: &str, object: &[u8]| -> Bytes {
        let mut payload = unseal_bytes(key, object).unwrap().to_vec();
        while let Some(at) = payload.windows(forgery.len()).position(|is| is == true_record) {
            payload[at..at + forgery.len()].copy_from_slice(&forgery);
            forged += 1;
        }
        // A record's level tells where the log of objects ends.
        Level::FIRST.passed_by(key, object).unwrap_or(Level::FIRST).seal_bytes(key, payload)
    };
    let level = Level::NEWEST;
    let record = |shard, position: u64| format!("log/{shard}/{position:016x}");
    for prefix in baton_shard::PREFIXES {
        for (key, object) in objects(store, prefix).await {
            let altered = if let Some(shard) = Index::shard_of_key(&key) {
                let mut index = Index::open(shard, &object).unwrap();
                let tail = (index.tail_start()..).zip(&index.tail);
                index.tail = tail.map(|(at, it)| alter(&record(shard, at), it)).collect();
                index.seal(shard, level)
            } else if let Some((shard, run)) = Run::of_key(&key) {
                let records = run.positions.clone().zip(run.open(shard, &object).unwrap());
                run.seal(
                    shard,
                    level,
                    records.map(|(at, it)| alter(&record(shard, at), &it)).collect(),
                )
            } else {
                alter(&key, &object)
            };
            put(store, key, altered).await;
        }
    }
    assert!(forged > 0);
}

#[tokio::test]
async fn each_kind_of_planted_damage_is_named() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let root = cluster.mount(0);
    let files = ["sound", "lost", "torn", "rotten", "miscounted", "misled", "shrunk", "mistaken"];
    files.iter().for_each(|name| fs::write(root.join(name), vec![7; 300_000]).unwrap());
    fs::create_dir_all(root.join("shot/astray")).unwrap();
    fs::create_dir_all(root.join("other/adrift/inside")).unwrap();
    syncfs(&root).unwrap();

    let mut admin_client = AdminClient::new(&Dialer::connect(&cluster.addresses()).await.unwrap());
    let mut known = std::collections::BTreeMap::new();
    for path in
        files.into_iter().chain(["shot/astray", "other", "other/adrift", "other/adrift/inside"])
    {
        let entry = admin_client.resolve(path).await.unwrap();
        known.insert(path, (entry, admin_client.inode(entry.id).await.unwrap()));
    }
    drop(admin_client);
    let store = &*baton_store::open(cluster.dir().join("store").to_str().unwrap()).await.unwrap();
    let block_of = async |file: &str| {
        objects(store, &format!("data/{}.", known[file].0.id)).await.pop().unwrap()
    };
    assert_eq!(problems(&cluster, &["--deep"]), BTreeSet::new());
    // Nameless inodes are looked for in pages, so wait until these have been written.
    let in_pages = async || {
        let pages = objects(store, "dir/").await;
        let inodes =
            pages.iter().flat_map(|(key, page)| baton_shard::inodes_in(key, page).unwrap());
        inodes.map(|(id, _)| id).collect::<BTreeSet<_>>()
    };
    let all = known.values().map(|(entry, _)| entry.id).collect();
    while !in_pages().await.is_superset(&all) {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    cluster.down();

    store.execute(StoreOp::Delete { key: block_of("lost").await.0 }).await.unwrap();
    let (key, block) = block_of("torn").await;
    put(store, key, block[..block.len() - 1].to_vec()).await;
    let (key, mut block) = block_of("rotten").await;
    block[0] ^= 1;
    put(store, key, block).await;
    let forge_inode = async |path: &str, change: &dyn Fn(Inode) -> Inode| {
        forge(store, encode(&known[path].1), encode(&change(known[path].1.clone()))).await;
    };
    forge_inode("miscounted", &|inode| Inode { nlink: 2, ..inode }).await;
    forge_inode("shrunk", &|inode| Inode { size: 200_000, ..inode }).await;
    forge_inode("mistaken", &|inode| Inode { ino: Ino(inode.ino.0 + 1), ..inode }).await;
    forge_inode("shot/astray", &|inode| Inode { parent: Some(known["other"].0.id), ..inode }).await;
    let misled = known["misled"].0;
    let ino = Ino(misled.ino.0 + 1);
    forge(store, encode(&misled), encode(&Entry { id: Entry::ROOT.id.file(ino), ino, ..misled }))
        .await;
    let (other, adrift) = (known["other"].0, known["other/adrift"].0);
    let ino = Ino(adrift.ino.0 + 1);
    forge(
        store,
        encode(&adrift),
        encode(&Entry { id: other.id.subdirectory(9, ino), ino, ..adrift }),
    )
    .await;
    put(store, "dir/i7d".into(), "what a bad disk made of a page").await;
    cluster.up();

    let mut expected = BTreeSet::from(
        [
            "missing_block /lost",
            "damaged_block /torn",
            "link_count /miscounted",
            "bad_layout /shrunk",
            "mismatch /mistaken",
            "wrong_parent /shot/astray",
            "dangling_name /misled",
            &format!("nameless {}", misled.id),
            // What is inside a lost directory is not lost a second time.
            &format!("nameless {}", adrift.id),
            "dangling_name /other/adrift",
            "link_count /other",
            "damaged_object dir/i7d",
        ]
        .map(String::from),
    );
    assert_eq!(problems(&cluster, &[]), expected);
    expected.insert("damaged_block /rotten".into());
    assert_eq!(problems(&cluster, &["--deep"]), expected);

    // As the manual advises.
    ["lost", "torn", "rotten"].iter().for_each(|name| fs::remove_file(root.join(name)).unwrap());
    expected.retain(|problem| !problem.contains("_block"));
    assert_eq!(problems(&cluster, &["--deep"]), expected);
}

#[tokio::test]
async fn a_log_restored_from_before_a_move_leaves_two_owners_and_is_caught() {
    let cluster = Cluster::builder().servers(2).mounts(1).start();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    cluster.down();
    let store = &*baton_store::open(cluster.dir().join("store").to_str().unwrap()).await.unwrap();
    let first_shard = async || {
        let parts = ["index/0", "run/0/", "log/0/", "snap/0/", "shard/0", "end/0"];
        let parts = parts.map(|prefix| objects(store, prefix));
        futures::future::join_all(parts).await.concat()
    };
    let backup = first_shard().await;

    cluster.up();
    cluster.move_to("/shot", "server-1");
    let shot = cluster.json(&["where", "/shot"])["id"].as_str().unwrap().to_owned();
    cluster.down();
    for (key, _) in first_shard().await {
        store.execute(StoreOp::Delete { key }).await.unwrap();
    }
    for (key, object) in backup {
        put(store, key, object).await;
    }
    // Without an operator's word, no server would run a log that has gone back in time.
    cluster.baton(&["adopt", cluster.dir().join("store").to_str().unwrap(), "--discard-newer"]);
    cluster.up();
    assert_eq!(problems(&cluster, &[]), BTreeSet::from([format!("ownership {shot}")]));
}

#[test]
fn fsck_and_warm_get_through_more_replies_than_a_links_window_holds() {
    const EXTENTS: u64 = 40_000;
    let cluster = Cluster::builder().mounts(1).start();
    let file = fs::File::create(cluster.mount(0).join("scattered")).unwrap();
    (0..EXTENTS).for_each(|n| file.write_all_at(&[1; 64], n << 12).unwrap());
    file.sync_all().unwrap();

    assert_eq!(cluster.json(&["fsck"])["bytes"], EXTENTS * 64);
    cluster.baton(&["warm", "/"]);
}

#[tokio::test]
async fn a_volume_that_is_charged_wrongly_is_named_and_one_that_is_only_busy_is_not() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let made = cluster.json(&["volume", "create", "/moana"]);
    let id: baton_protocol::Id = made["volumes"][0]["id"].as_str().unwrap().parse().unwrap();
    let (moana, done) = (cluster.mount(0).join("moana"), AtomicBool::new(false));
    let found = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                fs::write(moana.join("scratch"), "pixels").unwrap();
                fs::remove_file(moana.join("scratch")).unwrap();
            }
        });
        let check = |_| cluster.command(&["fsck", "--json"]).output().unwrap();
        let found = scope.spawn(move || Vec::from_iter((0..10).map(check))).join();
        done.store(true, Relaxed);
        found.unwrap()
    });
    // Its writer may keep its usage from being judged, and nothing else.
    for output in found {
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["problems"], serde_json::json!([]));
        match &report["unchecked"].as_array().unwrap()[..] {
            [] => assert!(output.status.success() && report["sound"] == true, "{report}"),
            [only] => {
                assert_eq!([&only["fault"], &only["path"]], ["usage", "/moana"]);
                assert_eq!(output.status.code(), Some(3));
            }
            _ => panic!("{report}"),
        }
    }

    fs::write(moana.join("frame"), vec![7; 100_000]).unwrap();
    assert_eq!(problems(&cluster, &[]), [].into());
    cluster.down();
    let store = &*baton_store::open(cluster.dir().join("store").to_str().unwrap()).await.unwrap();
    // The bytes of a sum follow its volume, in an edit and in a checkpoint alike.
    forge(store, encode(&(id, 100_000_i64)), encode(&(id, 100_001_i64))).await;
    cluster.up();
    assert_eq!(problems(&cluster, &[]), ["usage /moana".to_owned()].into());
}

#[test]
fn a_check_that_has_failed_goes_on_from_its_file() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let (root, saved) = (cluster.mount(0), cluster.dir().join("progress"));
    fs::create_dir(root.join("shot")).unwrap();
    (0..40).for_each(|n| fs::write(root.join(format!("{n}.txt")), "notes").unwrap());
    fs::write(root.join("shot/plate"), vec![7; 300_000]).unwrap();
    fs::hard_link(root.join("shot/plate"), root.join("plate")).unwrap();
    syncfs(&root).unwrap();
    let folders = fs::read_dir(cluster.dir().join("store/data")).unwrap();
    let files = folders.filter_map(|it| fs::read_dir(it.unwrap().path()).ok()).flatten();
    let is_block = |file: &std::path::PathBuf| file.to_str().unwrap().contains("/i05");
    let block = files.map(|file| file.unwrap().path()).find(is_block).unwrap();
    let options = ["fsck", "--resume", saved.to_str().unwrap()];

    // The store can say neither that the block is missing nor what it holds.
    fs::rename(&block, cluster.dir().join("block")).unwrap();
    symlink(&block, &block).unwrap();
    refusal(cluster.command(&options));
    let why = refusal(cluster.command(&[&options[..], &["--deep"]].concat()));
    assert!(why.contains("is not from a check"), "{why}");

    fs::rename(cluster.dir().join("block"), &block).unwrap();
    let report = cluster.json(&options);
    assert_eq!([&report["files_resumed"], &report["files"]], [40, 41], "{report}");
    assert!(!saved.exists());
}

#[test]
fn a_block_that_only_a_snapshot_has_is_checked_until_that_is_deleted() {
    let cluster = Cluster::builder().mounts(1).start();
    cluster.baton(&["volume", "create", "/moana"]);
    let (shot, clients) =
        (cluster.mount(0).join("moana/shot"), baton_testing::Clients::of(&cluster));
    fs::create_dir(&shot).unwrap();
    cluster.move_to("/moana/shot", "server-1");
    for file in ["plate", "frame"] {
        fs::write(shot.join(file), vec![7; 1 << 20]).unwrap();
    }
    let (client, name) = (clients.client(), baton_protocol::Name::new("final").unwrap());
    let [volume, plate] =
        ["/moana", "/moana/shot/plate"].map(|it| clients.run(client.paths().resolve(it)).id);
    clients.run(client.create_snapshot(volume, name.clone()));
    let folders = fs::read_dir(cluster.dir().join("store/data")).unwrap().map(Result::unwrap);
    let objects = folders.flat_map(|it| fs::read_dir(it.path())).flatten().map(Result::unwrap);
    let prefix = format!("{plate}.");
    let blocks =
        Vec::from_iter(objects.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix)));
    fs::write(shot.join("plate"), "newer").unwrap();
    fs::remove_file(shot.join("frame")).unwrap();
    syncfs(&shot).unwrap();
    let report = cluster.json(&["fsck", "--deep"]);
    assert!(report["sound"] == true && report["versions"].as_u64() >= Some(5), "{report}");

    blocks.iter().for_each(|block| fs::remove_file(block.path()).unwrap());
    assert_eq!(problems(&cluster, &[]), ["missing_block /moana/shot/plate".to_owned()].into());
    clients.run(client.delete_snapshot(volume, name));
    assert_eq!(problems(&cluster, &[]), BTreeSet::new());
}
