//! The conventions of the ecosystem: help, completions, a package, units, and versions that are
//! checked.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Command;

use baton_protocol::Level;
use baton_protocol::codec::WIRE_VERSION;
use baton_store::{Condition, StoreOp};
use baton_testing::{Cluster, binary, command, refusal};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[track_caller]
fn stdout(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn commands() -> Vec<String> {
    let help = stdout(&mut command(&["--help"]));
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names = listed.map_while(|line| line.split_whitespace().next());
    names.filter(|name| *name != "help").map(String::from).collect()
}

#[test]
fn every_command_has_an_example_and_every_report_has_json() {
    // They run until they are stopped, or do one thing and say that it is done.
    let report_nothing = "up down format server gateway keeper keepers mount run web completions manual unpin drain balancer credential";
    assert!(commands().len() >= 20);
    for name in commands() {
        let help = stdout(&mut command(&[&name, "--help"]));
        let examples = help.split_once("\nExample").map_or("", |(_, examples)| examples);
        assert!(examples.contains(&format!("baton {name}")), "{name} has no example");
        let reports = report_nothing.split(' ').all(|silent| silent != name);
        assert!(!reports || help.contains("--json"), "{name} has no --json");

        let mistyped = command(&[&name, "--no-such-option"]).output().unwrap();
        let complaint = String::from_utf8_lossy(&mistyped.stderr);
        assert!(
            !mistyped.status.success() && complaint.contains("--no-such-option"),
            "{complaint}"
        );
    }
}

#[test]
fn bash_completes_commands_and_their_options() {
    let complete = |words: &str, last: &str| {
        let script = format!(
            "source <($0 completions bash); COMP_WORDS=({words} {last}); \
             COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1)); _baton baton {last}; echo ${{COMPREPLY[*]}}"
        );
        stdout(Command::new("bash").args(["-c", &script]).arg(binary()))
    };
    assert_eq!(complete("baton", "fs"), "fsck\n");
    assert_eq!(complete("baton fsck", "--de"), "--deep\n");
}

#[test]
fn the_package_holds_a_binary_that_runs_and_units_that_it_understands() {
    let scratch = tempfile::tempdir().unwrap();
    let build = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/build-deb");
    let package = stdout(Command::new(build).arg(binary()).arg(scratch.path()));
    let root = scratch.path().join("root");
    stdout(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root));
    let depends = stdout(Command::new("dpkg-deb").args(["--field", package.trim(), "Depends"]));
    assert!(depends.contains("libc6") && depends.contains("passwd"), "{depends}");
    assert_eq!(root.join("sbin/mount.baton").read_link().unwrap(), Path::new("/usr/bin/baton"));
    assert!(root.join("sbin/umount.fuseblk.baton").is_file());
    assert!(root.join("usr/share/bash-completion/completions/baton").is_file());
    assert!(root.join("usr/share/batonfs/alerts.yml").is_file());
    for page in ["man1/baton.1", "man1/baton-volume-create.1", "man8/mount.baton.8"] {
        let page = root.join(format!("usr/share/man/{page}.gz"));
        assert!(stdout(Command::new("zcat").arg(page)).contains(".SH SYNOPSIS"));
    }

    let units: Vec<_> = fs::read_dir(root.join("lib/systemd/system")).unwrap().collect();
    assert_eq!(units.len(), 6);
    let password = scratch.path().join("metrics-password");
    fs::write(&password, "secret\n").unwrap();
    for unit in units {
        let unit = fs::read_to_string(unit.unwrap().path()).unwrap().replace("%l", "host");
        let unit = unit.replace("%i", "moana");
        let setting = |name| unit.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        let settings =
            root.join("usr/share/batonfs/settings").join(setting("EnvironmentFile=/etc/baton/"));
        let settings = fs::read_to_string(settings).unwrap();
        let mut start = Command::new("sh");
        start.args(["-c", &format!("{}{}", root.display(), setting("ExecStart="))]);
        // The port that it names may be in use on this machine.
        let settings =
            settings.replace(":7421", ":0").replace(":7431", ":0").replace(":7441", ":0");
        start
            .envs(settings.lines().filter_map(|line| line.split_once('=')))
            .env("BATON_LOG", "warn");
        // It gets past its options, and as far as a cluster or a credential that is not there.
        start
            .env("STORE", scratch.path())
            .env("SERVERS", "127.0.0.1:1")
            .env("BATON_METRICS_PASSWORD_FILE", &password)
            .env_remove("BATON_CREDENTIAL");
        let why = refusal(start);
        let expected = match unit.contains("baton keeper") {
            true => ["keeper.pem as a credential"].as_slice(),
            false => &["not formatted", "no server answers"],
        };
        assert!(expected.iter().any(|it| why.contains(it)), "{why}");
    }
}

