//! All that a server stores beside its shards, as `testing/formats` has pinned it.

use baton_failover::StoreHeartbeat;
use baton_formats::Format;
use baton_net::security::Authority;
use baton_protocol::ShardId;
use baton_store::Owner;

use crate::{Roster, Strikes, Superblock, credentials, namesakes, quarantine, roster, superblock};

#[test]
fn what_a_server_stores_is_frozen() {
    Format::default()
        .root::<Superblock>(superblock::KEY)
        .root::<Roster>(roster::KEY)
        .root::<roster::Trial>("tail of the roster")
        .root::<Authority>(credentials::KEY)
        .root::<namesakes::Endpoints>(namesakes::KEY)
        .root::<Owner>(Owner::KEY)
        .root::<Strikes>(&quarantine::key(ShardId(23)))
        .root::<(StoreHeartbeat, Vec<u8>)>(&StoreHeartbeat::key(ShardId(23)))
        .assert_pinned("server");
}
