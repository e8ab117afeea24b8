//! Three servers, a shot on shard [`A`] with one file in it, and the means to meddle.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_client::Access;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::store::StoreOp;
use baton_protocol::{Id, Kind, Op, ShardId};
use baton_shard::Limits;
use baton_sim::audit;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Cluster, Opened, Settings, name};
use baton_sim::world::{Ending, Rule, Traffic, is_of_log, ms, now, secs, simulate, sleep, within};
use futures::future::join_all;

pub const ROOT: ShardId = ShardId(0);
pub const A: ShardId = ShardId(1);
pub const B: ShardId = ShardId(2);
pub const READ_LEASE: Duration = secs(2);
pub const WRITE_LEASE: Duration = secs(20);
/// The longest that readers may keep a writer waiting.
pub const ONE_LEASE: Duration = ms(2300);

const SEEDS: u64 = 3;
const TRACE_SHOWN: usize = 150;

#[derive(Clone)]
pub struct Stage {
    pub cluster: Cluster,
    pub operator: Actor,
    pub shot: Id,
    pub file: Id,
    /// One directory on each shard, which never moves.
    pub anchors: Vec<Id>,
}

pub fn run<T: 'static>(
    seed: u64,
    traced: bool,
    settings: Settings,
    story: impl AsyncFnOnce(Stage) -> T + 'static,
) -> Ending<T> {
    simulate(seed, traced, async move {
        let stage = Stage::set(settings).await;
        let cluster = stage.cluster.clone();
        let told = within(secs(4000), story(stage)).await.unwrap_or_else(|| audit::hung(&cluster));
        cluster.clear_tripwires();
        audit::conclude(&cluster, seed % 2 == 1).await;
        told
    })
}

/// A failure is run again with the trace on, to show how it came about.
pub fn tell_once<T: 'static>(
    seed: u64,
    settings: Settings,
    story: impl AsyncFnOnce(Stage) -> T + Clone + 'static,
) -> T {
    run(seed, false, settings.clone(), story.clone()).result.unwrap_or_else(|why| {
        let trace = run(seed, true, settings, story).trace;
        let whole = std::env::var_os("WHOLE_TRACE").is_some();
        let shown = if whole { 0 } else { trace.len().saturating_sub(TRACE_SHOWN) };
        panic!("{}\nseed {seed}: {why}\n(set WHOLE_TRACE to see it all)", trace[shown..].join("\n"))
    })
}

/// What commits a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Log {
    Keepers,
    /// One of three keepers is away, so each commit is a drain.
    Drains,
    Objects,
}

impl Log {
    pub const USUAL: &[Log] = &[Log::Keepers, Log::Objects];
    /// For a story in which the store must be able to hold up or refuse the very next commit.
    pub const IN_THE_STORE: &[Log] = &[Log::Drains, Log::Objects];

    pub fn settings(self, settings: &Settings) -> Settings {
        let keepers = if self == Log::Objects { 0 } else { settings.keepers };
        Settings { keepers, ..settings.clone() }
    }

    pub fn story<S: AsyncFnOnce(Stage) + Clone + 'static>(
        self,
        story: S,
    ) -> impl AsyncFnOnce(Stage) + Clone + 'static {
        async move |stage: Stage| {
            if self == Log::Drains {
                stage.cluster.keepers[2].cut_power();
                sleep(READ_LEASE / 4).await;
            }
            story(stage).await;
        }
    }
}

pub fn tell_on(logs: &[Log], settings: Settings, story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    for log in logs {
        println!("on {log:?}");
        (0..SEEDS)
            .for_each(|seed| tell_once(seed, log.settings(&settings), log.story(story.clone())));
    }
}

pub fn tell_with(settings: Settings, story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    tell_on(Log::USUAL, settings, story);
}

pub fn tell_through_the_store(story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    tell_on(Log::IN_THE_STORE, Settings::default(), story);
}

pub fn tell(story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    tell_with(Settings::default(), story);
}

impl Stage {
    pub async fn set(settings: Settings) -> Stage {
        let cluster = Cluster::start(settings);
        let (founder, operator) = (cluster.client(), cluster.client());
        sleep(secs(1)).await;
        let mkdir_on = async |text: &str, shard| {
            let dir = founder.create(Id::ROOT, &name(text), Kind::Directory).await.unwrap().id;
            operator.client.move_dir(dir, shard).await.unwrap();
            dir
        };
        let mut anchors = Vec::new();
        for shard in [ROOT, A, B] {
            anchors.push(mkdir_on(&format!("anchor{shard}"), shard).await);
        }
        let shot = mkdir_on("shot", A).await;
        let file = founder.create_open(shot, &name("file")).await.unwrap();
        file.write(0..4).await.unwrap();
        founder.client.shutdown().await.unwrap();
        sleep(2 * READ_LEASE).await;
        Stage { cluster, operator, shot, file: file.id, anchors }
    }

    pub async fn move_to(&self, shard: ShardId) {
        self.operator.client.move_dir(self.shot, shard).await.unwrap();
    }

    pub fn server_of(&self, shard: ShardId) -> usize {
        self.cluster.host(shard).server
    }

