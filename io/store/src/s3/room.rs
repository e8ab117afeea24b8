//! Keeping room in a bucket for the metadata that deleting a file takes.
//!
//! A bucket at its quota refuses every put, also the log record of an `unlink`. Two things prevent
//! that. Where the server tells us the quota, blocks stop a reserve short of it. And for limits
//! that we cannot see or that clients overshoot, servers keep **ballast** in the bucket, and delete
//! a piece whenever metadata is refused.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_protocol::WINDOW;
use futures::TryStreamExt;
use object_store::Error;
use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody, HttpResponse};
use object_store::path::Path;
use object_store::signer::{Method, Signer};
use tokio::time::{Instant, timeout};

use super::S3;
use super::errors::{failure, is_lasting};
use super::settings::StatedQuotas;
use crate::backend::unavailable;
use crate::{Condition, Store, StoreError, StoreOp, Usage, key};

const BALLAST: &str = "ballast/";
const PIECES: usize = 16;
const PIECE_BYTES: usize = 512 << 10;
/// With less room than this, other clients' uploads may soon matter, so we ask more often.
const CLOSE: u64 = 4 << 30;
const TRUSTED_WHEN_CLOSE: Duration = Duration::from_millis(100);
const TRUSTED: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(5);

/// Reads the figures that radosgw adds to its answer to a `HEAD` of the bucket.
pub struct Quota {
    signer: AmazonS3,
    http: HttpClient,
    stated: StatedQuotas,
    has_had_figures: AtomicBool,
    /// The bytes and the worth of objects that blocks may still take, and until when that is trusted.
    allowance: Mutex<Option<([u64; 2], Instant)>>,
}

pub struct Room {
    pub bytes: Usage,
    /// If the bucket has a quota of those.
    pub objects: Option<Usage>,
}

impl Room {
    fn of(answer: &HttpResponse, [max_bytes, max_objects]: StatedQuotas) -> Option<Room> {
        // No quota is given as -1.
        let number = |name| answer.headers().get(name)?.to_str().ok()?.parse::<u64>().ok();
        let (used, count) = (number("x-rgw-bytes-used"), number("x-rgw-object-count"));
        let bytes = match (used, max_bytes.unwrap_or(number("x-rgw-quota-bucket-size"))) {
            (Some(used), Some(quota)) => Usage::short_of_reserve(quota, quota.saturating_sub(used)),
            _ => Usage::unbounded(used.unwrap_or(0)),
        };
        let objects = count.zip(max_objects.unwrap_or(number("x-rgw-quota-bucket-objects")));
        let objects = objects.map(|(used, all)| Usage::of_objects(all, all.saturating_sub(used)));
        (answer.status().is_success() && used.or(count).is_some())
            .then_some(Room { bytes, objects })
    }

    pub fn for_blocks(self) -> Usage {
        let Room { bytes, objects } = self;
        let in_blocks = |it: Usage| (it.available / Usage::OBJECT_WORTH).saturating_mul(WINDOW);
        let available = bytes.available.min(objects.map_or(u64::MAX, in_blocks));
        Usage { total: bytes.total - bytes.available + available, available, ..bytes }
    }

    fn allowance(self) -> ([u64; 2], Instant) {
        let left = [self.bytes.available, self.objects.map_or(u64::MAX, |it| it.available)];
        let is_close = left[0] < CLOSE || left[1] < Usage::FEW_OBJECTS;
        (left, Instant::now() + if is_close { TRUSTED_WHEN_CLOSE } else { TRUSTED })
    }
}

impl Quota {
    pub fn new(signer: AmazonS3, http: HttpClient, stated: StatedQuotas) -> Quota {
        Quota { signer, http, stated, has_had_figures: false.into(), allowance: Mutex::new(None) }
    }

