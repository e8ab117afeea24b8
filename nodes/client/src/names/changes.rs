//! The calls that change names.
//!
//! A request says what it expects each name to lead to, so that the shard knows at once which
//! inodes it touches. If another client got in between, the answer is `Raced` and we look again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use baton_client_core::Answer;
use baton_protocol::{
    ANCESTRY_MAX, Entry, Error as Refusal, Id, Inode, Kind, Name, NewInode, Op, Outcome, Rename,
};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{Attr, Client, Error, File, Leased, Result};

/// A climb that is longer than this is left out of a rename's ancestry if the other one will do.
const LONG_CLIMB: usize = 16;
const PROMPT_RETRIES: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(1);

/// A new name, and what it leads to.
#[derive(Clone, Debug)]
pub struct Created {
    pub entry: Leased<Entry>,
    pub attr: Leased<Attr>,
}

/// What a name led to before a removal or a rename took it away.
#[derive(Clone, Copy, Debug)]
pub struct Unnamed {
    pub entry: Entry,
    /// It is a file, and its shard has not said that this name was its last.
    pub may_have_other_names: bool,
}

impl Unnamed {
    fn new(entry: Entry, outcome: &Outcome) -> Unnamed {
        let may_have_other_names = !entry.id.is_directory() && *outcome != Outcome::Removed;
        Unnamed { entry, may_have_other_names }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

/// Is shown what the names of a removal or a rename lead to before each attempt, and can refuse it.
pub type Condition<'a> = &'a (dyn Fn(&[Option<Entry>]) -> Result<()> + Sync);

/// The shard keeps a name for a rename that has lost a race for it. If that rename ends in any other
/// way than by winning, those behind it must not be left to wait.
struct Turn<'a> {
    client: &'a Client,
    dir: Id,
    name: &'a Name,
    /// An exchange replaces its first name too, and may lose the race for either.
    exchanged: Option<(Id, &'a Name)>,
    condition: Condition<'a>,
    is_kept: AtomicBool,
    /// The last directory that an attempt has prepared to publish, from each of the two names.
    prepared: Mutex<[Option<Id>; 2]>,
}

impl Turn<'_> {
    /// A rename covers the writes that came before it, so a directory need be prepared only once.
    /// That can be slow, and an attempt that repeated it would be as likely to lose as the last.
    async fn prepare(&self, side: usize, id: Id, parent: Id) -> Result<()> {
        if self.prepared.lock()[side] != Some(id) {
            self.client.prepare_to_publish(id, parent).await?;
            self.prepared.lock()[side] = Some(id).filter(Id::is_directory);
        }
        Ok(())
    }

    fn names(&self) -> impl Iterator<Item = (Id, Name)> {
        let names = [(self.dir, self.name)].into_iter().chain(self.exchanged);
        names.map(|(dir, name)| (dir.stripe_for(name), name.clone()))
    }

    async fn ask(&self, mut rename: Rename) -> Result<Outcome> {
        rename.from_dir = rename.from_dir.stripe_for(&rename.from_name);
        rename.to_dir = rename.to_dir.stripe_for(&rename.to_name);
        (self.condition)(&[Some(rename.entry), rename.replaced])?;
        let outcome = self.client.change_names(Op::Rename(Box::new(rename))).await;
        match outcome {
            Ok(_) => self.is_kept.store(false, Relaxed),
            Err(Error::Refused(Refusal::Raced)) => {
                self.is_kept.store(true, Relaxed);
                let wait = |(dir, name)| self.client.driver().ask(Op::AwaitTurn { dir, name });
                futures::future::try_join_all(self.names().map(wait)).await?;
            }
            Err(_) => {}
        }
        Ok(outcome?.outcome)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if self.is_kept.load(Relaxed) {
            for (dir, name) in self.names() {
                let forgo = Op::Forgo { dir, name };
                drop(self.client.driver().begin(|core, ticket| core.call(ticket, forgo)));
            }
        }
    }
}

impl Client {
    /// `mkdir`, `symlink` and `mknod`. Fails if the name exists.
    pub async fn create(&self, dir: Id, name: &Name, new: NewInode) -> Result<Created> {
        self.unless_taken((dir, name), || self.make(dir, name, new.clone())).await
    }

