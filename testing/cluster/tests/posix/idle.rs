//! A mount that nobody uses stops its chores, and misses nothing by that.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use baton_net::Dialer;
use baton_net::greeting::Purpose;
use baton_testing::{Cluster, eventually};
use tokio::time::timeout;

/// How often the threads of a process and of its children have gone to sleep.
fn sleeps(process: &str) -> u64 {
    let of_thread = |thread: fs::DirEntry| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        let status = read("status")?;
        let own = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"))?;
        Some(
            own.trim().parse::<u64>().ok()?
                + read("children")?.split_whitespace().map(sleeps).sum::<u64>(),
        )
    };
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    threads.flatten().filter_map(of_thread).sum()
}

#[test]
fn an_idle_mount_seldom_wakes_and_still_follows_whoever_enters_a_directory_later() {
    let cluster = Cluster::builder().servers(1).start();
    let ([here, there], mount) =
        ([0, 1].map(|it| cluster.mount(it)), cluster.pid("mount-0").to_string());
    fs::create_dir_all(here.join("seq/shot")).unwrap();
    fs::write(here.join("seq/shot/frame"), "pixels").unwrap();
    let come_to_rest = || {
        eventually("the mount is at rest", || {
            let before = sleeps(&mount);
            std::thread::sleep(Duration::from_secs(2));
            sleeps(&mount).abs_diff(before) < 140
        });
    };
    come_to_rest();

    let mut shell = Command::new("cat")
        .current_dir(here.join("seq/shot"))
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    // By then its directory counts as in use only because the mount has found the shell.
    std::thread::sleep(Duration::from_secs(10));
    fs::rename(there.join("seq/shot"), there.join("final")).unwrap();
    let cwd = || fs::read_link(format!("/proc/{}/cwd", shell.id())).unwrap();
    eventually("the shell has the new path", || cwd() == here.join("final"));
    drop(shell.stdin.take());
    shell.wait().unwrap();
}

#[tokio::test]
async fn a_server_ends_a_watch_when_the_roster_changes() {
    let cluster = Cluster::builder().servers(1).mounts(0).tls().start();
    let credential = cluster.dir().join("credentials/mounts.pem");
    let credential = baton_net::security::Credential::read(&credential).ok();
    let dialer = Dialer::connect_with(&cluster.addresses(), credential).await.unwrap();
    let known = dialer.cluster();
    let mut watch = dialer.call(&known.servers[0], Purpose::Watch(known.revision)).await.unwrap();
    let mut end = std::pin::pin!(watch.recv::<()>());
    assert!(timeout(Duration::from_secs(1), &mut end).await.is_err(), "nothing has changed yet");
    cluster.baton(&["balancer", "off"]);
    assert!(timeout(Dialer::WATCH, end).await.is_ok());
}
