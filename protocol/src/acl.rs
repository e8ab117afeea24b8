//! POSIX ACLs, as the kernel encodes them in extended attributes. Mounts inherit them and keep
//! them in step with the mode, and [`permission`](crate::permission) checks them.

use bytes::Bytes;

use crate::{Inode, Kind, NewInode};

pub const ACCESS: &[u8] = b"system.posix_acl_access";
pub const DEFAULT: &[u8] = b"system.posix_acl_default";

pub const SETUID: u16 = 0o4000;
pub const SETGID: u16 = 0o2000;
pub const STICKY: u16 = 0o1000;

/// Linux reads no longer one from a mount where pages are small.
const BYTES_MAX: usize = 4096;
const VERSION: [u8; HEADER] = [2, 0, 0, 0];
const HEADER: usize = 4;
/// A tag and permissions of two bytes each, then a user or group id.
const ENTRY: usize = 8;
const OWNER: u8 = 0x01;
const NAMED_USER: u8 = 0x02;
const GROUP: u8 = 0x04;
const NAMED_GROUP: u8 = 0x08;
const MASK: u8 = 0x10;
const OTHERS: u8 = 0x20;

pub struct Acl {
    bytes: Vec<u8>,
    /// Where the permissions that the mode mirrors are: the owner's, the group class's, others'.
    mirrored: [usize; 3],
}

impl Acl {
    pub fn parse(bytes: &[u8]) -> Option<Acl> {
        let entries = bytes.get(HEADER..).filter(|rest| rest.len().is_multiple_of(ENTRY))?;
        let find = |tag| {
            let index = entries.chunks(ENTRY).position(|entry| entry[0] == tag)?;
            Some(HEADER + index * ENTRY + 2)
        };
        let mirrored = [find(OWNER)?, find(MASK).or(find(GROUP))?, find(OTHERS)?];
        Some(Acl { bytes: bytes.to_vec(), mirrored })
    }

    /// Whether Linux can use it. If not, every check of permissions there fails, also for root.
    pub fn is_well_formed(&self) -> bool {
        let (entries, _) = self.bytes[HEADER..].as_chunks::<ENTRY>();
        let is_known = |entry: &[u8; ENTRY]| match *entry {
            [OWNER | GROUP | MASK | OTHERS, 0, ..] => true,
            [NAMED_USER | NAMED_GROUP, 0, _, _, id @ ..] => id != [0xff; 4],
            _ => false,
        };
        self.bytes.len() <= BYTES_MAX
            && self.bytes.starts_with(&VERSION)
            && entries.iter().all(is_known)
            && entries.is_sorted_by_key(|entry| entry[0])
    }

    pub fn of(inode: &Inode, name: &[u8]) -> Option<Acl> {
        Acl::parse(xattr(inode, name)?)
    }

    /// The users that it names, each with its permission bits before the mask.
    pub fn users(&self) -> impl Iterator<Item = (u32, u16)> {
        self.entries(NAMED_USER)
    }

    /// The same for groups, with the file's own.
    pub fn groups(&self, own: u32) -> impl Iterator<Item = (u32, u16)> {
        self.entries(GROUP).map(move |(_, bits)| (own, bits)).chain(self.entries(NAMED_GROUP))
    }

    fn entries(&self, tag: u8) -> impl Iterator<Item = (u32, u16)> {
        let (entries, _) = self.bytes[HEADER..].as_chunks::<ENTRY>();
        let tagged = entries.iter().filter(move |entry| entry[0] == tag);
        tagged.map(|&[_, _, bits, _, id @ ..]| (u32::from_le_bytes(id), u16::from(bits & 7)))
    }

    pub fn permissions(&self) -> u16 {
        self.mirrored.iter().fold(0, |mode, &at| mode << 3 | u16::from(self.bytes[at] & 7))
    }

    pub fn with_permissions(mut self, mode: u16) -> Acl {
        for (at, shift) in self.mirrored.into_iter().zip([6, 3, 0]) {
            self.bytes[at] = (mode >> shift & 7) as u8;
        }
        self
    }

    /// What to store as an access ACL: nothing, if the mode says it all.
    pub fn beyond_the_mode(self) -> Option<Bytes> {
        (self.bytes.len() > HEADER + 3 * ENTRY).then(|| self.bytes.into())
    }
}

pub fn xattr<'a>(inode: &'a Inode, name: &[u8]) -> Option<&'a Bytes> {
    inode.xattrs.iter().find(|(key, _)| key == name).map(|(_, value)| value)
}

/// Whether the mode and the ACL give a user all of these bits of `rwx`, whichever of the groups the
/// user is in about which `is_in` cannot say.
pub fn surely_grants(
    inode: &Inode,
    (uid, is_in): (u32, impl Fn(u32) -> Option<bool>),
    wanted: u16,
) -> bool {
    let grants = |permissions: u16| permissions & wanted == wanted;
    if uid == inode.uid {
        return grants(inode.mode >> 6);
    }
    // With an ACL the mode's group bits are its mask. Linux skips an ACL whose mask is empty.
    let mask = inode.mode >> 3 & 7;
    let acl = Acl::of(inode, ACCESS).filter(|_| mask != 0);
    if let Some((_, allowed)) = acl.iter().flat_map(Acl::users).find(|named| named.0 == uid) {
        return grants(allowed & mask);
    }
    let groups = acl.map_or(vec![(inode.gid, mask)], |acl| acl.groups(inode.gid).collect());
    let mut groups = groups.into_iter().map(|(gid, allowed)| (is_in(gid), grants(allowed & mask)));
    let may_be_refused = groups.clone().any(|(is_in, grants)| is_in != Some(false) && !grants);
    groups.any(|it| it == (Some(true), true)) || !may_be_refused && grants(inode.mode)
}

