//! Having the bucket copy a block, with evidence that the copy is whole.
//!
//! Each block is stored with a note of the MD5 of the bytes that were sent. Its ETag is the bucket's own MD5 of
//! the bytes that it has, and a copy keeps the note. So where the two agree, nobody needs to read the block.
//! They do not if it has been replaced, if it has no note, or if the bucket's encryption hides the hash.

use md5::{Digest, Md5};
use object_store::path::Path;
use object_store::{Attribute, Attributes, Error, GetOptions, ObjectStore, ObjectStoreExt};

use super::S3;
use super::errors::{failure, says, status};
use crate::{Duplicate, StoreError};

const NOTE: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("md5"));
/// As it travels.
pub const NOTE_HEADER: &str = "x-amz-meta-md5";

pub fn note_of(block: &[u8]) -> Attributes {
    let hash = u128::from_be_bytes(Md5::digest(block).into());
    Attributes::from_iter([(NOTE, format!("{hash:032x}"))])
}

#[derive(PartialEq)]
enum Found {
    Nothing,
    AsItWasSent,
    Unproven,
}

impl S3 {
    pub(super) async fn copy(&self, block: Duplicate) -> Result<bool, StoreError> {
        let (from, to) = (Path::from(block.from), Path::from(block.to));
        // Few servers take a condition on a copy's target.
        let found = tokio::try_join!(self.look(&from, block.len), self.look(&to, block.len))?;
        if found != (Found::AsItWasSent, Found::Nothing) {
            return Ok(false);
        }
        match self.bucket.copy(&from, &to).await {
            // The original has just gone, or this server makes no copies.
            Err(error) if says(&error, "NoSuchKey") || status(&error) == Some(501) => Ok(false),
            Err(error) => Err(failure(error)),
            // A copy can fail after its status has been sent.
            Ok(()) => Ok(self.look(&to, block.len).await? == Found::AsItWasSent),
        }
    }

    /// It asks for the last byte, since a server can have lost the later pieces of an object.
    async fn look(&self, path: &Path, len: u64) -> Result<Found, StoreError> {
        let last_byte = GetOptions::new().with_range(Some(len.saturating_sub(1)..len));
        let look = async {
            let found = self.bucket.get_opts(path, last_byte).await?;
            let tag = found.meta.e_tag.as_deref().map(|it| it.trim_matches('"'));
            let note = found.attributes.get(&NOTE).map(AsRef::as_ref);
            let is_as_sent = found.meta.size == len && note.is_some() && note == tag;
            found
                .bytes()
                .await
                .map(|_| if is_as_sent { Found::AsItWasSent } else { Found::Unproven })
        };
        match look.await {
            Err(error @ Error::NotFound { .. }) if says(&error, "NoSuchKey") => Ok(Found::Nothing),
            Err(error) if says(&error, "InvalidRange") => Ok(Found::Unproven),
            other => other.map_err(failure),
        }
    }
}
