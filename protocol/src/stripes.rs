//! One directory on several shards.
//!
//! A **striped** directory has no names of its own. They are in its **stripes**: directories that are born and
//! removed with it, and that no name leads to. Each is a home and a region like any other, so capabilities, moves,
//! takeovers and snapshots know nothing of this. An id says what it is, so anybody finds the stripe of a name with no
//! table and no I/O.
//!
//! - A request about a name goes to [its stripe](Id::stripe_for). A shard refuses it anywhere else.
//! - A directory's `parent` is never a stripe, but the striped directory.
//! - Each stripe's inode is a copy of the directory's, so its shard judges changes of names alone. Whatever changes
//!   the directory's inode changes all copies in one transaction, which raises the `data_version` of each.
//! - The directory's times and link count follow from [all of those](merge_inodes).

use std::fmt;

use crate::{Id, Ino, Inode, Name, NameHash, NewInode, Timestamp, acl};

/// The extended attribute that has a [`Policy`].
pub const POLICY: &[u8] = b"trusted.baton.stripes";
/// Every directory below has a copy of it.
pub const POLICY_BYTES_MAX: usize = 256;

/// No other directory has a serial this high. Its inode number follows, and then two bits for the count of stripes.
const FIRST_SERIAL: u64 = 0b111 << 58;
const INO_LIMIT: u64 = 1 << 56;
/// The bytes of such a step.
const STEP_BYTES: usize = 9;

/// Which new directories are striped. Each new directory inherits its parent's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    pub stripes: u8,
    /// Each may have one `*`, which stands for anything.
    pub names: Vec<String>,
}

impl Policy {
    pub const COUNTS: [u8; 4] = [2, 4, 8, 16];

    /// Its stored form is the count and each name, with slashes between them.
    pub fn parse(text: &[u8]) -> Option<Policy> {
        let mut words = str::from_utf8(text).ok()?.split('/');
        let stripes = words.next()?.parse().ok().filter(|it| Policy::COUNTS.contains(it))?;
        let names = Vec::from_iter(words.map(String::from));
        let is_sound = |name: &String| Name::new(name).is_ok() && name.matches('*').count() <= 1;
        (text.len() <= POLICY_BYTES_MAX && !names.is_empty() && names.iter().all(is_sound))
            .then_some(Policy { stripes, names })
    }

    pub fn of(dir: &Inode) -> Option<Policy> {
        Policy::parse(acl::xattr(dir, POLICY)?)
    }

    pub fn covers(&self, name: &Name) -> bool {
        let name = name.as_bytes();
        self.names.iter().any(|pattern| match pattern.split_once('*') {
            Some((start, end)) => name
                .strip_prefix(start.as_bytes())
                .is_some_and(|rest| rest.ends_with(end.as_bytes())),
            None => name == pattern.as_bytes(),
        })
    }

    /// Passes it on to a new directory, unless that brings its own.
    pub fn bequeath(&self, new: &mut NewInode) {
        if new.xattrs.iter().all(|(name, _)| name != POLICY) {
            new.xattrs.push((POLICY.into(), self.to_string().into()));
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.stripes, self.names.join("/"))
    }
}

impl Id {
    /// The id of a striped directory that is made in this one. `None` if its stripes would be too deep to move.
    pub fn striped_subdirectory(self, stripes: u8, ino: Ino) -> Option<Id> {
        let count = Policy::COUNTS.iter().position(|it| *it == stripes)? as u64;
        let serial = FIRST_SERIAL | Some(ino.0).filter(|it| *it < INO_LIMIT)? << 2 | count;
        let id = self.subdirectory(serial, ino);
        id.subdirectory(stripes.into(), ino).is_subtree().then_some(id)
    }

    pub fn is_striped(&self) -> bool {
        self.as_bytes().len() >= STEP_BYTES && self.serial() >= FIRST_SERIAL && self.is_subtree()
    }

    pub fn is_stripe(&self) -> bool {
        self.as_bytes().len() > STEP_BYTES
            && self.is_subtree()
            && self.birthplace().is_some_and(|it| it.is_striped())
    }

