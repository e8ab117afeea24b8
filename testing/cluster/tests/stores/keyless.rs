//! Mounts that hold no keys to the store, and the deployments that docs/deploying.md describes.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use baton_net::problems::Kind;
use baton_test_stores::LocalCeph;
use baton_testing::{Clients, Cluster, binary, command, eventually};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::{MIB, assert_holds, noise, publish};

const DEPLOYING: &str = include_str!("../../../../docs/deploying.md");
const SECURITY: &str = include_str!("../../../../docs/security.md");
const SERVER_SETTINGS: &str = include_str!("../../../../packaging/server.env");

#[test]
fn mounts_go_round_dead_and_frozen_gateways_and_in_the_end_by_the_servers() {
    let cluster = Cluster::builder().servers(2).gateways(3).tls().start();
    let mut number = 0;
    let mut exchange = || {
        number += 1;
        let (name, plate) = (number.to_string(), noise(number, 30 * MIB));
        publish(&cluster.mount(0).join(&name), &plate).unwrap();
        assert_holds(&cluster.mount(1).join(&name), &plate);
    };
    let written = |name: &str| {
        let status = cluster.status();
        let gateways = status.gateways.iter().map(|it| (&it.name, it.blocks.writes));
        let all = gateways.chain(status.servers.iter().map(|it| (&it.name, it.blocks.writes)));
        all.filter(|(it, _)| it.starts_with(name)).map(|(_, writes)| writes).sum::<u64>()
    };
    exchange();
    assert!(written("gateway") >= 8);
    assert!(rustix::fs::statvfs(cluster.mount(0)).unwrap().f_bavail > 0);
    cluster.kill("gateway-0");
    exchange();
    cluster.pause("gateway-1");
    exchange();
    cluster.pause("gateway-2");
    exchange();
    cluster.resume("gateway-1");
    cluster.resume("gateway-2");
    assert!(written("server") >= 8);

    cluster.up();
    eventually("the restarted gateway is used again", || {
        exchange();
        written("gateway-0") > 0
    });
    cluster.baton(&["fsck", "--deep"]);
}

/// Passes connections on to `behind`, at 2 MB/s each way. Returns its own address.
fn thin_link_to(behind: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let trickle = |mut from: TcpStream, mut to: TcpStream| {
        let mut piece = [0; 8000];
        while let Ok(len @ 1..) = from.read(&mut piece)
            && to.write_all(&piece[..len]).is_ok()
        {
            thread::sleep(Duration::from_micros(len as u64 / 2));
        }
        drop(to.shutdown(Shutdown::Both));
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&behind) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                to.set_nodelay(true).unwrap();
                thread::spawn(move || trickle(from, to));
            }
        }
    });
    address
}

#[test]
fn a_gateway_that_answers_at_once_but_has_too_little_bandwidth_is_passed_over() {
    let cluster = Cluster::builder().servers(1).gateways(1).mounts(0).start();
    let (store, address) = (cluster.dir().join("store"), free_address());
    let mut thin = command(&["gateway", store.to_str().unwrap(), "--name=thin"]);
    thin.args(["--listen", &address, "--advertise", &thin_link_to(address.clone())]);
    cluster.spawn("thin", thin);
    let carried = || {
        let gateway = cluster.status().gateways.into_iter().find(|it| it.name == "thin" && it.up);
        gateway.map(|it| it.blocks)
    };
    eventually("it has joined", || carried().is_some());

    // Half of the 48 blocks belong to each gateway.
    let (writer, plate) = (Clients::of(&cluster), Bytes::from(noise(1, 192 * MIB)));
    writer.run(writer.client().paths().write("/plate", plate.clone()));
    let reader = Clients::of(&cluster);
    assert!(reader.run(reader.client().paths().read("/plate")) == plate);
    let hedges = [&writer, &reader].map(|it| it.host.routing_stats().hedges);
    let writes = carried().unwrap().writes;
    assert!(writes < 12 && !hedges.contains(&0), "{writes} writes, and {hedges:?} hedges");
}

