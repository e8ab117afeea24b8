use serde::{Deserialize, Serialize};

use crate::Id;

/// What one move carries: a subtree, less the subtrees inside it that the exporter did not own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub root: Id,
    pub holes: Vec<Id>,
}

impl Region {
    pub fn contains(&self, id: &Id) -> bool {
        id.is_under(&self.root) && !self.holes.iter().any(|hole| id.is_under(hole))
    }
}
