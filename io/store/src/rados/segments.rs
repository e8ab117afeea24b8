//! The records of a log, as entries of shared objects.
//!
//! To RADOS, deleting an object is as much work as writing it. With an object for each record,
//! trimming was half of all that a log asked of the store. Here 64 records go with one removal.
//!
//! The 256 records whose keys differ only in their last two digits are dealt out over four
//! **segments**, because RADOS makes one conditional write to an object at a time, and a log has up
//! to four appends in flight. `log/3/0000000000000a17` is in the object `log/3/0000000000000a+3`.
//! That is its home. In the second of its spare [`places`], it would be in `log/3+2/0000000000000a+3`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};

use super::aio::{Entries, Write};
use super::ffi::EVEN_IF_FULL;
use super::places::{self, Entry, PLACES, Places};
use super::pool::Pool;
use crate::backend::{failure, if_present, unavailable};
use crate::{Condition, Hedger, Listed, StoreError, StoreReply, StoreResult, Version, key};

const STRIPES: u64 = 4;
const RECORDS: usize = 256 / STRIPES as usize;
/// No key has this.
const MARK: char = '+';
/// Goes before each record, since RADOS takes an empty entry for an absent one.
const PRESENT: &[u8] = b"r";
/// In its place, for a fence that must be in all places.
const FENCE: &[u8] = b"f";
/// No append is late sooner, and it gets as much again for each 256 KiB.
const LATE_APPEND: Duration = Duration::from_millis(50);
const HEDGES_AT_ONCE: u32 = 64;
/// A log that has left its home tries it again after this long, since a replay finds records there soonest.
const DETOUR: Duration = Duration::from_secs(5);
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

/// The name that a segment has in one of its places.
fn at(place: u32, segment: &str) -> String {
    match segment.rsplit_once('/') {
        Some((log, name)) if place > 0 => format!("{log}{MARK}{place}/{name}"),
        _ => segment.into(),
    }
}

struct Placed<'a> {
    pool: &'a Pool,
    record: &'a Record,
}

impl Placed<'_> {
    async fn write(&self, place: u32, entry: &Entry, is_new: bool) -> Result<bool, StoreError> {
        let value = [if entry.is_fence { FENCE } else { PRESENT }, &entry.body].concat();
        let write = Write::SetEntry { name: &self.record.key, value: &value, is_new };
        // Deleting a file takes an append, so it must get in when the pool is full.
        match self.pool.write(&at(place, &self.record.segment), write, EVEN_IF_FULL).await {
            Ok(_) => Ok(true),
            Err(error) => match error.raw_os_error() {
                Some(libc::ECANCELED) => Ok(false),
                Some(libc::ENOSPC | libc::EDQUOT) => Err(StoreError::Full),
                _ => Err(failure(error)),
            },
        }
    }
}

impl Places for Placed<'_> {
    async fn read(&self, place: u32) -> Result<Option<Entry>, StoreError> {
        let Record { segment, key } = self.record;
        let read = self.pool.read_entries(&at(place, segment), Entries::Named(key)).await;
        let entry = if_present(read).map_err(failure)?.and_then(|mut read| read.entries.pop());
        Ok(entry.map(|(_, value)| {
            let (is_fence, start) = (value.starts_with(FENCE), PRESENT.len().min(value.len()));
            Entry { is_fence, body: Bytes::from(value).slice(start..) }
        }))
    }

    async fn create(&self, place: u32, entry: &Entry) -> Result<bool, StoreError> {
        self.write(place, entry, true).await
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
    appends: Hedger,
    /// By log: the place that has stood in for a late one, and since when.
    detours: Mutex<BTreeMap<String, (u32, Instant)>>,
}

impl Segments {
    pub fn new(pool: &'static Pool) -> Segments {
        let appends = Hedger::new(LATE_APPEND, HEDGES_AT_ONCE);
        Segments { pool, gathering: Arc::default(), appends, detours: Mutex::default() }
    }

    pub async fn get(&self, record: &Record, offset: u64, len: u64) -> StoreResult {
        let found = places::get(&Placed { pool: self.pool, record }).await?;
        let Some(body) = found else { return Ok(StoreReply::Missing) };
        let clip = |at: u64| at.min(body.len() as u64) as usize;
        let body = body.slice(clip(offset)..clip(offset.saturating_add(len)));
        Ok(StoreReply::Found { body, version: no_version() })
    }

    pub async fn put(&self, record: &Record, body: Bytes, when: Condition) -> StoreResult {
        let (placed, plain) = (Placed { pool: self.pool, record }, Entry { is_fence: false, body });
        let is_ours =
            async || places::get(&placed).await.map(|it| it.as_ref() == Some(&plain.body));
        let has_won = match when {
            Condition::Always => placed.write(0, &plain, false).await?,
            Condition::Absent => placed.create(0, &plain).await?,
            Condition::Next => self.append(&placed, &plain).await? || is_ours().await?,
            Condition::Fence => {
                places::fence(&placed, plain.body.clone()).await? || is_ours().await?
            }
            Condition::Matches(_) => return Err(unavailable("a log record cannot be swapped")),
        };
        if has_won { Ok(StoreReply::Written(no_version())) } else { Err(StoreError::Lost) }
    }

    /// Tries one place after another for as long as they are late.
    async fn append(&self, placed: &Placed<'_>, entry: &Entry) -> Result<bool, StoreError> {
        let log = key::log_of(&placed.record.segment).expect("a segment is in its log's folder");
        let detours = || self.detours.lock().expect("nothing panics under this lock");
        let detour = detours().get(log).copied().filter(|(_, since)| since.elapsed() < DETOUR);
        let first = detour.map_or(0, |(place, _)| place);
        let attempt = |number| {
            let place = (first + number) % PLACES;
            placed.create(place, entry).map(move |result| (place, result))
        };
        let extra = LATE_APPEND.mul_f64(entry.body.len() as f64 / f64::from(1 << 18));
        let (place, result) = self.appends.run((PLACES, extra), attempt).await;
        if place != first {
            detours().insert(log.into(), (place, Instant::now()));
        }
        result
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
            if_present(trim(pool, &segment, &keys).await).map_err(failure)?;
            let spares = (1..PLACES).map(|place| trim_spare(pool, at(place, &segment), &keys));
            try_join_all(spares).await.map(drop).map_err(failure)
        }
    }
}

/// Most do not exist, and to look costs RADOS far less than a removal that fails.
async fn trim_spare(pool: &Pool, segment: String, keys: &[CString]) -> io::Result<()> {
    if if_present(pool.read(&segment, 0, 0).await)?.is_some() {
        if_present(trim(pool, &segment, keys).await)?;
    }
    Ok(())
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

/// A record is listed with the first place that has it.
pub async fn list(pool: &Pool, segment: &str) -> Result<Vec<Listed>, StoreError> {
    let mut listed = Vec::new();
    'entries: for entry in entries(pool, segment).await.map_err(failure)? {
        if let Some(record) = &Record::of(&entry.key) {
            let own = (0..PLACES).find(|place| at(*place, &record.segment) == segment);
            for earlier in 0..own.unwrap_or(0) {
                if (Placed { pool, record }).read(earlier).await?.is_some() {
                    continue 'entries;
                }
            }
        }
        listed.push(entry);
    }
    Ok(listed)
}

async fn entries(pool: &Pool, segment: &str) -> io::Result<Vec<Listed>> {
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
