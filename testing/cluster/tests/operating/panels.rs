//! The web page's panels of capacity, bandwidth, gateways, volumes and clients.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use baton_test_stores::Disk;
use baton_testing::{eventually, syncfs};
use serde_json::Value;

use crate::{Running, eventually_shows, fetch, on, shell};

#[test]
fn the_web_page_shows_space_traffic_and_who_causes_it() {
    let disk = Disk::new(256);
    let cluster = on(&disk).servers(2).gateways(2).start();
    cluster.baton(&["volume", "create", "/moana", "--quota=2PiB", "--keep=daily=3"]);
    let moana = cluster.mount(0).join("moana");
    ["shot010", "omitted"].iter().for_each(|it| fs::create_dir(moana.join(it)).unwrap());
    cluster.move_to("/moana/omitted", "server-1");
    fs::remove_dir(moana.join("omitted")).unwrap();
    syncfs(&moana).unwrap();
    cluster.kill("gateway-1");
    let load = "cd $0; while sleep 0.2; do head -c 65536 /dev/urandom >0/moana/shot010/frame && \
                cat 1/moana/shot010/frame >/dev/null || exit; done";
    let _load =
        Running(shell(load, &cluster.dir().join("mnt")).stderr(Stdio::null()).spawn().unwrap());

    let (_web, url) = Running::until_it_speaks(cluster.command(&["web", "--listen=127.0.0.1:0"]));
    eventually("the gateway's traffic is counted", || {
        let snapshot: Value =
            serde_json::from_str(&fetch(&format!("{url}snapshot.json")).1).unwrap();
        let Some(now) = snapshot["history"].as_array().unwrap().last() else { return false };
        let mut gateways = snapshot["gateways"].as_array().unwrap().iter();
        let gateway = gateways.find(|it| it["name"] == "gateway-0").unwrap();
        ["read_bytes_per_s", "written_bytes_per_s"].iter().all(|rate| {
            Some(0.0) < gateway[rate].as_f64() && gateway[rate].as_f64() <= now[rate].as_f64()
        })
    });
    let expected = [
        ("verdict", "gateway-1: down"),
        ("bandwidth", "<polyline"),
        ("capacity", "% of "),
        ("gateways", "gateway-0</td><td class=\"\"><span class=\"good\">up"),
        ("volumes", "0% of 2.0 PiB"),
        ("volumes", "daily=3"),
        ("hot", ">/moana/shot010</bdi>"),
        ("moves", ">/moana/… (removed)</bdi>"),
        ("busiest", "mount-0"),
        ("busiest", "mount-1"),
    ];
    eventually_shows(&cluster, &url, &expected);
    eventually("so does the status", || cluster.baton(&["status"]).contains("/moana/… (removed)"));
}

#[test]
fn a_warning_names_its_file_by_path_and_hides_no_dead_server() {
    let disk = Disk::new(256);
    let cluster = on(&disk).leases(Duration::from_secs(2), Duration::from_secs(8)).start();
    let writer =
        "exec 3>$0; sync $0; while printf pixels >&3; do echo; sleep 0.1; exec >/dev/null; done";
    let _writer = Running::until_it_speaks(shell(writer, &cluster.mount(0).join("frame")));
    cluster.kill("mount-0");
    cluster.kill("server-2");
    let (_web, url) = Running::until_it_speaks(cluster.command(&["web", "--listen=127.0.0.1:0"]));
    let named = "as to the file /frame";
    eventually_shows(
        &cluster,
        &url,
        &[("verdict", "server-2: down · lost writes"), ("problems", named)],
    );
    eventually("so does the status", || cluster.baton(&["status"]).contains(named));
}

#[test]
fn the_web_page_shows_keepers_and_which_is_down() {
    let disk = Disk::new(256);
    let cluster = on(&disk).servers(1).mounts(0).keepers(3).start();
    cluster.kill("keeper-1");
    let (_web, url) = Running::until_it_speaks(cluster.command(&["web", "--listen=127.0.0.1:0"]));
    let expected = [("verdict", "keeper down"), ("keepers", "keeper-2"), ("keepers", "DOWN")];
    eventually_shows(&cluster, &url, &expected);
}
