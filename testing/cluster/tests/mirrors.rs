//! `baton changes`, `mirror` and `restore`, judged through mounts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use baton_testing::tree::describe;
use baton_testing::{Cluster, eventually, refusal};
use serde_json::{Value, json};

const MIB: u64 = 1 << 20;

struct Studio {
    cluster: Cluster,
    vault: String,
}

impl Studio {
    fn on(cluster: Cluster) -> Studio {
        cluster.baton(&["volume", "create", "/moana"]);
        Studio { vault: cluster.dir().join("vault").to_str().unwrap().into(), cluster }
    }

    fn top(&self) -> PathBuf {
        self.cluster.mount(0).join("moana")
    }

    #[track_caller]
    fn run(&self, script: &str) {
        let mut shell = Command::new("bash");
        let output = shell.args(["-ec", script]).current_dir(self.top()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    fn take(&self, name: &str) -> BTreeMap<PathBuf, String> {
        self.cluster.baton(&["snapshot", "create", &format!("moana@{name}")]);
        describe(&self.top().join(".snapshot").join(name))
    }

    #[track_caller]
    fn mirror(&self, options: &[&str]) -> Value {
        self.cluster.json(&[&["mirror", "moana", &self.vault], options].concat())
    }

    fn listed(&self) -> Value {
        self.cluster.json(&["restore", &self.vault, "--list"])
    }

    #[track_caller]
    fn restored(&self, into: &Cluster, snapshot: &str) -> BTreeMap<PathBuf, String> {
        let name = format!("restored{}", fastrand::u32(..));
        into.baton(&["restore", &format!("{}{snapshot}", self.vault), &format!("/{name}")]);
        describe(&into.mount(0).join(name))
    }

    fn objects(&self) -> BTreeSet<PathBuf> {
        let folders =
            fs::read_dir(Path::new(&self.vault).join("data")).into_iter().flatten().flatten();
        let files = folders.filter_map(|it| fs::read_dir(it.path()).ok()).flatten().flatten();
        // The others are the store's own drafts.
        files.map(|it| it.path()).filter(|it| it.to_str().unwrap().ends_with('+')).collect()
    }

    #[track_caller]
    fn assert_that_nothing_is_missing_or_left_over(&self) {
        let verified = self.cluster.json(&["restore", &self.vault, "--verify"]);
        assert_eq!(verified["objects"], self.objects().len());
    }

    /// What `baton changes` says, as lines of its verb and path.
    fn changes(&self, from: &str, to: &str) -> BTreeSet<String> {
        let lines = self.cluster.baton(&["changes", "moana", "--from", from, "--to", to]);
        let changes = BTreeSet::from_iter(lines.lines().map(String::from));
        assert_eq!(changes.len(), lines.lines().count(), "{lines}");
        changes
    }
}

#[test]
fn every_kind_of_file_and_of_change_comes_back_in_another_file_system() {
    let studio = Studio::on(Cluster::builder().mounts(1).tls().gateways(1).start());
    studio.run(
        r"mkdir -p shot/empty frames tmp/task quiet old/inside $(printf 'deep/%.0s' {1..30})
        for size in 0 1 16384 16385 9437187; do head -c $size /dev/urandom >shot/$size; done
        seq 300 | (cd frames; split -l 1); echo a >quiet/a; echo b >old/inside/b; echo c >tmp/task/c
        echo x >$'new\nline'; echo y >$'\xff\xfe'; echo z >'-rf *'; echo n >$(printf 'n%.0s' {1..255})
        truncate -s 1T sparse; head -c 8192 /dev/urandom | dd of=sparse bs=1M seek=5000 conv=notrunc
        ln shot/1 quiet/again; ln -s /nowhere dangling; mkfifo fifo; mknod device c 300 700
        chown -h 7:8 shot/16385 dangling; chmod 6750 shot/16385
        setfacl -m u:5001:rx shot/16385; setfacl -dm u:5001:r shot
        mv tmp/task/c frames/published; rmdir tmp/task; touch -d 1960-01-01 shot/0",
    );
    rustix::fs::setxattr(studio.top(), "user.show", b"\0\xff", rustix::fs::XattrFlags::empty())
        .unwrap();
    studio.cluster.move_to("/moana/shot", "server-1");
    let monday = studio.take("monday");
    let first = studio.mirror(&[]);
    assert_eq!([&first["incremental"], &first["kept"]], [&json!(false), &json!(2)]);

    studio.run(
        r"dd if=/dev/urandom of=shot/9437187 bs=20000 count=1 seek=250 conv=notrunc
        fallocate -p -o 0 -l 4M shot/9437187; truncate -s 100 shot/16385; truncate -s 1G sparse
        echo more >>shot/1; echo more >>frames/published; rm frames/xab; chmod 600 $'\xff\xfe'
        mv old new; echo changed >new/inside/b; rm fifo; mkdir fifo; echo file >fifo/inside
        mkdir tmp/second; echo d >tmp/second/d; mv tmp/second/d frames/d; rmdir tmp/second
        cd $(printf 'deep/%.0s' {1..30}); mkdir deeper; echo e >deeper/e",
    );
    studio.cluster.move_to("/moana/frames", "server-2");
    let tuesday = studio.take("tuesday");
    let deep = "deep/".repeat(30);
    let expected = format!(
        r"M ./,M shot/9437187,M shot/16385,M sparse,M shot/1,M quiet/again,M frames/published,M frames/,- frames/xab,
        M \xff\xfe,- old/,- old/inside/,- old/inside/b,+ new/,+ new/inside/,+ new/inside/b,M fifo/,+ fifo/inside,
        M tmp/,+ frames/d,M {deep},+ {deep}deeper/,+ {deep}deeper/e"
    );
    let expected = BTreeSet::from_iter(expected.split(',').map(|it| it.trim().to_owned()));
    assert_eq!(studio.changes("@monday", "moana@tuesday"), expected);
    let counted = studio.cluster.json(&["changes", "moana", "--from", "monday"]);
    assert_eq!([&counted["added"], &counted["modified"], &counted["removed"]], [7, 12, 4]);
    assert_eq!(studio.changes("@tuesday", "@tuesday"), BTreeSet::new());

    let [store, reader] = ["store", "reader.pem"].map(|it| studio.cluster.dir().join(it));
    let [store, reader] = [&store, &reader].map(|it| it.to_str().unwrap());
    let issue = ["credential", "issue", store, "reader", "--role=read-only", "--volumes=moana"];
    studio.cluster.baton(&[&issue[..], &["--output", reader]].concat());
    let second = studio.mirror(&["--no-snapshot", "--credential", reader]);
    assert!(second["incremental"] == true && second["changed"].as_u64() < Some(30), "{second}");
    assert!(second["bytes_written"].as_u64() < Some(MIB / 4), "{second}");
    let third = studio.mirror(&[]);
    assert_eq!([&third["changed"], &third["bytes_written"]], [0, 0]);
    let left = studio.cluster.json(&["snapshot", "list", "moana"]);
    assert_eq!(left["snapshots"].as_array().unwrap().len(), 3, "{left}");
    studio.assert_that_nothing_is_missing_or_left_over();
    studio.cluster.down();

    let other = Cluster::builder().servers(1).mounts(1).start();
    assert_eq!(studio.restored(&other, "@monday"), monday);
    assert_eq!(studio.restored(&other, ""), tuesday);
    let monday_url = format!("{}@monday", studio.vault);
    other.baton(&["restore", &monday_url, "/part", "--only", "/old/"]);
    other.baton(&["restore", &monday_url, "/part/plate", "--only", "shot/16385"]);
    let mut part = describe(&other.mount(0).join("part"));
    assert_eq!(
        part.remove(Path::new("plate")).unwrap().replace("plate", "shot/16385"),
        monday[Path::new("shot/16385")]
    );
    assert_eq!(fs::read(other.mount(0).join("part/inside/b")).unwrap(), b"b\n");
    assert_eq!(part.len(), 3);
    assert_eq!(fs::metadata(other.mount(0).join("part/plate")).unwrap().mode() & 0o7777, 0o6750);
    other.baton(&["restore", &monday_url, "/sparse", "--only", "sparse"]);
    assert!(fs::metadata(other.mount(0).join("sparse")).unwrap().blocks() < 100);
}

#[test]
fn a_mirror_outlasts_its_own_death_a_rival_a_move_and_a_servers_death() {
    let studio = Studio::on(Cluster::builder().mounts(1).start());
    let (cluster, mirror) = (&studio.cluster, ["mirror", "moana", &studio.vault]);
    studio.run("mkdir a b");
    // Each island is an object, so the copy takes a while.
    let render = |round: u8| {
        for dir in ["a", "b"] {
            let file = File::create(studio.top().join(dir).join("cache")).unwrap();
            (0..300).for_each(|it| file.write_all_at(&[round; 17_000], it * 4 * MIB).unwrap());
            file.sync_all().unwrap();
        }
        describe(&studio.top())
    };
    let begin = |name| {
        let before = studio.objects();
        cluster.spawn(name, cluster.command(&mirror));
        eventually("it has begun", || !studio.objects().is_subset(&before));
    };
    let first = render(1);
    begin("killed");
    let has_got_on = |it: Value| it["unfinished"].is_string() || it["snapshots"][0].is_object();
    eventually("it has swapped its head", || has_got_on(studio.listed()));
    cluster.kill("killed");
    let was_unfinished = studio.listed()["unfinished"].is_string();
    assert_eq!(studio.mirror(&[])["resumed"], was_unfinished);
    studio.assert_that_nothing_is_missing_or_left_over();
    let older = format!("@{}", studio.listed()["snapshots"][0]["name"].as_str().unwrap());

    let second = render(2);
    begin("paused");
    cluster.pause("paused");
    assert_eq!(studio.restored(cluster, &older), first);
    let mut rival = cluster.command(&mirror).spawn().unwrap();
    cluster.move_to("/moana/b", "server-1");
    cluster.kill("server-1");
    assert!(rival.wait().unwrap().success());
    cluster.resume("paused");
    eventually("the first has ended", || cluster.has_ended("paused"));
    let log = cluster.log("paused");
    assert!(log.contains("has taken this mirror over") || log.contains("Copied"), "{log}");
    assert_eq!(studio.restored(cluster, ""), second);
    cluster.baton(&["restore", &studio.vault, "--verify"]);
}

#[test]
fn a_mirror_frees_what_it_drops_and_does_without_a_snapshot_that_has_gone() {
    let studio = Studio::on(Cluster::builder().servers(1).mounts(1).start());
    let cluster = &studio.cluster;
    studio
        .run("mkdir shot; for it in kept dropped gone; do head -c 1M /dev/urandom >shot/$it; done");
    let by_hand = studio.take("final");
    studio.run("head -c 1M /dev/urandom >shot/dropped");
    let own = studio.mirror(&[])["newest"].as_str().unwrap().to_owned();

    // Without any snapshot, the volume stamps nothing.
    for name in [&own, "final"] {
        cluster.baton(&["snapshot", "delete", &format!("moana@{name}")]);
    }
    studio.run("rm shot/dropped shot/gone; echo new >shot/new");
    let again = studio.mirror(&[]);
    assert!(
        again["incremental"] == false && again["bytes_written"].as_u64() < Some(MIB),
        "{again}"
    );
    assert_eq!(studio.restored(cluster, ""), describe(&studio.top()));
    assert_eq!(studio.restored(cluster, "@final"), by_hand);

    let dropped = studio.mirror(&["--keep", "daily=1"]);
    assert_eq!([&dropped["kept"], &dropped["expired"][0]], [&json!(1), &json!("final")]);
    studio.assert_that_nothing_is_missing_or_left_over();
    let by_size = BTreeMap::from_iter(
        studio.objects().into_iter().map(|it| (it.metadata().unwrap().len(), it)),
    );
    assert!(by_size.keys().sum::<u64>() < MIB + MIB / 2, "{by_size:?}");
    assert_eq!(studio.restored(cluster, ""), describe(&studio.top()));

    let (_, largest) = by_size.last_key_value().unwrap();
    File::options().write(true).open(largest).unwrap().write_all_at(b"rotten", 5000).unwrap();
    for arguments in [["restore", &studio.vault, "--verify"], ["restore", &studio.vault, "/rotten"]]
    {
        let output = cluster.command(&arguments).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && said.contains("is damaged"), "{said}");
    }
    assert!(cluster.mount(0).join("rotten/shot/new").exists());
    assert!(!cluster.mount(0).join("rotten/shot/kept").exists());
}

#[test]
fn h1605_a_lost_block_costs_only_its_own_file_and_only_until_it_is_mended() {
    let studio = Studio::on(Cluster::builder().servers(1).mounts(1).start());
    let cluster = &studio.cluster;
    studio.run("echo good >lost; echo good >removed");
    let good = studio.take("good");
    studio.mirror(&[]);
    cluster.baton(&["snapshot", "delete", "moana@good"]);
    studio.run("for it in lost removed; do head -c 300K /dev/urandom >$it; sync $it; done; echo new >sound");
    let folders = fs::read_dir(cluster.dir().join("store/data")).unwrap().flatten();
    let objects = folders.filter_map(|it| fs::read_dir(it.path()).ok()).flatten().flatten();
    let blocks = objects.filter(|it| it.metadata().is_ok_and(|it| it.len() > 300 << 10));
    let blocks = Vec::from_iter(blocks.map(|it| (it.path(), fs::read(it.path()).unwrap())));
    fs::remove_file(&blocks[0].0).unwrap();
    fs::write(&blocks[1].0, vec![0; blocks[1].1.len()]).unwrap();

    let fails = |arguments: &[&str], why: &str| {
        let output = cluster.command(arguments).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(why),
            "{output:?}"
        );
    };
    fails(&["mirror", "moana", &studio.vault], "all but 2 files");
    studio.run("rm removed");
    fails(&["mirror", "moana", &studio.vault, "--keep", "daily=1"], "all but 1 file");
    fails(&["restore", &studio.vault, "/part"], "had lost some of its bytes");
    assert_eq!(fs::read(cluster.mount(0).join("part/sound")).unwrap(), b"new\n");
    assert!(!cluster.mount(0).join("part/lost").exists());
    assert_eq!(studio.restored(cluster, "@good"), good);

