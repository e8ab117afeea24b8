//! The servers, the gateways, the keepers, and the operators' standing orders: one object in the store.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_keeper::log::Listed;
use baton_net::admin::{Order, Orders};
use baton_net::keepers::Keeper;
use baton_net::{Gateway, Server, clock};
use baton_protocol::codec::{Damaged, unseal};
use baton_protocol::{Level, Rates, ShardId};
use baton_store::{Condition, Store, StoreError, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::stored::{self, Object};

pub(crate) const KEY: &str = "roster";
const ATTEMPTS: u64 = 200;
/// In revisions: more than an hour by the clock.
const LEAP: u64 = 1 << 32;
/// The roster travels in one message.
const PINNED_MAX: usize = 10_000;
const GATEWAYS_MAX: usize = 512;
const LIMITS_MAX: usize = 1024;
const CLIENT_NAME_MAX: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Rises with every change, and beyond those that the store may have lost by going back.
    pub revision: u64,
    /// In order of shard, from zero. From level 15 on, a drained shard may have none.
    pub servers: Vec<Server>,
    pub gateways: Vec<Gateway>,
    pub orders: Orders,
    /// That of its seal. A release that lacks it cannot read the roster, and so cannot join.
    #[serde(skip)]
    pub(crate) level: Level,
    /// Set while that level is only being tried. It is stored after the other fields.
    #[serde(skip)]
    pub(crate) trial: Option<Trial>,
    /// In order of name. Only a level that has keepers stores them, after the other fields.
    #[serde(skip)]
    pub keepers: Vec<Keeper>,
    /// From level 18 on, in the same way.
    #[serde(skip)]
    pub limits: Rates,
}

/// From level 17 on, a list of these follows the roster's fields. A later level appends variants.
#[derive(Serialize, Deserialize)]
pub(crate) enum Extra {
    Trial(Trial),
    Keeper(Keeper),
    Limits(Rates),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trial {
    /// The level to go back to.
    pub from: Level,
    /// Random, to tell one upgrade from another.
    pub number: u64,
}

impl Object for Roster {
    fn seal(&self, key: &str) -> Bytes {
        if self.level.has_keepers() {
            let keepers = self.keepers.iter().cloned().map(Extra::Keeper);
            let limits = (!self.limits.0.is_empty()).then(|| Extra::Limits(self.limits.clone()));
            let extras = Vec::from_iter(keepers.chain(self.trial.map(Extra::Trial)).chain(limits));
            return self.level.seal(key, &(self, extras));
        }
        match self.trial {
            Some(trial) => self.level.seal(key, &(self, trial)),
            None => self.level.seal(key, self),
        }
    }

    fn open(key: &str, object: &[u8]) -> Result<Roster, Damaged> {
        let level = Level::FIRST.passed_by(key, object).unwrap_or_default();
        if level.has_keepers() {
            let (mut roster, extras): (Roster, Vec<Extra>) = unseal(key, object)?;
            for extra in extras {
                match extra {
                    Extra::Trial(trial) => roster.trial = Some(trial),
                    Extra::Keeper(keeper) => roster.keepers.push(keeper),
                    Extra::Limits(limits) => roster.limits = limits,
                }
            }
            return Ok(Roster { level, ..roster });
        }
        let (roster, trial) = match unseal(key, object) {
            Ok((roster, trial)) => (roster, Some(trial)),
            Err(_) => (unseal(key, object)?, None),
        };
        Ok(Roster { level, trial, ..roster })
    }
}

/// Microseconds since 1970, which a reader of JSON still takes exactly.
fn revision_by_the_clock() -> u64 {
    u64::try_from(clock::wall().0 / 1000).unwrap_or_default()
}

impl Roster {
    /// A file system has a roster from its format on, so that a lost one is never taken for empty:
    /// servers would then be given each other's shards, and some shards no server.
    pub(crate) async fn found(store: &dyn Store) -> Result<(), StoreError> {
        let roster = Roster { level: Level::WITHOUT_KEEPERS, ..Roster::default() };
        stored::put(store, KEY, &roster, Condition::Absent).await
    }

    pub async fn read(store: &dyn Store) -> anyhow::Result<Roster> {
        Ok(Roster::read_with_version(store).await?.0)
    }

    async fn read_with_version(store: &dyn Store) -> anyhow::Result<(Roster, Version)> {
        let found = stored::get(store, KEY).await?;
        found.context("the store's roster is missing; restore it from a backup")
    }

    /// `change` may run many times, also on a roster that it has already changed.
    pub async fn update(
        store: &dyn Store,
        change: impl Fn(&mut Roster) -> anyhow::Result<()>,
    ) -> anyhow::Result<Roster> {
        for attempt in 1..=ATTEMPTS {
            let (before, version) = Roster::read_with_version(store).await?;
            let mut after = before.clone();
            change(&mut after)?;
            if after == before {
                return Ok(after);
            }
            after.revision = after.revision.max(before.revision + 1).max(revision_by_the_clock());
            match stored::put(store, KEY, &after, Condition::Matches(version)).await {
                Ok(()) => return Ok(after),
                Err(StoreError::Lost) => {}
                Err(error) => {
                    let why = format!("cannot write the roster: {error}");
                    return Err(anyhow::Error::new(error).context(why));
                }
            }
            tokio::time::sleep(Duration::from_millis(fastrand::u64(..10 * attempt.min(20)))).await;
        }
        bail!("too many servers are changing the roster at once; try again")
    }