    async fn make(&self, dir: Id, name: &Name, new: NewInode) -> Result<Created> {
        let op = Op::Create { dir: dir.stripe_for(name), name: name.clone(), new, write: false };
        self.check_permission(&op).await?;
        let answer = self.driver().ask(op).await?;
        Ok(self.named(dir, name, created_entry(&answer)?, Some(&answer)).await)
    }

    /// Creates a file, opens it, and gets the right to buffer writes, all in one request.
    pub async fn create_open(
        &self,
        dir: Id,
        name: &Name,
        new: NewInode,
    ) -> Result<(Created, File)> {
        self.unless_taken((dir, name), || self.make_open(dir, name, new.clone())).await
    }

    async fn make_open(&self, dir: Id, name: &Name, new: NewInode) -> Result<(Created, File)> {
        let op = Op::Create { dir: dir.stripe_for(name), name: name.clone(), new, write: true };
        self.check_permission(&op).await?;
        let (handle, answer) =
            self.driver().begin_if(true, |core, ticket| core.create_open(ticket, op));
        // Made before its id is known, so that the handle is closed even if this future is dropped.
        let mut file = File::new(self.clone(), dir, handle?);
        let answer = answer.await?;
        let entry = created_entry(&answer)?;
        file.id = entry.id;
        Ok((self.named(dir, name, entry, Some(&answer)).await, file))
    }

    pub async fn link(&self, dir: Id, name: &Name, entry: Entry) -> Result<Created> {
        if entry.kind == Kind::Directory {
            return Err(Refusal::Denied.into());
        }
        let attempt = || async {
            self.prepare_to_publish(entry.id, dir).await?;
            let dir = dir.stripe_for(name);
            self.change_names(Op::Link { dir, name: name.clone(), entry, grounds: None }).await
        };
        let answer = self.unless_taken((dir, name), || self.retry_races(&attempt)).await?;
        Ok(self.named(dir, name, entry, Some(&answer)).await)
    }

    /// The change has been made, so this must not fail, even if somebody has undone it already.
    async fn named(&self, dir: Id, name: &Name, entry: Entry, answer: Option<&Answer>) -> Created {
        let answered = answer.and_then(|answer| answer.attr(entry.id));
        // A kernel has the directory locked, and asks again before it shows the size.
        let ask = async || match self.has_upper_cache() {
            true => self.describe(entry.id).await,
            false => self.getattr(entry.id).await,
        };
        let attr = match self.cached_attr(entry.id).or(answered.map(Leased::uncached)) {
            Some(attr) => attr,
            None => ask().await.unwrap_or_else(|_| {
                let gone = Inode { ino: entry.ino, kind: entry.kind, ..Inode::default() };
                Leased::uncached(Arc::new(gone))
            }),
        };
        let cached = self.cached_name(dir, name).filter(|cached| cached.value == Some(entry));
        let valid_for = cached.map_or(Duration::ZERO, |cached| cached.valid_for);
        Created { entry: Leased { value: entry, valid_for }, attr }
    }

    pub async fn unlink(&self, dir: Id, name: &Name) -> Result<()> {
        self.remove_if((dir, name), false, &|_| Ok(())).await.map(drop)
    }

    pub async fn rmdir(&self, dir: Id, name: &Name) -> Result<()> {
        self.remove_if((dir, name), true, &|_| Ok(())).await.map(drop)
    }

    /// Either of those.
    pub async fn remove_if(
        &self,
        (dir, name): (Id, &Name),
        directory: bool,
        condition: Condition<'_>,
    ) -> Result<Unnamed> {
        let attempt = || async {
            let entry = self.lookup(dir, name).await?.value.ok_or(Refusal::NotFound)?;
            check_kind(entry, directory)?;
            condition(&[Some(entry)])?;
            let dir = dir.stripe_for(name);
            let unlink = Op::Unlink { dir, name: name.clone(), entry, grounds: None };
            let outcome = self.change_names(unlink).await?.outcome;
            if outcome != Outcome::Removed {
                self.show_if_directory(entry.id).await;
            }
            drop(self.check_unless_removed(entry.id).await);
            Ok(Unnamed::new(entry, &outcome))
        };
        self.unraced(attempt).await
    }

