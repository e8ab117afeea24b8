//! A source on this machine. Names are opened from their directory's descriptor, so a path may have any length.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::acl::{self, Acl};
use baton_protocol::{
    Entry, Id, Ino, Kind, NEW_XATTRS_MAX, Name, NewInode, Timestamp, WINDOW, XATTR_BYTES_MAX,
};
use bytes::Bytes;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, SeekFrom, Stat};
use rustix::io::Errno;

use super::source::{
    Attrs, CHANGED, Data, Directory, Item, Lineage, Listing, REPLACED, Touched, Version,
};
use crate::landing;
use crate::trees::place::inside;

const NAMESPACES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];

impl Version {
    fn of(stat: &Stat) -> Version {
        let mtime = Timestamp::clamped(stat.st_mtime, stat.st_mtime_nsec as u32);
        let stamp = Timestamp::clamped(stat.st_ctime, stat.st_ctime_nsec as u32).0 as u64;
        Version { device: stat.st_dev, ino: stat.st_ino, size: stat.st_size as u64, mtime, stamp }
    }

    fn check(&self, file: &File) -> Result<()> {
        let now = Version::of(&fs::fstat(file)?);
        ensure!(Version { stamp: self.stamp, ..now } == *self, CHANGED);
        ensure!(now.stamp == self.stamp, Touched);
        Ok(())
    }
}

impl Directory for OwnedFd {
    fn attrs(&self, name: Option<&Name>) -> Result<Attrs> {
        let stat =
            fs::statat(self, name.map_or(&b"."[..], Name::as_bytes), AtFlags::SYMLINK_NOFOLLOW)?;
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => Kind::File,
            FileType::Directory => Kind::Directory,
            FileType::Symlink => Kind::Symlink,
            FileType::Fifo => Kind::Fifo,
            FileType::Socket => Kind::Socket,
            FileType::CharacterDevice => Kind::CharDevice,
            FileType::BlockDevice => Kind::BlockDevice,
            FileType::Unknown => bail!("it is of no known type"),
        };
        let target = match name.filter(|_| kind == Kind::Symlink) {
            Some(name) => fs::readlinkat(self, name.as_bytes(), [])?.into_bytes().into(),
            None => Bytes::new(),
        };
        // No call on attributes takes a directory's descriptor.
        let by_proc = format!("/proc/self/fd/{}/.", self.as_raw_fd());
        let path = name.map_or(Path::new(&by_proc).into(), |it| inside(by_proc.as_ref(), it));
        let (xattrs, has_foreign_xattrs) = xattrs(&path).context("its extended attributes")?;
        ensure!(
            xattrs.len() < NEW_XATTRS_MAX || matches!(kind, Kind::File | Kind::Directory),
            "it has too many extended attributes"
        );
        let (mode, rdev) = (stat.st_mode as u16 & 0o7777, stat.st_rdev as u32);
        let (uid, gid) = (stat.st_uid, stat.st_gid);
        Ok(Attrs {
            new: NewInode { kind, mode, uid, gid, rdev, target, xattrs, rules: None },
            version: Version::of(&stat),
            atime: Timestamp::clamped(stat.st_atime, stat.st_atime_nsec as u32),
            ctime: Timestamp::clamped(stat.st_ctime, stat.st_ctime_nsec as u32),
            has_other_names: kind != Kind::Directory && stat.st_nlink > 1,
            has_foreign_xattrs,
        })
    }

    fn has(&self, name: &Name) -> Result<bool> {
        match fs::statat(self, name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(false),
            stat => Ok(stat.map(|_| true)?),
        }
    }

    fn list(&self) -> Result<Listing> {
        let is_real = |it: &fs::DirEntry| !matches!(it.file_name().to_bytes(), b"." | b"..");
        // Two listings must not share an offset. Only one is made of a directory that cannot be searched.
        let dir = match fs::Dir::read_from(self) {
            Err(Errno::ACCESS) => fs::Dir::new(self.try_clone()?),
            dir => dir,
        };
        let entries = dir?.filter(move |it| it.as_ref().map_or(true, is_real));
        Ok(Box::new(entries.map(|it| Ok(Name::new(it?.file_name().to_bytes())?))))
    }

    fn enter(&self, subdirectory: &Item) -> Result<Arc<dyn Directory>> {
        let (dir, Attrs { new, version, .. }) = (open(self, subdirectory)?, &subdirectory.attrs);
        let now = fs::fstat(&dir)?;
        let is_it = match now.st_dev == version.device {
            true => now.st_ino == version.ino,
            // The open may have set off an automount.
            false => {
                (now.st_uid, now.st_gid, now.st_mode as u16 & 0o7777)
                    == (new.uid, new.gid, new.mode)
            }
        };
        ensure!(is_it, REPLACED);
        Ok(Arc::new(dir))
    }

    fn open(&self, file: &Item) -> Result<Arc<dyn Data>> {
        Ok(Arc::new(File::from(open(self, file)?)))
    }

    fn read_small(&self, item: &Item) -> Result<Vec<u8>> {
        let file = File::from(open(self, item)?);
        let read = || {
            let mut data = vec![0; item.attrs.len() as usize];
            file.read_exact_at(&mut data, 0).map(|()| data)
        };
        let (first, second) = (read(), read());
        item.attrs.version.check(&file)?;
        let data = first?;
        // As `Data::can_change_unnoticed` explains.
        ensure!(data == second?, Touched);
        Ok(data)
    }

    fn is_the_very_file(&self, file: &Item, file_system: u64, entry: Entry) -> Result<bool> {
        if file.attrs.version.ino != entry.ino.0 {
            return Ok(false);
        }
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = fs::openat(self, file.name.as_bytes(), flags, Mode::empty())?;
        Ok(landing::identity_of(&file)?.is_some_and(|it| it.is(file_system, entry)))
    }

    fn lineage(&self, file_system: u64, copy: Entry) -> Result<Lineage> {
        let ino = Ino(fs::fstat(self)?.st_ino);
        // No hard link leaves its volume.
        let ours = Entry { id: copy.id.volume().unwrap_or(Id::ROOT), ino, ..copy };
        Ok(match landing::identity_of(self)?.is_some_and(|it| it.is(file_system, ours)) {
            true => Lineage::Live,
            false => Lineage::Foreign,
        })
    }

    fn descriptor(&self) -> Option<&OwnedFd> {
        Some(self)
    }
}

