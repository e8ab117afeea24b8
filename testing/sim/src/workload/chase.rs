//! A run that is only about leases: many clients cache one file and one name, which change now and
//! then and keep moving, while single messages are held up for about as long as a lease.
//!
//! The [farm](super::farm) rarely gets there. Its files are too contended to be cached for long,
//! and its faults take whole machines.

use std::time::Duration;

use baton_client::{Access, RenameMode};
use baton_protocol::{Id, Kind, ShardId};
use baton_shard::{Effect, Event, Input};
use futures::future::{join_all, join5};

use crate::history::Victim;
use crate::nodes::{Actor, Cluster, Settings, name};
use crate::world::{Gate, Pid, Rule, Traffic, Verdict, ms, now, sleep, world};

struct Chase {
    cluster: Cluster,
    lease: Duration,
    until: Duration,
    shot: Id,
    file: Id,
    /// One directory on each shard. A client that looks at one keeps its lease there.
    anchors: Vec<Id>,
}

/// There must be somewhere to move to, and room to cache.
pub fn adapt(settings: Settings) -> Settings {
    let (dice, roomy) = (&world().dice, Settings::default());
    let limits = baton_shard::Limits { capabilities: roomy.limits.capabilities, ..settings.limits };
    let (servers, cached_facts) = (dice.pick(&[2, 3, 3]), roomy.cached_facts);
    Settings { servers, limits, cached_facts, ..settings }
}

pub async fn run(cluster: &Cluster) {
    let dice = &world().dice;
    let (founder, mut anchors) = (cluster.client(), Vec::new());
    let create = async |dir, text: &str, kind| {
        founder.create(dir, &name(text), kind).await.expect("a new name").id
    };
    for shard in cluster.shards() {
        anchors.push(create(Id::ROOT, &format!("anchor{shard}"), Kind::Directory).await);
        drop(founder.client.move_dir(anchors[usize::from(shard.0)], shard).await);
    }
    let shot = create(Id::ROOT, "shot", Kind::Directory).await;
    let file = create(shot, "file", Kind::File).await;
    create(shot, "latest", Kind::File).await;
    founder.client.shutdown().await.expect("nothing to lose");

    let lease = cluster.settings.leases.read;
    let chase =
        Chase { cluster: cluster.clone(), lease, until: now() + 12 * lease, shot, file, anchors };
    let actors: Vec<Actor> = (0..dice.among(2..5)).map(|_| cluster.client()).collect();
    let watching = join_all(actors.iter().map(|actor| chase.watch(actor)));
    join5(
        watching,
        chase.change(&actors),
        chase.keep_moving(),
        chase.delay_messages(),
        chase.harm(&actors),
    )
    .await;
}

