//! Credentials, on real servers and mounts.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use baton_testing::{Cluster, command, eventually, refusal};

fn secure_cluster() -> Cluster {
    Cluster::builder().servers(2).tls().start()
}

/// Returns the credential's file.
fn issue(cluster: &Cluster, name: &str, options: &[&str]) -> String {
    let dir = cluster.dir().to_str().unwrap();
    let file = format!("{dir}/{name}.pem");
    cluster.baton(&[&["credential", "issue", dir, name, "--output", &file], options].concat());
    file
}

/// Starts `mount-1` again, with a credential that has this role and is named after it.
fn mount_as(cluster: &Cluster, role: &str) -> PathBuf {
    mount_with(cluster, role, &[])
}

fn mount_with(cluster: &Cluster, role: &str, options: &[&str]) -> PathBuf {
    let credential = issue(cluster, role, &[&["--role", role], options].concat());
    fs::rename(credential, cluster.dir().join("credentials/mounts.pem")).unwrap();
    cluster.terminate("mount-1");
    cluster.up();
    cluster.mount(1)
}

#[test]
fn files_follow_a_move_and_a_takeover_over_tls() {
    let cluster = Cluster::builder().tls().start();
    let frame = vec![7; 3 << 20];
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    let mut file = File::create(cluster.mount(0).join("shot/frame")).unwrap();
    file.write_all(&frame).unwrap();
    cluster.move_to("/shot", "server-1");
    file.sync_all().unwrap();
    cluster.kill("server-1");
    assert!(fs::read(cluster.mount(1).join("shot/frame")).unwrap() == frame);
}

#[test]
fn a_bad_credential_or_junk_gets_a_clear_refusal_and_disturbs_nobody() {
    let (cluster, rival) = (secure_cluster(), Cluster::builder().servers(1).mounts(0).start());
    let (address, dir) = (&cluster.addresses()[0], cluster.dir().to_str().unwrap());
    let mut log = File::create(cluster.mount(0).join("log")).unwrap();
    log.write_all(b"before ").unwrap();

    let revoked = issue(&cluster, "stolen", &["--role=admin"]);
    cluster.baton(&["credential", "revoke", dir, "stolen"]);
    let status =
        |credential: &str| command(&["status", "--cluster", address, "--credential", credential]);
    eventually("it is revoked", || !status(&revoked).output().unwrap().status.success());
    let cases = [
        (revoked, "has been revoked"),
        (issue(&cluster, "old", &["--role=admin", "--valid-for=0s"]), "has expired"),
        (issue(&rival, "spy", &["--role=admin"]), "not issued by this cluster"),
        (format!("{dir}/cluster.json"), "as a credential"),
        (format!("{dir}/nothing.pem"), "as a credential"),
    ];
    let at = cluster.dir().join("log").to_str().unwrap().to_owned();
    for (credential, why) in &cases {
        for refused in
            [status(credential), command(&["mount", address, &at, "--credential", credential])]
        {
            let line = refusal(refused);
            assert!(line.contains(why), "{credential}: {line}");
        }
    }
    assert!(refusal(command(&["mount", address, &at])).contains("wants a credential"));
    let artist = issue(&cluster, "artist", &["--role=read-write"]);
    assert!(refusal(status(&artist)).contains("takes an admin's credential"));
    refusal(cluster.command(&["move", "/", "--to=server-1", "--credential", &artist]));
    let store = format!("{dir}/store");
    let impostor = ["server", &store, "--name=x", "--listen=127.0.0.1:0", "--credential", &artist];
    assert!(refusal(command(&impostor)).contains("--role server"));

    let preamble = [&b"BATS"[..], &baton_protocol::codec::WIRE_VERSION.to_le_bytes(), &[255; 2]];
    for opening in [Vec::new(), preamble.concat()] {
        let mut stranger = TcpStream::connect(address).unwrap();
        stranger.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stranger.write_all(&[opening, vec![0x16; 100_000]].concat()).ok();
        let ended = stranger.read_to_end(&mut Vec::new());
        assert!(ended.is_ok() || ended.is_err_and(|e| e.kind() == ErrorKind::ConnectionReset));
    }

    log.write_all(b"and after").unwrap();
    log.sync_all().unwrap();
    assert_eq!(fs::read(cluster.mount(1).join("log")).unwrap(), b"before and after");
    assert_eq!(cluster.server_of("/"), "server-0");
    let listed = cluster.json(&["credential", "list", dir]);
    let states = listed["credentials"].as_array().unwrap().iter().map(|it| &it["state"]);
    assert_eq!(states.collect::<Vec<_>>(), ["valid", "valid", "revoked", "expired", "valid"]);
}

