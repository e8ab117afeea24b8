//! The private names under which copies are made. One rename then gives a verified copy its real name, so that
//! name only ever leads to a whole file.
//!
//! A **part** is the copy of a large file. Its name follows from the real one, so a later import finds it and goes on.
//! Whoever writes, renames or removes it has a lock on it, and a client that has lost that lock can do none of these.
//! Any other copy is whole from its birth, and has a **spare** name, which is drawn at random. A part takes
//! such a name before it gets its attributes, so a part with a mode is never an import's.
//!
//! Any user can work out a part's name, make a file of that name and keep it open. So a part belongs to root until it
//! is whole, and is born with a mark that only root can set. A credential that cannot act as root can do neither. Its
//! parts have the owner and the group of their source, who gains nothing by forging one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use baton_client::{Access, Client, Error, File, RenameMode};
use baton_protocol::{
    Entry, Error as Refusal, Id, Inode, Kind, Lock, LockKind, LockMode, Name, NameHash, NewInode,
    XATTR_BYTES_MAX,
};
use bytes::Bytes;

use super::source::{self, Directory};
use crate::trees::faults::unless_gone;
use crate::trees::place::{leads_to, remove_exactly};

const PREFIX: &str = ".baton-import-";
const PART: &str = ".part";
const SPARE: &str = ".new";
const MARK: &[u8] = b"trusted.baton.part";
const DIGITS: usize = 32;
/// The names that one file's part can have, if others have taken the first.
const PART_NAMES: u8 = 16;

pub struct Staging {
    pub client: Client,
    /// Longer than the lock of an import that has died lasts.
    pub patience: Duration,
}

pub struct Part {
    pub name: Name,
    pub entry: Entry,
    /// It has the lock.
    pub file: File,
    /// This import has made it.
    pub is_new: bool,
}

/// The name that a copy is to get, and what that was seen to lead to.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    pub name: &'a Name,
    pub old: Option<Entry>,
}

/// Somebody keeps the lock on a part.
#[derive(Debug)]
pub struct Busy;

impl std::fmt::Display for Busy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("another import is copying it")
    }
}

pub fn spare_name() -> Name {
    private_name(fastrand::u128(..), SPARE)
}

fn private_name(number: u128, ending: &str) -> Name {
    Name::new(format!("{PREFIX}{number:0DIGITS$x}{ending}")).expect("it is short and plain")
}

/// Whether it is one of the private names, which no finished copy has.
pub fn is_an_imports_own(name: &Name) -> bool {
    is_private(name, PART) || is_private(name, SPARE)
}

fn is_private(name: &Name, ending: &str) -> bool {
    let rest = name.as_bytes().strip_prefix(PREFIX.as_bytes());
    let digits = rest.and_then(|it| it.strip_suffix(ending.as_bytes()));
    digits.is_some_and(|it| it.len() == DIGITS && it.iter().all(u8::is_ascii_hexdigit))
}

/// Whoever has given a part a mode or another name has made it their own.
fn is_unclaimed(part: &Inode) -> bool {
    part.kind == Kind::File && part.mode == 0 && part.nlink == 1
}

fn is_marked(xattrs: &[(Bytes, Bytes)]) -> bool {
    xattrs.iter().any(|(name, _)| name == MARK)
}

/// Whether an import has made it, as it would now make `new`.
fn is_genuine(part: &Inode, new: &NewInode) -> bool {
    is_unclaimed(part)
        && (part.uid, part.gid) == (new.uid, new.gid)
        && is_marked(&part.xattrs) == is_marked(&new.xattrs)
}

impl Staging {
    fn part_at_birth(&self, mut new: NewInode) -> NewInode {
        if self.client.confined_to().is_none() {
            let mut room = XATTR_BYTES_MAX - MARK.len();
            new.xattrs.retain(|(name, value)| {
                let left = room.checked_sub(name.len() + value.len()).filter(|_| name != MARK);
                left.inspect(|left| room = *left).is_some()
            });
            new.xattrs.push((MARK.into(), Bytes::new()));
            new.uid = 0;
        }
        NewInode { mode: 0, ..new }
    }