    /// None, unless it is striped.
    pub fn stripes(self) -> impl ExactSizeIterator<Item = Id> + Clone {
        let count = if self.is_striped() { Policy::COUNTS[self.serial() as usize & 3] } else { 0 };
        (0..count).map(move |number| self.subdirectory(u64::from(number) + 1, Ino(0)))
    }

    /// The directories that have this one's names: its stripes, or else itself.
    pub fn name_holders(self) -> impl Iterator<Item = Id> + Clone {
        self.stripes().chain((!self.is_striped()).then_some(self))
    }

    /// The directory that users see: that of a stripe, and otherwise the same.
    pub fn unstriped(self) -> Id {
        if self.is_stripe() { self.birthplace().unwrap_or(self) } else { self }
    }

    /// The one of its [name holders](Id::name_holders) that has this name.
    pub fn stripe_for(self, name: &Name) -> Id {
        let mut stripes = self.stripes();
        match stripes.len() as u64 {
            0 => self,
            count => stripes.nth((spread(name) % count) as usize).unwrap_or(self),
        }
    }

    /// Whether a request about this name may be made here.
    pub fn is_place_for(self, name: &Name) -> bool {
        self.unstriped().stripe_for(name) == self
    }
}

/// Hashes what a file's name is likely to share with its draft's, so that the rename between them needs one shard:
/// its numbers of three digits or more, or else all of its numbers, or else what comes before its extensions.
fn spread(name: &Name) -> u64 {
    let name = name.as_bytes();
    let numbers = |digits: usize| {
        let runs = name.split(|byte| !byte.is_ascii_digit()).filter(|run| run.len() >= digits);
        runs.fold(None, |seed, run| Some(hash(run, seed.unwrap_or(0))))
    };
    let stem = || name.split(|byte| *byte == b'.').find(|it| !it.is_empty()).unwrap_or(name);
    numbers(3).or_else(|| numbers(1)).unwrap_or_else(|| hash(stem(), 0))
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed)
}

/// Stripes go by different clocks, so a change need not raise the latest of their times. Each therefore counts its
/// changes, in two fields that a directory has no other use for, and every change adds a nanosecond.
impl Inode {
    /// For a stripe, when one of its names changes.
    pub fn count_change_of_names(&mut self) {
        (self.size, self.stored) = (self.size + 1, self.stored + 1);
    }

    /// For a stripe, when its directory's attributes change.
    pub fn count_change_of_attributes(&mut self, replaces_mtime: bool) {
        (self.size, self.stored) = (self.size + 1, if replaces_mtime { 0 } else { self.stored });
    }
}

/// A striped directory's inode as users see it.
pub fn merge_inodes<'a>(dir: &Inode, stripes: impl IntoIterator<Item = &'a Inode>) -> Inode {
    let (mut merged, mut ctime_nanos, mut mtime_nanos) = (dir.clone(), 0_u64, 0_u64);
    for stripe in stripes {
        merged.ctime = merged.ctime.max(stripe.ctime);
        ctime_nanos = ctime_nanos.saturating_add(stripe.size);
        // Once it has been removed, its mtime is set without theirs.
        if dir.nlink > 0 || stripe.data_version >= dir.data_version {
            merged.mtime = merged.mtime.max(stripe.mtime);
            mtime_nanos = mtime_nanos.saturating_add(stripe.stored);
        }
        if dir.nlink > 0 {
            merged.nlink = merged.nlink.saturating_add(stripe.nlink.saturating_sub(2));
        }
    }
    merged.mtime = Timestamp(merged.mtime.0.saturating_add_unsigned(mtime_nanos));
    merged.ctime = Timestamp(merged.ctime.0.saturating_add_unsigned(ctime_nanos));
    merged
}

/// Names in order of their hashes.
pub struct Page<T> {
    pub names: Vec<T>,
    /// More may follow after this hash.
    pub resume: Option<NameHash>,
}

