//! The path of a write: into the buffer if the grant allows that, and otherwise straight through.

use baton_protocol::message::ToShard;
use baton_protocol::{
    BlockHash, BlockId, Error as Refusal, Extent, FILE_SIZE_MAX, FLUSH_EXTENTS_MAX,
    FLUSH_INLINE_MAX, Flush, Op, Outcome, Release, Source, Timestamp, WINDOW, shorten_for_drift,
};

use super::buffer::{Batch, Buffer, Marks, Waiter};
use super::file::{Change, File, Job, Progress};
use super::hold::{Hold, flush_time};
use super::{Answered, Write};
use crate::extents::Extents;
use crate::losses::Missing;
use crate::requests::Purpose;
use crate::session::Session;
use crate::{Answer, Effect, Error, Stale, Urgency};

/// The most writes that go through in one flush.
const GROUP_MAX: usize = 256;

impl File {
    pub fn cost(&self) -> usize {
        self.buffer.cost + self.batches.iter().map(|batch| batch.cost).sum::<usize>()
    }

    pub fn has_unflushed(&self) -> bool {
        self.has_buffered() || self.unregistered > 0
    }

    pub fn has_buffered(&self) -> bool {
        !self.buffer.is_empty() || !self.batches.is_empty()
    }

    /// Some write has returned and is not committed.
    pub fn is_dirty(&self) -> bool {
        self.has_unflushed() && !self.is_writing_through()
    }

    /// Such a batch is always alone, and nothing is buffered behind it.
    pub fn is_writing_through(&self) -> bool {
        self.batches.front().is_some_and(|batch| batch.visible.is_none())
    }

    pub fn buffered_layers(&self) -> impl Iterator<Item = &Extents> {
        self.batches.iter().filter_map(|batch| batch.visible.as_ref()).chain([&self.buffer.data])
    }

    pub fn size_over(&self, committed: u64) -> u64 {
        self.buffered_layers().map(Extents::end).fold(committed, u64::max)
    }

    fn mtime_over(&self, committed: Timestamp) -> Timestamp {
        let marks = self.batches.iter().map(|batch| &batch.marks).chain([&self.buffer.marks]);
        marks.fold(committed, |older, marks| marks.mtime_over(older))
    }

    /// Whether the grant allows buffering, and nothing in flight could end it or be overtaken.
    pub fn may_buffer(&self, session: &Session) -> bool {
        let lease = shorten_for_drift(session.config.leases.write);
        self.grant().is_some_and(|grant| grant.buffer)
            && self.hold.as_ref().is_some_and(|hold| session.turn.now < hold.confirmed + lease)
            && !session.config.write_through
            && !session.turn.write_lease.is_in_doubt(session.turn.now)
            && session.losses.has_room()
            && !self.is_abandoned
            && !self.is_recalled()
            && !self.is_writing_through()
            && matches!(self.change, None | Some(Change::Flush { then: None, .. }))
    }

