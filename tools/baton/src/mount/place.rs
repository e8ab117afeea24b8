//! A mount's place: its path in its mount namespace. Mounts at one path in two containers have different places.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use baton_client::Client;
use nix::fcntl::{FcntlArg, fcntl};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// It is taken for as long as this is kept.
pub struct Place {
    pub digest: u64,
    namespace: File,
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
        let place = Place { digest, namespace };
        fcntl(&place.namespace, FcntlArg::F_OFD_SETLK(&place.byte(libc::F_RDLCK)))?;
        Ok(place)
    }

    fn byte(&self, kind: i32) -> libc::flock {
        let l_start = (self.digest >> 2) as i64;
        libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 }
    }

    /// For a client that has been told that it shares its place. Once it is alone, it evicts those that have
    /// died there, and its syncs need no longer ask what they have lost.
    pub async fn until_alone(&self, client: &Client) {
        while self.is_shared() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        client.share_its_place(false);
        _ = client.inherit_losses().await;
    }

    /// Whether another mount there may still run: detached, frozen, or just replaced.
    pub fn is_shared(&self) -> bool {
        let mut rival = self.byte(libc::F_WRLCK);
        fcntl(&self.namespace, FcntlArg::F_OFD_GETLK(&mut rival)).is_err()
            || rival.l_type != libc::F_UNLCK as i16
    }
}
