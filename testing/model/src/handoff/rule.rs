//! The rules of the protocol, named so that the model can be run without one of them.

/// Each is necessary: `tests/handoff.rs` drops it and demands a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// The client counts a lease from when it sent the request.
    LeaseCountsFromSending,
    /// The client drops all that a broken link sponsored.
    BrokenLinkEndsItsGrants,
    /// After `Moved`, no renewal at the exporter extends a capability.
    MovedCapsTheLease,
    /// Only `Adopted` puts a capability under the importer's lease.
    OnlyAdoptedChangesSponsor,
    /// `Adopted` takes over only what is in transit under that very move.
    AdoptedNamesItsMove,
    /// After an `Adopted` that overtook its `Moved`, the client refuses the grants on their way.
    EarlyAdoptedRefusesLateGrants,
    /// The client refuses grants while a change of its own is unanswered.
    OwnChangeRefusesGrants,
    /// And afterwards, from the reply to any request sent before the change was answered.
    OwnChangeRefusesLateGrants,
    /// The bundle's leases are read when `Moved` is sent, not when the export began.
    LeasesAreReadWhenMovedLeaves,
    /// The importer waits for the lease left at the exporter.
    ImporterHonoursExportersLease,
    /// The importer waits for the lease that it had itself given the reader.
    ImporterHonoursItsOwnLease,
    /// A revocation under way moves with its deadline.
    RevocationMovesWithItsDeadline,
    /// A reader whose link broke is waited for until its lease ends, or it answers on another.
    BrokenLinkIsWaitedOut,
    /// On that other link the client refuses the grants on their way, for it may have lost an `Adopted`.
    ResumedRefusesLateGrants,
    /// A shard promises no lease beyond one read lease after its last append, or less after reading its claim.
    PromisesEndWithTheLogLease,
    /// Nor does it answer a read then.
    AnswersEndWithTheLogLease,
    /// That lease counts from when the append began.
    LogLeaseCountsFromTheStart,
    /// A successor commits nothing until one read lease after its predecessor's last append began.
    SuccessorWaitsToCommit,
    /// That may be an append of whose success the predecessor has yet to hear.
    UnheardAppendsCount,
    /// Nor until what was promised on a read of the claim has run out.
    SuccessorWaitsFromItsClaim,
    /// Nor does it send a bundle until then.
    SuccessorWaitsToExport,
    /// A successor adopts nobody from an import that it replays.
    ReplayAdoptsNobody,
    /// A server that resigns, so that its successor need not wait, first lets its leases run out.
    ResignerWaitsOutItsLeases,
    /// And those that came with a move.
    ResignerWaitsOutImportedLeases,
    /// And its own wait as a successor.
    ResignerWaitsOutItsPredecessor,
    /// From then on it answers nothing.
    ResignerFallsSilent,
    /// A resignation spares only the next successor its wait.
    ResignationCountsOnce,
    /// The store refuses a deposed server's appends.
    Fence,
    /// Completion records travel in the bundle.
    CompletionRecordsMove,
    /// A completion record outlives the hold under which the flush was made.
    CompletionRecordsOutliveExpiry,
    /// A flush under an expired hold is refused.
    ExpiredHoldIsRefused,
    /// The importer knows a repeated bundle by its number.
    BundlesAreImportedOnce,
    /// A successor sends the bundle of an export that it replays.
    SuccessorResendsTheBundle,
    /// A revocation ends at its deadline, answered or not.
    RevocationEndsAtItsDeadline,
}