#[test]
fn a_monitor_sees_how_the_cluster_is_and_can_change_nothing() {
    let cluster = Cluster::builder().servers(2).gateways(1).mounts(1).tls().start();
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    let monitor = issue(&cluster, "web", &["--role=monitor"]);
    let status = cluster.json(&["status", "--credential", &monitor]);
    assert_eq!([&status["servers"][1]["up"], &status["gateways"][0]["up"]], [true, true]);
    assert!(cluster.baton(&["clients", "--credential", &monitor]).contains("mount-0"));
    assert!(cluster.json(&["top", "--credential", &monitor])["trouble"].is_null());
    for order in [
        &["balancer", "off"][..],
        &["drain", "server-1"],
        &["evict", "mount-0"],
        &["move", "/shot", "--to=server-1"],
        &["volume", "create", "/moana"],
        &["rm", "/shot"],
    ] {
        let done =
            cluster.command(&[order, &["--credential", &monitor]].concat()).output().unwrap();
        assert_eq!(done.status.code(), Some(1), "{order:?}: {done:?}");
    }
    assert!(!cluster.status().orders.balancer_off);
    assert_eq!(cluster.server_of("/shot"), "server-0");

    let older = Cluster::builder().servers(1).mounts(0).keepers(0).start();
    let (dir, file) = (older.dir().to_str().unwrap(), format!("{monitor}.2"));
    let issuing =
        older.command(&["credential", "issue", dir, "web", "--role=monitor", "--output", &file]);
    assert!(refusal(issuing).contains("baton upgrade"));
}

#[test]
fn a_server_off_loopback_wants_a_credential_without_being_told_to() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let (address, store) = (&cluster.addresses()[0], cluster.dir().join("store"));
    cluster.kill("server-0");
    let everywhere = address.replace("127.0.0.1", "0.0.0.0");
    let mut server = command(&["server", store.to_str().unwrap(), "--name=server-0"]);
    server.args(["--listen", &everywhere, "--advertise", address]).env_remove("BATON_TLS");
    let mut server = server.stderr(Stdio::null()).spawn().unwrap();
    // From here on it dies with the cluster.
    fs::write(cluster.dir().join("run/server-0.pid"), server.id().to_string()).unwrap();

    let admin = issue(&cluster, "ops", &["--role=admin"]);
    let mut asking = cluster.command(&["where", "/", "--credential", &admin]);
    eventually("it serves an admin", || asking.output().unwrap().status.success());
    assert!(refusal(cluster.command(&["where", "/"])).contains("wants a credential"));
    server.kill().unwrap();
    server.wait().unwrap();
}

#[test]
fn a_server_with_an_issued_credential_is_believed() {
    let cluster = Cluster::builder().servers(2).mounts(1).tls().start();
    let (address, store) = (&cluster.addresses()[1], cluster.dir().join("store"));
    cluster.terminate("server-1");
    let mut server = command(&["server", store.to_str().unwrap(), "--name=server-1", "--tls=on"]);
    server.args(["--listen", address, "--credential", &issue(&cluster, "b", &["--role=server"])]);
    cluster.spawn("server-1", server);
    eventually("it has joined", || cluster.log("server-1").contains(" serving shard=1"));
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    cluster.move_to("/shot", "server-1");
    fs::write(cluster.mount(0).join("shot/cut"), "final").unwrap();
}

#[test]
fn a_read_only_mount_reads_and_cannot_write() {
    let cluster = secure_cluster();
    fs::write(cluster.mount(0).join("cut"), "final").unwrap();
    let review = mount_as(&cluster, "read-only");
    assert_eq!(fs::read(review.join("cut")).unwrap(), b"final");
    let refused = fs::write(review.join("cut"), "mine").unwrap_err();
    assert_eq!(refused.kind(), ErrorKind::ReadOnlyFilesystem);
}

#[test]
fn root_on_a_squashed_mount_is_nobody() {
    let cluster = secure_cluster();
    fs::write(cluster.mount(0).join("tool"), "#!/bin/sh").unwrap();
    fs::create_dir(cluster.mount(0).join("out")).unwrap();
    fs::set_permissions(cluster.mount(0).join("out"), Permissions::from_mode(0o777)).unwrap();
    let farm = mount_as(&cluster, "root-squashed");

    fs::write(farm.join("out/frame"), "pixels").unwrap();
    assert_eq!(fs::metadata(cluster.mount(0).join("out/frame")).unwrap().uid(), 65534);
    let attempts = [
        fs::write(farm.join("tool"), "evil"),
        File::options().append(true).open(farm.join("tool")).and_then(|mut it| it.write_all(b"x")),
        fs::set_permissions(farm.join("tool"), Permissions::from_mode(0o4755)),
        chown(farm.join("out/frame"), Some(0), None),
        fs::rename(farm.join("out/frame"), farm.join("tool")),
        fs::remove_file(farm.join("tool")),
    ];
    for (number, attempt) in attempts.into_iter().enumerate() {
        assert_eq!(attempt.map_err(|e| e.kind()), Err(ErrorKind::PermissionDenied), "{number}");
    }
    assert_eq!(fs::read(cluster.mount(0).join("tool")).unwrap(), b"#!/bin/sh");
}

