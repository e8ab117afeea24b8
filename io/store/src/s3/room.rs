//! Keeping room in a bucket for the metadata that deleting a file takes.
//!
//! A bucket at its quota refuses every put, also the log record of an `unlink`. Two things prevent
//! that. Where the server tells us the quota, blocks stop a reserve short of it. And for limits
//! that we cannot see or that clients overshoot, servers keep **ballast** in the bucket, and delete
//! a piece whenever metadata is refused.

use std::sync::Mutex;
use std::time::Duration;

use baton_protocol::WINDOW;
use futures::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{Method, Signer};
use tokio::time::{Instant, timeout};

use super::{S3, failure};
use crate::backend::unavailable;
use crate::{Condition, Store, StoreError, StoreOp, Usage};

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
    /// The bytes and the worth of objects that blocks may still take, and until when that is trusted.
    allowance: Mutex<([u64; 2], Instant)>,
}

impl Quota {
    pub fn new(signer: AmazonS3, http: HttpClient) -> Quota {
        Quota { signer, http, allowance: Mutex::new(([u64::MAX; 2], Instant::now())) }
    }

    pub async fn usage(&self) -> Result<Usage, StoreError> {
        let (bytes, objects) = self.room().await?;
        let in_blocks = |it: Usage| (it.available / Usage::OBJECT_WORTH).saturating_mul(WINDOW);
        let available = bytes.available.min(objects.map_or(u64::MAX, in_blocks));
        Ok(Usage { total: bytes.total - bytes.available + available, available, ..bytes })
    }

    pub async fn metadata_usage(&self) -> Result<Usage, StoreError> {
        self.room().await.map(|(bytes, objects)| bytes.or_if_few(objects))
    }

    /// The bucket's bytes, and its objects if it has a quota of those.
    async fn room(&self) -> Result<(Usage, Option<Usage>), StoreError> {
        let bucket = Path::default();
        let url = self.signer.signed_url(Method::HEAD, &bucket, Duration::from_secs(900)).await;
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = Method::HEAD;
        *request.uri_mut() = url.map_err(failure)?.as_str().parse().map_err(unavailable)?;
        let answer = timeout(PATIENCE, self.http.execute(request)).await.map_err(unavailable)?;
        let answer = answer.map_err(unavailable)?;
        // No quota is given as -1. Other servers, and keys without the right to ask, get no figures.
        let number = |name| answer.headers().get(name)?.to_str().ok()?.parse::<u64>().ok();
        let bytes = match (number("x-rgw-bytes-used"), number("x-rgw-quota-bucket-size")) {
            (Some(used), Some(quota)) => Usage::short_of_reserve(quota, quota.saturating_sub(used)),
            (used, _) => Usage::unbounded(used.unwrap_or(0)),
        };
        let objects = number("x-rgw-object-count").zip(number("x-rgw-quota-bucket-objects"));
        Ok((
            bytes,
            objects.map(|(used, quota)| Usage::of_objects(quota, quota.saturating_sub(used))),
        ))
    }

    /// Refuses a block that would reach into the reserve.
    pub async fn admit(&self, bytes: u64) -> Result<(), StoreError> {
        let allowance = || self.allowance.lock().expect("nothing panics under this lock");
        let (left, until) = *allowance();
        if Instant::now() >= until || after(left, bytes).is_none() {
            // Meanwhile other uploads go by the old figure, so that only one of them asks.
            allowance().1 = Instant::now() + TRUSTED_WHEN_CLOSE;
            let left = self.room().await.map_or([u64::MAX; 2], |(bytes, objects)| {
                [bytes.available, objects.map_or(u64::MAX, |it| it.available)]
            });
            let is_close = left[0] < CLOSE || left[1] < Usage::FEW_OBJECTS;
            let trusted = if is_close { TRUSTED_WHEN_CLOSE } else { TRUSTED };
            *allowance() = (left, Instant::now() + trusted);
        }
        let mut allowance = allowance();
        allowance.0 = after(allowance.0, bytes).ok_or(StoreError::Full)?;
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
