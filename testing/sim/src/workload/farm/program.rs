//! An application that makes random calls on few names and few bytes, so that calls collide.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use baton_client::{Access, RenameMode};
use baton_protocol::{Entry, Id, Kind, Lock, LockKind, LockMode, Name, Timestamp, WINDOW};

use super::Farm;
use crate::nodes::{Actor, Opened, Settings, name};
use crate::world::{ms, now, secs, sleep, within, world};

const OPEN_MAX: usize = 3;
const DIRS_MAX: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verb {
    Write,
    Append,
    Punch,
    Allocate,
    Read,
    Sync,
    SyncAll,
    Truncate,
    Utimens,
    Chgrp,
    Stat,
    Lock,
    Open,
    Close,
    Lookup,
    List,
    StatDir,
    Create,
    Mkdir,
    Link,
    Unlink,
    Rmdir,
    Rename,
    Unpack,
    Publish,
}

/// What the programs of one run do, and how fast.
#[derive(Debug)]
pub struct Mix {
    verbs: Vec<(Verb, u64)>,
    /// Where in a file they work: the start, the edge of a window, and past any first grant.
    regions: Vec<u64>,
    names: u64,
    think: Duration,
    /// The share of calls that are given up on part way.
    impatience: f64,
    pub duration: Duration,
}

impl Mix {
    pub fn draw(&Settings { cell, unpacks, .. }: &Settings) -> Mix {
        use Verb::*;
        let dice = &world().dice;
        let mut verbs = vec![(Read, 6), (Stat, 3), (Open, 2), (Lookup, 2)];
        let on_data = [
            (Write, 8),
            (Write, 4),
            (Append, 5),
            (Punch, 1),
            (Allocate, 1),
            (Read, 10),
            (Sync, 4),
            (SyncAll, 1),
            (Truncate, 1),
            (Utimens, 1),
            (Chgrp, 1),
            (Stat, 5),
            (Lock, 2),
            (Close, 2),
        ];
        let on_names = [
            (Lookup, 8),
            (List, 4),
            (StatDir, 2),
            (Create, 5),
            (Create, 2),
            (Mkdir, 3),
            (Link, 3),
            (Unlink, 4),
            (Rmdir, 2),
            (Rename, 8),
            (Publish, 2),
        ];
        let (data, names) = dice.pick(&[(0.7, 0.0), (0.15, 0.85), (0.6, 0.6)]);
        verbs.extend(on_data.into_iter().filter(|_| dice.chance(data)));
        verbs.extend(on_names.into_iter().filter(|_| dice.chance(names)));
        verbs.extend(unpacks.then_some((Unpack, 3)));
        let regions = [0, WINDOW / cell - 4, (1 << 33) / cell][..dice.pick(&[1, 1, 2, 3])].to_vec();
        let think = dice.pick(&[ms(5), ms(100), ms(500), ms(500), secs(2)]);
        let (names, impatience) = (dice.pick(&[2, 3, 5, 12]), dice.pick(&[0.0, 0.0, 0.0, 0.02]));
        Mix { verbs, regions, names, think, impatience, duration: (think * 40).min(secs(30)) }
    }
}

pub struct Program {
    farm: Rc<Farm>,
    actor: Actor,
    open: Vec<(Entry, Access, Opened)>,
}

impl Program {
    pub fn new(farm: Rc<Farm>, actor: Actor) -> Program {
        Program { farm, actor, open: Vec::new() }
    }

    pub async fn run(mut self) {
        let (world, farm) = (world(), self.farm.clone());
        let (dice, mix) = (&world.dice, &farm.mix);
        // Some only read, so that caches last long enough to go stale.
        let only_reads = dice.chance(0.3);
        let mut calls = 0;
        while !farm.closing.get() {
            let verb = dice.weighted(&mix.verbs);
            let reads = matches!(
                verb,
                Verb::Read | Verb::Stat | Verb::Open | Verb::Lookup | Verb::List | Verb::StatDir
            );
            if only_reads && !reads {
                continue;
            }
            if verb != Verb::Lock && dice.chance(mix.impatience) {
                within(
                    dice.spread(Duration::from_micros(100), ms(50)),
                    self.call(verb, only_reads),
                )
                .await;
            } else {
                self.call(verb, only_reads).await;
            }
            // Faults outlast a hasty run, which would otherwise make a million calls meanwhile.
            calls += 1;
            let think = if calls < 100 { mix.think } else { mix.think.max(secs(1)) };
            sleep(if dice.chance(0.5) { dice.up_to(2 * think) } else { dice.up_to(ms(1)) }).await;
        }
        if dice.chance(0.7) {
            drop(self.actor.sync_all().await);
        }
    }

