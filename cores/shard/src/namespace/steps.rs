//! Links, unlinks and renames, as steps that each touch one id. If one shard owns all the ids it
//! takes the steps in one draft; otherwise the same steps make a transaction.

use std::collections::BTreeMap;

use baton_protocol::message::Cap;
use baton_protocol::permission::{Identities, Ids, Need};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::volume::check_boundary;
use baton_protocol::{
    ANCESTRY_MAX, AttrChange, Entry, Error, Grounds, Id, Inode, Kind, Name, Op, Rename, snapshot,
};

use super::draft::Draft;
use super::permission::open_to_its_owner;
use super::stripes::{restamping, setting, throughout};
use crate::format::Key;
use crate::state::{Edit, Step};
use crate::waiting::Halt;

/// The steps of an operation in order of id, which is the order in which transactions take their
/// intents.
pub type Plan = BTreeMap<Id, Vec<Step>>;

/// Turns an operation into steps. That needs no state: the client has said what it expects, and
/// each step checks its share of that.
pub fn plan(op: &Op) -> Result<Plan, Error> {
    let name = |name: &Name, from, to, or| Step::Name { name: name.clone(), from, to, or };
    let steps = match op {
        Op::Link { entry, .. } if entry.id.is_directory() => return Err(Error::Denied),
        Op::Link { dir, name: new, entry, grounds } => {
            check_boundary(*dir, *entry)?;
            let steps = [
                (*dir, name(new, None, Some(*entry), Error::Exists)),
                (entry.id, Step::Relink { entry: *entry, by: 1 }),
            ];
            grounded(*dir, None, *grounds).chain(steps).collect()
        }
        Op::Unlink { dir, name: old, entry, grounds } => {
            check_boundary(*dir, *entry)?;
            let step = (*dir, name(old, Some(*entry), None, Error::Raced));
            grounded(*dir, Some(*entry), *grounds).chain([step]).chain(unnamed(*entry)).collect()
        }
        Op::RemoveVolume { name: old, entry } if entry.id.is_volume() => {
            let step = (Id::ROOT, name(old, Some(*entry), None, Error::Raced));
            [step].into_iter().chain(unnamed(*entry)).collect()
        }
        Op::SetAttr { id, change } if id.is_striped() => throughout(*id, setting(change)).collect(),
        Op::Rename(rename) => {
            let Rename { from_dir, entry, to_dir, replaced, exchange, .. } = **rename;
            check_boundary(from_dir, entry)?;
            [entry].into_iter().chain(replaced).try_for_each(|it| check_boundary(to_dir, it))?;
            let returning = replaced.filter(|_| exchange);
            let mut steps = check_rename(rename)?;
            steps.extend(grounded(from_dir, Some(entry), rename.grounds[0]));
            steps.extend(grounded(to_dir, replaced, rename.grounds[1]));
            steps.extend([
                (from_dir, name(&rename.from_name, Some(entry), returning, Error::Raced)),
                (to_dir, name(&rename.to_name, replaced, Some(entry), Error::Raced)),
            ]);
            steps.extend(renamed(entry, to_dir));
            match replaced {
                Some(it) if exchange => steps.extend(renamed(it, from_dir)),
                Some(it) => steps.extend(unnamed(it)),
                None => {}
            }
            // A subdirectory passes from the link count of one stripe to that of another.
            let mut named = [entry].into_iter().chain(replaced);
            if from_dir != to_dir
                && !rename.changes_parent()
                && named.any(|it| it.id.is_directory())
            {
                steps.extend(restamping(from_dir.unstriped()));
            }
            steps
        }
        _ => return Err(Error::Invalid),
    };
    let mut plan = Plan::new();
    steps.into_iter().for_each(|(id, step)| plan.entry(id).or_default().push(step));
    Ok(plan)
}

/// The part that a transaction must begin with, if it would otherwise hide what a rename replaces
/// before anybody has seen that the new name leads there, and that the client may change that name.
pub fn trial(op: &Op, plan: &Plan) -> Option<(Id, Vec<Step>)> {
    let Op::Rename(rename) = op else { return None };
    let steps =
        rename.replaced.filter(|it| it.id < rename.to_dir).map(|_| &plan[&rename.to_dir])?;
    let claims = steps.iter().filter(|it| matches!(it, Step::Needs(..) | Step::Name { .. }));
    Some((rename.to_dir, claims.cloned().chain([Step::Trial]).collect()))
}

