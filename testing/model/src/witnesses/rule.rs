//! The rules for early answers, named so that the model can be run without one of them.

/// Each is necessary: `tests/witnesses.rs` drops it and demands a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A change is answered early only once both witnesses hold it.
    BothWitnessesHoldIt,
    /// No edit after the one that names new witnesses is sent to any, until that one is stored.
    NamingWitnessesIsABarrier,
    /// A witness that has been sealed acknowledges nothing more in that term.
    SealStopsAcknowledgements,
    /// A witness that has restarted acknowledges nothing until it has been named again.
    RestartedWitnessDoesNotAcknowledge,
    /// A witness that has restarted cannot be sealed, since its empty tail would pass for complete.
    RestartedWitnessIsNotSealed,
    /// A witness keeps its tail after a seal, for the successor may die before its fence.
    TailOutlivesTheSeal,
    /// A successor takes a tail only from the term of the last record in the log.
    TailIsOfTheLastTerm,
    /// The tail goes into the fence's own record, rather than into a record after it.
    TailIsInTheFence,
    /// A successor whose fence loses its position seals again, since the witnesses may have changed.
    LostFenceSealsAgain,
    /// A successor that can seal nobody first gives the old owner time to store what it has answered.
    BlindFenceWaits,
    /// In that time a witness that is not lost writes its tail to the store, and the successor reads it.
    WitnessesDeposit,
    /// A deposit replaces only one that reaches less far, since a write may land at any later time.
    DepositsOnlyGrow,
    /// The old owner gives no early answer after that wait, because it needs a lease on the claim.
    EarlyAnswersNeedTheClaimLease,
    /// A sync waits for the store, and not only for the witnesses.
    SyncWaitsForTheStore,
    /// A sync asks every shard that has given an early answer, and not only the present owner.
    SyncAsksWhoeverAnswered,
    /// A client that meets a successor learns the fate of the predecessor's early answers first.
    NewTermSettlesTheOld,
    /// The bundle of a move leaves only once the export is stored.
    BundleWaitsForTheStore,
    /// The importer acknowledges a bundle only once the import is stored.
    ImportWaitsForTheStore,
}
