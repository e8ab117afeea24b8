//! What this kernel lets a mount do.
//!
//! Each is found by trying it, or from a feature that the kernel offers in the handshake. A version
//! says nothing, since distributions carry features back into old kernels.

use serde::{Deserialize, Serialize};

/// When io_uring loses its position in a handle that was opened as `direct`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum LostPositions {
    Never,
    /// As before Linux 6.13.
    WithODirect,
    /// As from then on, until it was mended.
    Always,
    /// This process may not use io_uring, but its callers may.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Abilities {
    /// A file that was opened as `direct` can be mapped with `MAP_SHARED`.
    pub maps_direct_files: bool,
    pub lost_positions: LostPositions,
    /// `Notice::Name` spares the working directories and mount points below the name.
    pub expires_names: bool,
}
