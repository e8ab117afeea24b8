//! All that a server stores beside its shards, and all that is sent, as `testing/formats` has pinned it.

use baton_failover::StoreHeartbeat;
use baton_formats::Format;
use baton_net::security::Authority;
use baton_protocol::ShardId;
use baton_store::Owner;

use crate::identity::namesakes;
use crate::stored::quarantine::Strikes;
use crate::stored::{Roster, Superblock, credentials, quarantine, roster, superblock};

#[test]
fn what_a_server_stores_is_frozen() {
    Format::default()
        .root::<Superblock>(superblock::KEY)
        .root::<Roster>(roster::KEY)
        .root::<roster::Trial>("tail of the roster")
        .root::<Vec<roster::Extra>>("tail of the roster from level 17")
        .root::<Authority>(credentials::KEY)
        .root::<std::collections::BTreeMap<u64, baton_protocol::Scope>>("tail of the authority")
        .root::<std::collections::BTreeSet<u64>>("tail of the authority from level 17")
        .root::<namesakes::Endpoints>(namesakes::KEY)
        .root::<Owner>(Owner::KEY)
        .root::<Strikes>(&quarantine::key(ShardId(23)))
        .root::<(StoreHeartbeat, Vec<u8>)>(&StoreHeartbeat::key(ShardId(23)))
        .assert_pinned("server");
    Format::default().root::<String>(crate::sweep::KEY).assert_pinned("sweep");
}

/// Messages may change freely until their version is released. `docs/format.md` says how to pin it then.
#[test]
fn a_released_wire_is_frozen() {
    use baton_net::{admin, blocks, greeting, problems};
    use baton_protocol::{codec, message, witness};
    let wire = Format::default()
        .root::<greeting::Hello>("hello")
        .root::<greeting::Welcome>("welcome")
        .root::<message::ToShard>("to a shard")
        .root::<message::ToClient>("to a client")
        .root::<message::Listing>("listing")
        .root::<baton_shard::PeerMessage>("between shards")
        .root::<crate::node::messages::Gossip>("between servers")
        .root::<witness::ToWitness>("to a witness")
        .root::<witness::FromWitness>("from a witness")
        .root::<blocks::Call>("to a gateway")
        .root::<blocks::Answer>("from a gateway")
        .root::<admin::Request>("from an operator")
        .root::<admin::Reply>("to an operator")
        .root::<baton_keeper::ToKeeper>("to a keeper")
        .root::<baton_keeper::FromKeeper>("from a keeper")
        .root::<problems::Report>("report");
    // The older wires may only gain variants.
    for older in codec::OLDEST_WIRE_VERSION..codec::WIRE_VERSION {
        let changed = wire.changed_since(&format!("wire-{older}"));
        assert!(changed.is_empty(), "wire {older}: {changed:#?}");
    }
    wire.assert_pinned_once_begun(&format!("wire-{}", codec::WIRE_VERSION));
}
