//! One file as a source. It is shown as a directory that has nothing else, under the name that its copy is to have.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::{Entry, Kind, Name};

use super::Source;
use super::source::{Attrs, Data, Directory, Item, Lineage, Listing};
use crate::trees::place::Place;

struct Lone {
    dir: Arc<dyn Directory>,
    name: Name,
    shown_as: Name,
}

/// `path` is that of the file `name` in `dir`, which is no directory.
pub fn source(place: &Place, dir: Arc<dyn Directory>, name: Name, path: &Path) -> Result<Source> {
    let is_free = place.object.entry.is_none_or(|it| it.kind != Kind::Directory);
    let (_, shown_as) = place.object.named.clone().filter(|_| is_free).with_context(|| {
        format!(
            "{} is a directory, and {} is not; give the file's new path",
            place.object.shown(),
            path.display()
        )
    })?;
    ensure!(
        !place.object.must_be_a_directory,
        "{}/ can only be a directory, and {} is none; give the file's new path, without a slash at its end",
        place.object.shown(),
        path.display()
    );
    let top = Arc::new(Lone { dir, name, shown_as });
    Ok(Source { top, path: path.into(), is_only_its_names: true })
}

impl Lone {
    fn original(&self, item: &Item) -> Item {
        Item { name: self.name.clone(), attrs: item.attrs.clone() }
    }
}

impl Directory for Lone {
    fn attrs(&self, name: Option<&Name>) -> Result<Attrs> {
        Ok(Attrs { has_other_names: false, ..self.dir.attrs(name.map(|_| &self.name))? })
    }

    fn has(&self, name: &Name) -> Result<bool> {
        Ok(*name == self.shown_as)
    }

    fn list(&self) -> Result<Listing> {
        Ok(Box::new([Ok(self.shown_as.clone())].into_iter()))
    }

    fn enter(&self, _: &Item) -> Result<Arc<dyn Directory>> {
        bail!("it has become a directory")
    }

    fn open(&self, file: &Item) -> Result<Arc<dyn Data>> {
        self.dir.open(&self.original(file))
    }

    fn read_small(&self, file: &Item) -> Result<Vec<u8>> {
        self.dir.read_small(&self.original(file))
    }

    fn lineage(&self, file_system: u64, copy: Entry) -> Result<Lineage> {
        Ok(match self.dir.lineage(file_system, copy)? {
            // Under another name it is not in its own place.
            Lineage::Past(_) if self.name != self.shown_as => Lineage::Live,
            lineage => lineage,
        })
    }

    fn descriptor(&self) -> Option<&OwnedFd> {
        None
    }
}
