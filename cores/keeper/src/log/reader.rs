//! Hands a replay the records that the index names, and reads a few runs ahead of it.

use std::collections::BTreeMap;

use baton_log::{Answer, Event, Output, Tag};
use baton_protocol::store::StoreOp;

use super::context::{Context, MISSING, WENT_BACK};
use crate::index::Index;

const RUNS_AHEAD: usize = 16;

#[derive(Default)]
pub(super) struct Reader {
    wanted: Option<u64>,
    /// By the position at which each run begins.
    fetches: BTreeMap<u64, Fetch>,
}

struct Fetch {
    tag: Tag,
    answer: Option<Answer>,
}

impl Reader {
    pub fn want(&mut self, from: u64) {
        self.wanted = Some(from);
    }

    pub fn waits_for(&self, tag: Tag) -> bool {
        self.fetches.values().any(|it| it.tag == tag)
    }

    pub fn stored(&mut self, tag: Tag, answer: Answer) {
        if let Some(fetch) = self.fetches.values_mut().find(|it| it.tag == tag) {
            fetch.answer = Some(answer);
        }
    }

    /// Answers the read that is wanted, if it can.
    pub fn advance(
        &mut self,
        index: &Index,
        cx: &mut Context,
        out: &mut Vec<Output>,
    ) -> Result<(), Event> {
        let Some(from) = self.wanted else { return Ok(()) };
        let (shard, positions) = (cx.setup.shard, index.positions());
        let event = if from > positions.end {
            return Err(cx.damaged_index(WENT_BACK));
        } else if from < positions.start {
            return Err(
                cx.damaged_index("it has been trimmed beyond the checkpoint that the claim names")
            );
        } else if from == positions.end {
            Event::End
        } else if let Some(skipped) = from.checked_sub(index.tail_start()) {
            Event::Records(index.tail[skipped as usize..].to_vec())
        } else {
            let runs = &index.runs[index.runs.partition_point(|run| run.positions.end <= from)..];
            for run in runs.iter().take(RUNS_AHEAD) {
                self.fetches.entry(run.positions.start).or_insert_with(|| Fetch {
                    tag: cx.store(StoreOp::Get { key: run.key(shard) }, out),
                    answer: None,
                });
            }
            let (run, start) = (&runs[0], runs[0].positions.start);
            let Some(answer) = self.fetches.get_mut(&start).and_then(|it| it.answer.take()) else {
                return Ok(());
            };
            self.fetches.remove(&start);
            let records = match answer {
                Answer::Found(body, _) => run.open(shard, &body).map_err(|why| why.to_string()),
                _ => Err(MISSING.into()),
            };
            let mut records = records.map_err(|why| Event::Damaged { key: run.key(shard), why })?;
            Event::Records(records.split_off((from - start) as usize))
        };
        self.wanted = None;
        out.push(Output::Event(event));
        Ok(())
    }
}
