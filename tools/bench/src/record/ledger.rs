//! Finds stale reads after the run, so that clients never have to talk to each other during it.
//!
//! Whatever changes has versions that only rise. A writer notes when each write returned, and a
//! reader when it began a read and which version it got. A read is stale if a later version had
//! been written before it began. Only the last read of each version can matter.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// Version 0 is absent, 1 is begun, and 2 is whole.
    Image { task: u32, layer: u8 },
    /// Version 0 is absent, and any other is one more than its length.
    Log { task: u32 },
    /// Where an asset's symlink points.
    Asset(u32),
    /// A file that is overwritten in place.
    Overwritten(u32),
}

/// Times count from the common start of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    written: BTreeMap<(Subject, u32), Duration>,
    last_read: BTreeMap<(Subject, u32), Duration>,
}

impl Ledger {
    pub fn wrote(&mut self, subject: Subject, version: u32, returned: Duration) {
        self.written.insert((subject, version), returned);
    }

    pub fn saw(&mut self, subject: Subject, version: u32, began: Duration) {
        let last = self.last_read.entry((subject, version)).or_default();
        *last = began.max(*last);
    }

    pub fn merge(&mut self, other: Ledger) {
        self.written.extend(other.written);
        for ((subject, version), began) in other.last_read {
            self.saw(subject, version, began);
        }
    }

    /// `clock_error` is how far apart the clocks of the machines may be.
    pub fn stale_reads(&self, clock_error: Duration) -> impl Iterator<Item = String> {
        self.last_read.iter().filter_map(move |(&(subject, version), &began)| {
            let mut later = self.written.range((subject, version + 1)..=(subject, u32::MAX));
            let (&(_, newer), &returned) = later.find(|&(_, &at)| at + clock_error < began)?;
            Some(format!(
                "stale read of {subject:?}: version {version} at {began:.3?}, \
                 {:.3?} after version {newer} was written",
                began - returned
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_stale_only_if_it_began_after_a_later_write_returned() {
        let (ms, asset) = (Duration::from_millis, Subject::Asset(1));
        let (mut writer, mut reader) = (Ledger::default(), Ledger::default());
        writer.wrote(asset, 2, ms(100));
        writer.saw(asset, 1, ms(99));
        writer.saw(Subject::Asset(0), 1, ms(200));
        assert_eq!(writer.stale_reads(ms(0)).count(), 0);

        reader.saw(asset, 1, ms(103));
        writer.merge(reader);
        assert_eq!(writer.stale_reads(ms(0)).count(), 1);
        assert_eq!(writer.stale_reads(ms(5)).count(), 0);
    }
}