    /// Atomic to every observer. What this client has written to the file, or below the
    /// directory, is committed first. If any of that has been lost, the rename fails.
    pub async fn rename(
        &self,
        from_dir: Id,
        from: &Name,
        to_dir: Id,
        to: &Name,
        mode: RenameMode,
    ) -> Result<()> {
        self.rename_if((from_dir, from), (to_dir, to), mode, &|_| Ok(())).await.map(drop)
    }

    /// The same. Returns what `to` led to before.
    pub async fn rename_if(
        &self,
        from: (Id, &Name),
        to: (Id, &Name),
        mode: RenameMode,
        condition: Condition<'_>,
    ) -> Result<Option<Unnamed>> {
        if from.0.volume() != to.0.volume() {
            return Err(Refusal::OtherVolume.into());
        }
        let (entry, other) =
            self.as_one_call(self.rename_in_turn(from, to, mode, condition)).await?;
        let show = |it: Entry| self.show_if_directory(it.id);
        futures::future::join(show(entry), OptionFuture::from(other.map(|it| show(it.entry))))
            .await;
        Ok(other)
    }

    async fn rename_in_turn(
        &self,
        (from_dir, from): (Id, &Name),
        (to_dir, to): (Id, &Name),
        mode: RenameMode,
        condition: Condition<'_>,
    ) -> Result<(Entry, Option<Unnamed>)> {
        let (is_kept, prepared) = Default::default();
        let exchanged = (mode == RenameMode::Exchange).then_some((from_dir, from));
        let turn =
            Turn { client: self, dir: to_dir, name: to, exchanged, condition, is_kept, prepared };
        if mode != RenameMode::Exchange
            && from_dir == to_dir
            && self.cached_name(to_dir, to).is_none()
            && let Some(entry) = self.cached_name(from_dir, from).and_then(|name| name.value)
            && condition(&[Some(entry), None]).is_ok()
        {
            // In a directory that many are filling, nobody may cache that a name is absent. It
            // nearly always is, so it is quicker to be refused now and then than to ask each time.
            let rename = Rename::plain((from_dir, from.clone()), entry, (to_dir, to.clone()));
            let attempt = async {
                turn.prepare(0, entry.id, from_dir).await?;
                turn.ask(rename).await
            };
            match attempt.await {
                Err(Error::Refused(Refusal::Raced)) => {}
                outcome => return outcome.map(|_| (entry, None)),
            }
        }
        self.unraced(|| self.try_rename((from_dir, from), &turn, mode)).await
    }

