//! One run of one shard. It does not know whether it has been deposed.

use super::client::Message;
use super::{Rule, Scope, Ticks};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct File {
    /// How many flushes have been applied.
    pub version: u8,
    /// The completion record and the watermark: flushes up to this one are done.
    pub completed: u8,
    pub hold_expired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Export {
    pub id: u8,
    pub to: u8,
    pub file: File,
}

/// What replaying a shard's log yields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub file: Option<File>,
    /// The last export. It is never marked as finished, so any successor may send it again.
    pub export: Option<Export>,
    /// The last move imported.
    pub imported: u8,
    pub resigned: bool,
}

/// Who may cache the file. In memory only; it travels in the bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Readers {
    /// The client has a capability, and this much of a lease from an earlier owner.
    holder: Option<Ticks>,
    /// Only in a bundle: what is left of a revocation that the importer is to ask for again.
    revoking: Option<Ticks>,
}

impl Readers {
    fn left(self) -> Option<Ticks> {
        self.holder.max(self.revoking)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Change,
    Export,
    Import,
    /// The fence has refused it.
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Server {
    pub shard: u8,
    pub log: Log,
    /// An append whose outcome has not been heard, and the log lease that it will bring.
    appending: Option<(Record, Ticks)>,
    log_lease: Ticks,
    /// What a read of the claim is still good for. It renews readers, and nothing else.
    claim_lease: Ticks,
    has_resigned: bool,
    /// What is left of a successor's wait.
    fresh: Ticks,
    /// The read lease promised on any link.
    promised: Ticks,
    readers: Readers,
    /// The number and the deadline of a revocation that has been sent.
    revoking: Option<(u8, Ticks)>,
    /// A flush that waits for readers.
    waiting: Option<u8>,
    /// The readers in the bundle of `log.export`.
    outgoing: Option<Readers>,
}

pub enum Answer {
    Applied,
    Expired,
}

impl Server {
    pub fn first(scope: &Scope, shard: u8) -> Server {
        let log = Log { file: (shard == 0).then(File::default), ..Log::default() };
        Server { shard, log, log_lease: scope.lease, ..Server::default() }
    }

    /// It learns from the log just when our last append began, which is the least that it may wait.
    pub fn successor(&self, scope: &Scope, log: Log, link: &mut Vec<Message>) -> Server {
        let unheard = self.appending.filter(|_| scope.keeps(Rule::UnheardAppendsCount));
        let claim = scope.keeps(Rule::SuccessorWaitsFromItsClaim).then(|| scope.claim_lease());
        let fresh = self.log_lease.max(unheard.map_or(0, |it| it.1)).max(claim.unwrap_or(0));
        let mut server = Server { log, fresh, ..Server::first(scope, self.shard) };
        if log.resigned {
            server.fresh = 0;
            server.log.resigned = !scope.keeps(Rule::ResignationCountsOnce);
        }
        if log.export.is_some() && scope.keeps(Rule::SuccessorResendsTheBundle) {
            server.outgoing = Some(Readers::default());
        }
        if log.file.is_some() && log.imported > 0 && !scope.keeps(Rule::ReplayAdoptsNobody) {
            server.readers.holder = Some(0);
            link.push(Message::Adopted { id: log.imported });
        }
        server
    }

    /// The file, if it is this server's and holds nothing that might not be durable.
    fn file(&self) -> Option<File> {
        self.log.file.filter(|_| self.appending.is_none())
    }

    pub fn is_appending(&self) -> bool {
        self.appending.is_some()
    }

    pub fn is_silent(&self, scope: &Scope) -> bool {
        self.has_resigned && scope.keeps(Rule::ResignerFallsSilent)
    }

    /// Every reply renews the read lease, whoever owns the file.
    pub fn renew(&mut self, scope: &Scope) -> Ticks {
        let honest = scope.keeps(Rule::PromisesEndWithTheLogLease);
        let lease = if honest { self.log_lease.max(self.claim_lease) } else { scope.lease };
        self.promised = self.promised.max(lease);
        lease
    }

    /// Returns the version that it answers with.
    pub fn read(&mut self, scope: &Scope, link: &mut Vec<Message>) -> Option<u8> {
        // What it has imported is durable already, in the exporter's log.
        let is_imported = matches!(self.appending, Some((Record::Import | Record::Lost, _)));
        let file = if is_imported { self.log.file } else { self.file() }?;
        if self.log_lease == 0 && scope.keeps(Rule::AnswersEndWithTheLogLease) {
            return None;
        }
        let grant = (self.waiting.is_none() && self.revoking.is_none()).then_some(file.version);
        if grant.is_some() {
            self.readers.holder.get_or_insert(0);
        }
        link.push(Message::Reply { grant, lease: self.renew(scope) });
        Some(file.version)
    }

    /// Answers at once if it can. Otherwise the flush waits, and is answered when it comes again.
    pub fn flush(
        &mut self,
        scope: &Scope,
        seq: u8,
        number: u8,
        link: &mut Vec<Message>,
    ) -> Option<Answer> {
        let file = self.file()?;
        if seq <= file.completed {
            return Some(Answer::Applied);
        }
        if file.hold_expired && scope.keeps(Rule::ExpiredHoldIsRefused) {
            return Some(Answer::Expired);
        }
        self.waiting.get_or_insert(seq);
        if scope.own_flush {
            // `Request::handled`: the client sees to its own capability.
            self.readers.holder = None;
        } else if let Some(lease) = self.take_holder(scope) {
            self.revoking = Some((number, lease));
            link.push(Message::Revoke { number });
        }
        None
    }

    /// Returns for how long the holder may go on using its capability.
    fn take_holder(&mut self, scope: &Scope) -> Option<Ticks> {
        let imported = self.readers.holder.take()?;
        let own = imported == 0 || scope.keeps(Rule::ImporterHonoursItsOwnLease);
        Some(if own { imported.max(self.promised) } else { imported })
    }

    pub fn acknowledged(&mut self, number: u8) {
        self.revoking.take_if(|(sent, _)| *sent == number);
    }

    /// What it sends here is the start of the client's next link.
    pub fn link_broke(&mut self, scope: &Scope, link: &mut Vec<Message>) {
        if !scope.keeps(Rule::BrokenLinkIsWaitedOut) {
            (self.readers.holder, self.revoking) = (None, None);
        }
        link.extend([Message::Broken, Message::Resumed]);
        link.extend(self.revoking.map(|(number, _)| Message::Revoke { number }));
    }

    pub fn heartbeat(&mut self, scope: &Scope) {
        self.log_lease = scope.lease;
    }

    pub fn read_claim(&mut self, scope: &Scope) {
        self.claim_lease = scope.claim_lease();
    }

    /// Returns the flush that it applied.
    pub fn commit(&mut self, scope: &Scope) -> Option<u8> {
        let file = self.file()?;
        let fresh = self.fresh > 0 && scope.keeps(Rule::SuccessorWaitsToCommit);
        if fresh || self.revoking.is_some() || self.readers != Readers::default() {
            return None;
        }
        let seq = self.waiting.take()?;
        self.log.file = Some(File { version: file.version + 1, completed: seq, ..file });
        self.appending = Some((Record::Change, scope.lease));
        Some(seq)
    }

    pub fn expire_hold(&mut self, scope: &Scope) -> Option<()> {
        let file = self.file().filter(|_| self.waiting.is_none())?;
        let kept = scope.keeps(Rule::CompletionRecordsOutliveExpiry);
        let completed = if kept { file.completed } else { 0 };
        self.log.file = Some(File { hold_expired: true, completed, ..file });
        self.appending = Some((Record::Change, scope.lease));
        Some(())
    }

    pub fn export(&mut self, scope: &Scope, id: u8, to: u8) -> Option<()> {
        let mut file = self.file()?;
        if !scope.keeps(Rule::CompletionRecordsMove) {
            file.completed = 0;
        }
        self.log = Log { file: None, export: Some(Export { id, to, file }), ..self.log };
        self.appending = Some((Record::Export, scope.lease));
        self.waiting = None;
        self.outgoing = None;
        if !scope.keeps(Rule::LeasesAreReadWhenMovedLeaves) {
            self.outgoing = Some(self.pack(scope));
        }
        Some(())
    }

    fn pack(&mut self, scope: &Scope) -> Readers {
        let revoking = self.revoking.take().map(|(_, left)| left);
        let revoking = revoking.filter(|_| scope.keeps(Rule::RevocationMovesWithItsDeadline));
        Readers { holder: self.take_holder(scope), revoking }
    }

    pub fn bundle(&self, scope: &Scope) -> Option<(Export, Readers)> {
        let fresh = self.fresh > 0 && scope.keeps(Rule::SuccessorWaitsToExport);
        self.log.export.zip(self.outgoing).filter(|_| !fresh && !self.is_exporting())
    }

    fn is_exporting(&self) -> bool {
        matches!(self.appending, Some((Record::Export, _)))
    }

    /// `Adopted` leaves at once, before the import is durable.
    pub fn import(
        &mut self,
        scope: &Scope,
        (export, mut readers): (Export, Readers),
        link: &mut Vec<Message>,
    ) -> Option<()> {
        let known = export.id <= self.log.imported && scope.keeps(Rule::BundlesAreImportedOnce);
        if export.to != self.shard || known || self.is_appending() || self.log.file.is_some() {
            return None;
        }
        if !scope.keeps(Rule::ImporterHonoursExportersLease) {
            readers.holder = readers.holder.and(Some(0));
        }
        self.log = Log { file: Some(export.file), imported: export.id, ..self.log };
        self.readers = Readers { revoking: None, ..readers };
        self.appending = Some((Record::Import, scope.lease));
        link.extend(readers.left().map(|_| Message::Adopted { id: export.id }));
        // No count of reads comes near this number.
        let number = u8::MAX - export.id;
        self.revoking = readers.revoking.map(|left| (number, left));
        link.extend(self.revoking.map(|_| Message::Revoke { number }));
        self.end_revocation(scope);
        Some(())
    }

    pub fn lose_append(&mut self) {
        self.appending = Some((Record::Lost, 0));
    }

    pub fn resign(&mut self, scope: &Scope) -> Option<()> {
        let left = |readers: Readers| readers.left().unwrap_or(0);
        let imported = left(self.readers).max(self.outgoing.map_or(0, left));
        let waits = [
            (self.promised, Rule::ResignerWaitsOutItsLeases),
            (
                imported.max(self.revoking.map_or(0, |it| it.1)),
                Rule::ResignerWaitsOutImportedLeases,
            ),
            (self.fresh, Rule::ResignerWaitsOutItsPredecessor),
        ];
        if waits.iter().any(|(ticks, rule)| *ticks > 0 && scope.keeps(*rule)) {
            return None;
        }
        (self.log.resigned, self.has_resigned) = (true, true);
        Some(())
    }

    /// The store says that the append is durable.
    pub fn appended(&mut self, scope: &Scope, link: &mut Vec<Message>) {
        let Some((record, lease)) = self.appending.take_if(|it| it.0 != Record::Lost) else {
            return;
        };
        let from_start = scope.keeps(Rule::LogLeaseCountsFromTheStart);
        self.log_lease = if from_start { lease } else { scope.lease };
        if let (Record::Export, Some(Export { id, to, .. })) = (record, self.log.export) {
            let readers = self.outgoing.unwrap_or_else(|| self.pack(scope));
            self.outgoing = Some(readers);
            link.extend(readers.left().map(|_| Message::Moved { id, to }));
        }
    }

    pub fn tick(&mut self, scope: &Scope) {
        let run_down = |ticks: &mut Ticks| *ticks = ticks.saturating_sub(1);
        for readers in [Some(&mut self.readers), self.outgoing.as_mut()].into_iter().flatten() {
            readers.holder.iter_mut().chain(&mut readers.revoking).for_each(run_down);
        }
        [&mut self.log_lease, &mut self.fresh, &mut self.promised].into_iter().for_each(run_down);
        run_down(&mut self.claim_lease);
        self.appending.iter_mut().for_each(|(_, lease)| run_down(lease));
        self.revoking.iter_mut().for_each(|(_, deadline)| run_down(deadline));
        self.end_revocation(scope);
    }

    pub fn end_revocation(&mut self, scope: &Scope) {
        if scope.keeps(Rule::RevocationEndsAtItsDeadline) {
            self.revoking.take_if(|(_, deadline)| *deadline == 0);
        }
    }
}
