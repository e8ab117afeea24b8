//! Lets a test switch off one defence at a time, to show that the tests would notice.
//!
//! The switch needs both the `sabotage` feature and debug assertions. Cargo merges features across
//! a workspace, so the feature alone could reach a release build. Everywhere else [`is_off`] is a
//! constant, and the code behind it is compiled out.

macro_rules! defences {
    ($($name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Defence { $($name,)* }

        impl Defence {
            pub const ALL: &[Defence] = &[$(Defence::$name,)*];
        }
    };
}

defences! {
    LeaseFromSending,
    MovedCapsTheLease,
    OnlyTheImporterAdopts,
    AdoptionNamesTheMove,
    LateGrantsAreRefused,
    RevocationsReachPacks,
    UnawaitedRevocationsArrive,
    LeasesMove,
    RecordingsMove,
    ShardsShareClocks,
    EventsWaitForTheLog,
    VerdictsHaveEvents,
    RevocationsMove,
    SuccessorWaits,
    SuccessorWaitsFromItsClaim,
    SuccessorWaitsOutExtensions,
    ResignerWaits,
    DeafServersBlameNobody,
    BrokenLinksDropTheCache,
    ShelvedLayoutsAreCompared,
    ReclaimedListingsAreCompared,
    CompletionRecords,
    SizeCheck,
    WhatIsShownIsCommitted,
    OnlyWhatIsTakenStaysCached,
    AppendsFindTheEnd,
    NamedBlocksAreSpared,
    StripesAreCompared,
    StripesCountTheirChanges,
    Fence,
    FencesAreKept,
    KeepersSyncFirst,
    AllMembersSync,
    RecordsNameALife,
    SealsRefuseRecords,
    SuccessorsClose,
    OneRestartedMemberCannotClose,
    SegmentsNameDisks,
    DamagedRingsCountAsEmpty,
    KeepersVouchForTheStore,
    AnswersWaitForNotes,
    KeepersRefuseForks,
    SuccessorsNoteAFirstSwap,
    RestartedKeepersDoNotVouch,
    EmptyDisksDoNotVouch,
    CatchingUpTakesAFreshLook,
    OnlyLaterLogsNeedNoCatchingUp,
    OnlyStoredRecordsAreSalvaged,
    RepairsNeedTheSameKeepers,
    RepairsCompareTheLastRecord,
    NothingOvertakesTheDrain,
    SnapshotsFlushWriters,
    SnapshotsAwaitTransactions,
    SnapshotsCoverTheVolume,
    ErasEndOnlyWhileStill,
    ErasMove,
    SweepsSpareSnapshots,
    DeletionsWaitForTheStore,
    WhatIsSentAheadStaysDirty,
    ChangesHaveDeadlines,
    TransactionsHaveDeadlines,
    OldCallsAreVoid,
    OldHandlesAreFenced,
    EvictionsAreAnnounced,
    LossesAreKept,
    RefusedWritesAreKept,
    TruncatesCutKeptWrites,
    StoresGoFirst,
    StoredReadsConfirmTheClaim,
    PublishingChecksForLosses,
    ReadersWaitForWhatWasShown,
    MarksBecomeRecords,
    StoresAreMarked,
    InodesTellOfLosses,
    LoansSecureTheBuffer,
    WritesKeepToTheirTenure,
    HoldersComeToRest,
    HeirsKeepTheLocks,
    CatchUpsTakeTurns,
    WatchersAreWaitedOutOnce,
    SearchesFollowRenames,
}

#[cfg(not(all(feature = "sabotage", debug_assertions)))]
pub const fn is_off(_: Defence) -> bool {
    false
}

/// With `BATON_TEST_POISON=HOW:WORDS`, work whose description, ended by a full stop, contains the
/// words will `panic`, `abort`, `spin` for ever, `vanish` without a last word, or first `swell` to 512 MiB.
/// Only a build with debug assertions has this.
#[cfg(debug_assertions)]
pub fn die_if_poisoned(work: impl std::fmt::Display) {
    use std::sync::LazyLock;
    static POISON: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("BATON_TEST_POISON").ok());
    let poison = POISON.as_deref().and_then(|poison| poison.split_once(':'));
    match poison.filter(|(_, words)| format!("{work}.").contains(words)) {
        None => {}
        Some(("abort", _)) => std::process::abort(),
        Some(("vanish", _)) => std::process::exit(137),
        Some(("spin", _)) => loop {
            std::hint::spin_loop();
        },
        Some(("swell", _)) => {
            for _ in 0..256 {
                std::mem::forget(std::hint::black_box(vec![1_u8; 2 << 20]));
                // A thread that slept would be given up for that.
                let began = std::time::Instant::now();
                while began.elapsed().as_millis() < 15 {}
            }
            std::process::exit(137)
        }
        Some(_) => panic!("{work} is poisoned"),
    }
}

#[cfg(not(debug_assertions))]
pub fn die_if_poisoned(_: impl std::fmt::Display) {}

// A release build that had the switch would not compile.
#[cfg(not(debug_assertions))]
const _: () = assert!(!is_off(Defence::Fence));

#[cfg(all(feature = "sabotage", debug_assertions))]
pub use switch::{is_off, without};

#[cfg(all(feature = "sabotage", debug_assertions))]
mod switch {
    use std::cell::Cell;

    use super::Defence;

    thread_local! {
        static OFF: Cell<Option<Defence>> = const { Cell::new(None) };
    }

    pub fn is_off(defence: Defence) -> bool {
        OFF.get() == Some(defence)
    }

    /// Only the cores that `test` drives on this thread lose the defence.
    pub fn without<T>(defence: Defence, test: impl FnOnce() -> T) -> T {
        OFF.set(Some(defence));
        let outcome = test();
        OFF.set(None);
        outcome
    }
}
