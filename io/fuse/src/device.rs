//! The number by which Linux names a mounted file system or a block device.

use std::fmt;

use serde::{Deserialize, Serialize};

/// It is shown as `major:minor`, as in `/proc` and `/sys`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
pub struct Device {
    pub major: u32,
    pub minor: u32,
}

impl Device {
    pub fn parse(text: &str) -> Option<Device> {
        let (major, minor) = text.split_once(':')?;
        Some(Device { major: major.parse().ok()?, minor: minor.parse().ok()? })
    }
}

impl fmt::Display for Device {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.major, self.minor)
    }
}

impl From<(u32, u32)> for Device {
    fn from((major, minor): (u32, u32)) -> Device {
        Device { major, minor }
    }
}

impl From<Device> for (u32, u32) {
    fn from(device: Device) -> (u32, u32) {
        (device.major, device.minor)
    }
}
