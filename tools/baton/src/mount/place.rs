//! A mount's place: its path in its mount namespace. Mounts at one path in two containers have different places.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::fcntl::{FcntlArg, fcntl};

/// It is taken for as long as this is kept.
pub struct Place {
    pub digest: u64,
    /// An earlier mount there still runs, detached or frozen.
    pub is_shared: bool,
    _namespace: File,
}

impl Place {
    /// Each mount locks one byte of the namespace's own file. That needs no directory, and ends with the process.
    pub fn take(mountpoint: &Path) -> anyhow::Result<Place> {
        let namespace = File::open("/proc/self/ns/mnt")?;
        let mut digest = blake3::Hasher::new();
        digest.update(&namespace.metadata()?.ino().to_le_bytes());
        digest.update(mountpoint.as_os_str().as_encoded_bytes());
        let digest =
            u64::from_le_bytes(*digest.finalize().as_bytes().first_chunk().expect("32 bytes"));
        let l_start = (digest >> 2) as i64;
        let byte =
            |kind| libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        fcntl(&namespace, FcntlArg::F_OFD_SETLK(&byte(libc::F_RDLCK)))?;
        let mut rival = byte(libc::F_WRLCK);
        fcntl(&namespace, FcntlArg::F_OFD_GETLK(&mut rival))?;
        Ok(Place { digest, is_shared: rival.l_type != libc::F_UNLCK as i16, _namespace: namespace })
    }
}