impl Chase {
    /// Starts a call now and then, and in the end waits for them all.
    async fn repeat<F: Future<Output = ()> + 'static>(
        &self,
        period: Duration,
        mut call: impl FnMut() -> F,
    ) {
        let mut calls = Vec::new();
        while now() < self.until {
            sleep(world().dice.up_to(2 * period)).await;
            calls.push(Pid::DIRECTOR.spawn(call()));
        }
        join_all(calls).await;
    }

    async fn watch(&self, actor: &Actor) {
        let (dice, shot, file) = (&world().dice, self.shot, self.file);
        let anchors = self.anchors.iter().filter(|_| dice.chance(0.7)).map(|&anchor| {
            self.repeat(self.lease, move || {
                let client = actor.client.clone();
                async move { drop(client.getattr(anchor).await) }
            })
        });
        let looking = self.repeat(self.lease / dice.pick(&[2, 8, 16]), || {
            let (actor, at_the_file) = (actor.clone(), dice.chance(0.7));
            async move {
                match at_the_file {
                    true => drop(actor.stat(file).await),
                    false => drop(actor.lookup(shot, &name("latest")).await),
                }
            }
        });
        futures::join!(join_all(anchors), looking);
    }

    async fn change(&self, actors: &[Actor]) {
        let (dice, shot, file) = (&world().dice, self.shot, self.file);
        let (stranger, elsewhere) = (self.cluster.client(), dice.pick(&self.anchors));
        let changing = self.repeat(self.lease / 2 * dice.pick(&[1, 2, 3]), || {
            let actor = if dice.chance(0.5) { dice.pick(actors) } else { stranger.clone() };
            let (choice, new) = (dice.below(6), name(&format!("v{}", self.cluster.serial())));
            async move {
                match choice {
                    0 => drop(
                        actor.open(file, Access::Write).append(1).await.and(actor.sync_all().await),
                    ),
                    1 | 2 => {
                        let dir = if choice == 1 { shot } else { elsewhere };
                        drop(actor.create(dir, &new, Kind::File).await);
                        drop(
                            actor
                                .rename((dir, new), (shot, name("latest")), RenameMode::Replace)
                                .await,
                        );
                    }
                    _ => drop(actor.chgrp(file).await),
                }
            }
        });
        changing.await;
    }

    async fn keep_moving(&self) {
        let dice = &world().dice;
        let period = self.lease / dice.pick(&[1, 2, 6]);
        while now() < self.until {
            sleep(dice.up_to(2 * period)).await;
            self.cluster.wish(self.shot, ShardId(dice.below(self.anchors.len() as u64) as u16));
        }
    }

    async fn delay_messages(&self) {
        let (dice, lease) = (&world().dice, self.lease);
        let (down, up, peer) =
            (dice.pick(&[0.03, 0.1, 0.2]), dice.pick(&[0.0, 0.02, 0.1]), dice.pick(&[0.0, 0.2]));
        let over = self.cluster.trouble(Victim::AllClients);
        let rule = Rule::new(move |traffic| {
            let world = world();
            let share = match traffic {
                Traffic::Down { .. } => down,
                Traffic::Up { .. } => up,
                Traffic::Peer { .. } => peer,
                Traffic::Keeper { .. } | Traffic::Store { .. } | Traffic::Stored { .. } => 0.0,
            };
            if !world.dice.chance(share) {
                return Verdict::Pass;
            }
            world.trace.count("fault: one message held up");
            let (gate, most) = (Gate::default(), world.dice.pick(&[lease / 2, lease, 2 * lease]));
            let verdict = gate.hold();
            Pid::DIRECTOR.detach(async move {
                sleep(world.dice.up_to(most)).await;
                gate.open();
            });
            verdict
        });
        sleep(self.until - now()).await;
        drop(rule);
        sleep(2 * lease).await;
        over();
    }

    async fn harm(&self, actors: &[Actor]) {
        let (dice, cluster) = (&world().dice, &self.cluster);
        for _ in 0..dice.pick(&[0, 2, 5]) {
            sleep(dice.up_to(3 * self.lease)).await;
            let server = dice.below(self.anchors.len() as u64) as usize;
            let duration = dice.up_to(2 * self.lease);
            match dice.below(8) {
                0 => cluster.kill_server(server).lasting(duration).await,
                1 => cluster.pause_server(server).lasting(duration).await,
                2 => cluster.break_client_links(&dice.pick(actors), |_| dice.chance(0.5)),
                3 => cluster.stop_server(server, duration).await.heal(),
                4 | 5 => cluster
                    .running()
                    .iter()
                    .filter(|_| dice.chance(0.5))
                    .for_each(|it| it.tell(Input::Resign)),
                _ => self.kill_the_next_exporter(),
            }
        }
        sleep(self.until.saturating_sub(now())).await;
        cluster.clear_tripwires();
    }

    /// Once its clients have been told, and before the importer has.
    fn kill_the_next_exporter(&self) {
        let cluster = self.cluster.clone();
        self.cluster.set_tripwire(move |running, effect| {
            let exported = matches!(effect, Effect::Report(Event::Exported { .. }));
            exported.then(|| cluster.kill_server(running.server).heal_after(ms(500))).is_none()
        });
    }
}