    pub fn try_write(&mut self, session: &mut Session, room: usize) -> Progress {
        let Job::Write(ticket, write, mtime) = &self.jobs[0] else { unreachable!("not a write") };
        let Session { turn, links, cache, .. } = session;
        let known = cache.inode(turn, links, self.id).map(|(it, _)| (it.attr.size, it.attr.mtime));
        let size = self.size_over(known.map_or(0, |(size, _)| size));
        let (end, data) = match write {
            Write::Append(data) => (size + write.end(), Some(data)),
            Write::At(_, data) | Write::Merged(_, data, _) => (write.end(), Some(data)),
            Write::Punch(_) | Write::ExtendTo(_) => (write.end(), None),
        };
        let granted = self.grant().is_some_and(|grant| end <= grant.size);
        let may_buffer = granted && data.is_some() && self.may_buffer(session);

        if let (true, Some(data), Some((_, old_mtime))) = (may_buffer, data, known) {
            if self.cost() >= room {
                return Progress::OutOfRoom;
            } else if self.buffer.is_full(0..0) {
                // It cannot be sealed before the file is born.
                return Progress::Waiting;
            }
            let (now, offset) = (session.turn.now, end - data.len() as u64);
            // Raised as the shard will raise it, so that it never seems to go back.
            let (ctime, mtime) = (*mtime, self.mtime_over(old_mtime).raised_to(*mtime));
            self.buffer.marks.ctime = self.buffer.marks.ctime.max(ctime);
            self.buffer.write(now, offset, data.clone(), mtime);
            session.turn.wake_by(flush_time(session, now));
            session.turn.done(*ticket, Ok(Answer::at(offset)));
            // An append lands where lost bytes would have been, but is not meant to replace them.
            if matches!(write, Write::At(..)) {
                session.losses.repair(self.id, Missing::Bytes(offset..end));
            }
            self.wrote(session);
            if self.buffer.is_full(offset..end) {
                self.seal(session);
            }
            return Progress::Done;
        }
        if !self.is_quiet() || self.is_recalled() {
            return Progress::Waiting;
        }
        let wants_buffer = |hold: &Hold| {
            let lacks = hold.grant.is_some_and(|grant| !grant.buffer);
            lacks && !session.config.write_through && session.turn.now >= hold.ask_buffer_at
        };
        if end > FILE_SIZE_MAX {
            self.fail_next_job(session, Refusal::TooLarge.into());
            return Progress::Done;
        } else if !granted || self.hold.as_ref().is_some_and(wants_buffer) {
            self.acquire(session, Some(end));
        } else if may_buffer && !std::mem::replace(&mut self.guard.regained, true) {
            self.refresh(session);
        } else if !(may_buffer && self.guard.refreshing) {
            self.write_through(session);
            return Progress::Done;
        }
        Progress::Waiting
    }

    /// The write at the head of the queue has been taken.
    fn wrote(&mut self, session: &Session) {
        self.jobs.pop_front();
        self.guard.regained = false;
        self.hold.iter_mut().for_each(|hold| hold.last_write = session.turn.now);
    }

    /// Makes one batch of the write at the head of the queue and those like it that follow.
    fn write_through(&mut self, session: &mut Session) {
        let granted = self.grant().map_or(0, |grant| grant.size);
        let (mut data, mut appended) = (Buffer::default(), Vec::new());
        let mut batch = Batch::marked(Marks::default());
        while let Some(Job::Write(ticket, write, mtime)) = self.jobs.front()
            && batch.waiters.len() < GROUP_MAX
        {
            let alone = batch.waiters.is_empty();
            let mut offset = appended.len() as u64;
            match write {
                Write::At(at, bytes)
                    if alone
                        || (1..WINDOW).contains(&(data.cost as u64)) && write.end() <= granted =>
                {
                    offset = *at;
                    data.write(session.turn.now, offset, bytes.clone(), *mtime);
                }
                Write::Merged(at, bytes, _) if alone => {
                    offset = *at;
                    data.write(session.turn.now, offset, bytes.clone(), *mtime);
                }
                Write::Append(bytes)
                    if alone || batch.append && offset + write.end() <= FLUSH_INLINE_MAX =>
                {
                    batch.append = true;
                    appended.extend_from_slice(bytes);
                }
                Write::Punch(hole) if alone => {
                    let (offset, len) = (hole.start, hole.end - hole.start);
                    batch.extents.push(Extent { offset, len, source: Source::Hole });
                }
                Write::ExtendTo(size) if alone => batch.size_at_least = *size,
                _ => break,
            }
            batch.marks.wrote(*mtime);
            batch.waiters.push(Waiter::Write { ticket: *ticket, offset });
            self.wrote(session);
        }
        if batch.append {
            batch.extents.push(Extent::inline(0, appended.into()));
        } else if !data.is_empty() {
            batch = Batch { visible: None, waiters: batch.waiters, ..self.upload(session, data) };
        }
        self.batches.push_back(batch);
    }

    /// Not before the file is born: a block whose hold the shard does not know is garbage.
    pub fn seal(&mut self, session: &mut Session) {
        if !self.buffer.is_empty() && self.unregistered == 0 {
            let buffer = std::mem::take(&mut self.buffer);
            let batch = self.upload(session, buffer);
            self.batches.push_back(batch);
        }
    }

    fn upload(&mut self, session: &mut Session, data: Buffer) -> Batch {
        let hold = self.hold.as_mut().expect("nothing is written without a hold");
        data.seal(session.config.inline_bytes, |pieces| {
            hold.blocks += 1;
            let (token, number) = (hold.token, hold.blocks);
            let block = BlockId { session: session.config.session, token, number };
            session.turn.stats.blocks_uploaded += 1;
            session.turn.effects.push(Effect::Upload { file: self.id, block, pieces });
            block
        })
    }

