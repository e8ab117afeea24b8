//! Makes a [striped directory](baton_protocol::stripes) look like any other. Callers never see a stripe's id, except
//! as the home of a file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_client_core::Core;
use baton_protocol::bulk::{Found, Scanned};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::snapshot::{Era, Past, PastInode, PastRead};
use baton_protocol::stripes::{Page, merge_inodes, merge_pages};
use baton_protocol::{AttrChange, Error as Refusal, Id, Inode, Name, NameHash, Op, XattrMode, acl};
use futures::future::{join_all, try_join, try_join_all};

use crate::{Attr, Client, DirPage, Error, Leased, Result};

/// So often a `stat` reads stripes whose attributes keep changing.
const ROUNDS_MAX: u32 = 6;
/// After so many rounds it asks that the subdirectories stay as they are.
const ROUNDS_UNPAUSED: u32 = 2;
/// The link count by which a directory tells programs that its subdirectories are not counted.
const UNCOUNTED: u32 = 1;

/// It is valid for no time, and so has old times, unless those of every stripe are leased.
pub(crate) fn cached_attr(core: &mut Core, dir: Id) -> Option<Leased<Attr>> {
    let own = core.cached_attr(dir)?;
    let stripes = Option::<Vec<_>>::from_iter(dir.stripes().map(|it| core.cached_attr(it)));
    let Some(stripes) = stripes else { return Some(Leased::uncached(own.value)) };
    let valid_for = stripes.iter().map(|it| it.valid_for).fold(own.valid_for, Duration::min);
    let value = merge_inodes(&own.value, stripes.iter().map(|it| &*it.value)).into();
    Some(Leased { value, valid_for })
}

/// The upper cache has been told to forget the names of any stripe that is not cached.
pub(crate) fn has_lease_on(core: &mut Core, dir: Id) -> bool {
    // Asking renews a lease, so each is asked.
    dir.stripes().filter(|it| core.has_home(*it) && !core.has_lease_on(*it)).count() == 0
}

/// Sorts things by the stripes of their names, and otherwise keeps their order.
pub(crate) fn by_stripe<T>(
    dir: Id,
    things: impl IntoIterator<Item = T>,
    name_of: impl Fn(&T) -> &Name,
) -> BTreeMap<Id, Vec<T>> {
    let mut groups = BTreeMap::<Id, Vec<T>>::new();
    for thing in things {
        groups.entry(dir.stripe_for(name_of(&thing))).or_default().push(thing);
    }
    groups
}

/// It differs after any change of a stripe's attributes, its link count among them, but not when a file comes or goes.
/// It is `None` once the directory has been removed.
fn edition(attr: Option<&Attr>) -> Option<(u64, u32, u64)> {
    let living = attr.filter(|it| it.nlink > 0);
    living.map(|it| (it.data_version, it.nlink, it.size.wrapping_sub(it.stored)))
}

/// While it lasts, the stripes of a directory [hold back](Op::Pause) the changes of their subdirectories.
struct Pause<'a> {
    client: &'a Client,
    dir: Id,
}

impl<'a> Pause<'a> {
    /// It is only a help, so an error is left for the next round to meet.
    async fn begin(client: &'a Client, dir: Id) -> Pause<'a> {
        let pause = Pause { client, dir };
        join_all(dir.stripes().map(|id| client.driver().ask(Op::Pause { id, is_over: false })))
            .await;
        pause
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        for id in self.dir.stripes() {
            let end = Op::Pause { id, is_over: true };
            drop(self.client.driver().begin(|core, ticket| core.call(ticket, end)));
        }
    }
}

impl Client {
    /// The stripes count together only as of one moment: between two rounds of answers that agree, or in one answer.
    /// Stripes that stay at odds, as after the repair of a damaged one, are so taken as they are. If no such moment
    /// is found, the directory has its own inode's attributes, the times of all, and no count of subdirectories.
    pub(crate) async fn stat_stripes(&self, dir: Id) -> Result<Leased<Attr>> {
        let stat_stripe = async |stripe| match self.stat_directory(stripe).await {
            Err(Error::Refused(Refusal::Stale)) => Ok(None),
            attr => attr.map(|it| Some(it.value)),
        };
        let leased = || self.cached_attr(dir).filter(|it| !it.valid_for.is_zero());
        if let Some(leased) = leased() {
            return Ok(leased);
        }
        // What an earlier `stat` has left does for the first round, however old its times are.
        let mut last = self.driver().with(|core| {
            let all = dir.stripes().chain([dir]).map(|it| core.cached_attr(it));
            Option::<Vec<_>>::from_iter(all.map(|it| Some(edition(Some(&it?.value)))))
        });
        let (mut round, mut pause) = (0, None);
        let merged = loop {
            let stripes = try_join_all(dir.stripes().map(stat_stripe));
            let (own, stripes) = try_join(self.stat_directory(dir), stripes).await?;
            if let Some(leased) = leased() {
                return Ok(leased);
            }
            let all = stripes.iter().map(Option::as_ref).chain([Some(&own.value)]);
            let editions = Some(Vec::from_iter(all.map(edition)));
            let merged = merge_inodes(&own.value, stripes.iter().flatten().map(|it| &**it));
            round += 1;
            if editions == last || is_off(Defence::StripesAreCompared) {
                break merged;
            } else if pause.is_none()
                && let Some(merged) = self.stat_stripes_at_once(dir).await
            {
                break merged;
            } else if round == ROUNDS_UNPAUSED {
                pause = Some(Pause::begin(self, dir).await);
            } else if round == ROUNDS_MAX {
                break Inode { nlink: merged.nlink.min(UNCOUNTED), ..merged };
            }
            last = editions;
        };
        Ok(Leased::uncached(Arc::new(merged)))
    }