/// The steps that check the grounds for changing a name in `dir`, which leads to `entry`.
fn grounded(
    dir: Id,
    entry: Option<Entry>,
    grounds: Option<Grounds>,
) -> impl Iterator<Item = (Id, Step)> {
    let owned = entry.zip(grounds.and_then(|it| it.owner)).map(|(entry, user)| {
        let who = Identities { users: Ids::only(user), ..Identities::default() };
        (entry.id, Step::Needs(Need::Own, who.into()))
    });
    let ruled = grounds.filter(|_| dir.is_directory()).map(|it| (dir, Step::Ruled(it.rules)));
    ruled.into_iter().chain(owned)
}

fn renamed(entry: Entry, into: Id) -> impl Iterator<Item = (Id, Step)> {
    let step = match entry.id.is_directory() {
        true => Step::Reparent(into.unstriped()),
        false => Step::Relink { entry, by: 0 },
    };
    [(entry.id, step)].into_iter().chain(restamping(entry.id))
}

fn unnamed(entry: Entry) -> impl Iterator<Item = (Id, Step)> {
    let step = if entry.id.is_directory() { Step::Retire } else { Step::Relink { entry, by: -1 } };
    throughout(entry.id, step)
}

/// Returns the steps that keep the rename from making a cycle.
fn check_rename(rename: &Rename) -> Result<Vec<(Id, Step)>, Error> {
    let moves_directory = rename.entry.id.is_directory();
    let is_one_name = (rename.from_dir, &rename.from_name) == (rename.to_dir, &rename.to_name);
    match rename.replaced.map(|replaced| replaced.id) {
        Some(id) if id == rename.entry.id => return Err(Error::Invalid),
        // One name is never both taken and free, or of two inodes, but the first step would make it seem so.
        _ if is_one_name => return Err(Error::Raced),
        None if rename.exchange => return Err(Error::NotFound),
        Some(id) if !rename.exchange && id.is_directory() != moves_directory => {
            return Err(if moves_directory { Error::NotDirectory } else { Error::IsDirectory });
        }
        // Taken in order, the steps would empty it first.
        Some(id) if !rename.exchange && id == rename.from_dir.unstriped() => {
            return Err(Error::NotEmpty);
        }
        _ => {}
    }
    let returning = rename.replaced.filter(|it| rename.exchange && it.id.is_directory());
    if !rename.changes_parent() || !(moves_directory || returning.is_some()) {
        return Ok(Vec::new());
    }
    if rename.ancestry.len() > ANCESTRY_MAX {
        return Err(Error::TooDeep);
    }
    let parents: BTreeMap<Id, Id> = rename.ancestry.iter().copied().collect();
    let climb = |from: Id| -> Vec<Id> {
        let upward = std::iter::successors(Some(from), |dir| parents.get(dir).copied());
        upward.take(parents.len() + 2).collect()
    };
    let (from, to) = (climb(rename.from_dir.unstriped()), climb(rename.to_dir.unstriped()));
    // A directory that is not on the way from its new parent to the root is not above that parent.
    let is_rooted = |climb: &[Id]| climb.last() == Some(&Id::ROOT);
    let is_sound = from.last() == to.last() && from.len() <= parents.len() + 1
        || (!moves_directory || is_rooted(&to)) && (returning.is_none() || is_rooted(&from));
    if !is_sound {
        return Err(Error::Raced);
    }
    if to.contains(&rename.entry.id) || returning.is_some_and(|it| from.contains(&it.id)) {
        return Err(Error::Invalid);
    }
    Ok(parents.into_iter().map(|(dir, parent)| (dir, Step::Verify(parent))).collect())
}

