//! Hostile bytes for every decoder, and for the shard behind them. No input may cause a panic.
//!
//! `tests/mutations.rs` runs these targets on seeded mutations of real messages and objects, and
//! `scripts/fuzz` runs them under libFuzzer for as long as you like.

mod mutation;
mod rig;
mod story;
mod theft;

use baton_net::greeting::{Hello, Purpose, Welcome};
use baton_net::{Cluster, admin};
use baton_protocol::codec::{decode, encode, unseal_bytes};
use baton_protocol::message::{Listing, ToClient, ToShard};
use baton_protocol::{BlockId, FILE_SIZE_MAX, Id, Kind, NameHash, Op, ShardId, block};
use baton_shard::PeerMessage;
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use crate::mutation::mutate;
use crate::rig::{LEASES, Rig, SESSIONS};
use crate::story::{STORY, create};
pub use crate::theft::theft;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 4] = [
    Target { name: "wire", run: wire, seeds: messages },
    Target { name: "requests", run: requests, seeds: conversations },
    Target { name: "log", run: log, seeds: || stored(LOG) },
    Target { name: "page", run: page, seeds: || stored(PAGES) },
];

const LOG: &[&str] = &["log/", "snap/", "shard/"];
const PAGES: &[&str] = &["dir/", "leaf/"];

/// Whatever any socket can bring. What decodes must survive being sent on.
pub fn wire(bytes: &[u8]) {
    fn as_a<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
        if let Ok(message) = decode::<T>(bytes) {
            assert!(decode::<T>(&encode(&message)).is_ok());
        }
    }
    as_a::<Hello>(bytes);
    as_a::<Welcome>(bytes);
    as_a::<admin::Request>(bytes);
    as_a::<admin::Reply>(bytes);
    as_a::<ToShard>(bytes);
    as_a::<ToClient>(bytes);
    as_a::<Listing>(bytes);
    as_a::<PeerMessage>(bytes);

    BlockId::from_key(&String::from_utf8_lossy(bytes));
    _ = unseal_bytes("log/0/1", bytes);
    // As the second and last stripe of a block, which has a proof of one hash.
    let len = (block::STRIPE as usize + bytes.len()).saturating_sub(32) as u32;
    _ = block::decode(Default::default(), 1..2, len, Bytes::copy_from_slice(bytes));
}

fn messages() -> Vec<Vec<u8>> {
    let purpose = Purpose::Link { shard: ShardId(1), session: SESSIONS[0], name: "render".into() };
    let mut messages = vec![
        encode(&Hello { cluster: Some(7), purpose, secret: None, about: Default::default() }),
        encode(&Welcome::Cluster(Cluster::default())),
        encode(&admin::Request::Order(admin::Order::Unpin(Id::ROOT))),
        encode(&admin::Reply::Status(Box::default())),
    ];
    messages.extend(STORY.requests.iter().map(encode));
    messages.extend(STORY.sent_by_shards.iter().cloned());
    messages.sort();
    messages.dedup();
    messages
}

/// A client that tells the story up to the point in the first byte, and then says anything at all.
/// The shards must go on serving another client, and so must their successors.
pub fn requests(bytes: &[u8]) {
    let Some((told, rest)) = bytes.split_first() else { return };
    let Ok(messages) = decode::<Vec<ToShard>>(rest) else { return };
    let mut rig = Rig::formatted();
    for request in STORY.requests.iter().take((*told).into()) {
        rig.answer(0, request);
    }
    for message in messages.iter().take(8) {
        rig.tell(0, message);
        rig.wait(LEASES.read / 4);
    }
    rig.wait(2 * LEASES.write);
    assert!(look_around(&mut rig) && rig.is_whole(), "one client has stopped another");
    let mut rig = Rig::start(rig.objects, 1);
    assert!(look_around(&mut rig) && rig.is_whole(), "a client has poisoned the log");
}

/// What an honest client says in the story.
pub fn honest_requests() -> &'static [ToShard] {
    &STORY.requests
}

fn conversations() -> Vec<Vec<u8>> {
    let from = |(told, next): (usize, &[ToShard])| [vec![told as u8], encode(next)].concat();
    STORY.requests.windows(2).enumerate().map(from).collect()
}

/// Reads everything and changes something. Returns whether all of it was answered, with any answer.
fn look_around(rig: &mut Rig) -> bool {
    STORY.entries.iter().all(|entry| {
        let id = entry.id;
        let ops = match entry.kind {
            Kind::Directory => {
                [Op::ReadDir { dir: id, after: NameHash(0) }, create(id, "new", Kind::Directory)]
            }
            _ => {
                let change = baton_protocol::AttrChange { size: Some(150), ..Default::default() };
                [
                    Op::Layout { id, offset: 0, len: FILE_SIZE_MAX, neighbours: true },
                    Op::SetAttr { id, change },
                ]
            }
        };
        ops.into_iter().all(|op| rig.ask(1, op).is_some())
    })
}

/// Log records, checkpoints and claims.
pub fn log(bytes: &[u8]) {
    start_on_a_forgery(LOG, bytes);
}

/// Heads and leaves.
pub fn page(bytes: &[u8]) {
    start_on_a_forgery(PAGES, bytes);
}

fn keys(prefixes: &[&str]) -> Vec<&'static String> {
    STORY
        .objects
        .keys()
        .filter(|key| prefixes.iter().any(|prefix| key.starts_with(prefix)))
        .collect()
}

/// The first byte chooses an object, and the rest replaces it under a good seal, which is more than
/// any disk could do. A shard may stop or refuse, but may not take its server down.
fn start_on_a_forgery(prefixes: &[&str], bytes: &[u8]) {
    let Some((choice, payload)) = bytes.split_first() else { return };
    let keys = keys(prefixes);
    let key = keys[usize::from(*choice) % keys.len()];
    let (mut objects, forgery) =
        (STORY.objects.clone(), baton_protocol::Level::FIRST.seal_bytes(key, payload.to_vec()));
    if baton_shard::inodes_in(key, &forgery).is_err() && payload.len() % 16 != 0 {
        // Nearly all inputs end here, and one in sixteen of them is enough to try a shard on.
        return;
    }
    objects.insert(key.clone(), (forgery, 0));
    let mut rig = Rig::start(objects, 1);
    look_around(&mut rig);
    rig.wait(2 * LEASES.write);
}

fn stored(prefixes: &[&str]) -> Vec<Vec<u8>> {
    let seeds = (0..).zip(keys(prefixes)).map(|(choice, key)| {
        [&[choice], unseal_bytes(key, &STORY.objects[key].0).expect("a shard sealed it")].concat()
    });
    seeds.collect()
}
