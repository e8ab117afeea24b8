//! Retiring a server for good.

use std::fs;

use baton_testing::{Cluster, eventually, refusal, syncfs};

#[test]
fn a_forgotten_server_is_missed_by_nobody_and_what_it_counted_still_counts() {
    let cluster = Cluster::builder().servers(4).mounts(1).start();
    let refused = |arguments: &[&str]| refusal(cluster.command(arguments));
    let names = || Vec::from_iter(cluster.status().servers.into_iter().map(|it| it.name));
    let frame = cluster.mount(0).join("moana/frame");
    cluster.baton(&["volume", "create", "/moana"]);
    fs::write(&frame, "pixels").unwrap();
    syncfs(&frame).unwrap();

    assert!(refused(&["forget", "server-9"]).contains("there is no server"));
    assert!(refused(&["forget", "server-0"]).contains("baton drain server-0"));
    cluster.baton(&["drain", "server-0"]);
    assert!(refused(&["forget", "server-0"]).contains("stop server-0 first"));
    cluster.terminate("server-0");
    cluster.baton(&["forget", "server-0"]);
    assert_eq!(names(), ["server-1", "server-2", "server-3"]);

    let foster = || {
        let mut servers = cluster.status().servers.into_iter();
        servers.find(|it| it.shards.iter().any(|it| it.id.0 == 0 && it.serving)).map(|it| it.name)
    };
    let mut first = None;
    eventually("its shard is served", || {
        first = foster();
        first.is_some()
    });
    cluster.kill(first.as_ref().unwrap());
    eventually("its shard is served again", || foster().is_some());
    eventually("every shard is counted", || {
        let list = cluster.json(&["volume", "list"]);
        assert!(list["exact"] == false || list["volumes"][0]["bytes"] == 6, "{list}");
        list["exact"] == true
    });
    assert_eq!(fs::read(&frame).unwrap(), b"pixels");

    cluster.up();
    assert_eq!(names(), ["server-0", "server-1", "server-2", "server-3"]);
    assert_eq!(cluster.status().orders.drained, []);
    assert_eq!(cluster.json(&["fsck"])["sound"], true);
}
