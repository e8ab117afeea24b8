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
    LeasesMove,
    RevocationsMove,
    SuccessorWaits,
    SuccessorWaitsFromItsClaim,
    ResignerWaits,
    BrokenLinksDropTheCache,
    CompletionRecords,
    SizeCheck,
    Fence,
    FencesAreKept,
    WhatIsSentAheadStaysDirty,
    ChangesHaveDeadlines,
    TransactionsHaveDeadlines,
    OldCallsAreVoid,
    OldHandlesAreFenced,
    EvictionsAreAnnounced,
    LossesAreKept,
    PublishingChecksForLosses,
}

#[cfg(not(all(feature = "sabotage", debug_assertions)))]
pub const fn is_off(_: Defence) -> bool {
    false
}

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