    /// Makes the file's part, or takes over the one that an earlier import has left.
    pub async fn part(
        &self,
        source: &Arc<dyn Directory>,
        dir: Id,
        real_name: &[u8],
        new: NewInode,
    ) -> Result<Part> {
        let new = self.part_at_birth(new);
        for number in 0..PART_NAMES {
            let hash = blake3::hash(&[real_name, &[number]].concat());
            let name = private_name(u128::from_le_bytes(hash.as_bytes()[..16].try_into()?), PART);
            if source::has(source, &name).await? {
                continue;
            }
            let made = self.client.create_open(dir, &name, new.clone()).await;
            let is_new = made.is_ok();
            let (entry, file) = match made {
                Ok((created, file)) => (created.entry.value, file),
                Err(Error::Refused(Refusal::Exists)) => {
                    let entry = self.client.lookup(dir, &name).await?.value;
                    let entry = entry.ok_or(Error::from(Refusal::NotFound))?;
                    // Whoever has forged one could keep its lock too.
                    if !is_genuine(&self.client.getattr(entry.id).await?.value, &new) {
                        continue;
                    }
                    (entry, self.client.open(entry.id, Access::Write))
                }
                Err(error) => return Err(error.into()),
            };
            let part = Part { name, entry, file, is_new };
            let inode = self.lock(dir, &part).await.context(Busy)??;
            if is_genuine(&inode, &new) {
                return Ok(part);
            }
        }
        bail!("others have taken all the names under which it could be copied")
    }

    /// `None` if somebody keeps the lock. `NotFound` if the file is a part no longer.
    async fn lock(&self, dir: Id, part: &Part) -> Option<Result<Arc<Inode>, Error>> {
        let (kind, mode, pid) = (LockKind::Flock, LockMode::Exclusive, std::process::id());
        let lock = Lock { kind, mode, owner: 1, pid, first: 0, last: u64::MAX };
        let locked = match part.file.lock(lock, false).await {
            Err(Error::Refused(Refusal::Locked)) => {
                tokio::time::timeout(self.patience, part.file.lock(lock, true)).await.ok()?
            }
            locked => locked,
        };
        let look_again = async {
            locked?;
            leads_to(part.entry.id)(&[self.client.lookup(dir, &part.name).await?.value])?;
            Ok(part.file.attr().await?.value)
        };
        Some(look_again.await)
    }

    /// Fails with `Exists` unless the real name still leads to `old`. A directory cannot replace a file, and so
    /// leaves it under the private name.
    pub async fn publish(
        &self,
        dir: Id,
        private: &Name,
        copy: Entry,
        Destination { name, old }: Destination<'_>,
    ) -> Result<(), Error> {
        let is_as_seen = |now: &[Option<Entry>]| {
            leads_to(copy.id)(now)?;
            if now[1] == old { Ok(()) } else { Err(Refusal::Exists.into()) }
        };
        let mode = match old {
            None => RenameMode::NoReplace,
            Some(_) if copy.kind == Kind::Directory => RenameMode::Exchange,
            Some(_) => RenameMode::Replace,
        };
        self.client.rename_if((dir, private), (dir, name), mode, &is_as_seen).await?;
        Ok(())
    }

    /// Removes what interrupted imports have left in a directory that is now complete.
    pub async fn sweep(&self, source: &Arc<dyn Directory>, dir: Id) -> Result<()> {
        let mut next = Some(NameHash::default());
        while let Some(after) = next {
            let scanned = self.client.scan(dir, after).await?;
            next = scanned.goes_on_after();
            for (name, entry) in scanned.found.into_iter().map(|it| (it.name, it.entry)) {
                let is_part = entry.kind == Kind::File && is_private(&name, PART);
                if !(is_part || is_private(&name, SPARE)) || source::has(source, &name).await? {
                    continue;
                } else if !is_part {
                    remove_exactly(&self.client, (dir, &name), entry.id).await?;
                    continue;
                }
                // That of a credential with more rights stays for such a one.
                if let Some(users) = self.client.confined_to()
                    && unless_gone(self.client.getattr(entry.id).await)?
                        .is_none_or(|it| !users.owns(&it.value))
                {
                    continue;
                }
                let part = Part {
                    name,
                    entry,
                    file: self.client.open(entry.id, Access::Write),
                    is_new: false,
                };
                let remove = async {
                    let locked = unless_gone(self.lock(dir, &part).await.transpose())?;
                    if locked.flatten().is_some_and(|it| is_unclaimed(&it)) {
                        remove_exactly(&self.client, (dir, &part.name), entry.id).await?;
                    }
                    anyhow::Ok(())
                };
                self.client.as_one_call(remove).await?;
            }
        }
        Ok(())
    }
}
