//! When a reply may leave. Every reply to a request passes through here.
//!
//! A reply comes with the last edit that it depends on. It leaves once that edit is in the store or,
//! if the reply may be early, once both witnesses hold it. It is parked with its client until then.
//! One that confirms a change or a sync counts the store only once the log's end has been noted.
//! A client that has had an early reply is later told what became of it.

use baton_protocol::message::{Fact, Fate, IN_FLIGHT_MAX, Reach, Reply, ToClient};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::witness::LogMark;
use baton_protocol::{Id, Op};

use super::Sessions;
use super::client::ClientSession;
use super::room::ReplyRoom;
use crate::context::Context;
use crate::ids::ClientId;
use crate::io::StoreRefusal;
use crate::state::Lsn;

/// More would take too much of their link's window.
const PATIENT_REPLIES_MAX: usize = IN_FLIGHT_MAX / 4;

/// Who must have an edit before a reply may show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeper {
    Store,
    /// Both witnesses or the store, whichever is first.
    Witnesses,
    /// The store, with the log's end noted beyond the edit.
    End,
    WitnessesOrEnd,
    /// As `End`, for a change that [can wait](Op::can_wait). No reply is parked under this.
    EndInTime,
}

impl Keeper {
    const ALL: [Keeper; 4] =
        [Keeper::Store, Keeper::Witnesses, Keeper::End, Keeper::WitnessesOrEnd];

    pub fn of(cx: &Context, op: &Op) -> Keeper {
        let confirms = op.is_change() || matches!(op, Op::Sync { .. });
        match (confirms, op.may_be_answered_early()) {
            (true, true) if cx.log.witnesses.is_named() => Keeper::WitnessesOrEnd,
            (true, _) if op.can_wait() => Keeper::EndInTime,
            (true, _) => Keeper::End,
            (false, true) => Keeper::Witnesses,
            (false, false) => Keeper::Store,
        }
    }

    pub fn may_be_early(self) -> bool {
        self != self.without_witnesses()
    }

    fn without_witnesses(self) -> Keeper {
        match self {
            Keeper::Store | Keeper::Witnesses => Keeper::Store,
            Keeper::End | Keeper::WitnessesOrEnd => Keeper::End,
            Keeper::EndInTime => self,
        }
    }

    fn stored(self, cx: &Context) -> Option<Lsn> {
        match self.without_witnesses() {
            Keeper::End => cx.log.end.noted,
            _ => Some(cx.log.durable),
        }
    }
}

/// The one rule for replies: whether a client may be shown the edits up to `lsn`.
///
/// Pages, deletions and messages to other shards do not ask here. They wait for the log itself.
fn may_reveal(cx: &Context, (keeper, lsn): (Keeper, Lsn)) -> bool {
    Some(lsn) <= keeper.stored(cx) || keeper.may_be_early() && lsn <= cx.log.witnesses.witnessed()
}

impl Sessions {
    /// Sends a reply that depends on the edits up to `after`, now or as soon as it may leave.
    pub fn reply(
        &mut self,
        cx: &mut Context,
        id: ClientId,
        reply: Reply,
        (keeper, after): (Keeper, Lsn),
    ) {
        let shows_contents = reply.facts.iter().any(|fact| self.shows_unstored_contents(fact));
        let Some(client) = self.all.get_mut(&id) else { return };
        client.window.reply_made(reply.bulk_bytes());
        self.room.made(client.rights.credential, &reply);
        let can_wait = keeper == Keeper::EndInTime
            && client.early.shown > Lsn(0)
            && client.parked.len() < PATIENT_REPLIES_MAX;
        let keeper = if keeper == Keeper::EndInTime { Keeper::End } else { keeper };
        let declines = client.early.is_refused;
        let keeper = if declines || shows_contents { keeper.without_witnesses() } else { keeper };
        if may_reveal(cx, (keeper, after)) {
            return send(cx, (client, &mut self.room), reply, (keeper, after));
        }
        match keeper.may_be_early() {
            false if can_wait => {}
            false => cx.need_store(after),
            true => cx.need_witnesses(after),
        }
        let awaits_append = !keeper.may_be_early() || !cx.log.witnesses.is_named();
        if awaits_append && !can_wait && self.room.is_bystander(client.rights.credential) {
            cx.hurry_log(after);
        }
        client.parked.push(((keeper, after), reply));
        self.parked.insert(((keeper, after), id));
    }

    /// The latest edits have changed the bytes or the size of a file. No reply shows those early,
    /// because kernels keep pages and sizes by the file's version, which therefore must never go back.
    pub fn contents_changed(&mut self, cx: &Context, file: Id) {
        if cx.log.witnesses.is_named() && !is_off(Defence::ContentsWaitForTheStore) {
            self.unstored_contents.insert(file, cx.log.latest);
        }
    }

