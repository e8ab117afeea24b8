//! What the shards say.

use baton_protocol::message::{Cap, Reply, ToClient, ToShard, UNAWAITED};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error as Refusal, Op, Outcome, Tick};

use super::Core;
use crate::answer::Learned;
use crate::error::StoreRefusal;
use crate::files::{Buffers, Files};
use crate::interface::Sent;
use crate::links::Heard;
use crate::requests::{Pending, Purpose};
use crate::session::Session;
use crate::{Answer, Effect, Error, Inquiry, LinkId};

impl Core {
    pub fn receive(&mut self, link: LinkId, message: ToClient) {
        let Session { turn, links, .. } = &mut self.session;
        turn.stats.messages += 1;
        let heard = links.heard(turn, link);
        if matches!(heard, Heard::Closed) {
            return;
        }
        if let ToClient::Greeting(greeting) = &message {
            links.saw_clock(turn.now, link.shard, greeting.clock);
            // This comes before anything is sent again by the new link.
            if greeting.evicted.is_some_and(|ordered| turn.write_lease.is_new_eviction(ordered))
                && !is_off(Defence::EvictionsAreAnnounced)
            {
                self.expire(Buffers::Lost);
            }
        }
        let Session { turn, links, cache, requests, config, .. } = &mut self.session;
        if matches!(heard, Heard::Greeting) {
            config.origin.into_iter().for_each(|it| turn.send(link, ToShard::Origin(it)));
            requests.relinked(turn, links, link.shard);
        }
        if let ToClient::Reply(Reply { lease, .. }) | ToClient::Renewed { lease, .. } = message {
            links.promised(link.shard, turn.now + lease);
        }
        if let ToClient::Reply(Reply { reach, .. }) = message {
            links.saw_log(link.shard, reach);
        }
        match message {
            ToClient::Reply(Reply { seq, outcome: Err(Refusal::Overdue), .. }) => {
                requests.overdue(turn, links, Sent { link, seq });
            }
            ToClient::Reply(reply) => {
                self.judge_claims(|core| core.replied(link, reply));
            }
            ToClient::Settled { .. } | ToClient::CannotSettle { .. } => {}
            ToClient::Clock(clock) => links.saw_clock(turn.now, link.shard, clock),
            ToClient::Redirect { seq, subtree, shard } => {
                requests.redirected(turn, links, Sent { link, seq }, subtree, shard);
            }
            ToClient::Greeting(greeting) => requests.map.greeted(link.shard, greeting.owners),
            ToClient::Resumed => requests.distrust_sent(Some(link)),
            ToClient::Renewed { nonce, lease } => {
                let asked = if is_off(Defence::LeaseFromSending) { turn.now } else { Tick(nonce) };
                links.extend_lease(link, asked.min(turn.now), lease);
            }
            ToClient::Revoke { number: UNAWAITED, .. }
                if is_off(Defence::UnawaitedRevocationsArrive) => {}
            ToClient::Revoke { number, cap } => {
                turn.stats.revocations += 1;
                cache.revoke(cap);
                cache.stale.extend(requests.told(cap));
                self.files.withdraw_mappings(&mut self.session, cap);
                self.session.pass_on_stale();
                // Ahead of the acknowledgement, so that the writer's first flush knows of us.
                self.files.revoked(&mut self.session, cap, link);
                if number != UNAWAITED {
                    self.session.upper.acknowledge(&mut self.session.turn, link, number, cap);
                }
            }
            ToClient::FlushRequest { id, nonce } => {
                requests.flush_requested_by(turn, links, link.shard, id);
                self.files.flush_requested(&mut self.session, id, link, nonce);
            }
            ToClient::CatchUp { id, nonce } => {
                turn.effects.push(Effect::CatchUp(id, Some(Inquiry { link, nonce })));
            }
            ToClient::Forgotten => turn.effects.push(Effect::Forgotten { shard: link.shard }),
            ToClient::Crowded => links.crowded(turn, link.shard),
            // It concerns only whoever dials.
            ToClient::Busy => {}
            ToClient::NeverRan => requests.forget_copies_by(link),
            ToClient::Watched { id } => self.files.watched(id, turn.now),
            ToClient::Warn { id, nonce } => {
                turn.effects.push(Effect::Warn(id, Inquiry { link, nonce }))
            }
            ToClient::Recall { id, nonce } => {
                self.files.recalled(&mut self.session, id, link, nonce)
            }
            ToClient::Reminder { id } => {
                let (end, is_uploading) =
                    (self.files.buffered_end(id), self.files.is_uploading(id));
                turn.send(link, ToShard::Flushing { id, end, is_uploading });
            }
            ToClient::Unlocked { id, owner } => turn.effects.push(Effect::Unlocked { id, owner }),
            ToClient::Parked { seq, kept } => requests.parked(turn, links, link.shard, seq, kept),
            ToClient::StoreRefuses { seq, is_full, fate } => {
                self.stranded(Sent { link, seq }, StoreRefusal::Store { is_full }, fate);
            }
            ToClient::AckRequest { bytes } => turn.send(link, ToShard::Ack { bytes }),
            ToClient::Moved { .. } if is_off(Defence::MovedCapsTheLease) => {}
            ToClient::Moved { id, region, to } => {
                requests.moved(&region, link.shard, to);
                self.files.moved(link, links.lease_until(link), id, &region);
                cache.moved(link, links.lease_until(link), id, &region);
                links.follow_move(turn, link.shard, to);
                if is_off(Defence::OnlyTheImporterAdopts)
                    && let Some(importer) = links.current(to)
                {
                    cache.adopted(importer, id, &region);
                }
            }
            ToClient::Owns { region } => requests.map.moved(&region, link.shard),
            ToClient::Adopted { id, region } => {
                requests.map.moved(&region, link.shard);
                self.files.adopted(link, id, &region);
                if !cache.adopted(link, id, &region) && !is_off(Defence::LateGrantsAreRefused) {
                    requests.distrust_sent(None);
                }
            }
        }
    }