    /// Keeps changing things until then, and goes on with a handle however often it has failed.
    pub async fn run_stubbornly(mut self, until: Duration) {
        use Verb::*;
        let dice = &world().dice;
        let entry = dice.pick(&self.farm.hot);
        let file = self.actor.open(entry.id, Access::Write);
        self.keep(entry, Access::Write, file.clone());
        while now() < until {
            let on_file =
                [Write, Write, Append, Truncate, Truncate, Chgrp, Allocate, Sync, Sync, Read];
            match dice.chance(0.6) {
                true => self.call_on(&file, Access::Write, dice.pick(&on_file)).await,
                false => {
                    self.call(
                        dice.pick(&[Publish, Publish, Rename, Unlink, Create, SyncAll]),
                        false,
                    )
                    .await
                }
            };
            sleep(dice.up_to(dice.pick(&[ms(1), ms(300), secs(1)]))).await;
        }
    }

    /// Writes a file under a name that nobody else uses, and gives it or its directory one that
    /// others do use. It takes no notice of errors, and seldom syncs.
    async fn publish(&mut self, dir: Id, to: (Id, Name)) -> Option<()> {
        let (dice, actor) = (&world().dice, &self.actor);
        let draft = (dir, name(&format!("t{}", self.farm.cluster.serial())));
        let is_tree = dice.chance(0.2);
        let home = match is_tree {
            true => actor.create(dir, &draft.1, Kind::Directory).await.ok()?.id,
            false => dir,
        };
        let file = actor.create_open(home, &draft.1).await.ok()?;
        let entry =
            Entry { id: file.id, ino: baton_protocol::Ino(file.id.serial()), kind: Kind::File };
        drop(file.write(self.cells(8)).await);
        sleep(dice.up_to(ms(600))).await;
        drop(file);
        for _ in 0..dice.pick(&[0, 0, 0, 2]) {
            match dice.chance(0.5) {
                true => drop(actor.open(entry.id, Access::Read).sync().await),
                false => drop(actor.sync_all().await),
            }
        }
        match dice.below(4) {
            0 if !is_tree => actor.link(to.0, &to.1, entry).await,
            1 => actor.rename(to, draft, RenameMode::Exchange).await,
            _ => actor.rename(draft, to, RenameMode::Replace).await,
        }
        .ok()
    }

    /// Looks at the same few things again and again, without waiting for earlier answers, so that
    /// a cache that is stale for only a moment is seen to be.
    pub async fn watch(self) {
        let (dice, actor) = (&world().dice, &self.actor);
        let (file, place) = (actor.open(dice.pick(&self.farm.hot).id, Access::Read), self.place());
        let (period, waiting) = (dice.pick(&[ms(40), ms(150), ms(400)]), Rc::new(()));
        let elsewhere: Vec<Id> = (0..dice.below(4)).map(|_| self.farm.any_dir()).collect();
        while !self.farm.closing.get() {
            let (actor, file, (dir, name)) = (actor.clone(), file.clone(), place.clone());
            let (cells, waiting) = (self.cells(24), waiting.clone());
            let choice = dice.below(3 + elsewhere.len() as u64) as usize;
            let other = elsewhere.get(choice).copied();
            if Rc::strong_count(&waiting) < 40 {
                self.actor.pid.detach(async move {
                    match (other, choice % 3) {
                        (Some(dir), _) => drop(actor.stat(dir).await),
                        (None, 0) => drop(file.read(cells).await),
                        (None, 1) => drop(file.stat().await),
                        (None, _) => drop(actor.lookup(dir, &name).await),
                    }
                    drop(waiting);
                });
            }
            sleep(dice.up_to(2 * period)).await;
        }
    }

    fn place(&self) -> (Id, Name) {
        (self.farm.any_dir(), name(&format!("n{}", world().dice.below(self.farm.mix.names))))
    }

    fn cells(&self, longest: u64) -> Range<u64> {
        let dice = &world().dice;
        let start =
            dice.pick(&self.farm.mix.regions) + dice.pick(&[0, dice.below(8), dice.below(16)]);
        start..start + 1 + dice.below(longest)
    }

    fn keep(&mut self, entry: Entry, access: Access, file: Opened) {
        self.open.insert(0, (entry, access, file));
        self.open.truncate(OPEN_MAX);
    }

