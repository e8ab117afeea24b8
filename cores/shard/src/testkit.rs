//! A serving [`Context`] without a shard around it, so that a component can be tested alone.

use std::time::Duration;

use baton_protocol::message::{Rights, ToClient};
use baton_protocol::store::{StoreOp, StoreReply, Version};
use baton_protocol::{Id, Ino, Leases, Now, SessionId, ShardId, Tick};

use crate::context::Context;
use crate::interface::{Config, Effect, Limits};
use crate::io::Purpose;
use crate::log::{Log, Recovered};
use crate::state::State;

pub const LEASE: Duration = Duration::from_secs(2);
pub const OTHER_SHARD: ShardId = ShardId(1);

pub fn directory() -> Id {
    Id::ROOT.subdirectory(1, Ino(2))
}

pub fn identity(session: SessionId) -> (SessionId, String, Rights) {
    (session, String::new(), Rights::ALL)
}

/// The context of a shard that owns the whole tree, and has just begun to serve.
pub fn context() -> Context {
    let (id, leases) = (ShardId(0), Leases { read: LEASE, write: LEASE * 10 });
    let (host, limits) = (String::new(), Limits::default());
    let config = Config {
        permit_key: baton_protocol::permission::PermitKey::derived_from(b""),
        file_system: 0,
        is_copy: false,
        marks: Vec::new(),
        has_spare_ends: false,
        generation: 0,
        id,
        host,
        nonce: 0,
        succeeds: None,
        sighting: None,
        leases,
        limits,
    };
    let mut cx = Context::new(config);
    let (state, mut log, took) = (State::new(id), Log::default(), Duration::ZERO);
    log.promised_until = cx.now() + LEASE;
    cx.recovered(Recovered { state, log, leases_end: None, replayed: 0, took });
    make_durable(&mut cx);
    cx.io.effects.clear();
    cx
}

/// Appends what has been logged, and lets the append succeed.
pub fn make_durable(cx: &mut Context) {
    cx.poll_log();
    let is_store = |effect: &mut Effect| matches!(effect, Effect::Store { .. });
    for effect in cx.io.effects.extract_if(.., is_store).collect::<Vec<_>>() {
        if let Effect::Store { ticket, op: StoreOp::Put { .. } } = effect
            && let written = Ok(StoreReply::Written(Version(String::new())))
            && let Some((Purpose::Log(what), answer)) = cx.io.stored(cx.now(), ticket, written)
        {
            cx.log_answered(what, answer);
        }
    }
}

/// Lets time pass, with the log's heartbeats going on.
pub fn pass(cx: &mut Context, time: Duration) {
    let end: Tick = cx.now() + time;
    while cx.now() < end {
        cx.set_time(Now { tick: end.min(cx.now() + LEASE / 16), wall: cx.wall() });
        make_durable(cx);
    }
}

/// Takes the effects so far, and returns the messages to clients among them.
pub fn sent(cx: &mut Context) -> Vec<ToClient> {
    let message = |it| if let Effect::Send { message, .. } = it { Some(message) } else { None };
    cx.io.effects.drain(..).filter_map(message).collect()
}

/// Takes the effects so far, and returns the kinds of the messages to other shards among them.
pub fn told(cx: &mut Context) -> Vec<&'static str> {
    let kind = |it| if let Effect::Peer { message, .. } = it { Some(message.kind()) } else { None };
    cx.io.effects.drain(..).filter_map(kind).collect()
}
