//! When each client had each file open for writing.

use std::collections::HashMap;

use super::queues::Span;
use crate::history::{Call, File, History, NEVER, Reply};

pub struct Descriptors {
    lives: HashMap<(File, u32), Vec<Span>>,
}

impl Descriptors {
    pub fn new(history: &History) -> Self {
        let (mut lives, mut open) = (HashMap::<_, Vec<Span>>::new(), HashMap::new());
        for op in &history.ops {
            let (file, closes) = match op.call {
                Call::Open(file) => (file, matches!(op.reply, Some(Reply::Failed(_)))),
                Call::Close(file) => (file, true),
                Call::Misfire(file) => (file, op.stamp.ends_misfiring()),
                _ => continue,
            };
            let lives = lives.entry((file, op.client())).or_default();
            let holder = (file, op.client(), op.actor, matches!(op.call, Call::Misfire(_)));
            let life = *open.entry(holder).or_insert_with(|| {
                lives.push((op.begin, NEVER));
                lives.len() - 1
            });
            if closes {
                lives[life].1 = op.end;
                open.remove(&holder);
            }
        }
        Descriptors { lives }
    }

    /// Whether the client may have had such a descriptor at some moment of the span.
    pub fn has_one(&self, file: File, client: u32, (from, to): Span) -> bool {
        let mut lives = self.lives.get(&(file, client)).into_iter().flatten();
        lives.any(|&(opened, closed)| opened < to && from <= closed)
    }
}