fn open(dir: &OwnedFd, item: &Item) -> Result<OwnedFd> {
    // A fifo that has taken the file's place must not make this wait.
    let mut flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    flags.set(OFlags::DIRECTORY, item.attrs.new.kind == Kind::Directory);
    Ok(fs::openat(dir, item.name.as_bytes(), flags, Mode::empty())?)
}

/// Also returns whether any was left out.
fn xattrs(path: &Path) -> Result<(Vec<(Bytes, Bytes)>, bool)> {
    let list = match sized(|buffer| fs::llistxattr(path, buffer)) {
        Err(Errno::NOTSUP) => Bytes::new(),
        list => list?,
    };
    let (mut xattrs, mut bytes, mut has_foreign) = (Vec::new(), 0, false);
    for name in list.split(|it| *it == 0).filter(|it| !it.is_empty()) {
        let is_acl = [acl::ACCESS, acl::DEFAULT].contains(&name);
        if !is_acl && !NAMESPACES.iter().any(|it| name.starts_with(it)) {
            has_foreign = true;
            continue;
        }
        let value = sized(|buffer| fs::lgetxattr(path, name, buffer))?;
        ensure!(
            !is_acl || Acl::parse(&value).is_some_and(|it| it.is_well_formed()),
            "an ACL is too long"
        );
        bytes += name.len() + value.len();
        ensure!(bytes <= XATTR_BYTES_MAX, "they are too large");
        xattrs.push((list.slice_ref(name), value));
    }
    Ok((xattrs, has_foreign))
}

/// Gives the call little room at first, and then all that Linux allows.
fn sized(call: impl Fn(&mut [u8]) -> Result<usize, Errno>) -> Result<Bytes, Errno> {
    let with = |buffer: &mut [u8]| call(buffer).map(|len| Bytes::copy_from_slice(&buffer[..len]));
    match with(&mut [0; 512]) {
        Err(Errno::RANGE) => with(&mut vec![0; 64 << 10]),
        value => value,
    }
}

impl Data for File {
    fn can_change_unnoticed(&self) -> bool {
        true
    }

    fn next_data(&self, offset: u64, version: Version) -> Result<Option<(u64, Bytes)>> {
        let start = match fs::seek(self, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => version.size,
            start => start?,
        };
        if start >= version.size {
            return version.check(self).map(|()| None);
        }
        let mut end = version.size.min((start + 1).next_multiple_of(WINDOW));
        // The search for a hole can take as long as the rest of the file is.
        if (fs::fstat(self)?.st_blocks as u64) < version.size / 512 {
            end = end.min(fs::seek(self, SeekFrom::Hole(start))?.max(start + 1));
        }
        let mut data = vec![0; (end - start) as usize];
        let read = self.read_exact_at(&mut data, start);
        version.check(self)?;
        Ok(read.map(|()| Some((start, data.into())))?)
    }
}
