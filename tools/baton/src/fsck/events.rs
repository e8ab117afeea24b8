//! Has every shard read the segments of events that it keeps in the store.

use anyhow::Result;
use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::events::{Position, Question, SegmentId};
use baton_protocol::{Error, Id, Op, Outcome, ShardId};
use futures::future::try_join_all;

use super::problem::{Fault, Problem};

pub async fn check(dialer: &Dialer) -> Result<Vec<Problem>> {
    let volumes =
        Vec::from_iter(AdminClient::new(dialer).volumes().await?.0.iter().map(|it| it.id));
    if volumes.is_empty() || !crate::events::has_level(dialer, volumes[0]).await? {
        return Ok(Vec::new());
    }
    let cluster = dialer.cluster();
    let shards = cluster.shards().map(|shard| check_shard(dialer, shard, &volumes));
    Ok(try_join_all(shards).await?.concat())
}

async fn check_shard(dialer: &Dialer, shard: ShardId, volumes: &[Id]) -> Result<Vec<Problem>> {
    let (mut client, mut problems) = (AdminClient::new(dialer), Vec::new());
    for &volume in volumes {
        let summary = client.event_summary(shard, volume, Question::Summary).await?;
        let Some(began) = summary.recording.map(|it| it.began) else { continue };
        for number in summary.first_segment()..summary.stored {
            let question = Question::Read { began, from: Position::start_of(number) };
            let is_sound = match client.ask(Op::Events { shard, volume, question }).await {
                Ok((outcome, _)) => {
                    matches!(outcome, Outcome::Events(it) if it.events.unpack().is_ok())
                }
                Err(AdminError::Refused(Error::Corrupt)) => false,
                // It has expired meanwhile.
                Err(AdminError::Refused(Error::Stale)) => true,
                Err(error) => return Err(error.into()),
            };
            let (key, detail) = (
                SegmentId { shard, volume, began, number }.key(),
                "its events are missing or damaged",
            );
            problems.extend(
                (!is_sound).then(|| Problem::about(Fault::DamagedObject, key, detail.into())),
            );
        }
    }
    Ok(problems)
}