    /// The errors are in the history, for the checkers to judge.
    async fn call(&mut self, verb: Verb, only_reads: bool) -> Option<()> {
        let (dice, actor) = (&world().dice, self.actor.clone());
        let (dir, name) = self.place();
        match verb {
            Verb::Open => self.open_any(only_reads).await?,
            Verb::Close => drop(self.open.pop()),
            Verb::SyncAll => actor.sync_all().await.ok()?,
            Verb::Lookup => drop(actor.lookup(dir, &name).await),
            Verb::List => drop(actor.list(dir).await),
            Verb::StatDir if dice.chance(0.2) && !only_reads => actor.chgrp(dir).await.ok()?,
            Verb::StatDir if dir.is_striped() && dice.chance(0.1) && !only_reads => {
                actor.utimens(dir, Timestamp((dice.any() >> 2) as i64)).await.ok()?
            }
            Verb::StatDir => drop(actor.stat(dir).await),
            Verb::Create if dice.chance(0.3) => drop(actor.create(dir, &name, Kind::File).await),
            Verb::Create => {
                let file = actor.create_open(dir, &name).await.ok()?;
                let entry = Entry {
                    id: file.id,
                    ino: baton_protocol::Ino(file.id.serial()),
                    kind: Kind::File,
                };
                self.keep(entry, Access::Write, file);
            }
            Verb::Mkdir => {
                let made = actor.create(dir, &name, Kind::Directory).await.ok()?;
                self.add_dir(made.id);
                crate::workload::stripes::scatter(&self.farm.cluster, &[made.id]);
                if self.farm.cluster.settings.unpacks {
                    self.unpack_into(made.id).await?;
                }
            }
            Verb::Unpack => {
                let name = crate::nodes::name(&format!("u{}", self.farm.cluster.serial()));
                let mut dir = dir;
                if dice.chance(0.7) {
                    dir = actor.create(dir, &name, Kind::Directory).await.ok()?.id;
                    self.add_dir(dir);
                }
                self.unpack_into(dir).await?;
            }
            Verb::Publish => self.publish(self.farm.any_dir(), (dir, name)).await?,
            Verb::Link => actor.link(dir, &name, self.open.first()?.0).await.ok()?,
            Verb::Unlink => actor.unlink(dir, &name).await.ok()?,
            Verb::Rmdir => actor.rmdir(dir, &name).await.ok()?,
            Verb::Rename => {
                let modes = [
                    RenameMode::Replace,
                    RenameMode::Replace,
                    RenameMode::NoReplace,
                    RenameMode::Exchange,
                ];
                actor.rename((dir, name), self.place(), dice.pick(&modes)).await.ok()?;
            }
            _ if self.open.is_empty() => self.open_any(only_reads).await?,
            _ => {
                let (_, access, file) = dice.pick(&self.open);
                if self.call_on(&file, access, verb).await.is_none() && dice.chance(0.7) {
                    self.open.retain(|(_, _, other)| other.id != file.id);
                }
            }
        }
        Some(())
    }

    fn add_dir(&self, dir: Id) {
        let mut dirs = self.farm.dirs.borrow_mut();
        if dirs.len() == DIRS_MAX {
            dirs.swap_remove(world().dice.among(1..DIRS_MAX as u64) as usize);
        }
        dirs.push(dir);
    }

    /// As `tar` does, and with the names that every other program is using.
    async fn unpack_into(&mut self, dir: Id) -> Option<()> {
        use Verb::*;
        let dice = &world().dice;
        for _ in 0..dice.among(1..8) {
            let (_, name) = self.place();
            if self.actor.lookup(dir, &name).await.ok()?.is_some() {
                self.actor.unlink(dir, &name).await.ok()?;
            }
            if dice.chance(0.2) {
                self.actor.create(dir, &name, Kind::File).await.ok()?;
                continue;
            }
            let file = self.actor.create_open(dir, &name).await.ok()?;
            for _ in 0..dice.below(5) {
                let verb = dice.pick(&[Write, Append, Utimens, Chgrp, Stat, Read]);
                self.call_on(&file, Access::Write, verb).await?;
            }
            if dice.chance(0.1) {
                file.sync().await.ok()?;
            }
            if dice.chance(0.2) {
                self.actor.chgrp(dir).await.ok()?;
            }
            if dice.chance(0.3) {
                sleep(dice.up_to(dice.pick(&[ms(10), ms(10), ms(10), secs(2)]))).await;
            }
        }
        if self.farm.cluster.settings.copies_trees {
            self.copy_and_remove(dir).await?;
            self.grow_and_fell(dir).await?;
        }
        Some(())
    }

    /// As `rsync` does, and then as `rm` does.
    async fn copy_and_remove(&mut self, dir: Id) -> Option<()> {
        let dice = &world().dice;
        for number in 0..10 {
            let [draft, name] =
                ["draft", "part"].map(|it| crate::nodes::name(&format!("{it}{number}")));
            if number > 2 {
                drop(self.actor.create(dir, &name, Kind::File).await);
                continue;
            }
            self.actor.lookup(dir, &draft).await.ok()?;
            let Ok(file) = self.actor.create_open(dir, &draft).await else { continue };
            self.call_on(&file, Access::Write, Verb::Write).await?;
            let (id, mtime) = (file.id, baton_protocol::Timestamp(dice.below(1 << 30) as i64));
            drop(file);
            self.actor.utimens(id, mtime).await.ok()?;
            self.actor.lookup(dir, &name).await.ok()?;
            self.actor
                .rename((dir, draft), (dir, name), baton_client::RenameMode::Replace)
                .await
                .ok()?;
        }
        sleep(dice.up_to(secs(1))).await;
        for (name, entry) in self.actor.list(dir).await.ok()? {
            if entry.kind == Kind::File && name.as_bytes().starts_with(b"part") {
                self.actor.lookup(dir, &name).await.ok()?;
                self.actor.unlink(dir, &name).await.ok()?;
            }
        }
        Some(())
    }