    /// After the store has gone back, makes those that know of a later roster take this one, whatever the clocks say.
    pub(crate) async fn reissue(store: &dyn Store) -> anyhow::Result<()> {
        let leap = |roster: &mut Roster| {
            roster.revision = roster.revision.max(revision_by_the_clock()) + LEAP;
            Ok(())
        };
        Roster::update(store, leap).await.map(drop)
    }

    pub fn vacant(&self) -> Vec<ShardId> {
        let is_vacant = |shard: &ShardId| self.servers.iter().all(|it| it.shard != *shard);
        self.orders.drained.iter().copied().filter(is_vacant).collect()
    }

    /// The keepers that logs are to use.
    pub fn listed_keepers(&self) -> Vec<Listed> {
        self.keepers.iter().filter_map(Keeper::listed).collect()
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..(self.servers.len() + self.vacant().len()) as u16).map(ShardId)
    }

    /// A name keeps its shard wherever it runs, until it is forgotten.
    pub fn enrol(&mut self, name: &str, address: &str) -> anyhow::Result<()> {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        ensure!(
            (1..=64).contains(&name.len()) && name.bytes().all(plain),
            "{name:?} cannot name a server: use up to 64 letters, digits, dots and dashes"
        );
        let shard = self.vacant().into_iter().min().unwrap_or(ShardId(self.servers.len() as u16));
        match self.servers.iter_mut().find(|server| server.name == name) {
            Some(server) => server.address = address.into(),
            None if shard.0 == ShardId::LIMIT => {
                bail!("{shard} servers are listed; use `baton forget` on one that is gone")
            }
            None => {
                self.orders.drained.retain(|drained| *drained != shard);
                self.servers.push(Server { name: name.into(), shard, address: address.into() });
                self.servers.sort_by_key(|server| server.shard);
            }
        }
        Ok(())
    }

    /// It replaces any gateway of the same name or address.
    pub fn enrol_gateway(&mut self, gateway: &Gateway) -> anyhow::Result<()> {
        let Gateway { name, address } = gateway;
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:[]".contains(&byte);
        for text in [name, address] {
            ensure!(
                (1..=255).contains(&text.len()) && text.bytes().all(plain),
                "{text:?} cannot name a gateway: use letters, digits, dots, dashes and colons"
            );
        }
        self.gateways.retain(|other| other.name != *name && other.address != *address);
        ensure!(
            self.gateways.len() < GATEWAYS_MAX,
            "there are too many gateways; remove some with `baton gateway URL --forget NAME`"
        );
        self.gateways.push(gateway.clone());
        self.gateways.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(())
    }

    pub(crate) fn obey(&mut self, order: &Order) -> anyhow::Result<()> {
        // It is written even if it changes nothing else. A contrary order that has failed may still be
        // on its way to the store, and must find the roster changed.
        self.revision += 1;
        let Roster { servers, orders, level, trial, .. } = self;
        let name = |shard: ShardId| match servers.iter().find(|it| it.shard == shard) {
            Some(server) => Ok(&server.name),
            None => Err(anyhow::anyhow!("there is no server {shard}")),
        };
        match order {
            Order::Pin(pin) => {
                let to = name(pin.to)?;
                ensure!(!orders.drained.contains(&pin.to), "{to} is drained; undo that first");
                ensure!(!pin.dirs.is_empty(), "a pin needs a directory");
                orders.pins.retain(|earlier| earlier.dirs.first() != pin.dirs.first());
                orders.pins.push(pin.clone());
                let pinned: usize = orders.pins.iter().map(|pin| pin.dirs.len()).sum();
                ensure!(pinned <= PINNED_MAX, "too many directories are pinned; unpin some");
            }
            Order::Unpin(dir) => orders.pins.retain(|pin| pin.dirs.first() != Some(dir)),
            Order::Drain { server, drain } => {
                let name = name(*server)?;
                orders.drained.retain(|drained| drained != server);
                if *drain {
                    if let Some(pin) = orders.pins.iter().find(|pin| pin.to == *server) {
                        bail!("{} is pinned to {name}; unpin it, or pin it elsewhere", pin.path);
                    }
                    orders.drained.push(*server);
                    let is_any_left = servers.iter().any(|it| !orders.drained.contains(&it.shard));
                    ensure!(is_any_left, "no other server would be left");
                }
            }
            Order::Forget(server) if orders.drained.contains(server) => {
                ensure!(*level >= Level::L15 && trial.is_none(), "run `baton upgrade` first");
                servers.retain(|it| it.shard != *server);
            }
            Order::Forget(server) => bail!("run `baton drain {}` first", name(*server)?),
            Order::Limit { client, requests: None } => _ = self.limits.0.remove(client),
            Order::Limit { client, requests: Some(requests) } => {
                let level = trial.map_or(*level, |it| it.from);
                ensure!(
                    level >= Level::L18 && level.has_keepers(),
                    "limits need level 18; run `baton upgrade` first"
                );
                ensure!(client.len() <= CLIENT_NAME_MAX, "that client's name is too long");
                self.limits.0.insert(client.clone(), *requests);
                ensure!(
                    self.limits.0.len() <= LIMITS_MAX,
                    "too many clients are limited; lift some limits"
                );
            }
            Order::BusyAbove(rate) => orders.busy_above = Some(*rate),
            Order::AddGateway(gateway) => self.enrol_gateway(gateway)?,
            Order::Balancer(on) => orders.balancer_off = !on,
        }
        Ok(())
    }
}
