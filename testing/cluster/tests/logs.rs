//! A log or an output that takes nothing costs lines, and no more.

use std::fs::{self, File};
use std::io::{PipeReader, Write};
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};

use baton_testing::{Cluster, binary, command, eventually};

fn full() -> OwnedFd {
    File::options().write(true).open("/dev/full").unwrap().into()
}

fn closed() -> OwnedFd {
    std::io::pipe().unwrap().1.into()
}

/// A pipe with no room left, for as long as its reader is kept.
fn unread() -> (OwnedFd, PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b".").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (writer.into(), reader)
}

/// A server logs that it starts, that it has lost touch, and that it takes a shard.
#[allow(clippy::zombie_processes, reason = "the cluster's reaper kills it")]
fn a_server_takes_over(mut baton: Command, log: impl FnOnce(&Cluster) -> OwnedFd) {
    let cluster = Cluster::builder().servers(2).mounts(0).start();
    cluster.kill("server-1");
    baton.arg("server").arg(cluster.dir().join("store"));
    baton.args(["--name", "server-1", "--listen", &cluster.addresses()[1]]);
    let mut server = baton.stdout(Stdio::null()).stderr(log(&cluster)).spawn().unwrap();
    fs::write(cluster.dir().join("run/server-1.pid"), server.id().to_string()).unwrap();
    let mut serves = |shards: usize| {
        assert_eq!(server.try_wait().unwrap(), None, "it has died of its log");
        let status = cluster.command(&["status", "--json"]).output().unwrap().stdout;
        serde_json::from_slice::<baton_net::admin::Status>(&status)
            .is_ok_and(|it| it.servers[1].shards.iter().filter(|it| it.serving).count() == shards)
    };
    eventually("it serves its shard", || serves(1));
    cluster.kill("server-0");
    eventually("it serves both shards", || serves(2));
}

#[test]
fn a_server_outlives_a_log_that_is_full() {
    a_server_takes_over(command(&[]), |_| full());
}

#[test]
fn a_server_outlives_a_log_that_is_closed() {
    a_server_takes_over(command(&[]), |_| closed());
}

#[test]
fn a_server_does_not_wait_for_a_log_that_nobody_reads() {
    let (log, _reader) = unread();
    a_server_takes_over(command(&[]), |_| log);
}

#[test]
fn a_server_outlives_a_log_that_has_reached_the_limit_on_a_files_size() {
    const LIMIT: u64 = 1 << 30;
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--fsize={LIMIT}")).arg(binary());
    a_server_takes_over(limited, |cluster| {
        let log = File::options().create(true).append(true).open(cluster.dir().join("long"));
        log.inspect(|log| log.set_len(LIMIT).unwrap()).unwrap().into()
    });
}

#[test]
fn a_command_whose_output_is_lost_still_tells_whether_it_worked() {
    for lost in [full, closed] {
        let store = tempfile::tempdir().unwrap();
        let mut format = command(&["format", store.path().join("store").to_str().unwrap()]);
        format.stdout(lost()).stderr(lost());
        assert_eq!([(); 2].map(|()| format.status().unwrap().code()), [Some(0), Some(1)]);
    }
}

#[test]
fn a_report_that_a_full_disk_has_lost_is_a_failure_but_not_one_that_nobody_reads() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let status = |lost: OwnedFd| cluster.command(&["status", "--json"]).stdout(lost).status();
    assert_eq!([full(), closed()].map(|lost| status(lost).unwrap().code()), [Some(1), Some(0)]);
}
