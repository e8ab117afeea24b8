//! Versions of the wire that are neighbours, and ones that are not.

use std::fs::{self, File};
use std::io::Write;

use baton_protocol::codec::WIRE_VERSION;
use baton_testing::{Cluster, eventually};

use crate::farm::{Farm, GATEWAYS, MOUNTS, Release, SERVERS, last_words, succeed};

/// Each of these mounts writes a frame on each server, and all of them read it.
fn share_frames(farm: &Farm, operator: &Release, mounts: &[usize], shot: &str) {
    let cluster = &farm.cluster;
    fs::create_dir(cluster.mount(mounts[0]).join(shot)).unwrap();
    for server in SERVERS {
        succeed(farm.command(operator, &["move", &format!("/{shot}"), "--to", server]));
        for &writer in mounts {
            let name = format!("{shot}/{server}.{writer}");
            let mut frame = File::create(cluster.mount(writer).join(&name)).unwrap();
            frame.write_all(name.repeat(9000).as_bytes()).and_then(|()| frame.sync_all()).unwrap();
            mounts.iter().for_each(|reader| assert_shows(cluster, *reader, &name));
        }
    }
}

fn assert_shows(cluster: &Cluster, mount: usize, frame: &str) {
    let read = fs::read_to_string(cluster.mount(mount).join(frame)).unwrap();
    assert!(read == frame.repeat(9000), "mount-{mount} has another {frame}");
}

#[test]
fn each_connection_uses_the_newest_wire_that_both_ends_speak() {
    let (this, next) = (&Release::this(), &Release::next());
    let farm = Farm::start(this, &[]);
    let assert_wires = |wires: [u16; 2]| {
        eventually(&format!("the mounts speak {wires:?}"), || {
            MOUNTS.iter().zip(wires).all(|(mount, wire)| farm.client(mount)["wire"] == wire)
        });
    };
    farm.replace("mount-1", next);
    share_frames(&farm, next, &[0, 1], "new-mount");
    assert_wires([WIRE_VERSION; 2]);
    for process in [&SERVERS[..], &GATEWAYS].concat() {
        farm.replace(process, next);
        share_frames(&farm, this, &[0, 1], process);
    }
    assert_wires([WIRE_VERSION, WIRE_VERSION + 1]);
}

#[test]
fn a_mount_that_two_upgrades_have_left_behind_fails_its_calls_until_the_servers_go_back() {
    let (this, next) = (&Release::this(), &Release::next());
    let far = &Release::speaking(WIRE_VERSION + 1, WIRE_VERSION + 2);
    let farm = Farm::start(next, &["--write-lease=10min"]);
    let cluster = &farm.cluster;
    farm.replace("mount-0", this);
    share_frames(&farm, next, &[0, 1], "before");
    [&SERVERS[..], &GATEWAYS].concat().into_iter().for_each(|it| farm.replace(it, far));
    share_frames(&farm, next, &[1, 2], "after");

    let old = cluster.mount(0);
    let errors = [
        fs::read(old.join("after/server-0.1")).err(),
        fs::metadata(old.join("before/server-0.0")).err(),
        fs::create_dir(old.join("after/never")).err(),
    ];
    assert_eq!(errors.map(|it| it?.raw_os_error()), [Some(libc::EPROTONOSUPPORT); 3]);
    let both = format!("protocol {} and this program speaks {WIRE_VERSION}", WIRE_VERSION + 1);
    eventually("the mount says why", || cluster.log("mount-0").contains(&both));
    let why = last_words(farm.command(this, &["status"]));
    assert!(why.contains(&both), "{why}");
    for process in ["server-1", "gateway-1", "mount-2"] {
        farm.stop(process);
        let why = last_words(farm.start_of(process, this));
        assert!(why.contains(&both), "{process} says: {why}");
        farm.restart(process, far);
    }

    [&GATEWAYS[..], &SERVERS].concat().into_iter().for_each(|it| farm.replace(it, next));
    eventually("the mount is served again", || old.join("after/server-0.1").exists());
    assert_shows(cluster, 0, "after/server-2.2");
    assert!(!fs::exists(old.join("after/never")).unwrap(), "a call that had failed was made later");
}