    /// Tells `waiter` when all that has been written so far is committed or lost.
    pub fn flush_and_wait(&mut self, session: &mut Session, waiter: Waiter) {
        self.seal(session);
        match self.batches.back_mut() {
            _ if self.unregistered > 0 => self.after_async_creates.push(waiter),
            Some(last) => last.waiters.push(waiter),
            None => self.tell(session, waiter, Ok(0)),
        }
    }

    pub fn is_uploading(&self, block: BlockId) -> bool {
        self.batches.iter().any(|batch| batch.uploading.contains(&block))
    }

    pub fn urgency(&self, block: BlockId) -> Urgency {
        let mut unfinished = self.batches.iter().filter(|batch| !batch.uploading.is_empty());
        let has_it = |batch: &Batch| batch.uploading.binary_search(&block).is_ok();
        match unfinished.next().filter(|next| has_it(next)) {
            Some(next) => {
                let first = next.extents.iter().find_map(Extent::block).unwrap_or(block);
                Urgency::Next { batch: first.number }
            }
            None if unfinished.any(has_it) => Urgency::Later,
            None => Urgency::Unwanted,
        }
    }

    pub fn uploaded(
        &mut self,
        session: &mut Session,
        block: BlockId,
        result: Result<BlockHash, Error>,
    ) {
        let Some(at) = self.batches.iter().position(|it| it.uploading.contains(&block)) else {
            return;
        };
        match result {
            Ok(hash) => self.batches[at].uploaded(block, hash),
            Err(error) => self.discard_batches(session, at, error),
        }
    }

    /// Only for batches that surely never commit. A writer that keeps trying on a full store would
    /// otherwise fill whatever is freed with its own garbage.
    fn discard_batches(&mut self, session: &mut Session, from: usize, error: Error) {
        for batch in self.batches.range(from..) {
            let mut blocks: Vec<_> = batch.extents.iter().filter_map(Extent::block).collect();
            blocks.dedup();
            blocks.retain(|block| !batch.uploading.contains(block));
            let discard = |block| Effect::Discard { file: self.id, block };
            session.turn.effects.extend(blocks.into_iter().map(discard));
        }
        self.drop_batches(session, from, error);
    }

    /// Sends as many of the first batches as are ready and fit in one flush.
    pub fn commit(&mut self, session: &mut Session, release: Option<Release>) {
        let (mut extents, mut inline, mut batches) = (Vec::new(), 0, 0usize);
        let mut mtime = None;
        for batch in self.batches.iter().take_while(|batch| batch.uploading.is_empty()) {
            inline += batch.inline_bytes();
            if inline > FLUSH_INLINE_MAX || extents.len() + batch.extents.len() > FLUSH_EXTENTS_MAX
            {
                break;
            }
            extents.extend_from_slice(&batch.extents);
            mtime = mtime.max(batch.marks.mtime);
            batches += 1;
            if batch.marks.attrs.is_some() {
                break;
            }
        }
        let Some(last) = batches.checked_sub(1).map(|last| &self.batches[last]) else { return };
        let hold = self.hold.as_ref().expect("nothing is written without a hold");
        let (id, token, append, mtime) =
            (self.id, hold.token, last.append, mtime.unwrap_or_default());
        let then = release.filter(|_| batches == self.batches.len());
        let (size_at_least, attrs) = (last.size_at_least, last.marks.attrs.clone());
        let keeps_inode = self.is_dirty() && then.is_none() && session.cache.has_inode(id);
        let op = Op::Flush(Flush { id, token, extents, append, size_at_least, mtime, attrs, then });
        if keeps_inode {
            self.begin(Change::Flush { batches, then });
            session.ask_keeping(op, Purpose::FileChange(id));
        } else {
            self.send(session, Change::Flush { batches, then }, op);
        }
    }