    /// Leaves so much unwritten in the shot that a move, under [`ahead_of_time`], sends it ahead.
    pub async fn litter(&self) {
        let client = self.cluster.client();
        for number in 0..3 {
            let dir =
                client.create(self.shot, &name(&format!("take{number}")), Kind::Directory).await;
            let (dir, names) = (dir.unwrap().id, (0..12).map(|it| name(&format!("f{it}"))));
            join_all(names.map(async |name| client.create(dir, &name, Kind::File).await)).await;
        }
        client.client.shutdown().await.unwrap();
    }

    pub fn writer(&self) -> (Actor, Opened) {
        let actor = self.cluster.client();
        let file = actor.open(self.file, Access::Write);
        (actor, file)
    }

    /// Writes and syncs on a new client, which then leaves. Returns how long that took.
    pub async fn publish(&self) -> Duration {
        let (actor, file) = self.writer();
        let took = timed(async {
            file.write(0..4).await.unwrap();
            file.sync().await.unwrap();
        });
        let took = took.await;
        actor.client.shutdown().await.unwrap();
        took
    }

    /// A client that keeps its lease with every shard, but has not looked at the file.
    pub async fn bystander(&self) -> Actor {
        let actor = self.cluster.client();
        for &anchor in &self.anchors {
            every(&actor, ms(250), async move |actor| drop(actor.client.getattr(anchor).await));
        }
        sleep(ms(300)).await;
        actor
    }

    /// It reads the file ten times a second for a minute, without waiting for earlier reads.
    pub fn keep_reading(&self, actor: &Actor) {
        let file = actor.open(self.file, Access::Read);
        every(actor, ms(100), async move |_| drop(file.read(0..4).await));
    }

    pub async fn reader(&self) -> Actor {
        let actor = self.bystander().await;
        self.keep_reading(&actor);
        sleep(ms(200)).await;
        actor
    }

    /// Excuses the client for the rest of the story. Stale reads are never excused.
    pub fn blame(&self, actor: &Actor) {
        drop(self.cluster.trouble(Victim::Client(actor.number)));
    }
}

pub fn ahead_of_time() -> Limits {
    Limits { dirty_bytes: 64 << 10, dirty_age: ms(200), ..Limits::default() }
}

fn every(actor: &Actor, period: Duration, call: impl AsyncFnOnce(Actor) + Clone + 'static) {
    drop(actor.spawn(async move |actor| {
        let until = now() + secs(60);
        while now() < until {
            actor.pid.detach(call.clone()(actor.clone()));
            sleep(period).await;
        }
    }));
}

pub async fn timed(work: impl Future) -> Duration {
    let began = now();
    work.await;
    now() - began
}

/// What any shard, or just one, sends to this client.
pub fn sent_to(
    actor: &Actor,
    from: Option<ShardId>,
    kind: fn(&ToClient) -> bool,
) -> impl Fn(Traffic) -> bool + use<> {
    let number = actor.number;
    move |traffic| {
        matches!(traffic, Traffic::Down { client, shard, message }
            if client == number && from.is_none_or(|from| from == shard) && kind(message))
    }
}

pub fn sent_by(
    actor: &Actor,
    to: Option<ShardId>,
    kind: fn(&ToShard) -> bool,
) -> impl Fn(Traffic) -> bool + use<> {
    let number = actor.number;
    move |traffic| {
        matches!(traffic, Traffic::Up { client, shard, message }
            if client == number && to.is_none_or(|to| to == shard) && kind(message))
    }
}

/// Whatever the shard sends that could commit a record.
pub fn is_append_to(shard: ShardId, traffic: Traffic) -> bool {
    match traffic {
        Traffic::Keeper { from, .. } => from == shard,
        Traffic::Store { op: StoreOp::Put { key, .. }, .. } => {
            // The note of the end carries the same record.
            is_of_log(key, Some(shard)) || key.starts_with(&format!("end/{shard}"))
        }
        _ => false,
    }
}

pub fn anything<T>(_: &T) -> bool {
    true
}

pub fn is_reply(message: &ToClient) -> bool {
    matches!(message, ToClient::Reply(_))
}

pub fn is_flush(message: &ToShard) -> bool {
    matches!(message, ToShard::Request(request) if matches!(request.op, Op::Flush(_)))
}

/// Counts traffic for as long as it is kept.
pub struct Tally(Rc<Cell<u64>>, #[expect(dead_code, reason = "it is in force until dropped")] Rule);

impl Tally {
    pub fn of(which: impl Fn(Traffic) -> bool + 'static) -> Tally {
        let count = Rc::new(Cell::new(0));
        Tally(count.clone(), Rule::watch(move |it| count.set(count.get() + u64::from(which(it)))))
    }

    pub fn messages() -> Tally {
        Tally::of(|traffic| !matches!(traffic, Traffic::Store { .. } | Traffic::Stored { .. }))
    }

    pub fn get(&self) -> u64 {
        self.0.get()
    }
}

/// Kills the caller of a change that is still waiting once a refusal by the store is known.
pub async fn unless_undecided<T>(actor: &Actor, change: impl Future<Output = T>) -> T {
    let caller = baton_client::Caller::default();
    let mut change = std::pin::pin!(baton_client::Client::called_by(Some(caller.clone()), change));
    if let Some(outcome) = baton_sim::world::within(READ_LEASE * 3 / 4, &mut change).await {
        return outcome;
    }
    actor.client.withdraw_call(&caller);
    baton_sim::world::within(READ_LEASE / 4, change)
        .await
        .expect("a killed caller is still waiting")
}