    async fn try_rename(
        &self,
        (from_dir, from): (Id, &Name),
        turn: &Turn<'_>,
        mode: RenameMode,
    ) -> Result<(Entry, Option<Unnamed>)> {
        let (to_dir, to) = (turn.dir, turn.name);
        let source = async {
            let entry = self.lookup(from_dir, from).await?.value.ok_or(Refusal::NotFound)?;
            turn.prepare(0, entry.id, from_dir).await.map(|()| entry)
        };
        let (entry, replaced) = futures::future::join(source, self.lookup(to_dir, to)).await;
        let (entry, replaced) = (entry?, replaced?.value);
        let exchange = mode == RenameMode::Exchange;

        let returning = replaced.filter(|_| exchange);
        let gains_directory =
            [returning, Some(entry)].map(|it| it.is_some_and(|it| it.id.is_directory()));
        let climb = || async {
            match from_dir != to_dir && gains_directory.contains(&true) {
                true => self.ancestry([from_dir, to_dir], gains_directory).await,
                false => Ok(Vec::new()),
            }
        };
        let ancestry = climb().await?;
        let is_above = |entry: Entry| ancestry.iter().any(|(dir, _)| *dir == entry.id);
        let verdict = match replaced {
            None if exchange => Some(Err(Refusal::NotFound)),
            // A directory has one name, so it has moved between the two lookups.
            Some(it) if it == entry && it.id.is_directory() && (from_dir, from) != (to_dir, to) => {
                Some(Err(Refusal::Raced))
            }
            Some(_) if mode == RenameMode::NoReplace => Some(Err(Refusal::Exists)),
            Some(other) if other == entry => {
                Some(Ok((entry, Some(Unnamed::new(other, &Outcome::Done)))))
            }
            _ if is_above(entry) => Some(Err(Refusal::Invalid)),
            Some(other) if is_above(other) && exchange => Some(Err(Refusal::Invalid)),
            Some(other) if is_above(other) => Some(Err(Refusal::NotEmpty)),
            Some(other) if !exchange => check_kind(other, entry.id.is_directory()).err().map(Err),
            _ => None,
        };
        if let Some(verdict) = verdict {
            // The names were read one at a time, and may never have been so together.
            let unchanged = self.lookup(from_dir, from).await?.value == Some(entry)
                && self.lookup(to_dir, to).await?.value == replaced
                && climb().await? == ancestry;
            let entries = if unchanged { verdict } else { Err(Refusal::Raced) }?;
            return (turn.condition)(&[Some(entry), replaced]).map(|()| entries);
        }
        if let Some(other) = replaced.filter(|_| exchange) {
            turn.prepare(1, other.id, to_dir).await?;
        }
        let into_sticky = replaced.is_some() && self.finds_sticky(to_dir).await?;
        let plain = Rename::plain((from_dir, from.clone()), entry, (to_dir, to.clone()));
        let outcome =
            turn.ask(Rename { replaced, exchange, into_sticky, ancestry, ..plain }).await?;
        if let Some(other) = replaced {
            drop(self.check_unless_removed(other.id).await);
        }
        Ok((entry, replaced.map(|it| Unnamed::new(it, &outcome))))
    }

    /// Makes a link, an unlink or a rename.
    pub(crate) async fn change_names(&self, op: Op) -> Result<Answer> {
        self.check_permission(&op).await?;
        self.transact(op).await
    }

    /// A change that spans shards does not wait for the recall of a
    /// delegation, or for a silent reader, because it would keep others from all that it has prepared.
    /// So that wait is here.
    pub(crate) async fn transact(&self, mut op: Op) -> Result<Answer> {
        loop {
            self.check_user(&mut op).await?;
            match self.driver().ask(op.clone()).await {
                Err(Error::Refused(Refusal::Delegated)) => {}
                Err(Error::Refused(Refusal::NotEmpty)) if self.has_been_emptied(&op).await => {
                    return Err(Refusal::Raced.into());
                }
                Err(Error::Refused(Refusal::Denied)) if self.has_changed_hands(&op).await? => {
                    return Err(Refusal::Raced.into());
                }
                outcome => return outcome,
            }
            let touched = match &op {
                Op::Link { dir, entry, .. } | Op::Unlink { dir, entry, .. } => vec![*dir, entry.id],
                Op::RemoveVolume { entry, .. } => vec![Id::ROOT, entry.id],
                Op::SetAttr { id, .. } => vec![*id],
                Op::Rename(it) => {
                    let replaced = it.replaced.map(|entry| entry.id);
                    [it.from_dir, it.to_dir, it.entry.id].into_iter().chain(replaced).collect()
                }
                _ => return Err(Error::BadAnswer),
            };
            let with_stripes =
                |id: Id| [id, id.unstriped()].into_iter().chain(id.unstriped().stripes());
            let directories =
                BTreeSet::from_iter(touched.into_iter().flat_map(with_stripes).map(Id::home));
            let recalls =
                directories.into_iter().map(|dir| self.driver().ask(Op::AwaitRecall { dir }));
            futures::future::try_join_all(recalls).await?;
        }
    }

    /// For what has been renamed or removed.
    async fn show_if_directory(&self, id: Id) {
        if id.is_directory() {
            self.show_new_place(id).await;
        }
    }