/// Applies what a new inode takes from its directory: the group of a setgid directory, and the
/// default ACL or, failing one, the umask.
pub fn inherit(mut new: NewInode, umask: u16, parent: &Inode) -> NewInode {
    let is_directory = new.kind == Kind::Directory;
    if parent.mode & SETGID != 0 {
        new.gid = parent.gid;
        new.mode |= if is_directory { SETGID } else { 0 };
    }
    match Acl::of(parent, DEFAULT) {
        _ if new.kind == Kind::Symlink => {}
        None => new.mode &= !umask,
        Some(default) => {
            if is_directory {
                new.xattrs.push((DEFAULT.into(), default.bytes.clone().into()));
            }
            new.mode &= !0o777 | default.permissions();
            let access = default.with_permissions(new.mode).beyond_the_mode();
            new.xattrs.extend(access.map(|access| (ACCESS.into(), access)));
        }
    }
    new
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `u::rwx,u:1000:rwx,g::r-x,m::rwx,o::r-x`
    fn shared_with_one_user() -> Bytes {
        let entries = [(OWNER, 7), (NAMED_USER, 7), (GROUP, 5), (MASK, 7), (OTHERS, 5)];
        let entries = entries.map(|(tag, allowed)| [tag, 0, allowed, 0, 0xe8, 3, 0, 0]);
        [&[2, 0, 0, 0], entries.as_flattened()].concat().into()
    }

    #[test]
    fn a_default_acl_overrides_the_umask_and_is_cut_down_to_the_mode_asked_for() {
        let xattrs = vec![(DEFAULT.into(), shared_with_one_user())];
        let parent = Inode { xattrs, ..Inode::default() };
        let file = inherit(NewInode { mode: 0o666, ..NewInode::default() }, 0o077, &parent);

        assert_eq!(file.mode, 0o664);
        let [(name, access)] = &file.xattrs[..] else { panic!("{:?}", file.xattrs) };
        assert_eq!((&name[..], Acl::parse(access).unwrap().permissions()), (ACCESS, 0o664));
    }

    #[test]
    fn a_chmod_does_not_race_with_another_but_does_with_a_change_of_a_named_entry() {
        let with = |acl| Inode { xattrs: vec![(ACCESS.into(), acl)], ..Inode::default() };
        let (acl, mut presumed) = (shared_with_one_user(), crate::Presumed::default());
        presumed.keep_acl(&with(acl.clone()));

        let after_chmod = Acl::parse(&acl).unwrap().with_permissions(0o640);
        assert!(presumed.holds_for(&with(after_chmod.bytes.into())));
        let mut after_setfacl = acl.to_vec();
        after_setfacl[HEADER + ENTRY + 2] = 4;
        assert!(!presumed.holds_for(&with(after_setfacl.into())));
        assert!(!presumed.holds_for(&Inode::default()));
    }

    #[test]
    fn a_setgid_directory_passes_on_its_group_and_to_directories_the_bit() {
        let parent = Inode { mode: 0o2775, gid: 50, ..Inode::default() };
        let new = |kind| inherit(NewInode { kind, mode: 0o777, ..Default::default() }, 2, &parent);
        assert_eq!((new(Kind::File).gid, new(Kind::File).mode), (50, 0o775));
        assert_eq!((new(Kind::Directory).gid, new(Kind::Directory).mode), (50, 0o2775));
    }

    #[test]
    fn a_permission_is_sure_only_if_no_unknown_group_could_take_it_away() {
        let file = |mode| Inode { mode, uid: 1, gid: 50, ..Inode::default() };
        let may_write = |inode: &Inode, uid, is_in| surely_grants(inode, (uid, |_| is_in), 2);
        assert!(may_write(&file(0o666), 2, None) && !may_write(&file(0o466), 1, Some(true)));
        assert!(!may_write(&file(0o646), 2, None) && may_write(&file(0o646), 2, Some(false)));
        assert!(!may_write(&file(0o664), 2, None) && may_write(&file(0o664), 2, Some(true)));

        let shared =
            |mode| Inode { xattrs: vec![(ACCESS.into(), shared_with_one_user())], ..file(mode) };
        assert!(may_write(&shared(0o775), 1000, None) && !may_write(&shared(0o755), 1000, None));
        assert!(!may_write(&shared(0o775), 2, Some(true)));
    }

    #[test]
    fn junk_is_not_an_acl() {
        let whole = shared_with_one_user();
        assert!((0..whole.len()).all(|len| Acl::parse(&whole[..len]).is_none()));
    }
}
