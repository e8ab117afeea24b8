//! Asks every shard about every subtree that any of them has heard of: exactly one must own it.
//!
//! The shards answer one after another, so a subtree that moves can seem to have no owner, or two. Their
//! answers count against it only if all were there to give them, and no move was under way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_net::admin::Status;
use baton_net::{AdminClient, Dialer, Link};
use baton_protocol::message::{Request, ToClient, ToShard};
use baton_protocol::{Id, Op, Seq, ShardId};
use tokio::time::timeout;

use super::problem::{Fault, Problem};

/// A shard that has just been taken over is silent until it has replayed its log.
const PATIENCE: Duration = Duration::from_secs(10);
/// For how long it waits for a time without moves and takeovers.
const STILLNESS_PATIENCE: Duration = Duration::from_secs(60);
/// A shard's status is a moment old, so it must stay the same for several rounds.
const STILL_ROUNDS: usize = 5;
const GAP: Duration = Duration::from_millis(300);

/// Each shard's term, and its counts of exports and imports.
type Stillness = BTreeMap<ShardId, [u64; 3]>;

struct Round {
    subtrees: u64,
    /// The subtrees that were not shown to have exactly one owner, each with the servers that claimed it.
    odd: BTreeMap<Id, Vec<String>>,
    /// `None` if a shard was away or silent, or a move was under way.
    stillness: Option<Stillness>,
}

/// Returns how many subtrees there are.
pub async fn check(dialer: &Dialer) -> Result<(u64, Vec<Problem>)> {
    judge(async || ask_all(dialer).await).await
}

async fn judge(mut ask: impl AsyncFnMut() -> Result<Round>) -> Result<(u64, Vec<Problem>)> {
    let Round { subtrees, mut odd, mut stillness } = ask().await?;
    let (began, mut still_rounds) = (Instant::now(), 1);
    while let Some(subtree) = odd.keys().next().filter(|_| still_rounds < STILL_ROUNDS) {
        ensure!(
            began.elapsed() < STILLNESS_PATIENCE,
            "cannot tell who owns {subtree} while a shard is silent, or moves or takeovers are under way; see `baton status`"
        );
        tokio::time::sleep(GAP).await;
        let mut again = ask().await?;
        again.odd.retain(|subtree, _| odd.contains_key(subtree));
        let is_still = again.stillness.is_some() && again.stillness == stillness;
        still_rounds = if is_still { still_rounds + 1 } else { 1 };
        (odd, stillness) = (again.odd, again.stillness);
    }
    let problems = odd.into_iter().map(|(subtree, owners)| {
        let detail = match owners[..] {
            [] => "no shard owns this subtree".into(),
            _ => format!("the shards of {} each own this subtree", owners.join(" and ")),
        };
        Problem::about(Fault::Ownership, subtree, detail)
    });
    Ok((subtrees, problems.collect()))
}

fn stillness(dialer: &Dialer, status: &Status) -> Option<Stillness> {
    let of = |shard| {
        let mut running = status.servers.iter().flat_map(|server| &server.shards);
        let it = running.find(|it| it.id == shard && it.serving)?;
        let counts = [it.term, *it.counters.get("exports")?, *it.counters.get("imports")?];
        (it.gauges.get("moves_in_flight") == Some(&0)).then_some((shard, counts))
    };
    dialer.cluster().shards().map(of).collect()
}

async fn ask_all(dialer: &Dialer) -> Result<Round> {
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

    let has_asked_all = dialer.cluster().servers.iter().all(|it| links.contains_key(&it.name));
    let mut stillness = stillness(dialer, &status).filter(|_| has_asked_all);
    let (mut odd, mut silent) = (BTreeMap::new(), BTreeSet::new());
    for (number, &subtree) in (1..).zip(&subtrees) {
        let mut owners = Vec::new();
        for (name, link) in &mut links {
            // A shard holds back its answer about a subtree that it is waiting to import.
            if !silent.contains(name)
                && let Ok(Ok(owns)) = timeout(PATIENCE, owns(link, Seq(number), subtree)).await
            {
                owners.extend(owns.then(|| name.clone()));
            } else {
                silent.insert(name.clone());
                stillness = None;
            }
        }
        odd.extend((owners.len() != 1 || !silent.is_empty()).then_some((subtree, owners)));
    }
    links.values().for_each(|(sender, _)| sender.send(&ToShard::Goodbye));
    Ok(Round { subtrees: subtrees.len() as u64, odd, stillness })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_subtree_without_an_owner_is_reported_only_if_nothing_has_moved() {
        let problems = async |stillness: fn(u64) -> Option<u64>| {
            let mut rounds = (0..).map(|number| Round {
                subtrees: 1,
                odd: BTreeMap::from_iter((number < 7).then_some((Id::ROOT, Vec::new()))),
                stillness: stillness(number).map(|moves| [(ShardId(0), [1, moves, 0])].into()),
            });
            judge(async || Ok(rounds.next().unwrap())).await.unwrap().1.len()
        };
        let (long_move, many_moves, none) =
            (problems(|_| None), problems(Some), problems(|_| Some(0)));
        assert_eq!(tokio::join!(long_move, many_moves, none), (0, 0, 1));
    }
}
