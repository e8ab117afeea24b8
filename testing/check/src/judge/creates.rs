//! Files and symbolic links that a client with `buffer_names` may have made in its own memory only.

use std::collections::HashMap;

use super::Case;
use super::footprint::Footprint;
use crate::history::{Call, File, History, Key, NEVER, Op, Reply, Time};

/// What is known of the name that a call made.
pub struct Made<'h> {
    /// Whether only its own client may know of it for a while.
    pub private: bool,
    /// The call by whose end everybody must see it.
    pub proof: Option<&'h Op>,
    /// Whether it may rightly have been dropped.
    pub may_be_lost: bool,
}

impl<'h> Case<'h> {
    pub(super) fn made(&self, op: &'h Op) -> Made<'h> {
        let client = op.client();
        let (returned, succeeded) = self.fates.syncs_after(op);
        let until = returned.map_or(NEVER - 1, |sync| sync.end);
        let private =
            may_be_buffered(op, self.history) && self.trouble.hindered(client, op.begin, until);
        let dropped = private
            && !returned.is_some_and(Op::done)
            && self.trouble.may_have_expired(client, op.begin, until);
        Made {
            private,
            proof: if private { succeeded } else { Some(op) }.filter(|_| op.done()),
            may_be_lost: dropped || matches!(op.reply, Some(Reply::Undone(_))),
        }
    }
}

/// Whether the call may create a file or a symbolic link, on a client that may buffer those.
pub fn may_be_buffered(op: &Op, history: &History) -> bool {
    use Call::*;
    let creates = matches!(op.call, Open(File::Frame(_) | File::Orphan(_) | File::Draft(_)))
        || matches!(op.call, Stock(_) | Jostle(_, true) | Claim(_) | Plant(_) | Settle(_) | Try(_))
        || matches!(op.call, Put(Key::Published(_) | Key::Link(_)));
    creates && history.clients[&op.client()].buffers_names
}

/// For each client and directory, when each call began that may have buffered a name there.
pub struct Buffering(HashMap<u32, HashMap<String, Vec<Time>>>);

impl Buffering {
    pub fn new(history: &History) -> Buffering {
        let mut all = HashMap::<u32, HashMap<String, Vec<Time>>>::new();
        for op in history.ops.iter().filter(|op| may_be_buffered(op, history)) {
            // A `Put` creates only its draft, and renames that.
            let creates_in =
                |dir: &&str| !matches!(op.call, Call::Put(_)) || dir.ends_with("drafts/");
            for dir in Footprint::of(op, history).directories().filter(creates_in) {
                all.entry(op.client()).or_default().entry(dir.into()).or_default().push(op.begin);
            }
        }
        Buffering(all)
    }

    /// Whether the client began to create a name, between two moments, in a directory of this call.
    pub fn touches(&self, client: u32, call: &Footprint, from: Time, to: Time) -> bool {
        let times = |dir| self.0.get(&client)?.get(dir);
        call.directories().filter_map(times).any(|times| {
            times.get(times.partition_point(|&at| at < from)).is_some_and(|&at| at <= to)
        })
    }
}
