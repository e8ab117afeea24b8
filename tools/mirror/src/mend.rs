//! Finds out whether the source has got back what a kept snapshot lacks.

use anyhow::Result;
use baton_client::Client;
use baton_protocol::{Id, WINDOW};

use crate::format::{Content, Kept};
use crate::keys::{self, Prefix};
use crate::tree::Tree;
use crate::vault::Vault;

const WINDOWS_AT_ONCE: usize = 256;

/// Whether another copy would be better. That takes a walk of the whole snapshot, and this only reads what was lost.
pub async fn is_worth_a_copy(client: &Client, vault: &Vault, kept: &Kept) -> Result<bool> {
    // Where some are not listed, only a whole copy is known to be better.
    let needs_all = kept.lost.has_more;
    for &file in &kept.lost.files {
        if is_back(client, vault, kept, file).await? != needs_all {
            return Ok(!needs_all);
        }
    }
    Ok(needs_all)
}

async fn is_back(client: &Client, vault: &Vault, kept: &Kept, file: Id) -> Result<bool> {
    let tree = Tree { vault, root: Some(kept.root) };
    let mut windows = Prefix::of(file.home()).windows_from(file.serial(), 0);
    while let page @ [.., last] = &tree.first(windows.clone(), WINDOWS_AT_ONCE).await?[..] {
        for item in page {
            for piece in item.pieces()? {
                let Content::Lost { len } = piece.content else { continue };
                let mut at = keys::last_number(&item.key) * WINDOW + u64::from(piece.offset);
                let end = at + u64::from(len);
                while at < end {
                    let layout = client.past_layout(file, kept.taken.era, at, end - at).await?;
                    let lost = layout.extents.iter().filter_map(|it| it.clipped(at..end));
                    if client.read_past_extents(file, &Vec::from_iter(lost)).await?.is_none() {
                        return Ok(false);
                    }
                    at = layout.covers.end;
                }
            }
        }
        windows.start = keys::only(last.key.clone()).end;
    }
    Ok(true)
}
