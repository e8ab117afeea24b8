//! The records of a log, as entries of shared objects.
//!
//! To RADOS, deleting an object is as much work as writing it. With an object for each record,
//! trimming was half of all that a log asked of the store. Here 64 records go with one removal.
//!
//! The 256 records whose keys differ only in their last two digits are dealt out over four
//! **segments**, because RADOS makes one conditional write to an object at a time, and a log has up
//! to four appends in flight. `log/3/0000000000000a17` is in the object `log/3/0000000000000a+3`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use super::aio::{Entries, Write};
use super::ffi::EVEN_IF_FULL;
use super::pool::Pool;
use crate::backend::{failure, if_present, unavailable};
use crate::{Condition, Listed, StoreError, StoreReply, StoreResult, Version, key};

const STRIPES: u64 = 4;
const RECORDS: usize = 256 / STRIPES as usize;
/// No key has this.
const MARK: char = '+';
/// Goes before each record, since RADOS takes an empty entry for an absent one.
const PRESENT: &[u8] = b"r";
/// How long a delete waits for those of its neighbours.
const GATHERING: Duration = Duration::from_millis(2);
const LISTED_AT_ONCE: u64 = 8;

pub struct Record {
    segment: String,
    key: CString,
}

impl Record {
    /// `None` for the key of anything else.
    pub fn of(key: &str) -> Option<Record> {
        key::check(key).ok()?;
        let log = key::log_of(key)?;
        let digits = &key[log.len() + 1..];
        let position = u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16)?;
        let segment = format!("{log}/{}{MARK}{}", &digits[..14], position % STRIPES);
        Some(Record { segment, key: CString::new(key).ok()? })
    }
}

/// The deletes in one segment that will go together.
struct Trim {
    keys: BTreeSet<CString>,
    done: Shared<BoxFuture<'static, Result<(), StoreError>>>,
}

pub struct Segments {
    pool: &'static Pool,
    /// By segment. A shard bounds them.
    gathering: Arc<Mutex<BTreeMap<String, Trim>>>,
}

impl Segments {
    pub fn new(pool: &'static Pool) -> Segments {
        Segments { pool, gathering: Arc::default() }
    }

    pub async fn get(&self, record: &Record, offset: u64, len: u64) -> StoreResult {
        let read = self.pool.read_entries(&record.segment, Entries::Named(&record.key)).await;
        let entry = if_present(read).map_err(failure)?.and_then(|mut read| read.entries.pop());
        let Some((_, value)) = entry else { return Ok(StoreReply::Missing) };
        let clip =
            |at: u64| at.saturating_add(PRESENT.len() as u64).min(value.len() as u64) as usize;
        let range = clip(offset)..clip(offset.saturating_add(len));
        Ok(StoreReply::Found { body: Bytes::from(value).slice(range), version: no_version() })
    }

    pub async fn put(&self, record: &Record, body: &[u8], when: Condition) -> StoreResult {
        let is_new = match when {
            Condition::Always => false,
            Condition::Absent => true,
            Condition::Matches(_) => return Err(unavailable("a log record cannot be swapped")),
        };
        let value = [PRESENT, body].concat();
        let write = Write::SetEntry { name: &record.key, value: &value, is_new };
        // Deleting a file takes an append, so it must get in when the pool is full.
        match self.pool.write(&record.segment, write, EVEN_IF_FULL).await {
            Ok(_) => Ok(StoreReply::Written(no_version())),
            Err(error) => Err(match error.raw_os_error() {
                Some(libc::ECANCELED) => StoreError::Lost,
                Some(libc::ENOSPC | libc::EDQUOT) => StoreError::Full,
                _ => failure(error),
            }),
        }
    }

    pub async fn delete(&self, record: &Record) -> StoreResult {
        let done = {
            let mut gathering = self.gathering.lock().expect("nothing panics under this lock");
            let trim = gathering.entry(record.segment.clone()).or_insert_with_key(|segment| Trim {
                keys: BTreeSet::new(),
                done: self.trim_gathered(segment.clone()).boxed().shared(),
            });
            trim.keys.insert(record.key.clone());
            trim.done.clone()
        };
        tokio::time::sleep(GATHERING).await;
        done.await.map(|()| StoreReply::Deleted)
    }

    /// It may outlive the runtime of the shard that made it, so it must hold no timer.
    fn trim_gathered(
        &self,
        segment: String,
    ) -> impl Future<Output = Result<(), StoreError>> + use<> {
        let (pool, gathering) = (self.pool, self.gathering.clone());
        async move {
            let gathered =
                gathering.lock().expect("nothing panics under this lock").remove(&segment);
            let keys = Vec::from_iter(gathered.expect("only its own trim removes it").keys);
            if_present(trim(pool, &segment, &keys).await).map(drop).map_err(failure)
        }
    }
}

async fn trim(pool: &Pool, segment: &str, keys: &[CString]) -> io::Result<()> {
    if keys.len() == RECORDS {
        return pool.write(segment, Write::Remove, EVEN_IF_FULL).await.map(drop);
    }
    pool.write(segment, Write::RemoveEntries(keys), EVEN_IF_FULL).await?;
    let left = pool.read_entries(segment, Entries::After { name: c"", at_most: 1 }).await?;
    if !left.entries.is_empty() {
        return Ok(());
    }
    match pool.write(segment, Write::RemoveVersion(left.version), EVEN_IF_FULL).await {
        // A record has been appended meanwhile.
        Err(error) if matches!(error.raw_os_error(), Some(libc::ERANGE | libc::EOVERFLOW)) => {
            Ok(())
        }
        removed => removed.map(drop),
    }
}

fn no_version() -> Version {
    Version(String::new())
}

pub fn is_segment(object: &str) -> bool {
    object.contains(MARK)
}

/// Whether the object is a segment that may have keys which begin so.
pub fn may_hold(object: &str, prefix: &str) -> bool {
    object.split_once(MARK).is_some_and(|(shared, _)| prefix.starts_with(shared))
}

pub async fn list(pool: &Pool, segment: &str) -> io::Result<Vec<Listed>> {
    let mut listed = Vec::<Listed>::new();
    loop {
        let last = CString::new(listed.last().map_or("", |last| &last.key))?;
        let more = Entries::After { name: &last, at_most: LISTED_AT_ONCE };
        let read = if_present(pool.read_entries(segment, more).await)?.unwrap_or_default();
        if read.entries.is_empty() {
            return Ok(listed);
        }
        let size = |value: Vec<u8>| value.len().saturating_sub(PRESENT.len()) as u64;
        listed
            .extend(read.entries.into_iter().map(|(key, value)| Listed { key, size: size(value) }));
    }
}