    pub fn flushed(
        &mut self,
        session: &mut Session,
        batches: usize,
        then: Option<Release>,
        answer: Answered,
    ) {
        let granted = self.grant().map_or(0, |grant| grant.size);
        match answer.map(|answer| answer.outcome) {
            Ok(Outcome::Flushed { offset: landed, watched, .. }) => {
                session.turn.effects.extend(watched.then_some(Effect::Watched(self.id)));
                for batch in self.batches.drain(..batches).collect::<Vec<_>>() {
                    let base = if batch.append { landed } else { 0 };
                    if batch.visible.is_none() && !batch.append {
                        batch
                            .extents
                            .iter()
                            .for_each(|it| session.losses.repair(self.id, bytes_of(it)));
                    }
                    batch.waiters.into_iter().for_each(|it| self.tell(session, it, Ok(base)));
                }
                then.into_iter().for_each(|release| self.released(session, release));
            }
            // Other writers have made the file longer than we knew.
            Err(Error::Refused(Refusal::PastGrant)) if granted < FILE_SIZE_MAX => {
                let end = self.batches.iter().map(Batch::end).fold(granted, u64::max);
                self.acquire(session, Some(end));
            }
            // The refusal is final, so no copy of the flush can succeed.
            Err(
                error @ (Error::Refused(Refusal::NoSpace) | Error::StoreFull | Error::Store(_)),
            ) => self.discard_batches(session, 0, error),
            Ok(_) => self.drop_batches(session, 0, Error::BadAnswer),
            Err(error) => self.drop_batches(session, 0, error),
        }
    }

    /// Gives up a batch and all that follows it, so that what is committed has no gap.
    pub fn drop_batches(&mut self, session: &mut Session, from: usize, error: Error) {
        if self.is_dirty() {
            self.loss = Some(error.clone()).filter(|_| !self.is_abandoned);
            let missing = self.missing_without(from, &error);
            session.lose(self.id, &error, missing);
            // It has been shown these writes, and no shard will revoke what it never heard of.
            session
                .cache
                .stale
                .extend(session.config.has_upper_cache.then_some(Stale::Inode(self.id)));
            // After an expiry, the only writes left are newer than the gap, and through new handles.
            if !self.is_abandoned {
                self.fail_waiting_writes(session, &error);
            }
        }
        let keeps_attributes = self.keeps_attributes(from, &error);
        let (buffer, dropped) = (std::mem::take(&mut self.buffer), self.batches.split_off(from));
        if keeps_attributes {
            for marks in dropped.iter().map(|batch| &batch.marks).chain([&buffer.marks]) {
                let attrs = marks.attrs.iter();
                attrs.for_each(|it| self.buffer.set_attr(session.turn.now, it, marks.ctime));
            }
            self.seal(session);
        }
        for waiter in dropped.into_iter().flat_map(|batch| batch.waiters) {
            match self.batches.back_mut() {
                Some(last) => last.waiters.push(waiter),
                None => self.tell(session, waiter, Err(error.clone())),
            }
        }
    }

    /// What the file would lack without the buffer and the batches from `from` on.
    fn missing_without(&self, from: usize, why: &Error) -> Vec<Missing> {
        let batches = || self.batches.range(from..);
        let extents = batches().flat_map(|batch| &batch.extents).chain(self.buffer.data.iter());
        let mut missing: Vec<Missing> = extents.map(bytes_of).collect();
        let mut marks = batches().map(|batch| &batch.marks).chain([&self.buffer.marks]);
        if marks.any(|marks| marks.attrs.is_some()) && !self.keeps_attributes(from, why) {
            missing.push(Missing::Attributes);
        }
        // Otherwise it is the file's own create that has failed.
        if missing.is_empty() { vec![Missing::EVERYTHING] } else { missing }
    }

    /// A `chmod` needs no room in the store, and must not be lost for the data's want of it.
    fn keeps_attributes(&self, from: usize, why: &Error) -> bool {
        *why != Error::Lost && self.batches.range(from..).any(|batch| !batch.extents.is_empty())
    }

    fn tell(&self, session: &mut Session, waiter: Waiter, landed: Result<u64, Error>) {
        match waiter {
            Waiter::Write { ticket, offset } => {
                session.turn.done(ticket, landed.map(|base| Answer::at(base + offset)));
            }
            Waiter::Caller(ticket) => session.turn.done(ticket, Ok(Answer::at(0))),
            Waiter::Request(request) => session.held_back.push_back(*request),
            Waiter::FlushRequest { link, nonce } => {
                session.turn.send(link, ToShard::FlushDone { id: self.id, nonce });
            }
        }
    }
}

fn bytes_of(extent: &Extent) -> Missing {
    Missing::Bytes(extent.offset..extent.end())
}