/// Runs a script in `dir` as a user, whose group has the same number, and who is also in group 50.
fn run_as(user: u32, dir: &Path, script: &str) -> Result<(), String> {
    let ids = [format!("--reuid={user}"), format!("--regid={user}"), "--groups=50".into()];
    let mut shell = Command::new("setpriv");
    let output = shell.args(ids).args(["sh", "-ec", script]).current_dir(dir).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr).into_owned();
    if output.status.success() { Ok(()) } else { Err(complaint) }
}

#[track_caller]
fn assert_refused(user: u32, dir: &Path, scripts: &[&str]) {
    for script in scripts {
        let complaint = run_as(user, dir, script).expect_err(script);
        let is_refusal = ["Permission denied", "not permitted"].map(|it| complaint.contains(it));
        assert!(is_refusal.contains(&true), "{script}: {complaint}");
    }
}

#[test]
fn a_squashed_root_can_neither_read_nor_remove_what_is_other_users() {
    let cluster = secure_cluster();
    let studio = "mkdir -m 700 home; mkdir -m 1777 tmp; mkdir -m 2777 open; mkdir open/bin
        mkdir -m 777 home/public; echo 1 > home/public/note; chmod 666 home/public/note
        echo secret | tee home/scene tmp/scene open/scene; chmod 600 open/scene
        chown -R 1000:1000 home tmp/scene open/scene; install -m 4755 /bin/true tmp/tool
        setfattr -n user.plot -v twist open/scene tmp/scene home/public/note
        setfattr -n trusted.key -v 1 tmp/scene";
    run_as(0, &cluster.mount(0), studio).unwrap();
    cluster.move_to("/tmp", "server-1");
    let farm = mount_as(&cluster, "root-squashed");

    let attacks = [
        "cat open/scene",
        "ls home",
        "cat home/scene",
        "touch home/public/new",
        "ln home/public/note open/note",
        "echo mine >> tmp/scene",
        "truncate -s 0 tmp/scene",
        "chmod 666 open/scene",
        "chown 2000 open/scene",
        "setfacl -m u:2000:r open/scene",
        "touch tmp/scene",
        "touch home/new",
        "rm home/scene",
        "rm -f tmp/scene",
        "mv tmp/scene tmp/gone",
        "echo mine > open/mine; mv -f open/mine tmp/scene",
        "mv open/bin tmp/bin",
        "cp /bin/true open/shell; chmod 2755 open/shell",
        "getfattr -n user.plot open/scene",
        "getfattr -n user.plot home/public/note",
        "setfattr -n security.ima -v 1 open/mine",
        "chmod g-s open",
        "touch -d 2001-01-01 open",
        "ln tmp/tool open/tool",
        "perl -MFcntl -e 'sysopen F, q(tmp/scene), O_RDONLY | O_TRUNC or die $!'",
    ];
    assert_refused(0, &farm, &attacks);
    let intact =
        r#"[ "$(cat home/scene tmp/scene open/scene | uniq)" = secret ]; [ ! -g open/shell ]"#;
    run_as(0, &cluster.mount(0), intact).unwrap();
    run_as(0, &farm, "getfattr -n user.plot tmp/scene; ! getfattr -n trusted.key tmp/scene")
        .unwrap();
    run_as(0, &farm, "cat tmp/scene > tmp/copy; mv -f open/mine tmp/copy; rm tmp/copy").unwrap();
    run_as(1000, &farm, "cat home/public/note; mv home/public/note tmp/note").unwrap();
    run_as(0, &farm, "cat tmp/note").unwrap();
}

#[test]
fn a_squashed_root_that_changes_a_program_does_not_leave_it_setuid() {
    let cluster = secure_cluster();
    let studio = "install -m 6777 -o 1000 -g 1000 /bin/true written; cp -p written cut";
    run_as(0, &cluster.mount(0), studio).unwrap();
    let farm = mount_as(&cluster, "root-squashed");
    run_as(0, &farm, "echo evil >> written; truncate -s 1 cut").unwrap();
    for name in ["written", "cut"] {
        assert_eq!(cluster.mount(0).join(name).metadata().unwrap().mode() & 0o7777, 0o777);
    }
}