/// It reads the manifests and the build scripts, and neither of these files.
#[test]
fn cargo_install_from_git_builds_what_make_builds() {
    let read = |name| fs::read_to_string(format!("{}/../../{name}", env!("CARGO_MANIFEST_DIR")));
    let settings = read(".cargo/config.toml").unwrap_or_default();
    assert!(
        !["[env", "[profile", "rustflags"].iter().any(|it| settings.contains(it)),
        "{settings}"
    );
    let makefile = read("Makefile").unwrap();
    assert!(makefile.contains("\nbuild:\n\tcargo build --locked --release --bin baton\n"));
    assert!(!makefile.contains("\nexport "));
}

#[test]
fn a_mount_tells_systemd_when_it_works() {
    let scratch = tempfile::tempdir().unwrap();
    let socket = scratch.path().join("notify");
    let systemd = UnixDatagram::bind(&socket).unwrap();
    let _cluster =
        Cluster::builder().mounts(1).env("NOTIFY_SOCKET", socket.to_str().unwrap()).start();
    systemd.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    let mut message = [0; 64];
    let length = systemd.recv(&mut message).unwrap();
    assert_eq!(&message[..length], b"READY=1\n");
}

#[test]
fn another_release_is_refused_on_the_wire_and_in_the_store() {
    let preamble = |version: u16| [&b"BATN"[..], &version.to_le_bytes(), &[0xff; 2]].concat();
    let newer = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = newer.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut caller in newer.incoming().flatten() {
            let _ = caller.read_exact(&mut [0; 8]);
            let _ = caller.write_all(&preamble(WIRE_VERSION + 1));
        }
    });
    let mountpoint = tempfile::tempdir().unwrap();
    let mountpoint = mountpoint.path().to_str().unwrap();
    for arguments in [["status", "--cluster", &address], ["mount", &address, mountpoint]] {
        let why = refusal(command(&arguments));
        let both = format!("protocol {} and this program speaks {WIRE_VERSION}", WIRE_VERSION + 1);
        assert!(why.contains(&both) && why.contains("same release"), "{why}");
    }

    // A server tells a newer caller its own version, so that the caller can say the same.
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let (mut call, mut answer) = (TcpStream::connect(&cluster.addresses()[0]).unwrap(), Vec::new());
    call.write_all(&preamble(WIRE_VERSION + 1)).unwrap();
    call.read_to_end(&mut answer).unwrap();
    assert_eq!(answer, preamble(WIRE_VERSION));
    cluster.down();

    let store = cluster.dir().join("store");
    let store = store.to_str().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let key = "superblock".to_owned();
        let mut body = [&b"from the future"[..], &(Level::NEWEST.0 + 1).to_le_bytes()].concat();
        body.extend(xxh3_64_with_seed(&body, xxh3_64(key.as_bytes())).to_le_bytes());
        let put = StoreOp::Put { key, body: body.into(), when: Condition::Always };
        baton_store::open(store).await.unwrap().execute(put).await.unwrap();
    });
    let why = refusal(command(&["server", store, "--name=a", "--listen=127.0.0.1:0"]));
    assert!(why.contains(&format!("store format {}", Level::NEWEST.0 + 1)), "{why}");
}