/// Joins a page of each stripe, all from the same place, as far as every one of them has come.
pub fn merge_pages<T>(
    pages: impl IntoIterator<Item = Page<T>>,
    name_of: impl Fn(&T) -> &Name,
) -> Page<T> {
    let (mut names, mut resume) = (Vec::new(), None);
    for page in pages {
        resume = page.resume.into_iter().chain(resume).min();
        names.extend(page.names.into_iter().map(|it| (name_of(&it).hashed(), it)));
    }
    names.retain(|(hash, _)| resume.is_none_or(|last| *hash <= last));
    names.sort_by_key(|(hash, _)| *hash);
    Page { names: names.into_iter().map(|(_, it)| it).collect(), resume }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(text: &str) -> Name {
        Name::new(text).unwrap()
    }

    fn frames() -> Id {
        Id::of_volume(1).subdirectory(7, Ino(9)).striped_subdirectory(4, Ino(1 << 40)).unwrap()
    }

    #[test]
    fn an_id_tells_a_striped_directory_and_its_stripes_from_all_else() {
        let (dir, stripes) = (frames(), Vec::from_iter(frames().stripes()));
        assert_eq!((stripes.len(), Id::from_bytes(dir.as_bytes())), (4, Some(dir)));
        assert!(stripes.iter().all(|it| it.is_subtree() && it.unstriped() == dir));
        let inside = [stripes[0].file(Ino(FIRST_SERIAL)), stripes[0].subdirectory(1, Ino(3))];
        let after_a_restore = Id::ROOT.subdirectory((1 << 50) + (1 << 60), Ino(3));
        for plain in inside.into_iter().chain([Id::ROOT, after_a_restore]) {
            assert!(!plain.is_striped() && !plain.is_stripe(), "{plain}");
        }
        let deep = (0..13).fold(Id::ROOT, |dir, _| dir.subdirectory(1, Ino(2)));
        assert_eq!(deep.striped_subdirectory(4, Ino(3)), None);
    }

    /// Stored names depend on this.
    #[test]
    fn the_stripe_of_a_name_is_frozen() {
        let names = ["beauty.1001.exr", "v2", ".render.lock", "..."];
        assert_eq!(names.map(|it| spread(&name(it)) % 1024), [392, 788, 918, 894]);
    }

    #[test]
    fn frames_are_spread_and_their_drafts_go_with_them() {
        let mut counts = [0; 4];
        for frame in 1001..2001 {
            let done = format!("sh01000_v003.{frame}.exr");
            let stripe = frames().stripe_for(&name(&done));
            for draft in [format!("{done}.part"), format!(".tmp7-{done}")] {
                assert!(stripe.is_place_for(&name(&draft)));
            }
            counts[stripe.serial() as usize - 1] += 1;
        }
        assert!(counts.iter().all(|it| (200..300).contains(it)), "{counts:?}");
    }

    #[test]
    fn a_policy_covers_its_names_and_junk_is_none() {
        let policy = Policy::parse(b"4/frames/v*_out").unwrap();
        assert!(["frames", "v_out", "v003_out"].iter().all(|it| policy.covers(&name(it))));
        assert!(!["frames2", "v003", "out"].iter().any(|it| policy.covers(&name(it))));
        for junk in ["", "4", "4/", "3/frames", "4/a**", "4/..", "frames"] {
            assert_eq!(Policy::parse(junk.as_bytes()), None, "{junk}");
        }
    }

    #[test]
    fn a_change_in_a_stripe_with_a_slow_clock_raises_the_times() {
        let at = |time| Inode { mtime: time, ctime: time, nlink: 2, ..Inode::default() };
        let (dir, mut stripes) = (at(Timestamp(0)), [at(Timestamp(1000)), at(Timestamp(5))]);
        let before = merge_inodes(&dir, &stripes);
        stripes[1].count_change_of_names();
        let after = merge_inodes(&dir, &stripes);
        assert!(after.mtime > before.mtime && after.ctime > before.ctime);
    }
}