#[test]
fn a_texture_that_many_clients_read_is_fetched_from_the_store_once() {
    let cluster = Cluster::builder().servers(1).gateways(3).mounts(0).start();
    let (clients, texture) = (Clients::of(&cluster), Bytes::from(noise(1, 12 * MIB)));
    clients.run(clients.client().paths().write("/texture", texture.clone()));
    let readers: Vec<_> = (0..10).map(|_| clients.client().paths()).collect();
    let reads = clients.run(try_join_all(readers.iter().map(|paths| paths.read("/texture"))));
    assert!(reads.iter().all(|read| *read == texture));

    // A machine that is very busy makes a client hedge, and another gateway then fetches too.
    let hedged = clients.host.routing_stats().hedges * 5 * MIB as u64;
    let gateways = cluster.status().gateways;
    let fetched: u64 = gateways.iter().map(|gateway| gateway.blocks.fetched_bytes).sum();
    assert!((12 * MIB as u64..13 * MIB as u64 + hedged).contains(&fetched), "{fetched}");
}

#[test]
fn a_block_that_is_too_hot_for_its_gateway_is_read_right_from_the_others() {
    let cluster = Cluster::builder().servers(1).gateways(3).mounts(0).start();
    let (clients, texture) = (Clients::of(&cluster), Bytes::from(noise(1, 4 * MIB)));
    clients.run(clients.client().paths().write("/texture", texture.clone()));
    eventually("every gateway has served it", || {
        let readers: Vec<_> = (0..40).map(|_| clients.client().paths()).collect();
        let reads = clients.run(try_join_all(readers.iter().map(|paths| paths.read("/texture"))));
        assert!(reads.iter().all(|read| *read == texture));
        cluster.status().gateways.iter().all(|gateway| gateway.blocks.reads > 0)
    });
}

type Variables = Vec<(&'static str, String)>;

/// The store, and the keys to it that each kind of machine has.
struct Site {
    url: String,
    server: Variables,
    gateway: Variables,
    /// For a mount with direct access.
    farm: Variables,
}

/// The rights that the documents tell an operator to give to this cephx user.
fn documented_caps(user: &str) -> String {
    let mut lines = DEPLOYING.lines().chain(SECURITY.lines());
    let line = lines.find(|line| line.contains(&format!("get-or-create client.{user} "))).unwrap();
    line.split('\'').nth(3).unwrap().into()
}

/// The bucket policy that the documents give under this name.
fn documented_policy(id: &str) -> &'static str {
    let start = SECURITY.find(&format!("{{\"Id\": \"{id}\"")).unwrap();
    SECURITY[start..].split("\n\n").next().unwrap()
}

