//! Starting and stopping a cluster, and what a mistake is told.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use baton_testing::{Cluster, command, refusal};

#[track_caller]
fn assert_says(line: String, words: &[&str]) {
    assert!(words.iter().all(|word| line.contains(word)), "{line:?} lacks one of {words:?}");
}

#[test]
fn a_wrong_store_or_a_busy_port_gets_one_line_that_says_what_to_do() {
    let scratch = tempfile::tempdir().unwrap();
    let store = scratch.path().join("store").to_str().unwrap().to_owned();
    let busy = TcpListener::bind("127.0.0.1:0").unwrap();
    let busy = busy.local_addr().unwrap().to_string();
    let server = |url: &str| command(&["server", url, "--name", "a", "--listen", &busy]);

    assert_says(refusal(server("ftp://store")), &["not a store URL", "rados://POOL"]);
    assert_says(refusal(server(&store)), &["not formatted", "baton format"]);
    assert!(command(&["format", &store]).output().unwrap().status.success());
    assert_says(refusal(command(&["format", &store])), &["formatted already"]);
    assert_says(refusal(server(&store)), &["cannot listen", "--listen"]);
    assert_says(refusal(command(&["status"])), &["--cluster", "BATON_CLUSTER"]);
    assert_says(refusal(command(&["status", "--cluster", &store])), &["no cluster", "baton up"]);
    assert_says(refusal(command(&["status", "--cluster", "127.0.0.1:1"])), &["no server answers"]);
}

#[test]
fn an_unknown_server_or_path_is_named_and_junk_on_the_port_disturbs_nobody() {
    let cluster = Cluster::builder().servers(2).mounts(0).start();
    let refused = |arguments: &[&str]| refusal(cluster.command(arguments));
    assert_says(refused(&["move", "/", "--to", "server-9"]), &["server-9", "server-0, server-1"]);
    assert_says(refused(&["move", "/shot", "--to", "server-1"]), &["/shot", "no such file"]);
    assert_says(refused(&["where", "/shot"]), &["/shot", "no such file"]);
    assert_says(refused(&["unpin", "/"]), &["not pinned"]);
    let (dir, store) = (cluster.dir().to_str().unwrap(), cluster.dir().join("store"));
    assert_says(refused(&["up", dir, "--read-lease", "5s"]), &["formatted with leases of 2s"]);
    let namesake = ["server", store.to_str().unwrap(), "--name=server-1", "--listen=127.0.0.1:0"];
    assert_says(refused(&namesake), &["server-1 is running at", "--name"]);

    let mut stranger = TcpStream::connect(&cluster.addresses()[0]).unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert!(!matches!(stranger.read(&mut [0; 64]), Ok(1..)));
    cluster.move_to("/", "server-1");
    assert_eq!(cluster.server_of("/"), "server-1");

    cluster.kill("server-0");
    assert_says(refused(&["move", "/", "--to", "server-0"]), &["server-0 is down"]);
}

#[test]
fn without_the_fuse_device_up_says_how_to_get_it() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let script = r#"mount -t tmpfs none /dev && mknod /dev/null c 1 3 && exec "$@""#;
    let mut hidden = std::process::Command::new("unshare");
    hidden.args(["--mount", "sh", "-c", script, "sh"]).arg(baton_testing::binary());
    hidden.args(["up", "--mounts=1"]).arg(cluster.dir());
    assert_says(refusal(hidden), &["/dev/fuse is missing", "modprobe fuse"]);
}

#[test]
fn up_starts_only_what_is_missing_and_down_keeps_what_was_there() {
    let cluster = Cluster::builder().servers(24).mounts(0).start();
    assert_eq!(cluster.status().servers.iter().filter(|server| server.up).count(), 24);
    assert_eq!(cluster.server_of("/"), "server-0");
    cluster.move_to("/", "server-23");

    let (addresses, untouched) = (cluster.addresses(), cluster.pid("server-0"));
    cluster.kill("server-23");
    assert!(!cluster.status().servers[23].up);
    cluster.up();
    assert_eq!((cluster.addresses(), cluster.pid("server-0")), (addresses, untouched));
    assert_eq!(cluster.server_of("/"), "server-23");

    cluster.down();
    assert_says(refusal(cluster.command(&["status"])), &["no server answers"]);
    cluster.up();
    assert_eq!(cluster.server_of("/"), "server-23");
}

#[test]
fn a_move_waits_for_a_server_that_is_only_slow() {
    let cluster = Cluster::builder().mounts(0).start();
    cluster.pause("server-2");
    let mut moving = cluster.command(&["move", "/", "--to", "server-2"]).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(5));
    cluster.resume("server-2");
    assert!(moving.wait().unwrap().success());
}
