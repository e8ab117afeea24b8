//! The same calls by path, for programs. A path starts at the file system's root, with or without
//! a leading `/`, and symlinks are followed as POSIX would. One that ends in `/` names a directory.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use baton_protocol::{
    AttrChange, Entry, Error as Refusal, Id, Kind, Name, NameHash, NewInode, acl,
};
use bytes::Bytes;

use crate::{Access, Attr, Client, Error, File, RenameMode, Result};

const SYMLINKS_MAX: u32 = 40;

#[derive(Clone)]
pub struct Paths {
    client: Client,
    umask: u16,
}

/// Where a walk ended.
enum Place {
    Named {
        dir: Id,
        name: Name,
        entry: Option<Entry>,
        /// A slash follows the name, so only a directory may have it.
        has_slash: bool,
    },
    /// By way of `/`, `.` or `..`, none of which can be created or removed.
    Unnamed(Entry),
}

/// What to do about the last step of a path.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Last {
    Follow,
    LookUp,
    /// Its entry is then `None`.
    Leave,
}

fn steps(path: Bytes) -> impl DoubleEndedIterator<Item = Bytes> {
    let steps = path.split(|byte| *byte == b'/').filter(|step| !step.is_empty());
    steps.map(|step| path.slice_ref(step)).collect::<Vec<_>>().into_iter()
}

fn bytes_of(path: &Path) -> Bytes {
    Bytes::copy_from_slice(path.as_os_str().as_bytes())
}

fn ends_in_slash(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(b"/")
}

impl Client {
    pub fn paths(&self) -> Paths {
        Paths::new(self.clone())
    }
}

impl Paths {
    pub(crate) fn new(client: Client) -> Paths {
        Paths { client, umask: 0o022 }
    }

