//! The bytes and the holes of files.

use std::ops::Range;
use std::sync::Arc;

use baton_protocol::{Extent, Layout};
use bytes::Bytes;

use super::{PastNode, SnapshotTree, Version};
use crate::blocks::Fault;
use crate::file::read::{LAYOUT_SPAN, claim, gather};
use crate::{Error, Excerpt, Result};

fn within(layout: &Layout, range: Range<u64>) -> impl Iterator<Item = Extent> {
    let rest = &layout.extents[layout.extents.partition_point(|it| it.end() <= range.start)..];
    rest.iter().map_while(move |it| it.clipped(range.clone()))
}

impl SnapshotTree {
    /// Short only at the end of the file.
    pub async fn read(&self, file: &PastNode, offset: u64, len: u32) -> Result<Vec<Bytes>> {
        let range = offset..offset.saturating_add(len.into()).min(file.attr.size).max(offset);
        let (driver, mut missing) = (self.client.driver(), None);
        loop {
            let (mut pieces, mut start) = (Vec::new(), offset);
            while start < range.end {
                let layout =
                    self.layout(file.version, start, LAYOUT_SPAN, missing.is_some()).await?;
                let part = start..range.end.min(layout.covers.end);
                start = part.end;
                let claim = |(part, intent): (Range<u64>, _)| {
                    claim(driver, file.id(), part.clone(), within(&layout, part), intent)
                };
                let (intent, ahead) =
                    file.readahead.lock().plan(part.clone(), &driver.blocks.streams);
                pieces.extend(claim((part, intent)));
                ahead.map(claim);
            }
            match gather(driver, pieces).await {
                Ok(pieces) => return Ok(pieces),
                Err(Fault::Failed(error)) => return Err(error),
                // The snapshot has probably been deleted, which its shard will say.
                Err(Fault::Missing(block)) if missing.replace(block) != Some(block) => {}
                Err(Fault::Missing(block)) => return Err(driver.lacks(file.id(), block)),
            }
        }
    }

    /// It may end before `range` does, and is empty only at the end of the file.
    pub(crate) async fn excerpt(&self, file: &PastNode, range: Range<u64>) -> Result<Excerpt> {
        let layout = self.layout(file.version, range.start, LAYOUT_SPAN, false).await?;
        let end = range.end.min(file.attr.size).min(layout.covers.end).max(range.start);
        let range = range.start..end;
        Ok(Excerpt { file: file.id(), extents: within(&layout, range.clone()).collect(), range })
    }

    /// `SEEK_DATA`, or else `SEEK_HOLE`.
    pub async fn seek(&self, file: &PastNode, start: u64, wants_data: bool) -> Result<u64> {
        let (mut offset, mut span) = (start, LAYOUT_SPAN);
        while offset < file.attr.size {
            let layout = self.layout(file.version, offset, span, false).await?;
            // The longest hole is crossed in a few requests.
            span = span.saturating_mul(64);
            offset = match within(&layout, offset..u64::MAX).next() {
                Some(next) if wants_data => return Ok(next.offset),
                Some(next) if next.offset == offset => next.end(),
                None if wants_data => layout.covers.end,
                _ => return Ok(offset),
            };
        }
        if wants_data || start >= file.attr.size { Err(Error::NoData) } else { Ok(file.attr.size) }
    }

    /// It covers the offset.
    async fn layout(
        &self,
        file: Version,
        offset: u64,
        len: u64,
        afresh: bool,
    ) -> Result<Arc<Layout>> {
        let covers = |it: &Arc<Layout>| !afresh && it.covers.contains(&offset);
        if let Some(kept) = self.layouts.lock().get(&file).cloned().filter(covers) {
            return Ok(kept);
        }
        let layout = match self.listed_layout(file).filter(covers) {
            Some(listed) => listed,
            None => self.client.past_layout(file.0, file.1, offset, len).await?.into(),
        };
        self.layouts.lock().put(file, layout.clone());
        Ok(layout)
    }

    fn listed_layout(&self, (id, era): Version) -> Option<Arc<Layout>> {
        let pages = self.pages.lock();
        let mut of_its_home = pages.iter().filter(|(key, _)| key.0 == (id.home(), era));
        of_its_home.find_map(|(_, page)| page.layout_of(id)).cloned().map(Arc::new)
    }
}
