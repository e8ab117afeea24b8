//! What operators' tools ask. None of it is cached.

use baton_protocol::pack::PackId;
use baton_protocol::{BlockId, Holder, Id, Layout, Op, Outcome, ShardId};
use bytes::Bytes;

use crate::{Client, Error, Result};

impl Client {
    /// The shard that owns `id`, and the subtree by which it does.
    pub async fn locate(&self, id: Id) -> Result<(ShardId, Id)> {
        match self.driver().ask(Op::Locate { id }).await?.outcome {
            Outcome::Owner { shard, subtree, .. } => Ok((shard, subtree)),
            _ => Err(Error::BadAnswer),
        }
    }

    /// Returns once `to` serves the directory.
    pub async fn move_dir(&self, dir: Id, to: ShardId) -> Result<()> {
        self.driver().ask(Op::Move { dir, to }).await.map(drop)
    }

    /// See [`Op::AcceptOlderHead`].
    pub async fn accept_older_head(&self, dir: Id) -> Result<()> {
        self.driver().ask(Op::AcceptOlderHead { dir }).await?;
        match dir.unstriped() {
            dir if dir.is_striped() => self.realign_stripes(dir).await,
            _ => Ok(()),
        }
    }

    /// What a gateway asks for.
    pub async fn pack(&self, id: PackId) -> Result<Bytes> {
        match self.driver().ask(Op::Pack(id)).await?.outcome {
            Outcome::Pack(pack) => Ok(pack),
            _ => Err(Error::BadAnswer),
        }
    }

    pub async fn holders(&self, id: Id) -> Result<Vec<Holder>> {
        match self.driver().ask(Op::Holders { id }).await?.outcome {
            Outcome::Holders(holders) => Ok(holders),
            _ => Err(Error::BadAnswer),
        }
    }

    /// Those of a file's `blocks` that no extent uses or ever can.
    pub async fn find_garbage(&self, id: Id, blocks: Vec<BlockId>) -> Result<Vec<BlockId>> {
        self.strike_used(id, blocks, false).await
    }

    /// Those of a file's `blocks` that no extent uses at present.
    pub async fn find_unused(&self, id: Id, blocks: Vec<BlockId>) -> Result<Vec<BlockId>> {
        self.strike_used(id, blocks, true).await
    }

    async fn strike_used(
        &self,
        id: Id,
        mut blocks: Vec<BlockId>,
        ignore_holds: bool,
    ) -> Result<Vec<BlockId>> {
        if blocks.len() > baton_protocol::GARBAGE_BLOCKS_MAX {
            return Err(baton_protocol::Error::TooLarge.into());
        }
        let mut offset = 0;
        loop {
            match self
                .driver()
                .ask(Op::FindGarbage { id, blocks, offset, ignore_holds })
                .await?
                .outcome
            {
                Outcome::Garbage { blocks, resume_at: None } => return Ok(blocks),
                Outcome::Garbage { blocks: left, resume_at: Some(at) } => {
                    (blocks, offset) = (left, at)
                }
                _ => return Err(Error::BadAnswer),
            }
        }
    }

    /// As much of the committed layout from `offset` on as fits in one reply.
    pub async fn layout(&self, id: Id, offset: u64) -> Result<Layout> {
        let answer = self
            .driver()
            .ask(Op::Layout { id, offset, len: u64::MAX - offset, neighbours: false })
            .await?;
        answer.layout(id).cloned().ok_or(Error::BadAnswer)
    }
}
