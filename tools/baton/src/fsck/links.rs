//! Holds names against inodes, wherever each of them is. The first pass only sums them up. Later ones
//! keep an account of each inode in the buckets whose sums differed, until it balances.

use anyhow::Result;
use baton_net::{AdminClient, AdminError};
use baton_protocol::{Entry, Error, Id, Ino, Inode, Kind, Name, NameHash, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::problem::{Fault, Place, Problem};
use super::sums::{Bucket, Sums};

const ACCOUNTS_MAX: usize = 400_000;
/// Any further names of an inode are only counted.
const NAMES_KEPT: usize = 4;
/// So many parts of listings are read to find the name of one directory.
const LOOKS_MAX: usize = 256;

/// What an inode and each of its names must agree on.
#[derive(Clone, Copy, PartialEq, Hash, Serialize, Deserialize)]
struct Claim {
    ino: Ino,
    kind: Kind,
    parent: Option<Id>,
}

impl Claim {
    fn of_name(dir: Id, Entry { id, ino, kind }: Entry) -> Claim {
        Claim { ino, kind, parent: id.is_directory().then(|| dir.unstriped()) }
    }
}

/// An inode that has not been removed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Linked {
    claim: Claim,
    names: u32,
    size: u64,
    changed: Timestamp,
}

impl Linked {
    pub fn of(id: Id, &Inode { ino, kind, parent, nlink, size, ctime, .. }: &Inode) -> Linked {
        let names = if id.is_directory() { u32::from(id != Id::ROOT) } else { nlink };
        Linked { claim: Claim { ino, kind, parent }, names, size, changed: ctime }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    inode: Option<Linked>,
    names: Vec<(Place, Claim)>,
    seen: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Links {
    Summed(Sums),
    Exact { suspects: FxHashSet<Bucket>, accounts: FxHashMap<Id, Account>, has_overflowed: bool },
}

/// What [`Links::judge`] has found.
#[derive(Default)]
pub struct Verdict {
    pub problems: Vec<Problem>,
    /// For the next pass to look at.
    pub suspects: FxHashSet<Bucket>,
    /// They have inodes that are named, and that the pass has not met.
    pub missed_homes: Vec<Id>,
    /// Some suspects were let go, for want of room.
    pub has_overflowed: bool,
}

impl Links {
    pub fn among(suspects: FxHashSet<Bucket>) -> Links {
        Links::Exact { suspects, accounts: FxHashMap::default(), has_overflowed: false }
    }

    pub fn add_name(&mut self, dir: Id, name: &Name, entry: Entry) {
        let claim = Claim::of_name(dir, entry);
        self.post((entry.id, claim, 1), |account| {
            account.seen += 1;
            account.names.truncate(NAMES_KEPT - 1);
            // One that disagrees with the others must be among those that stay.
            let is_new = account.names.iter().all(|(_, known)| *known != claim);
            let at = if is_new { 0 } else { account.names.len() };
            account.names.reserve_exact(1);
            account.names.insert(at, ((dir, name.clone()), claim));
        });
    }

    pub fn add_inode(&mut self, id: Id, inode: Linked) {
        self.post((id, inode.claim, -i64::from(inode.names)), |it| it.inode = Some(inode));
    }

    fn post(&mut self, (id, claim, times): (Id, Claim, i64), enter: impl FnOnce(&mut Account)) {
        match self {
            Links::Summed(sums) => sums.add(id.as_bytes(), claim, times),
            Links::Exact { suspects, .. } if !suspects.contains(&Bucket::of_id(id)) => {}
            Links::Exact { suspects, accounts, has_overflowed } => {
                enter(accounts.entry(id).or_default());
                if accounts.len() > ACCOUNTS_MAX {
                    accounts.retain(|_, account| !account.is_balanced());
                    while accounts.len() > ACCOUNTS_MAX / 4 * 3 {
                        *suspects = suspects.iter().copied().skip(1).step_by(2).collect();
                        accounts.retain(|id, _| suspects.contains(&Bucket::of_id(*id)));
                        *has_overflowed = true;
                    }
                }
            }
        }
    }

    pub async fn judge(
        &self,
        client: &mut AdminClient,
        excused: &FxHashSet<Id>,
    ) -> Result<Verdict> {
        let mut verdict = Verdict::default();
        match self {
            Links::Summed(sums) => verdict.suspects = sums.differing(),
            Links::Exact { accounts, has_overflowed, .. } => {
                verdict.has_overflowed = *has_overflowed;
                for (&id, account) in accounts {
                    if account.is_balanced()
                        || id.is_directory()
                            && account.inode.is_some()
                            && account.is_only_in_its_parent(id, client).await?
                    {
                        continue;
                    }
                    let known = verdict.problems.len();
                    match account.inode {
                        _ if excused.contains(&id) => verdict.problems.push(Problem {
                            fault: Fault::LinkCount,
                            place: account.names.first().map(|(place, _)| place.clone()),
                            ..Problem::unchecked(id, "one of its names is being changed")
                        }),
                        Some(inode) => verdict.problems.extend(account.disagreements(id, inode)),
                        None => account.ask_for_its_inode(id, client, &mut verdict).await?,
                    }
                    let is_suspect = verdict.problems.len() > known;
                    verdict.suspects.extend(is_suspect.then(|| Bucket::of_id(id)));
                }
            }
        }
        Ok(verdict)
    }
}

impl Account {
    fn is_balanced(&self) -> bool {
        self.inode.is_some_and(|inode| {
            inode.names == self.seen && self.names.iter().all(|(_, claim)| *claim == inode.claim)
        })
    }

    /// A directory that keeps moving can elude every pass. But it tells where its one name should be, so this looks there.
    async fn is_only_in_its_parent(&self, id: Id, client: &mut AdminClient) -> Result<bool> {
        let look = async {
            let (mut requests, mut last) = (0..LOOKS_MAX, None);
            while self.seen as usize <= NAMES_KEPT && !requests.is_empty() {
                let inode = Linked::of(id, &client.inode(id).await?);
                let (Some(parent), true) = (inode.claim.parent, last != Some(inode.changed)) else {
                    break;
                };
                let (mut claims, mut next) = (Vec::new(), Some(NameHash::default()));
                while let Some((after, _)) = next.zip(requests.next()) {
                    let names;
                    (names, next) = client.read_dir(parent, after).await?;
                    let its = names.into_iter().filter(|(_, it)| it.id == id);
                    claims.extend(its.map(|(_, it)| Claim::of_name(parent, it)));
                }
                for ((dir, name), _) in
                    self.names.iter().filter(|((dir, _), _)| dir.unstriped() != parent)
                {
                    let entry = client.lookup(*dir, name.clone()).await?.filter(|it| it.id == id);
                    claims.extend(entry.map(|it| Claim::of_name(*dir, it)));
                }
                if next.is_none() && claims == [inode.claim] {
                    return Ok(true);
                }
                last = Some(inode.changed);
            }
            Ok(false)
        };
        match look.await {
            Err(AdminError::Refused(_)) => Ok(false),
            answer => Ok(answer?),
        }
    }

    fn disagreements(&self, id: Id, inode: Linked) -> impl Iterator<Item = Problem> {
        let Linked { claim: is, names, size, changed } = inode;
        let problem = move |fault, name: Option<&(Place, Claim)>, detail| Problem {
            place: name.map(|(place, _)| place.clone()),
            changed,
            ..Problem::about(fault, id, detail)
        };
        let of_names = self.names.iter().filter_map(move |name @ (_, claim)| {
            let [named_as, found] = [*claim, is].map(|it| (it.kind, it.ino.0));
            let (fault, detail) = match named_as == found {
                true => (Fault::WrongParent, "its `..` is another directory".into()),
                false => (Fault::Mismatch, format!("named as {named_as:?}, but is {found:?}")),
            };
            (*claim != is).then(|| problem(fault, Some(name), detail))
        });
        let (fault, detail) = match self.seen {
            0 => (Fault::Nameless, format!("no name leads to this {:?} of {size} bytes", is.kind)),
            seen if id.is_directory() => (Fault::LinkCount, format!("it has {seen} names")),
            seen => (Fault::LinkCount, format!("its link count is {names}, and should be {seen}")),
        };
        of_names.chain((self.seen != names).then(|| problem(fault, self.names.first(), detail)))
    }

    async fn ask_for_its_inode(
        &self,
        id: Id,
        client: &mut AdminClient,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let (fault, detail, changed) = match client.inode(id).await {
            // Its account may have been closed before these names were met.
            Ok(Inode { nlink, ctime, .. }) => {
                verdict.missed_homes.push(id.home());
                (
                    Fault::LinkCount,
                    format!("its link count is {nlink}, and it has more names"),
                    ctime,
                )
            }
            Err(AdminError::Refused(Error::Stale | Error::NotFound)) => {
                (Fault::DanglingName, "the name leads to no inode".into(), Timestamp(0))
            }
            Err(AdminError::Refused(why @ Error::Corrupt)) => {
                (Fault::Unreadable, why.to_string(), Timestamp(0))
            }
            Err(AdminError::Refused(why)) => {
                verdict.problems.push(Problem::refused(id, why));
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        };
        for (place, claim) in &self.names {
            let problem = Problem::about(fault, id, detail.clone());
            verdict.problems.push(Problem { place: Some(place.clone()), changed, ..problem });
            if let Some(parent) = claim.parent.filter(|_| fault == Fault::DanglingName) {
                let detail = format!("its link count includes {}, which is gone", place.1);
                verdict.problems.push(Problem::about(Fault::LinkCount, parent, detail));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_files_that_are_named_elsewhere_take_a_bounded_room() {
        let (name, count) = (Name::new("frame").unwrap(), 2 * ACCOUNTS_MAX as u64);
        let entry = |ino| Entry { id: Id::ROOT.file(Ino(ino)), ino: Ino(ino), kind: Kind::File };
        let pass = |mut links: Links| {
            (1..count).for_each(|ino| links.add_name(Id::of_volume(1), &name, entry(ino)));
            for Entry { id, ino, .. } in (0..count).map(entry) {
                links.add_inode(id, Linked::of(id, &Inode { ino, nlink: 1, ..Inode::default() }));
            }
            links
        };
        let Links::Summed(sums) = pass(Links::Summed(Sums::default())) else { unreachable!() };
        let Links::Exact { mut accounts, .. } = pass(Links::among(sums.differing())) else {
            unreachable!()
        };
        assert!(accounts.len() < 10);
        accounts.retain(|_, account| !account.is_balanced());
        assert!(accounts.keys().eq([&entry(0).id]));

        let all = pass(Links::among((0..count).map(|it| Bucket::of_id(entry(it).id)).collect()));
        let Links::Exact { accounts, has_overflowed, .. } = all else { unreachable!() };
        assert!(has_overflowed && accounts.len() <= ACCOUNTS_MAX);
    }
}
