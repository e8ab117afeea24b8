//! The order in which one link's answers leave. This module does no I/O.
//!
//! A part of a block leaves in frames, so that no answer waits for the whole of a long one. What a program
//! waits for goes before what is fetched ahead. Within each of the two, files take turns, so that
//! a reader which has caught up with its own read-ahead does not wait for all of another's.

use std::collections::VecDeque;

use baton_net::blocks::{FRAME_MAX, Lane, Reply, Request};
use baton_protocol::Id;
use bytes::Bytes;

/// What is fetched ahead gets a frame after so many bytes have passed it, since a program may wait for it by now.
const PASSING_MAX: usize = 8 * FRAME_MAX;

/// An answer, or a frame of one.
pub struct Parcel<R> {
    pub number: u64,
    pub reply: Reply,
    pub body: Vec<Bytes>,
    /// What the call holds. It leaves with the last frame.
    pub room: Option<R>,
}

/// The answers about one file, in order.
struct Flow<R> {
    file: Option<Id>,
    parcels: VecDeque<Parcel<R>>,
}

pub struct Outbox<R> {
    awaited: VecDeque<Flow<R>>,
    ahead: VecDeque<Flow<R>>,
    /// The bytes that have passed `ahead` since its last frame.
    passed: usize,
}

impl<R> Outbox<R> {
    pub fn new() -> Outbox<R> {
        Outbox { awaited: VecDeque::new(), ahead: VecDeque::new(), passed: 0 }
    }

    pub fn push(&mut self, request: &Request, parcel: Parcel<R>) {
        let has_body = !parcel.body.is_empty();
        let is_ahead = has_body && request.lane() == Lane::Ahead;
        let flows = if is_ahead { &mut self.ahead } else { &mut self.awaited };
        let file = request.subject().filter(|_| has_body);
        match flows.iter_mut().find(|flow| flow.file == file) {
            Some(flow) => flow.parcels.push_back(parcel),
            None => flows.push_back(Flow { file, parcels: [parcel].into() }),
        }
    }

    /// The next frame, and whether it ends its answer.
    pub fn pop(&mut self) -> Option<(Parcel<R>, bool)> {
        let is_ahead = self.awaited.is_empty() || self.passed >= PASSING_MAX;
        let flows = if is_ahead { &mut self.ahead } else { &mut self.awaited };
        let mut flow = flows.pop_front()?;
        let mut frame = flow.parcels.pop_front().expect("no flow is empty");
        let rest = frame.split_off_rest();
        let is_last = rest.is_none();
        rest.into_iter().for_each(|rest| flow.parcels.push_front(rest));
        flows.extend((!flow.parcels.is_empty()).then_some(flow));
        self.passed = if is_ahead || self.ahead.is_empty() { 0 } else { self.passed + frame.len() };
        Some((frame, is_last))
    }
}

impl<R> Parcel<R> {
    pub fn len(&self) -> usize {
        self.body.iter().map(Bytes::len).sum()
    }

    /// Leaves one frame. The last wire knows no others, so only a part is ever split.
    fn split_off_rest(&mut self) -> Option<Parcel<R>> {
        let beyond = self.len().checked_sub(FRAME_MAX).filter(|it| *it > 0)?;
        match &mut self.reply {
            Reply::Part { rest, .. } => *rest = beyond as u32,
            Reply::More => {}
            _ => return None,
        }
        let (mut room, mut body) = (FRAME_MAX, Vec::new());
        for piece in &mut self.body {
            body.push(piece.split_off(room.min(piece.len())));
            room -= piece.len();
        }
        self.body.retain(|piece| !piece.is_empty());
        body.retain(|piece| !piece.is_empty());
        Some(Parcel { number: self.number, reply: Reply::More, body, room: self.room.take() })
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::block::{PartRead, Span};
    use baton_protocol::{BlockId, Ino, SessionId, Token};

    use super::*;

    /// An answer of so many frames, in pieces that do not end where they do.
    fn push(outbox: &mut Outbox<()>, number: u64, (file, is_awaited): (u64, bool), frames: usize) {
        let block = BlockId { session: SessionId(1), token: Token(1), number };
        let (file, sent) = (Id::ROOT.file(Ino(file)), Span::default());
        let read = PartRead {
            file,
            block,
            block_len: 0,
            needed: sent,
            wanted: sent,
            is_awaited,
            saves: 0,
        };
        let request = Request::Part { read, bid: Default::default(), width: u8::MAX };
        let body = vec![Bytes::from(vec![0; FRAME_MAX * frames / 3]); 3];
        let reply = Reply::Part { sent, wants_echo: false, hint: Default::default(), rest: 0 };
        outbox.push(&request, Parcel { number, reply, body, room: Some(()) });
    }

    fn order(outbox: &mut Outbox<()>, frames: usize) -> Vec<u64> {
        let checked = |(frame, is_last): (Parcel<()>, bool)| {
            assert!(frame.len() <= FRAME_MAX && frame.room.is_some() == is_last);
            frame.number
        };
        std::iter::from_fn(|| outbox.pop()).take(frames).map(checked).collect()
    }

    #[test]
    fn an_awaited_answer_passes_one_that_has_begun_and_files_take_turns() {
        let mut outbox = Outbox::new();
        (1..=2).for_each(|number| push(&mut outbox, number, (10, false), 3));
        assert_eq!(order(&mut outbox, 1), [1]);
        push(&mut outbox, 3, (11, false), 2);
        push(&mut outbox, 4, (10, true), 2);
        assert_eq!(order(&mut outbox, 99), [4, 4, 1, 3, 1, 3, 2, 2, 2]);
    }

    #[test]
    fn what_is_fetched_ahead_is_not_passed_for_ever() {
        let mut outbox = Outbox::new();
        push(&mut outbox, 1, (10, false), 2);
        push(&mut outbox, 2, (11, true), 12);
        assert_eq!(order(&mut outbox, 99), [2, 2, 2, 2, 2, 2, 2, 2, 1, 2, 2, 2, 2, 1]);
    }
}
