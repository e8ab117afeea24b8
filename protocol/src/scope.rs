//! Which volumes a credential opens.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Id, Op};

/// A certificate lists them.
pub const SCOPE_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    #[default]
    Everything,
    /// Of all else it is shown only the root's attributes, and the names of these.
    Volumes(Arc<[Id]>),
}

impl Scope {
    pub fn of(mut volumes: Vec<Id>) -> Scope {
        volumes.sort();
        volumes.dedup();
        Scope::Volumes(volumes.into())
    }

    /// The directories at the top of it.
    pub fn tops(&self) -> &[Id] {
        match self {
            Scope::Everything => &[Id::ROOT],
            Scope::Volumes(volumes) => volumes,
        }
    }

    pub fn contains(&self, id: Id) -> bool {
        match self {
            Scope::Everything => true,
            Scope::Volumes(volumes) => id.volume().is_some_and(|it| volumes.contains(&it)),
        }
    }

    pub fn allows(&self, op: &Op) -> bool {
        use Op::{AwaitBuffered, CatchUp, GetAttr, Locate, Lookup, ReadDir, Volumes};
        match op {
            _ if *self == Scope::Everything => true,
            // Its id only stands for a shard.
            Op::Sync { .. } => true,
            Lookup { dir: id, .. }
            | ReadDir { dir: id, .. }
            | AwaitBuffered { dir: id }
            | GetAttr { id, .. }
            | Op::Stat { id, .. }
            | CatchUp { id }
            | Locate { id }
            | Volumes { id }
                if *id == Id::ROOT =>
            {
                true
            }
            _ => op.all_ids(|id| self.contains(id)),
        }
    }
}

impl Op {
    /// Whether all that it would show, change or hold still passes the test.
    pub fn all_ids(&self, passes: impl Fn(Id) -> bool) -> bool {
        passes(self.target())
            && match self {
                Op::Link { entry, .. }
                | Op::Unlink { entry, .. }
                | Op::RemoveVolume { entry, .. } => passes(entry.id),
                Op::Reclaim { had, .. } => had.iter().all(|(dir, _)| passes(*dir)),
                Op::Trees { roots, .. } => roots.iter().copied().all(passes),
                Op::Rename(it) => {
                    let named = [it.to_dir, it.entry.id, it.replaced.unwrap_or(it.entry).id];
                    named.into_iter().chain(it.ancestry.iter().map(|(dir, _)| *dir)).all(passes)
                }
                _ => true,
            }
    }
}