#[test]
fn the_users_that_a_credential_lists_work_as_ever_and_others_change_nothing() {
    let cluster = secure_cluster();
    let studio = "mkdir -m 1777 tmp; mkdir -m 2770 show; mkdir -m 700 lent; chown 7:50 show
        setfacl -m u:1000:rwx lent; echo 1 > tmp/tool; chmod 6777 tmp/tool";
    run_as(0, &cluster.mount(0), studio).unwrap();
    cluster.move_to("/tmp", "server-1");
    let farm =
        mount_with(&cluster, "root-squashed", &["--users=1000-1001", "--groups=50,1000-1001"]);

    let work = "mkdir -p show/a/b; echo 1 > show/a/b/f; chmod 444 show/a/b/f; chmod 555 show/a/b
        cp -a show/a lent/a; tar c show/a | tar xp -C tmp; chgrp 50 lent/a; chmod 2755 lent/a
        echo 1 > tmp/out; echo 2 > lent/out; mv lent/out tmp/out; ln tmp/out show/out
        (umask 777; exec 3> tmp/sealed; echo 1 >&3; sync -f tmp; echo 2 >&3)
        echo 2 >> tmp/tool; [ ! -u tmp/tool ]; touch tmp/tool
        git init -q show/repo; cd show/repo; echo 1 > f; git add f
        git -c user.name=a -c user.email=a@example.com commit -qm one; cd ../..
        chmod -R u+w show/a; rm -r show/a show/repo";
    run_as(1000, &farm, &format!("export HOME=/nonexistent; {work}")).unwrap();
    run_as(2000, &farm, "cat tmp/out").unwrap();
    for stranger in [0, 2000] {
        assert_refused(stranger, &farm, &["touch tmp/new", "echo 3 >> tmp/tool", "rm -f show/out"]);
    }
}

/// Each write makes the kernel ignore the size that a reader is waiting for. The mount then sets
/// that size right by a call of its own, which begins by opening its root.
#[test]
fn a_squashed_mount_reads_nothing_that_was_cut_off_although_nobody_cannot_list_its_root() {
    const FAR: u64 = 76_800;
    let cluster = secure_cluster();
    run_as(0, &cluster.mount(0), "touch f; chmod 666 f; chmod 751 .").unwrap();
    let farm = mount_as(&cluster, "root-squashed");
    let reader = File::open(farm.join("f")).unwrap();
    let [cutter, writer] =
        [cluster.mount(0), farm].map(|at| File::options().write(true).open(at.join("f")).unwrap());
    let read_far = || reader.read_at(&mut [0; 3], FAR).unwrap();
    std::thread::scope(|scope| {
        let cutting = scope.spawn(|| {
            for round in 0..300 {
                cutter.write_all_at(b"far", FAR).unwrap();
                assert_eq!(read_far(), 3);
                cutter.set_len(0).unwrap();
                assert_eq!(read_far(), 0, "in round {round}");
            }
        });
        while !cutting.is_finished() {
            writer.write_all_at(b"near", 0).unwrap();
        }
    });
}

#[test]
fn a_descriptor_writes_on_after_its_file_is_taken_from_its_user() {
    let cluster = secure_cluster();
    run_as(0, &cluster.mount(0), "mkdir -m 777 logs; touch logs/old; chmod 666 logs/old").unwrap();
    let farm = mount_as(&cluster, "root-squashed");
    let open = |it| File::options().write(true).create(true).truncate(false).open(farm.join(it));
    let files = ["logs/old", "logs/new"].map(|it| (it, open(it).unwrap()));

    run_as(0, &cluster.mount(0), "chown 0:0 logs/*; chmod 400 logs/*").unwrap();
    cluster.move_to("/logs", "server-1");
    cluster.kill("server-1");
    for (path, mut file) in files {
        file.set_len(9).unwrap();
        file.write_all(b"last line").unwrap();
        file.sync_all().unwrap();
        assert_eq!(fs::read(cluster.mount(0).join(path)).unwrap(), b"last line");
        assert_eq!(open(path).unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
}

#[test]
fn a_mount_whose_credential_is_revoked_fails_and_the_others_carry_on() {
    let cluster = secure_cluster();
    let laptop = mount_as(&cluster, "read-write");
    fs::write(laptop.join("script"), "act one").unwrap();
    File::open(laptop.join("script")).unwrap().sync_all().unwrap();
    assert_eq!(fs::read(cluster.mount(0).join("script")).unwrap(), b"act one");

    cluster.baton(&["credential", "revoke", cluster.dir().to_str().unwrap(), "read-write"]);
    eventually("its reads fail", || fs::read(laptop.join("script")).is_err());
    assert!(fs::write(laptop.join("ransom"), "pay").is_err());
    assert!(cluster.log("mount-1").contains("the credential has been revoked"));

    fs::write(cluster.mount(0).join("script"), "act two").unwrap();
    assert!(!cluster.mount(0).join("ransom").exists());
}