    /// Makes a tree of directories with a few files in them, and removes it again.
    async fn grow_and_fell(&mut self, top: Id) -> Option<()> {
        let (dice, mut dirs, mut made) = (&world().dice, vec![top], Vec::new());
        for number in 0..dice.weighted(&[(12, 4), (24, 4), (80, 1)]) {
            let dir = if dice.chance(0.5) { dice.pick(&dirs) } else { dirs[dirs.len() - 1] };
            let [branch, leaf] =
                ["branch", "leaf"].map(|it| crate::nodes::name(&format!("{it}{number}")));
            self.actor.lookup(dir, &branch).await.ok()?;
            let new = self.actor.create(dir, &branch, Kind::Directory).await.ok()?.id;
            dirs.push(new);
            made.push((dir, branch, true));
            if dice.chance(0.3) {
                let file = self.actor.create_open(new, &leaf).await.ok()?;
                made.push((new, leaf, false));
                self.call_on(&file, Access::Write, Verb::Write).await?;
                self.call_on(
                    &file,
                    Access::Write,
                    dice.pick(&[Verb::Stat, Verb::Read, Verb::Sync]),
                )
                .await?;
            }
        }
        sleep(dice.up_to(dice.pick(&[ms(1), secs(1)]))).await;
        for (dir, name, is_directory) in made.into_iter().rev() {
            self.actor.lookup(dir, &name).await.ok()?;
            match is_directory {
                true => self.actor.rmdir(dir, &name).await.ok()?,
                false => self.actor.unlink(dir, &name).await.ok()?,
            }
        }
        Some(())
    }

    async fn open_any(&mut self, only_reads: bool) -> Option<()> {
        let dice = &world().dice;
        let (dir, name) = self.place();
        let found = if dice.chance(0.6) { self.actor.lookup(dir, &name).await.ok()? } else { None };
        let entry =
            found.filter(|entry| entry.kind == Kind::File).unwrap_or(dice.pick(&self.farm.hot));
        let access = if only_reads || dice.chance(0.2) { Access::Read } else { Access::Write };
        let file = self.actor.open(entry.id, access);
        // It was open while it still had a name, so it must stay readable.
        (file.stat().await.ok()?.nlink > 0).then(|| self.keep(entry, access, file))
    }

    async fn call_on(&self, file: &Opened, access: Access, verb: Verb) -> Option<()> {
        let (dice, actor) = (&world().dice, &self.actor);
        match verb {
            Verb::Stat => file.stat().await.map(drop),
            Verb::Sync => file.sync().await,
            Verb::Truncate if dice.chance(0.5) && matches!(access, Access::Write) => {
                file.truncate(self.cells(1).start).await
            }
            Verb::Truncate => actor.truncate(file.id, self.cells(1).start).await,
            Verb::Utimens => actor.utimens(file.id, Timestamp((dice.any() >> 2) as i64)).await,
            Verb::Chgrp => actor.chgrp(file.id).await,
            Verb::Lock => return self.lock_for_a_while(file).await,
            _ if verb == Verb::Read || matches!(access, Access::Read) => {
                file.read(self.cells(24)).await.map(drop)
            }
            Verb::Append => file.append(dice.among(1..5)).await.map(drop),
            Verb::Punch => file.punch(self.cells(6)).await,
            Verb::Allocate => file.allocate(self.cells(8).end).await,
            _ => file.write(self.cells(8)).await.map(drop),
        }
        .ok()
    }

    async fn lock_for_a_while(&self, file: &Opened) -> Option<()> {
        let dice = &world().dice;
        let (kind, first, last) = dice.pick(&[
            (LockKind::Flock, 0, u64::MAX),
            (LockKind::Range, 0, 9),
            (LockKind::Range, 9, 20),
            (LockKind::Range, 10, u64::MAX),
        ]);
        let mode = dice.pick(&[LockMode::Shared, LockMode::Exclusive, LockMode::Exclusive]);
        let lock =
            Lock { kind, mode, owner: self.farm.cluster.serial().into(), pid: 1, first, last };
        file.lock(lock, dice.chance(0.7)).await.ok()?;
        sleep(dice.up_to(2 * self.farm.mix.think)).await;
        file.lock(Lock { mode: LockMode::Unlock, ..lock }, false).await.ok()
    }
}