    /// `None` unless the directory's shard has all of its stripes. An error is left for the next round to meet.
    async fn stat_stripes_at_once(&self, dir: Id) -> Option<Inode> {
        let answer = self.driver().ask(Op::Stat { id: dir, whole: false }).await.ok()?;
        let stripes = Option::<Vec<_>>::from_iter(dir.stripes().map(|it| answer.attr(it)))?;
        Some(merge_inodes(&*answer.attr(dir)?, stripes.iter().map(|it| &**it)))
    }

    /// It is a transaction, which can lose a race though all that the change presumes still holds.
    pub(crate) async fn set_attr_of_stripes(&self, id: Id, change: &AttrChange) -> Result<()> {
        let attempt = || async {
            match self.transact(Op::SetAttr { id, change: change.clone() }).await {
                Err(raced @ Error::Refused(Refusal::Raced))
                    if !change.presumed.holds_for(&self.peek(id).await?.value) =>
                {
                    Ok(Err(raced))
                }
                answer => answer.map(|_| Ok(())),
            }
        };
        self.unraced(attempt).await?
    }

    /// Gives every stripe the directory's [rules](baton_protocol::Rules) again, after one of them has gone back.
    pub(crate) async fn realign_stripes(&self, dir: Id) -> Result<()> {
        for name in [acl::ACCESS, acl::DEFAULT] {
            let inode = self.peek(dir).await?.value;
            let xattr = Some((name.into(), acl::xattr(&inode, name).cloned(), XattrMode::Any));
            let (mode, uid, gid) = (Some(inode.mode), Some(inode.uid), Some(inode.gid));
            let change = AttrChange { mode, uid, gid, xattr, ..AttrChange::default() };
            self.set_attr_of_stripes(dir, &change).await?;
        }
        Ok(())
    }

    pub(crate) async fn read_stripes(&self, dir: Id, after: NameHash) -> Result<DirPage> {
        let read = async |stripe| {
            let DirPage { names, more } = self.read_names(stripe, after).await?;
            let resume = more.then(|| names.last().map_or(after, |(name, _)| name.hashed()));
            Ok::<_, Error>(Page { names, resume })
        };
        let page = merge_pages(try_join_all(dir.stripes().map(read)).await?, |it| &it.0);
        Ok(DirPage { names: page.names, more: page.resume.is_some() })
    }

    pub(crate) async fn scan_stripes(&self, dir: Id, after: NameHash) -> Result<Scanned> {
        let scan = async |stripe| {
            let scanned = self.scan_names(stripe, after).await?;
            Ok::<_, Error>(Page { resume: scanned.goes_on_after(), names: scanned.found })
        };
        let page = merge_pages(try_join_all(dir.stripes().map(scan)).await?, |it| &it.name);
        Ok(Scanned { found: page.names, more: page.resume.is_some() })
    }

    pub(crate) async fn look_up_in_stripes(
        &self,
        dir: Id,
        names: &[Name],
        with_layouts: bool,
    ) -> Result<Vec<Option<Found>>> {
        let look_up = async |(stripe, names): (Id, Vec<Name>)| {
            self.look_up_names(stripe, &names, with_layouts).await
        };
        let groups = by_stripe(dir, names.iter().cloned(), |it| it);
        let found = try_join_all(groups.into_iter().map(look_up)).await?;
        let found = found.into_iter().flatten().flatten();
        let found = BTreeMap::from_iter(found.map(|it| (it.name.clone(), it)));
        Ok(names.iter().map(|name| found.get(name).cloned()).collect())
    }

    /// The changes of a home are those of its own keys, so they are left as they are.
    pub(crate) async fn read_past_of_stripes(
        &self,
        dir: Id,
        era: Era,
        read: PastRead,
    ) -> Result<Past> {
        let ask = |id| self.ask_about_past(id, era, read.clone());
        match &read {
            PastRead::Lookup(name) => ask(dir.stripe_for(name)).await,
            PastRead::Names { .. } => {
                let page = |past| match past {
                    Past::Names { names, resume } => Ok(Page { names, resume }),
                    _ => Err(Error::BadAnswer),
                };
                let pages = try_join_all(dir.stripes().map(ask)).await?.into_iter().map(page);
                let Page { names, resume } =
                    merge_pages(Result::<Vec<_>>::from_iter(pages)?, |it| &it.0);
                Ok(Past::Names { names, resume })
            }
            PastRead::Inode => {
                let inode = |past| match past {
                    Past::Inode(found) => Ok(found.inode),
                    _ => Err(Error::BadAnswer),
                };
                let all = try_join_all([dir].into_iter().chain(dir.stripes()).map(ask)).await?;
                let all = Result::<Vec<_>>::from_iter(all.into_iter().map(inode))?;
                let inode = merge_inodes(&all[0], &all[1..]);
                Ok(Past::Inode(Box::new(PastInode { inode, layout: None })))
            }
            PastRead::Layout { .. } | PastRead::Changes(_) => ask(dir).await,
        }
    }
}
