//! A crowd of cold clients, whose listings and small files come from the gateways.

use std::time::Duration;

use baton_testing::{Clients, Cluster, eventually};
use bytes::Bytes;

use crate::noise;

const MODULES: u64 = 90;

fn path(module: u64) -> String {
    format!("/lib/{}/{module}", module % 3)
}

#[test]
fn a_crowd_reads_packs_and_sees_a_publish_at_once_and_needs_no_gateway() {
    let cluster = Cluster::builder().servers(2).gateways(1).mounts(0).start();
    let clients = Clients::of(&cluster);
    let publish = |modules: std::ops::Range<u64>, version: u64| {
        let writer = clients.client();
        for module in modules {
            let data = Bytes::from(noise(version + module, 4000));
            clients.run(writer.paths().write(path(module), data));
        }
        clients.run(writer.shutdown());
    };
    let assert_reads = |reader: &baton_client::Client, module: u64, version: u64| {
        let read = clients.run(reader.paths().read(path(module)));
        assert!(read == noise(version + module, 4000), "module {module}");
    };
    let founder = clients.client();
    for dir in ["/lib", "/lib/0", "/lib/1", "/lib/2"] {
        clients.run(founder.paths().mkdir(dir));
    }
    clients.run(founder.shutdown());
    publish(0..MODULES, 0);

    let mut crowd = Vec::new();
    eventually("a cold client asks the shard next to nothing", || {
        let reader = clients.client();
        (0..MODULES).for_each(|module| assert_reads(&reader, module, 0));
        crowd.push(reader.clone());
        std::thread::sleep(Duration::from_millis(20));
        reader.stats().requests <= 3
    });
    eventually("the gateway has served it", || cluster.status().gateways[0].blocks.reads > 0);

    // It has been granted directories that it has yet to fetch.
    crowd.push(clients.client());
    assert_reads(&crowd[crowd.len() - 1], 0, 0);
    publish(1..2, 1000);
    crowd.iter().for_each(|reader| assert_reads(reader, 1, 1000));

    cluster.pause("gateway-0");
    let late = clients.client();
    (2..MODULES).for_each(|module| assert_reads(&late, module, 0));
    cluster.resume("gateway-0");
}