    /// The latest edits have let an existing hold buffer. If those were lost, its token would stay good. Its
    /// client would then not expire, and would commit writes that readers and truncates have passed.
    pub fn hold_upgraded(&mut self, cx: &Context, file: Id) {
        if cx.log.witnesses.is_named() && !is_off(Defence::UpgradesWaitForTheStore) {
            self.unstored_upgrades.insert(file, cx.log.latest);
        }
    }

    pub fn keeper_of(&self, cx: &Context, op: &Op) -> Keeper {
        match self.unstored_upgrades.contains_key(&op.target()) {
            true => Keeper::of(cx, op).without_witnesses(),
            false => Keeper::of(cx, op),
        }
    }

    fn shows_unstored_contents(&self, fact: &Fact) -> bool {
        match fact {
            Fact::Name { .. } | Fact::Quota { .. } => false,
            Fact::Inode { id, .. } => self.unstored_contents.contains_key(id),
            Fact::Listing { dir, .. } | Fact::Pack { dir, .. } => {
                let files = self.unstored_contents.range(*dir..).map(|(file, _)| file);
                files.take_while(|file| file.is_under(dir)).any(|file| file.home() == *dir)
            }
        }
    }

    /// Sends the parked replies that may leave now, and answers the questions about early ones.
    pub fn release_replies(&mut self, cx: &mut Context) {
        self.unstored_upgrades.retain(|_, lsn| *lsn > cx.log.durable);
        self.unstored_contents.retain(|_, lsn| *lsn > cx.log.durable);
        for id in std::mem::take(&mut self.inquiring) {
            self.answer_inquiry(cx, id);
        }
        for keeper in Keeper::ALL {
            while let Some(&(awaited, id)) =
                self.parked.range(((keeper, Lsn(0)), ClientId(0))..).next()
                && awaited.0 == keeper
                && may_reveal(cx, awaited)
            {
                self.parked.remove(&(awaited, id));
                let Some(client) = self.all.get_mut(&id) else { continue };
                while let Some(at) = client.parked.iter().position(|it| may_reveal(cx, it.0)) {
                    let (awaited, reply) = client.parked.remove(at);
                    send(cx, (client, &mut self.room), reply, awaited);
                }
            }
        }
    }

    /// The client wants to know what has become of the edits up to `mark`.
    pub fn inquire(&mut self, cx: &mut Context, id: ClientId, mark: LogMark) {
        let Some(client) = self.all.get_mut(&id) else { return };
        client.early.inquiry = Some(mark);
        self.answer_inquiry(cx, id);
    }

    /// An inquiry about an earlier term is answered before any reply of this term leaves.
    fn answer_inquiry(&mut self, cx: &mut Context, id: ClientId) {
        let Some(client) = self.all.get_mut(&id) else { return };
        let Some(mark) = client.early.inquiry else { return };
        let latest = LogMark { term: cx.log.term, lsn: cx.log.latest.0 };
        if latest.term == 0 {
            // The log is still being replayed.
            self.inquiring.insert(id);
        } else if mark > latest {
            // The client has met a successor, so it has no more use for this start of the shard.
            let session = client.session;
            self.close(cx, session);
        } else if mark.term < latest.term {
            let kept = LogMark { lsn: cx.state.terms.kept_of(mark.term), ..mark };
            client.send(ToClient::Settled { kept, is_final: true }, &mut cx.io);
            client.early.inquiry = None;
        } else {
            client.early.shown = client.early.shown.max(Lsn(mark.lsn));
            tell_what_is_stored(cx, client);
            if mark.lsn <= cx.log.end.noted.unwrap_or_default().0 {
                client.early.inquiry = None;
            } else {
                cx.need_store(Lsn(mark.lsn));
                if self.room.is_bystander(client.rights.credential) {
                    cx.hurry_log(Lsn(mark.lsn));
                }
                self.inquiring.insert(id);
            }
        }
    }

