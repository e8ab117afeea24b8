//! The shard's side of flow control on one link. It bounds what one session can make the shard
//! hold, in requests and in replies. [`baton_protocol::flow`] has the rules.

use baton_protocol::Seq;
use baton_protocol::flow::{IN_FLIGHT_MAX, REPLY_WINDOW_BYTES, REQUEST_WINDOW_BYTES};

/// The most requests that are kept outside the window. Changes may take only half of this room: they
/// lose nothing by being forgotten, while a read that starts again must ask for another flush.
const PARKED_MAX: usize = 2 * IN_FLIGHT_MAX;
const PARKED_BYTES_MAX: usize = REQUEST_WINDOW_BYTES;
/// The client is asked for an acknowledgement whenever this many more bytes have been sent.
const ACK_EVERY_BYTES: u64 = REPLY_WINDOW_BYTES as u64 / 4;
/// A reply would only queue behind this much that the socket has not taken, so it is made later.
const UNSENT_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub struct FlowWindow {
    /// The requests that are waiting, or whose replies are, each with its bulk bytes.
    in_flight: Vec<(Seq, usize)>,
    /// The same, for those that wait for other clients and have left the window.
    parked: Vec<(Seq, usize)>,
    /// Running totals of the bytes of bulk replies. Each is at least the next.
    made: u64,
    sent: u64,
    /// Those of both kinds of which a withdrawn copy has come since.
    withdrawn: Vec<Seq>,
    ack_requested: u64,
    acknowledged: u64,
    /// What the driver still holds of all messages, however small, and whatever the client says.
    unsent: usize,
}

/// What became of a request that has arrived.
#[derive(Debug, PartialEq)]
pub enum Admission {
    Taken,
    /// It is a copy of a request that is in the window.
    Repeat,
    /// The client must be told that it is not in the window.
    Parked {
        kept: bool,
    },
}

fn bytes(requests: &[(Seq, usize)]) -> usize {
    requests.iter().map(|(_, bytes)| bytes).sum()
}

fn position(requests: &[(Seq, usize)], seq: Seq) -> Option<usize> {
    requests.iter().position(|(of, _)| *of == seq)
}

impl FlowWindow {
    pub fn admit(&mut self, seq: Seq, bulk_bytes: usize) -> Admission {
        if position(&self.in_flight, seq).is_some() {
            Admission::Repeat
        } else if position(&self.parked, seq).is_some() {
            Admission::Parked { kept: true }
        } else if self.in_flight.len() >= IN_FLIGHT_MAX
            || bulk_bytes > 0 && bytes(&self.in_flight) >= REQUEST_WINDOW_BYTES
        {
            Admission::Parked { kept: false }
        } else {
            self.in_flight.push((seq, bulk_bytes));
            Admission::Taken
        }
    }

    /// Whether the request has come by this link, and is still unanswered.
    pub fn has(&self, seq: Seq) -> bool {
        position(&self.in_flight, seq).or(position(&self.parked, seq)).is_some()
    }

    pub fn withdraw(&mut self, seq: Seq) {
        let mut withdrawn = std::mem::take(&mut self.withdrawn);
        withdrawn.retain(|it| *it != seq);
        withdrawn.push(seq);
        withdrawn.retain(|it| self.has(*it));
        self.withdrawn = withdrawn;
    }

    pub fn is_withdrawn(&self, seq: Seq) -> bool {
        self.withdrawn.contains(&seq)
    }

    /// So much of the window is taken that the client may have no room to send what it needs to.
    pub fn is_crowded(&self) -> bool {
        self.in_flight.len() >= IN_FLIGHT_MAX / 2
            || bytes(&self.in_flight) >= REQUEST_WINDOW_BYTES / 2
    }

    /// Takes a request that waits for other clients out of a crowded window. Returns whether there
    /// is room to keep it, or `None` if nothing has changed. One that must be kept, and for which
    /// there is no room, stays in the window.
    pub fn park(&mut self, seq: Seq, is_change: bool, must_be_kept: bool) -> Option<bool> {
        let at = position(&self.in_flight, seq).filter(|_| self.is_crowded())?;
        let kept = self.parked.len() < PARKED_MAX / if is_change { 2 } else { 1 }
            && bytes(&self.parked) + self.in_flight[at].1 <= PARKED_BYTES_MAX;
        (kept || !must_be_kept).then(|| {
            let request = self.in_flight.swap_remove(at);
            self.parked.extend(kept.then_some(request));
            kept
        })
    }

    /// The request has been answered, one way or another.
    pub fn complete(&mut self, seq: Seq) {
        for requests in [&mut self.in_flight, &mut self.parked] {
            requests.retain(|(of, _)| *of != seq);
        }
        self.withdrawn.retain(|it| *it != seq);
    }

    pub fn has_room_for_replies(&self) -> bool {
        self.made - self.acknowledged < REPLY_WINDOW_BYTES as u64 && self.unsent <= UNSENT_BYTES_MAX
    }

    pub fn unsent(&self) -> usize {
        self.unsent
    }

    /// Returns what it was before.
    pub fn set_unsent(&mut self, bytes: usize) -> usize {
        std::mem::replace(&mut self.unsent, bytes)
    }

    /// A reply takes its room from when it is made, since it may have to wait for the log.
    pub fn reply_made(&mut self, bulk_bytes: usize) {
        self.made += bulk_bytes as u64;
    }

    pub fn reply_dropped(&mut self, bulk_bytes: usize) {
        self.made -= bulk_bytes as u64;
    }

    /// Returns the total that the client should now be asked to acknowledge, if any.
    pub fn reply_sent(&mut self, bulk_bytes: usize) -> Option<u64> {
        self.sent += bulk_bytes as u64;
        assert!(self.sent <= self.made, "a reply was sent that took no room in the window");
        (self.sent - self.ack_requested >= ACK_EVERY_BYTES).then(|| {
            self.ack_requested = self.sent;
            self.sent
        })
    }

    pub fn acknowledge(&mut self, bytes: u64) {
        self.acknowledged = bytes.clamp(self.acknowledged, self.ack_requested);
    }
}
