//! Small things that several backends need.

use std::io;
use std::time::Duration;

use crate::StoreError;

/// An operation of which RADOS or S3 has said nothing for this long is given up.
pub const SILENCE: Duration = Duration::from_secs(30);

/// No retry changes these. RADOS says `ESHUTDOWN` to a client that is on its blocklist, and the last
/// three of what a pool's kind or limits rule out.
const LASTING: [i32; 5] =
    [libc::EROFS, libc::ESHUTDOWN, libc::EOPNOTSUPP, libc::EFBIG, libc::EMSGSIZE];

pub async fn on_a_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
) -> Result<T, StoreError> {
    tokio::task::spawn_blocking(work).await.map_err(unavailable)?
}

pub fn unavailable(error: impl ToString) -> StoreError {
    StoreError::Unavailable(error.to_string())
}

/// Tells a refusal from silence.
pub fn failure(error: io::Error) -> StoreError {
    let is_refusal = error.kind() == io::ErrorKind::PermissionDenied
        || error.raw_os_error().is_some_and(|it| LASTING.contains(&it));
    if is_refusal { StoreError::Refused(error.to_string()) } else { unavailable(error) }
}

/// Turns "not found" into `None`.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