    /// While the store refuses the log, no parked reply can leave. Its client is told so instead,
    /// and gets the same answer if it asks again once the log has gone on.
    ///
    /// A read that was answered before the refusal was known is asked for again, since the stored state
    /// may well answer it.
    pub fn drop_stranded_replies(&mut self, cx: &mut Context) {
        let is_news = !std::mem::replace(&mut self.was_refused, cx.log_refusal().is_some());
        let Some(cause) = cx.log_refusal() else { return };
        let is_full = cause == StoreRefusal::Full;
        for id in &self.inquiring {
            if let Some(client) = self.all.get_mut(id) {
                client.send(ToClient::CannotSettle { is_full }, &mut cx.io);
            }
        }
        for (_, id) in std::mem::take(&mut self.parked) {
            let Some(client) = self.all.get_mut(&id) else { continue };
            for ((keeper, _), reply) in std::mem::take(&mut client.parked) {
                client.window.reply_dropped(reply.bulk_bytes());
                self.room.dropped(client.rights.credential, &reply);
                match keeper {
                    Keeper::Store | Keeper::Witnesses if is_news => {
                        client.forget_request(reply.seq, &mut cx.io)
                    }
                    _ => client.drop_request(reply.seq, cause, Fate::Unknown, &mut cx.io),
                }
            }
        }
    }

    pub(super) fn check_replies(&self, cx: &Context) {
        let parked = self.all.values().flat_map(|it| &it.parked).map(|(_, reply)| reply);
        self.room.check_invariants(parked, self.all.values().map(|it| it.window.unsent()).sum());
        for (id, client) in &self.all {
            for (awaited, _) in &client.parked {
                assert!(!may_reveal(cx, *awaited), "a reply that may leave is still parked");
                assert!(awaited.1 <= cx.log.latest && self.parked.contains(&(*awaited, *id)));
            }
            assert!(client.early.inquiry.is_none() || self.inquiring.contains(id));
        }
    }
}

/// What one link knows of early replies.
#[derive(Default)]
pub(super) struct EarlyReplies {
    /// The client wants none.
    pub is_refused: bool,
    /// The last edit that an early reply has shown the client.
    shown: Lsn,
    /// The client has been told that the store has the edits up to this one.
    told: Lsn,
    inquiry: Option<LogMark>,
}

/// Says how far the store has come, if that is news about an early reply. It goes along with other
/// messages, so that most syncs have nothing left to ask.
pub(super) fn tell_what_is_stored(cx: &mut Context, client: &mut ClientSession) {
    let stored = cx.log.end.noted.unwrap_or_default();
    if client.early.told < client.early.shown.min(stored) {
        client.early.told = stored;
        let kept = LogMark { term: cx.log.term, lsn: stored.0 };
        client.send(ToClient::Settled { kept, is_final: false }, &mut cx.io);
    }
}

/// A reply also renews its client's lease, as of the moment at which it leaves.
fn send(
    cx: &mut Context,
    (client, room): (&mut ClientSession, &mut ReplyRoom),
    mut reply: Reply,
    (keeper, after): (Keeper, Lsn),
) {
    room.sent(client.rights.credential, &reply);
    client.complete_request(reply.seq);
    if client.is_linked() {
        tell_what_is_stored(cx, client);
        if after > keeper.stored(cx).unwrap_or_default() {
            reply.early = Some(LogMark { term: cx.log.term, lsn: after.0 });
            client.early.shown = client.early.shown.max(after);
            cx.io.counters.early_answers += 1;
        }
        let fence = cx.state.terms.fences.back().copied().unwrap_or_default();
        reply.reach = Reach { position: cx.log.position, ..fence };
        reply.lease = client.extend_lease(cx);
        let unacknowledged = client.window.reply_sent(reply.bulk_bytes());
        client.send(ToClient::Reply(reply), &mut cx.io);
        if let Some(bytes) = unacknowledged {
            client.send(ToClient::AckRequest { bytes }, &mut cx.io);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_protocol::{Outcome, Seq, SessionId};

    use super::*;
    use crate::interface::LinkId;
    use crate::testkit::*;

    #[test]
    fn a_late_reply_does_not_prolong_the_lease_of_a_client_that_has_fallen_silent() {
        let (mut cx, mut sessions, session) = (context(), Sessions::default(), SessionId(1));
        sessions.link(&mut cx, LinkId(0), identity(session), ToClient::Resumed);
        let (client, heard) = (sessions.id_of(session).unwrap(), cx.now());

        pass(&mut cx, LEASE * 3 / 4);
        let reply = Reply {
            seq: Seq(1),
            outcome: Ok(Outcome::Done),
            facts: Vec::new(),
            lease: Duration::ZERO,
            early: None,
            reach: Default::default(),
        };
        sessions.reply(&mut cx, client, reply, (Keeper::Store, Lsn(0)));
        assert_eq!(sessions.last_lease(), heard + LEASE);
        assert!(matches!(sent(&mut cx).last(), Some(ToClient::Reply(it)) if it.lease == LEASE / 4));

        sessions.hear(&mut cx, LinkId(0));
        sessions.renew(&mut cx, client, 0);
        assert_eq!(sessions.last_lease(), cx.log.lease_until());
    }
}
