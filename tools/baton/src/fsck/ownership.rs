//! Asks every shard about every subtree that any of them has heard of: exactly one must own it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_net::{AdminClient, Dialer, Link};
use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::{Id, Op, Seq};
use tokio::time::timeout;

use super::problem::{Fault, Problem};

/// A shard that has just been taken over is silent until it has replayed its log.
const PATIENCE: Duration = Duration::from_secs(10);

/// Returns how many subtrees there are. One that is moving just now may be reported.
pub async fn check(dialer: &Dialer) -> Result<(u64, Vec<Problem>)> {
    let status = dialer.status().await?;
    let shards = status.servers.iter().flat_map(|server| &server.shards);
    let mut subtrees: BTreeSet<Id> = shards.flat_map(|shard| shard.subtrees.clone()).collect();
    subtrees.insert(Id::ROOT);

    let mut links = BTreeMap::new();
    for server in &dialer.cluster().servers {
        let silent = || format!("nobody serves the shard of {}; see `baton status`", server.name);
        let session = dialer.new_session();
        let mut link =
            dialer.dial(server.shard, session, AdminClient::NAME).await.with_context(silent)?;
        if let ToClient::Greeting(greeting) =
            timeout(PATIENCE, link.1.recv()).await.with_context(silent)??
        {
            subtrees.extend(greeting.owners.into_iter().map(|(subtree, _)| subtree));
        }
        links.insert(server.name.clone(), link);
    }

    let mut problems = Vec::new();
    for (number, &subtree) in (1..).zip(&subtrees) {
        let mut owners = Vec::new();
        for (name, link) in &mut links {
            // A shard holds back its answer about a subtree that it is waiting to import.
            if let Ok(Ok(true)) = timeout(PATIENCE, owns(link, Seq(number), subtree)).await {
                owners.push(name.as_str());
            }
        }
        let detail = match owners[..] {
            [_] => continue,
            [] => "no shard owns this subtree".into(),
            _ => format!("the shards of {} each own this subtree", owners.join(" and ")),
        };
        problems.push(Problem::about(Fault::Ownership, subtree, detail));
    }
    links.values().for_each(|(sender, _)| sender.send(&ToShard::Goodbye));
    Ok((subtrees.len() as u64, problems))
}

async fn owns((sender, receiver): &mut Link, seq: Seq, id: Id) -> Result<bool> {
    let (handled, op) = (Vec::new(), Op::Locate { id });
    sender.send(&ToShard::Request(Request {
        seq,
        answered_below: seq,
        age: 0,
        handled,
        permit: None,
        has_locks: false,
        op,
    }));
    loop {
        match receiver.recv().await? {
            ToClient::Reply(reply) if reply.seq == seq => return Ok(true),
            ToClient::Redirect { seq: of, .. } if of == seq => return Ok(false),
            _ => {}
        }
    }
}