    /// The permissions that new files and directories lack, unless a default ACL applies. It is `0o022` at first.
    pub fn with_umask(self, umask: u16) -> Paths {
        Paths { umask, ..self }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    async fn walk(&self, path: &Path, last: Last) -> Result<Place> {
        let mut left: VecDeque<Bytes> = steps(bytes_of(path)).collect();
        let (mut trail, mut symlinks) = (Vec::<Entry>::new(), 0);
        let mut has_slash = ends_in_slash(path);
        while let Some(step) = left.pop_front() {
            match &step[..] {
                b"." => continue,
                b".." => {
                    trail.pop();
                    continue;
                }
                _ => {}
            }
            let (dir, name) = (trail.last().unwrap_or(&Entry::ROOT).id, Name::try_from(step)?);
            let entry = match left.is_empty() && last == Last::Leave {
                true => None,
                false => self.client.lookup(dir, &name).await?.value,
            };
            match entry {
                Some(link @ Entry { kind: Kind::Symlink, .. })
                    if !left.is_empty() || last == Last::Follow =>
                {
                    symlinks += 1;
                    if symlinks > SYMLINKS_MAX {
                        return Err(Error::TooManyLinks);
                    }
                    let target = self.client.peek(link.id).await?.value.target.clone();
                    if target.is_empty() {
                        return Err(Refusal::NotFound.into());
                    } else if target.starts_with(b"/") {
                        trail.clear();
                    }
                    has_slash |= left.is_empty() && target.ends_with(b"/");
                    steps(target).rev().for_each(|step| left.push_front(step));
                }
                Some(entry) if has_slash && entry.kind != Kind::Directory => {
                    return Err(Refusal::NotDirectory.into());
                }
                _ if left.is_empty() => return Ok(Place::Named { dir, name, entry, has_slash }),
                Some(entry @ Entry { kind: Kind::Directory, .. }) => trail.push(entry),
                Some(_) => return Err(Refusal::NotDirectory.into()),
                None => return Err(Refusal::NotFound.into()),
            }
        }
        Ok(Place::Unnamed(trail.pop().unwrap_or(Entry::ROOT)))
    }

    async fn find(&self, path: &Path, last: Last) -> Result<Entry> {
        let last = if ends_in_slash(path) { Last::Follow } else { last };
        match self.walk(path, last).await? {
            Place::Named { entry, .. } => Ok(entry.ok_or(Refusal::NotFound)?),
            Place::Unnamed(entry) => Ok(entry),
        }
    }

    async fn parent(&self, path: &Path, unnamed: Refusal) -> Result<(Id, Name)> {
        match self.walk(path, Last::Leave).await? {
            Place::Named { dir, name, .. } => Ok((dir, name)),
            Place::Unnamed(_) => Err(unnamed.into()),
        }
    }

    /// Where a link, hard or symbolic, is to be made.
    async fn place_for_link(&self, path: &Path) -> Result<(Id, Name)> {
        let (dir, name) = self.parent(path, Refusal::Exists).await?;
        if !ends_in_slash(path) {
            return Ok((dir, name));
        }
        let entry = self.client.lookup(dir, &name).await?.value;
        Err(entry.map_or(Refusal::NotFound, |_| Refusal::Exists).into())
    }

    async fn check_is_directory(&self, dir: Id, name: &Name) -> Result<()> {
        match self.client.lookup(dir, name).await?.value.ok_or(Refusal::NotFound)?.kind {
            Kind::Directory => Ok(()),
            _ => Err(Refusal::NotDirectory.into()),
        }
    }

    /// Gives `make` the new inode with what it inherits, and again if the directory's rules have changed meanwhile.
    async fn inheriting<T, F: Future<Output = Result<T>>>(
        &self,
        dir: Id,
        new: NewInode,
        make: impl Fn(NewInode) -> F,
    ) -> Result<T> {
        loop {
            let parent = self.client.peek(dir).await?.value;
            let new = NewInode { rules: Some(parent.rules()), ..new.clone() };
            match make(acl::inherit(new, self.umask, &parent)).await {
                Err(Error::Refused(Refusal::Raced)) => {}
                made => return made,
            }
        }
    }

    async fn make_file(&self, dir: Id, name: &Name) -> Result<File> {
        let make = |new| self.client.create_open(dir, name, new);
        Ok(self.inheriting(dir, self.new_inode(Kind::File), make).await?.1)
    }

    fn new_inode(&self, kind: Kind) -> NewInode {
        let mode = if kind == Kind::File { 0o666 } else { 0o777 };
        let options = &self.client.driver().options;
        NewInode { kind, mode, uid: options.uid, gid: options.gid, ..NewInode::default() }
    }

    pub async fn resolve(&self, path: impl AsRef<Path>) -> Result<Entry> {
        self.find(path.as_ref(), Last::Follow).await
    }

    pub async fn stat(&self, path: impl AsRef<Path>) -> Result<Attr> {
        self.attr(path.as_ref(), Last::Follow).await
    }

    pub async fn lstat(&self, path: impl AsRef<Path>) -> Result<Attr> {
        self.attr(path.as_ref(), Last::LookUp).await
    }

    async fn attr(&self, path: &Path, last: Last) -> Result<Attr> {
        let stat = |id| self.client.stat(id);
        let attr = match stat(self.find(path, last).await?.id).await {
            // It was removed or replaced between the two steps.
            Err(Error::Refused(Refusal::Stale)) => stat(self.find(path, last).await?.id).await,
            attr => attr,
        };
        Ok(attr?.value)
    }

    pub async fn exists(&self, path: impl AsRef<Path>) -> Result<bool> {
        match self.resolve(path).await {
            Err(error) if error.is_not_found() => Ok(false),
            found => found.map(|_| true),
        }
    }

    pub async fn open(&self, path: impl AsRef<Path>, access: Access) -> Result<File> {
        let call = async { self.open_entry(self.resolve(path).await?, access).await };
        self.client.as_one_call(call).await
    }

    async fn open_entry(&self, entry: Entry, access: Access) -> Result<File> {
        match entry.kind {
            Kind::File => {
                let file = self.client.open(entry.id, access);
                if access == Access::Write {
                    file.get_permit().await?;
                }
                Ok(file)
            }
            Kind::Directory => Err(Refusal::IsDirectory.into()),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    /// `O_CREAT | O_EXCL`.
    pub async fn create_new(&self, path: impl AsRef<Path>) -> Result<File> {
        let call = async {
            let (dir, name) = self.parent(path.as_ref(), Refusal::Exists).await?;
            if ends_in_slash(path.as_ref()) {
                return Err(Refusal::IsDirectory.into());
            }
            self.make_file(dir, &name).await
        };
        self.client.as_one_call(call).await
    }

    /// `O_CREAT`.
    pub async fn open_or_create(&self, path: impl AsRef<Path>) -> Result<File> {
        let call = async { Ok(self.open_or_make(path.as_ref()).await?.0) };
        self.client.as_one_call(call).await
    }

    /// `O_CREAT | O_TRUNC`.
    pub async fn create(&self, path: impl AsRef<Path>) -> Result<File> {
        let call = async {
            let (file, is_new) = self.open_or_make(path.as_ref()).await?;
            if !is_new {
                self.client.setattr(file.id(), truncation(0)).await?;
            }
            Ok(file)
        };
        self.client.as_one_call(call).await
    }

    /// Unless the cache says that the file exists, it is quicker to try creating it than to ask.
    async fn open_or_make(&self, path: &Path) -> Result<(File, bool)> {
        let (dir, name) = self.parent(path, Refusal::IsDirectory).await?;
        if ends_in_slash(path) {
            return Err(Refusal::IsDirectory.into());
        }
        let exists = self.client.cached_name(dir, &name).is_some_and(|it| it.value.is_some());
        let mut vacancy = (!exists).then_some((dir, name));
        loop {
            if let Some((dir, name)) = vacancy {
                match self.make_file(dir, &name).await {
                    Err(Error::Refused(Refusal::Exists)) => {}
                    created => return Ok((created?, true)),
                }
            }
            vacancy = match self.walk(path, Last::Follow).await? {
                Place::Named { has_slash: true, .. } => return Err(Refusal::IsDirectory.into()),
                Place::Named { dir, name, entry: None, .. } => Some((dir, name)),
                Place::Named { entry: Some(entry), .. } | Place::Unnamed(entry) => {
                    return Ok((self.open_entry(entry, Access::Write).await?, false));
                }
            };
        }
    }

    pub async fn read(&self, path: impl AsRef<Path>) -> Result<Bytes> {
        self.open(path, Access::Read).await?.read(0, usize::MAX).await
    }

    /// Creates or truncates, writes and closes. It does not sync.
    pub async fn write(&self, path: impl AsRef<Path>, data: Bytes) -> Result<()> {
        self.create(path).await?.write(0, data).await
    }

    pub async fn mkdir(&self, path: impl AsRef<Path>) -> Result<Entry> {
        let call = async {
            let (dir, name) = self.parent(path.as_ref(), Refusal::Exists).await?;
            let make = |new| self.client.create(dir, &name, new);
            Ok(self.inheriting(dir, self.new_inode(Kind::Directory), make).await?.entry.value)
        };
        self.client.as_one_call(call).await
    }

    pub async fn mkdir_all(&self, path: impl AsRef<Path>) -> Result<Entry> {
        let call = async {
            let (mut so_far, mut entry) = (PathBuf::new(), Entry::ROOT);
            for step in path.as_ref() {
                so_far.push(step);
                let found = match self.resolve(&so_far).await {
                    Err(error) if error.is_not_found() => self.mkdir(&so_far).await,
                    found => found,
                };
                entry = match found {
                    Err(Error::Refused(Refusal::Exists)) => self.resolve(&so_far).await?,
                    found => found?,
                };
            }
            if entry.kind == Kind::Directory { Ok(entry) } else { Err(Refusal::Exists.into()) }
        };
        self.client.as_one_call(call).await
    }

    /// In no useful order.
    pub async fn list(&self, path: impl AsRef<Path>) -> Result<Vec<(Name, Entry)>> {
        self.list_id(self.resolve(path).await?.id).await
    }

    async fn list_id(&self, dir: Id) -> Result<Vec<(Name, Entry)>> {
        let mut names: Vec<(Name, Entry)> = Vec::new();
        loop {
            let after = names.last().map_or(NameHash(0), |(name, _)| name.hashed());
            let page = self.client.readdir(dir, after).await?;
            names.extend(page.names);
            if !page.more {
                return Ok(names);
            }
        }
    }

    pub async fn symlink(&self, target: impl AsRef<Path>, path: impl AsRef<Path>) -> Result<()> {
        let call = async {
            let target = bytes_of(target.as_ref());
            if target.is_empty() {
                return Err(Refusal::NotFound.into());
            }
            let (dir, name) = self.place_for_link(path.as_ref()).await?;
            let new = NewInode { target, ..self.new_inode(Kind::Symlink) };
            self.inheriting(dir, new, |new| self.client.create(dir, &name, new)).await.map(drop)
        };
        self.client.as_one_call(call).await
    }

    pub async fn read_link(&self, path: impl AsRef<Path>) -> Result<PathBuf> {
        let attr = self.lstat(path).await?;
        match attr.kind {
            Kind::Symlink => Ok(OsStr::from_bytes(&attr.target).into()),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    pub async fn hard_link(
        &self,
        existing: impl AsRef<Path>,
        path: impl AsRef<Path>,
    ) -> Result<()> {
        let call = async {
            let entry = self.find(existing.as_ref(), Last::LookUp).await?;
            let (dir, name) = self.place_for_link(path.as_ref()).await?;
            self.client.link(dir, &name, entry).await.map(drop)
        };
        self.client.as_one_call(call).await
    }

    pub async fn rename(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        self.rename_with(from, to, RenameMode::Replace).await
    }

    pub async fn rename_with(
        &self,
        from: impl AsRef<Path>,
        to: impl AsRef<Path>,
        mode: RenameMode,
    ) -> Result<()> {
        let call = async {
            let [from_slash, to_slash] = [from.as_ref(), to.as_ref()].map(ends_in_slash);
            let (from_dir, from) = self.parent(from.as_ref(), Refusal::Invalid).await?;
            let (to_dir, to) = self.parent(to.as_ref(), Refusal::Invalid).await?;
            if from_slash || to_slash && mode != RenameMode::Exchange {
                self.check_is_directory(from_dir, &from).await?;
            }
            if to_slash && mode == RenameMode::Exchange {
                self.check_is_directory(to_dir, &to).await?;
            }
            self.client.rename(from_dir, &from, to_dir, &to, mode).await
        };
        self.client.as_one_call(call).await
    }

    pub async fn unlink(&self, path: impl AsRef<Path>) -> Result<()> {
        let call = async {
            let (dir, name) = self.parent(path.as_ref(), Refusal::IsDirectory).await?;
            if ends_in_slash(path.as_ref()) {
                self.check_is_directory(dir, &name).await?;
                return Err(Refusal::IsDirectory.into());
            }
            self.client.unlink(dir, &name).await
        };
        self.client.as_one_call(call).await
    }

    pub async fn rmdir(&self, path: impl AsRef<Path>) -> Result<()> {
        let call = async {
            let (dir, name) = self.parent(path.as_ref(), Refusal::Invalid).await?;
            self.client.rmdir(dir, &name).await
        };
        self.client.as_one_call(call).await
    }

    /// `rm -r`.
    pub async fn remove_all(&self, path: impl AsRef<Path>) -> Result<()> {
        let call = async {
            let Place::Named { dir, name, entry, .. } =
                self.walk(path.as_ref(), Last::LookUp).await?
            else {
                return Err(Refusal::Invalid.into());
            };
            let mut doomed = vec![(dir, name, entry.ok_or(Refusal::NotFound)?, false)];
            while let Some((dir, name, entry, emptied)) = doomed.pop() {
                if entry.kind != Kind::Directory {
                    self.client.unlink(dir, &name).await?;
                } else if emptied {
                    self.client.rmdir(dir, &name).await?;
                } else {
                    doomed.push((dir, name, entry, true));
                    let inside = self.list_id(entry.id).await?.into_iter();
                    doomed.extend(inside.map(|(name, child)| (entry.id, name, child, false)));
                }
            }
            Ok(())
        };
        self.client.as_one_call(call).await
    }

    pub async fn setattr(&self, path: impl AsRef<Path>, change: AttrChange) -> Result<()> {
        let call =
            async { self.client.setattr(self.resolve(path).await?.id, change).await.map(drop) };
        self.client.as_one_call(call).await
    }

    pub async fn truncate(&self, path: impl AsRef<Path>, size: u64) -> Result<()> {
        self.setattr(path, truncation(size)).await
    }
}

fn truncation(size: u64) -> AttrChange {
    AttrChange { size: Some(size), ..AttrChange::default() }
}