fn free_address() -> String {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

/// Runs a script in a mount that is made from an fstab line, on a machine that has only `keys`.
fn with_fstab(cluster: &Cluster, server: &str, options: &str, keys: &Variables, script: &str) {
    let dir = cluster.dir().display();
    let line = format!(
        "{server} {dir}/film baton _netdev,credential={dir}/client.pem,log={dir}/log/mount.log{options} 0 0\n"
    );
    fs::write(cluster.dir().join("fstab"), line).unwrap();
    let script = format!(
        "cd {dir}; mkdir -p sbin film; ln -sf {} sbin/mount.baton
         mount -t overlay -o lowerdir={dir}/sbin:/usr/sbin none /usr/sbin
         mount --fstab {dir}/fstab {dir}/film
         daemon=$(pgrep -of '^baton mount .*{dir}/film'); echo $daemon > run/mount.pid
         {script}
         umount {dir}/film",
        binary().display()
    );
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "--propagation", "slave", "bash", "-euo", "pipefail", "-c", &script]);
    shell.env_clear().env("PATH", std::env::var("PATH").unwrap()).envs(keys.clone());
    let output = shell.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn a_new_user_deploys(site: Site) {
    let cluster = Cluster::builder().prepare();
    let baton = |keys: &Variables, arguments: &[&str]| {
        let mut baton = command(arguments);
        baton.envs(keys.clone()).current_dir(cluster.dir());
        baton
    };
    let (url, address) = (&site.url[..], free_address());
    for step in [
        &["format", url, "--without-keepers"][..],
        &["credential", "issue", url, "admin", "--role", "admin"],
        &["credential", "issue", url, "client", "--role", "read-write"],
    ] {
        let output = baton(&site.server, step).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert!(SERVER_SETTINGS.contains("OPTIONS=--keyless"));
    let server = ["server", url, "--name=mds-a", "--listen", &address, "--keyless", "--tls=on"];
    cluster.spawn("server", baton(&site.server, &server));
    let status = || {
        let ask = ["status", "--json", "--cluster", &address, "--credential", "admin.pem"];
        let output = baton(&Vec::new(), &ask).output().unwrap();
        serde_json::from_slice::<baton_net::admin::Status>(&output.stdout).unwrap_or_default()
    };
    eventually("the server runs", || status().servers.iter().any(|server| server.up));
    fs::write(cluster.dir().join("plate"), noise(1, 5 * MIB)).unwrap();
    let copy_to = |name| format!("dd if=plate of=film/{name} bs=8M conv=fsync; df film");
    let keyless = |script: &str| {
        let script = format!("{script}; if grep librados /proc/$daemon/maps; then exit 1; fi");
        with_fstab(&cluster, &address, "", &Vec::new(), &script);
    };

    keyless(&copy_to("a"));
    assert!(status().servers[0].blocks.writes >= 2);

    cluster.spawn(
        "gateway",
        baton(&site.gateway, &["gateway", url, "--listen=127.0.0.1:0", "--tls=on"]),
    );
    eventually("the gateway has joined", || status().gateways.iter().any(|gateway| gateway.up));
    keyless(&format!("cmp plate film/a; {}", copy_to("b")));
    let carried = status().gateways[0].blocks;
    assert!(carried.writes >= 2 && carried.reads >= 2, "{carried:?}");

    with_fstab(
        &cluster,
        &address,
        ",direct",
        &site.farm,
        &format!("cmp plate film/b; {}", copy_to("c")),
    );
    keyless("cmp plate film/c");
    let problems = status().problems;
    assert!(problems.iter().all(|it| it.problem.kind == Kind::NoKeepers), "{problems:?}");
    let log = cluster.log("mount");
    assert!(!log.contains("the store answers servers and not this machine"), "{log}");
    let farm_reads_the_authority = baton(&site.farm, &["credential", "list", url]).output();
    assert!(!farm_reads_the_authority.unwrap().status.success());
}

#[test]
fn a_new_user_deploys_on_ceph_with_cephx_and_on_s3_with_the_documented_rights() {
    let ceph = LocalCeph::with_authentication();
    thread::scope(|scope| {
        scope.spawn(|| {
            let [metadata, data] = ["batonfs-meta", "batonfs-data"].map(|it| ceph.new_pool(it));
            let [server, gateway, farm] =
                ["baton-server", "baton-gateway", "baton-farm"].map(|user| {
                    ceph.new_user(user, &documented_caps(user));
                    vec![("CEPH_ID", user.into())]
                });
            a_new_user_deploys(Site {
                url: format!("{metadata},data={data}"),
                server,
                gateway,
                farm,
            });
        });
        let [server, gateway, farm] =
            ["baton-server", "baton-gateway", "baton-farm"].map(|it| ceph.new_s3_user(it));
        for bucket in ["batonfs-meta", "batonfs-data"] {
            ceph.new_bucket(bucket);
            ceph.set_bucket_policy(bucket, documented_policy(bucket));
        }
        let url = "s3://batonfs-meta,data=s3://batonfs-data".into();
        a_new_user_deploys(Site { url, server, gateway, farm });
    });
}