impl Draft<'_> {
    /// Names are checked before the inodes they lead to, so that a race is reported as one.
    pub fn steps(&mut self, plan: &Plan) -> Result<(), Halt> {
        let all = || plan.iter().flat_map(|(id, steps)| steps.iter().map(move |step| (*id, step)));
        let rank = |step: &Step| match step {
            Step::Verify(_) | Step::Needs(..) | Step::Ruled(_) => 0,
            Step::Name { .. } => 1,
            _ => 2,
        };
        (0..3).try_for_each(|turn| {
            let mut due = all().filter(|(_, step)| rank(step) == turn);
            due.try_for_each(|(id, step)| self.step(id, step))
        })
    }

    pub fn step(&mut self, id: Id, step: &Step) -> Result<(), Halt> {
        if let Step::Event(..) = step {
            return Ok(());
        }
        let is_wanted = matches!(step, Step::Name { .. } | Step::Relink { by: 1, .. });
        let gone = if is_wanted { Error::NotFound } else { Error::Raced };
        let mut inode = match self.inode(id) {
            Ok(Inode { nlink: 0, .. }) | Err(Halt::Refuse(Error::Stale)) => match step {
                // The step that needs the permission refuses, and knows whether to try again helps.
                Step::Needs(..) | Step::Ruled(_) => return Ok(()),
                _ => Err(gone.into()),
            },
            other => other,
        }?;
        inode.ctime = inode.ctime.raised_to(self.wall);
        match step {
            Step::Name { name, from, to, or } => {
                return self.rename_in(id, inode, name, (*from, *to), *or);
            }
            Step::Verify(parent) if inode.parent == Some(*parent) => return Ok(()),
            Step::Verify(_) => return Err(Error::Raced.into()),
            // Once the intents are won, a later `chmod` comes after the rename.
            Step::Needs(need, who) if self.heeds_intents => {
                return Ok(who.meet(*need, &open_to_its_owner(inode))?);
            }
            Step::Ruled(rules) if self.heeds_intents && inode.rules() != *rules => {
                return Err(Error::Raced.into());
            }
            Step::Event(..) => return Ok(()),
            Step::Needs(..) | Step::Ruled(_) | Step::Trial => return Ok(()),
            Step::Relink { entry, .. } if (entry.ino, entry.kind) != (inode.ino, inode.kind) => {
                return Err(Error::Raced.into());
            }
            Step::Relink { by, .. } => {
                inode.nlink =
                    inode.nlink.checked_add_signed((*by).into()).ok_or(Error::TooLarge)?;
            }
            Step::SetAttr { change, is_touch } => {
                let change = AttrChange { is_touch: *is_touch, ..AttrChange::clone(change) };
                return self.set_attr_of_copy(id, &change);
            }
            Step::Reparent(parent) => inode.parent = Some(*parent),
            Step::Retire if !self.has_names(id)? => {
                self.close_catalog(id)?;
                inode.nlink = 0;
            }
            Step::Retire => return Err(Error::NotEmpty.into()),
        }
        if inode.nlink == 0 {
            self.change.edits.push(Edit::Orphan { id, is_orphan: true });
        }
        self.set_inode(id, &inode);
        Ok(())
    }

    fn rename_in(
        &mut self,
        dir: Id,
        mut inode: Inode,
        name: &Name,
        (from, to): (Option<Entry>, Option<Entry>),
        or: Error,
    ) -> Result<(), Halt> {
        if inode.kind != Kind::Directory {
            return Err(Error::NotDirectory.into());
        }
        self.set_name(dir, name, (from, to), or)?;
        let removed = from.filter(|it| it.id.is_volume());
        self.change.edits.extend(removed.map(|it| Edit::Volume { id: it.id, volume: None }));
        let subdirectories = |entry: Option<Entry>| entry.is_some_and(|it| it.id.is_directory());
        let gained = i32::from(subdirectories(to)) - i32::from(subdirectories(from));
        inode.nlink = inode.nlink.checked_add_signed(gained).ok_or(Error::TooLarge)?;
        inode.mtime = inode.mtime.raised_to(self.wall);
        if dir.is_stripe() && !is_off(Defence::StripesCountTheirChanges) {
            inode.count_change_of_names();
            // The link count is an attribute, and a `stat` must notice that it has gone up and down again.
            if gained != 0 {
                inode.count_change_of_attributes(false);
            }
        }
        self.put(dir, Key::Directory, Some(&inode));
        self.end(Cap::Times(dir));
        Ok(())
    }

    /// Leaves the directory's own inode as it is.
    pub(super) fn set_name(
        &mut self,
        dir: Id,
        name: &Name,
        (from, to): (Option<Entry>, Option<Entry>),
        or: Error,
    ) -> Result<(), Halt> {
        if !dir.is_place_for(name) {
            return Err(Error::Invalid.into());
        } else if from.is_none() {
            snapshot::check_new_name(dir, name)?;
        }
        let hash = name.hashed();
        match self.name(dir, hash)? {
            Some((other, _)) if other != *name => return Err(Error::NameCollides.into()),
            found if found.as_ref().map(|(_, entry)| *entry) != from => return Err(or.into()),
            _ => self.put(dir, Key::Name(hash), to.map(|entry| (name.clone(), entry)).as_ref()),
        }
        self.end(Cap::Name(dir, hash));
        Ok(())
    }
}