    /// Whether the directory that this would remove is empty, with what another client may have buffered.
    async fn has_been_emptied(&self, op: &Op) -> bool {
        let dir = match op {
            Op::Unlink { entry, .. } => entry.id,
            Op::Rename(it) if let Some(replaced) = it.replaced => replaced.id,
            _ => return false,
        };
        self.readdir(dir, Default::default()).await.is_ok_and(|it| it.names.is_empty() && !it.more)
    }

    /// A rename's [`Rename::ancestry`], given its two directories and which of them gain another.
    async fn ancestry(&self, dirs: [Id; 2], gains_directory: [bool; 2]) -> Result<Vec<(Id, Id)>> {
        let mut climbs = dirs.map(|dir| vec![dir]);
        // Which climb has passed each directory, and at which step.
        let mut passed = FxHashMap::from_iter([(dirs[0], (0, 0)), (dirs[1], (1, 0))]);
        // By turns, so that neighbours deep in a tree ask nothing of the shards above them.
        for (this, other) in [(0, 1), (1, 0)].into_iter().cycle() {
            let top = *climbs[this].last().expect("a climb has a start");
            if top == Id::ROOT {
                if climbs[other].len() > LONG_CLIMB && !gains_directory[other] {
                    climbs[other].clear();
                    break;
                }
                continue;
            }
            if climbs[this].len() > ANCESTRY_MAX {
                return Err(Refusal::TooDeep.into());
            }
            let gone = if climbs[this].len() == 1 { Refusal::NotFound } else { Refusal::Raced };
            let parent = self.parent(top).await?.ok_or(gone)?;
            let earlier = passed.insert(parent, (this, climbs[this].len()));
            climbs[this].push(parent);
            match earlier {
                Some((climb, _)) if climb == this => return Err(Refusal::Raced.into()),
                Some((_, step)) => {
                    climbs[other].truncate(step + 1);
                    break;
                }
                None => {}
            }
        }
        let steps = climbs.iter().flat_map(|climb| climb.windows(2));
        let steps: Vec<_> = steps.map(|step| (step[0], step[1])).collect();
        if steps.len() > ANCESTRY_MAX { Err(Refusal::TooDeep.into()) } else { Ok(steps) }
    }

    /// `None` once the directory has been removed.
    pub async fn parent(&self, dir: Id) -> Result<Option<Id>> {
        match self.peek(dir).await {
            Ok(attr) => Ok(attr.value.parent.filter(|_| attr.value.nlink > 0)),
            Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn unraced<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        self.as_one_call(self.retry_races(attempt)).await
    }

    /// A shard refuses a name without asking whether another client has buffered its removal. A lookup asks.
    async fn unless_taken<T, F: Future<Output = Result<T>>>(
        &self,
        (dir, name): (Id, &Name),
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        self.as_one_call(async {
            loop {
                match attempt().await {
                    Err(Error::Refused(Refusal::Exists))
                        if self.lookup(dir, name).await.is_ok_and(|it| it.value.is_none()) => {}
                    outcome => return outcome,
                }
            }
        })
        .await
    }

    async fn retry_races<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut races: u32 = 0;
        loop {
            match attempt().await {
                Err(Error::Refused(Refusal::Raced)) => races += 1,
                outcome => return outcome,
            }
            if let Some(more) = races.checked_sub(PROMPT_RETRIES) {
                // Scaled by the session, so that two racers fall out of step.
                let percent = 50 + (self.session().0 % 100) as u32;
                self.driver().host.sleep(RETRY_PAUSE * (1 << more.min(7)) * percent / 100).await;
            }
        }
    }
}

pub(crate) fn created_entry(answer: &Answer) -> Result<Entry> {
    match answer.outcome {
        Outcome::Created { entry, .. } => Ok(entry),
        _ => Err(Error::BadAnswer),
    }
}

fn check_kind(entry: Entry, directory: bool) -> Result<(), Refusal> {
    match (entry.kind == Kind::Directory, directory) {
        (true, false) => Err(Refusal::IsDirectory),
        (false, true) => Err(Refusal::NotDirectory),
        _ => Ok(()),
    }
}