    async fn ask(&self) -> Result<HttpResponse, StoreError> {
        let bucket = Path::default();
        let url = self.signer.signed_url(Method::HEAD, &bucket, Duration::from_secs(900)).await;
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = Method::HEAD;
        *request.uri_mut() = url.map_err(failure)?.as_str().parse().map_err(unavailable)?;
        let answer = timeout(PATIENCE, self.http.execute(request)).await.map_err(unavailable)?;
        answer.map_err(|error| failure(Error::Generic { store: "S3", source: error.into() }))
    }
}

impl S3 {
    /// A bucket counts as unbounded only if it works, and has never told us any figures.
    pub(super) async fn room(&self) -> Result<Room, StoreError> {
        let answer = self.quota.ask().await?;
        if let Some(room) = Room::of(&answer, self.quota.stated) {
            self.quota.has_had_figures.store(true, Relaxed);
            return Ok(room);
        }
        let status = answer.status();
        let why = || format!("asked for the bucket's figures, it gave none ({status})");
        if !status.is_success() {
            if !is_lasting(status.as_u16()) && status != 404 {
                return Err(StoreError::Unavailable(why()));
            }
            // The answer has no body. A read shows whether our keys lack only the right to ask.
            self.attempt(&StoreOp::Get { key: key::PROBES.into() }).await?;
        }
        match self.quota.has_had_figures.load(Relaxed) {
            true => Err(StoreError::Refused(why())),
            false => Ok(Room { bytes: Usage::unbounded(0), objects: None }),
        }
    }

    /// Refuses a block that would reach into the reserve. While the bucket gives no new figures,
    /// blocks use up what the last ones left.
    pub(super) async fn admit(&self, bytes: u64) -> Result<(), StoreError> {
        let allowance = || self.quota.allowance.lock().expect("nothing panics under this lock");
        let known = *allowance();
        if known.is_none_or(|(left, until)| Instant::now() >= until || after(left, bytes).is_none())
        {
            // Meanwhile other uploads go by the old figure, so that only one of them asks.
            if let Some((_, until)) = &mut *allowance() {
                *until = Instant::now() + TRUSTED_WHEN_CLOSE;
            }
            match self.room().await {
                Ok(room) => *allowance() = Some(room.allowance()),
                Err(error) if known.is_none() => return Err(error),
                Err(_) => {}
            }
        }
        let mut allowance = allowance();
        let (left, _) = allowance.as_mut().expect("figures are never forgotten");
        *left = after(*left, bytes).ok_or(StoreError::Full)?;
        Ok(())
    }
}

/// What is left once a block of this size has been stored.
fn after([bytes, objects]: [u64; 2], size: u64) -> Option<[u64; 2]> {
    Some([bytes.checked_sub(size)?, objects.checked_sub(Usage::OBJECT_WORTH)?])
}

impl S3 {
    async fn ballast(&self) -> Result<Vec<String>, StoreError> {
        self.list(BALLAST).map_ok(|piece| piece.key).try_collect().await
    }

    /// Returns whether there was a piece to delete. Writers that are refused together all choose
    /// the same piece.
    pub(super) async fn drop_ballast(&self) -> bool {
        let Some(key) = self.ballast().await.unwrap_or_default().into_iter().max() else {
            return false;
        };
        self.attempt(&StoreOp::Delete { key }).await.is_ok()
    }

    /// Fails with [`StoreError::Full`] until all the ballast fits, with a piece to spare.
    pub(super) async fn restore_ballast(&self) -> Result<(), StoreError> {
        let present = self.ballast().await?;
        let pieces = (0..PIECES).map(|piece| format!("{BALLAST}{piece:02}"));
        for key in pieces.filter(|key| !present.contains(key)) {
            // A double piece goes first, or the ballast would take the room back from the log.
            for bytes in [2 * PIECE_BYTES, PIECE_BYTES] {
                self.put(&Path::from(&*key), vec![0; bytes].into(), &Condition::Always).await?;
            }
        }
        Ok(())
    }
}
