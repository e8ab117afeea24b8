//! What the shards record of lost writes, so that a loss outlives the client that has suffered it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use baton_protocol::{Error as Refusal, Id, LossReport, Op, Outcome, SessionId};
use futures::future::{Either, select};
use futures::stream::{self, FuturesUnordered, StreamExt};

use crate::{Client, Error, Result};

const TOLD_AT_ONCE: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct RecordedLosses {
    /// Each with its path from the root, if one was found in time.
    pub files: Vec<(LossReport, Option<PathBuf>)>,
    /// Why there may be others.
    pub gap: Option<String>,
}

impl Client {
    /// Asks every shard what all clients have lost, or may have. It waits so long for the shards, and
    /// as long again for the paths.
    pub async fn recorded_losses(&self, patience: Duration) -> RecordedLosses {
        let mut reports = Vec::new();
        let gap = match self.within(patience, self.gather_losses(&mut reports)).await {
            Some(gap) => gap,
            None => Some("some server has not answered".into()),
        };
        let ids = reports.iter().map(|it| it.id).collect();
        let paths = self.within(patience, self.paths_of(ids)).await.unwrap_or_default();
        let with_path = |it: LossReport| (it.clone(), paths.get(&it.id).cloned());
        RecordedLosses { files: reports.into_iter().map(with_path).collect(), gap }
    }

    /// Each shard names the subtrees below its own, so a move meanwhile hides none.
    async fn gather_losses(&self, reports: &mut Vec<LossReport>) -> Option<String> {
        let ask = async |id, after| (id, self.driver().ask(Op::Losses { id, after }).await);
        let tops = self.driver().rights.scope.tops().to_vec();
        let mut asked = FuturesUnordered::from_iter(tops.into_iter().map(|top| ask(top, None)));
        let (mut roots, mut gap) = (BTreeSet::new(), None);
        while let Some((root, answer)) = asked.next().await {
            match answer.map(|it| it.outcome) {
                Ok(Outcome::Losses { losses, more, elsewhere, are_recorded }) => {
                    let last = losses.last().filter(|_| more).map(|it| (it.id, it.session));
                    asked.extend(last.map(|last| ask(root, Some(last))));
                    let unseen = elsewhere.into_iter().filter(|it| roots.insert(*it));
                    asked.extend(unseen.map(|it| ask(it, None)));
                    reports.extend(losses);
                    if !are_recorded {
                        gap = Some("losses are recorded only after `baton upgrade`".into());
                    }
                }
                outcome => gap = Some(outcome.err().unwrap_or(Error::BadAnswer).to_string()),
            }
        }
        gap
    }

    /// If not, no file that was born in this directory has the record of a loss.
    pub async fn may_have_losses(&self, home: Id) -> Result<bool> {
        match self.driver().ask(Op::Losses { id: home, after: None }).await?.outcome {
            Outcome::Losses { losses, more, .. } => Ok(more || !losses.is_empty()),
            _ => Err(Error::BadAnswer),
        }
    }

    /// A person accepts the file as that session has left it.
    pub async fn acknowledge_recorded_loss(&self, id: Id, session: SessionId) -> Result<()> {
        self.driver().ask(Op::SetLoss { id, session, is_lost: false }).await.map(drop)
    }

    /// The file is known to be whole, whatever any session has lost of it before.
    pub async fn end_recorded_losses(&self, id: Id) -> Result<()> {
        let answer = self.driver().ask(Op::Losses { id, after: None }).await?;
        let Outcome::Losses { losses, .. } = answer.outcome else { return Err(Error::BadAnswer) };
        for loss in losses {
            self.acknowledge_recorded_loss(id, loss.session).await?;
        }
        Ok(())
    }

    /// Tells the shards what this client has lost or mended since the last time. What one refuses is left
    /// for the next time.
    pub async fn record_losses(&self) {
        let session = self.session();
        let tell = async |(id, is_unmarked)| {
            let told = async {
                let op = match self.review(id).await? {
                    _ if is_unmarked => Op::SetLoss { id, session, is_lost: true },
                    true => return Ok(()),
                    // The end of a hold that never had a mark is recorded too.
                    false => Op::Amend { id, session, version: 0, missing: Default::default() },
                };
                self.driver().ask(op).await.map(drop)
            };
            let is_settled = matches!(
                told.await,
                Ok(()) | Err(Error::Refused(Refusal::Stale | Refusal::ReadOnly))
            );
            (!is_settled).then_some(id)
        };
        let news = self.driver().with(|core| core.take_unrecorded_losses());
        let told = stream::iter(news).map(tell).buffer_unordered(TOLD_AT_ONCE);
        let untold: Vec<Option<Id>> = told.collect().await;
        self.driver()
            .with(|core| untold.iter().flatten().for_each(|id| core.loss_is_unrecorded(*id)));
    }

    pub(crate) async fn within<T>(
        &self,
        time: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        match select(pin!(work), self.driver().host.sleep(time)).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }
}