    pub(super) fn replied(&mut self, link: LinkId, reply: Reply) {
        let session = &mut self.session;
        let pending = session.requests.answered(&mut session.turn, &mut session.links, reply.seq);
        let Some(pending) = pending else { return };
        session.requests.author.user = pending.author.user;
        session.quotas.learn(&reply.facts);
        session.losses.learn(&session.config, &reply.facts);
        let facts = reply.facts.into_iter().filter_map(Learned::decode).collect::<Vec<_>>();
        let asked = pending.first_sent.expect("only what was sent is answered");
        session.links.extend_lease(link, asked, reply.lease);
        session.learn(link, asked, &pending, reply.outcome.as_ref().ok(), &facts);
        if let (Op::Flush(flush), Err(refusal)) = (&pending.op, &reply.outcome) {
            self.files.flush_refused(session, flush.id, asked, *refusal);
        }

        if let (Op::Tether { id, token }, Ok(Outcome::Held { .. })) = (&pending.op, &reply.outcome)
        {
            self.files.tethered(*id, *token);
        }

        let confirmed = reply
            .outcome
            .as_ref()
            .ok()
            .map(|it| Files::confirmed_by(link, reply.seq, &pending, it));
        let answer = reply.outcome.map(|outcome| Answer { outcome, offset: 0, facts });
        let is_void = reply.seq < session.turn.write_lease.void_below();
        let answer = answer.map_err(|refusal| error_for(refusal, &pending, is_void));
        match pending.purpose {
            Purpose::Call(ticket) | Purpose::CreateOpen(ticket, _) => {
                if let Ok(Answer { outcome: Outcome::Created { entry, grant }, .. }) = &answer {
                    let (handle, now) = (pending.purpose.handle(), session.turn.now);
                    session.links.created(now, link.shard, now - asked);
                    self.files.created(session, handle, entry.id, reply.seq, asked, *grant);
                }
                if matches!(answer, Err(Error::Refused(Refusal::Truncated))) {
                    self.files.truncated(session, pending.op.target());
                }
                session.turn.done(ticket, answer);
            }
            Purpose::FileChange(id) => self.files.changed(session, id, asked, answer),
            Purpose::Guess => session.guesses_in_flight -= 1,
            Purpose::FileRenewals => self.files.renewed(session, asked, &pending.op, answer),
            Purpose::FileRefresh(id) => {
                if answer.is_err() && pending.op.token().is_some() {
                    session.requests.want_answers(&session.turn);
                }
                self.files.refreshed(session, id, &pending.op, answer);
            }
        }
        confirmed.into_iter().flatten().for_each(|(id, token)| self.files.sponsor(link, id, token));
        for cap in pending.handled {
            if let Cap::Times(dir) = cap {
                session.changed.note(session.turn.now, dir);
            }
            if let Cap::Inode(id) = cap {
                self.files.inode_changed(session, id, pending.purpose.caller().is_some());
            }
        }
    }
}

/// What a shard's refusal means for the request's caller. A request `is_void` if the client has
/// expired since it was made.
fn error_for(refusal: Refusal, pending: &Pending, is_void: bool) -> Error {
    // These ask for the request to be made again, as a new one.
    let is_for_now = matches!(refusal, Refusal::PastGrant | Refusal::Truncated);
    // The refusal for which such a flush was withdrawn may be long over, and must fail no later call.
    let has_no_caller =
        pending.is_orphaned || pending.is_abandoned && matches!(pending.op, Op::Flush(_));
    match (refusal, pending.withdrawn) {
        // It tells of the expiry that we know of, and not of another.
        (Refusal::Expired, _) if is_void && pending.op.is_guarded() => Error::Lost,
        _ if is_void && pending.op.is_guarded() && is_for_now => Error::Lost,
        // Nor may the writes of an earlier generation be kept and sent again.
        _ if is_void && matches!(pending.op, Op::Flush(_)) => Error::Lost,
        _ if has_no_caller && (is_for_now || refusal == Refusal::Withdrawn) => Error::Lost,
        (_, Some(why)) if is_for_now || refusal == Refusal::Withdrawn => why.error(),
        (Refusal::Withdrawn, None) if pending.last_moment.is_some() => Refusal::Overdue.into(),
        (Refusal::Withdrawn, None) => Error::BadAnswer,
        (Refusal::Kept { is_full }, _) => Error::of_kept_writes(is_full),
        (refusal, _) => Error::Refused(refusal),
    }
}