    for (path, block) in blocks {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, block).unwrap();
    }
    let mended = studio.mirror(&[]);
    assert_eq!([&mended["incremental"], &mended["kept"]], [&json!(true), &json!(1)]);
    assert_eq!(studio.restored(cluster, ""), describe(&studio.top()));
    studio.assert_that_nothing_is_missing_or_left_over();
}

#[test]
fn a_place_that_is_not_its_own_is_refused_and_left_as_it_is() {
    let studio = Studio::on(Cluster::builder().servers(1).mounts(1).start());
    let (cluster, vault) = (&studio.cluster, &*studio.vault);
    let other = Studio::on(Cluster::builder().servers(1).mounts(0).start());
    cluster.baton(&["volume", "create", "/frozen"]);
    studio.mirror(&[]);
    let text = |path: PathBuf| path.to_str().unwrap().to_owned();
    let [store, logs, nowhere] = ["store", "log", "nowhere"].map(|it| text(cluster.dir().join(it)));
    let (inside, head) = (text(studio.top().join("vault")), Path::new(vault).join("mirror+"));
    let before = fs::read(&head).unwrap();
    for (command, why) in [
        (cluster.command(&["mirror", "frozen", vault]), "another volume"),
        (
            other.cluster.command(&["mirror", "moana", vault, "--every", "1h"]),
            "another file system",
        ),
        (cluster.command(&["mirror", "moana", &store]), "objects that are no mirror's"),
        (cluster.command(&["mirror", "moana", &logs]), "files that are no mirror's"),
        (cluster.command(&["mirror", "moana", &inside]), "should outlive"),
        (cluster.command(&["mirror", "none", &nowhere]), "no volume"),
        (cluster.command(&["restore", &nowhere, "/copy"]), "is no mirror"),
        (cluster.command(&["restore", &store, "/copy"]), "is no mirror"),
        (cluster.command(&["restore", &format!("{vault}@never"), "/copy"]), "no snapshot never"),
        (cluster.command(&["restore", vault, "/copy", "--only", "none"]), "there is no none"),
        (cluster.command(&["changes", "moana", "--from", "@never"]), "no moana@never"),
    ] {
        let said = refusal(command);
        assert!(said.contains(why), "{said}");
    }
    assert_eq!(fs::read(&head).unwrap(), before);
    let made = [nowhere.into(), inside.into(), cluster.mount(0).join("copy")];
    assert!(made.iter().all(|it| !it.exists()));
    assert!(!Path::new(&logs).join("_staging").exists());
}
