//! The protocol holds in small scopes, and fails without any one of its rules.
//! `scripts/model` runs the larger scopes.

use baton_model::check;
use baton_model::handoff::{FRESH, ONCE, ONE_OWNER, PROGRESS, Rule, Scope};
use clap::ValueEnum;

const ONE_MOVE: Scope = Scope {
    shards: 2,
    lease: 1,
    reads: 1,
    flushes: 1,
    moves: 1,
    takeovers: 0,
    breaks: 0,
    resignation: false,
    expiry: false,
    own_flush: false,
    without: None,
};
const TAKEOVER: Scope = Scope { takeovers: 1, ..ONE_MOVE };
const RESIGNATION: Scope = Scope { resignation: true, ..TAKEOVER };
const SUCCESSION: Scope = Scope { moves: 0, takeovers: 2, ..RESIGNATION };
const BROKEN_LINK: Scope = Scope { reads: 2, breaks: 1, ..ONE_MOVE };
const THERE_AND_BACK: Scope = Scope { reads: 2, moves: 2, ..ONE_MOVE };
const ONWARD: Scope = Scope { shards: 3, moves: 2, ..ONE_MOVE };
const OWN_FLUSH: Scope = Scope { own_flush: true, breaks: 1, ..ONE_MOVE };
const EXPIRY: Scope = Scope { expiry: true, flushes: 2, ..ONE_MOVE };
const LONG_LEASE: Scope = Scope { lease: 2, ..ONE_MOVE };
const STALLED_LOG: Scope = Scope { moves: 0, takeovers: 1, ..LONG_LEASE };

const THREADS: usize = 4;

#[test]
fn with_every_rule_nothing_goes_wrong() {
    for scope in [
        RESIGNATION,
        SUCCESSION,
        BROKEN_LINK,
        THERE_AND_BACK,
        ONWARD,
        OWN_FLUSH,
        EXPIRY,
        LONG_LEASE,
        STALLED_LOG,
    ] {
        let verdict = check(scope, THREADS);
        assert_eq!(verdict.counterexample, None, "in {scope:?}");
        println!("{} states in {scope:?}", verdict.states);
    }
}

/// A scope that passes with the rule (`TAKEOVER` and `ONE_MOVE` are parts of `RESIGNATION`),
/// and what breaks in it without.
fn needed_for(rule: Rule) -> (Scope, &'static [&'static str]) {
    use Rule::*;
    match rule {
        LeaseCountsFromSending
        | MovedCapsTheLease
        | EarlyAdoptedRefusesLateGrants
        | LeasesAreReadWhenMovedLeaves
        | ImporterHonoursExportersLease
        | RevocationMovesWithItsDeadline => (ONE_MOVE, &[FRESH]),
        ImporterHonoursItsOwnLease => (LONG_LEASE, &[FRESH]),
        SuccessorWaitsFromItsClaim => (STALLED_LOG, &[FRESH]),
        BrokenLinkEndsItsGrants | BrokenLinkIsWaitedOut | ResumedRefusesLateGrants => {
            (BROKEN_LINK, &[FRESH])
        }
        AdoptedNamesItsMove => (THERE_AND_BACK, &[FRESH]),
        OwnChangeRefusesGrants | OwnChangeRefusesLateGrants => (OWN_FLUSH, &[FRESH]),
        PromisesEndWithTheLogLease
        | AnswersEndWithTheLogLease
        | LogLeaseCountsFromTheStart
        | OnlyAdoptedChangesSponsor
        | SuccessorWaitsToCommit
        | UnheardAppendsCount
        | SuccessorWaitsToExport
        | ReplayAdoptsNobody => (TAKEOVER, &[FRESH]),
        ResignerWaitsOutItsLeases | ResignerWaitsOutImportedLeases | ResignerFallsSilent => {
            (RESIGNATION, &[FRESH])
        }
        ResignerWaitsOutItsPredecessor | ResignationCountsOnce => (SUCCESSION, &[FRESH]),
        Fence => (TAKEOVER, &[FRESH, ONCE, ONE_OWNER, PROGRESS]),
        CompletionRecordsMove => (ONE_MOVE, &[ONCE]),
        CompletionRecordsOutliveExpiry | ExpiredHoldIsRefused => (EXPIRY, &[ONCE]),
        BundlesAreImportedOnce => (THERE_AND_BACK, &[ONE_OWNER, FRESH, ONCE]),
        SuccessorResendsTheBundle => (TAKEOVER, &[PROGRESS]),
        RevocationEndsAtItsDeadline => (ONE_MOVE, &[PROGRESS]),
    }
}

#[test]
fn without_any_one_rule_something_does() {
    for &rule in Rule::value_variants() {
        let (scope, expected) = needed_for(rule);
        // One thread, so that the same counterexample is found every time.
        let verdict = check(Scope { without: Some(rule), ..scope }, 1);
        let (broken, steps) = verdict.counterexample.unwrap_or_else(|| panic!("{rule:?} is idle"));
        assert!(expected.contains(&broken), "without {rule:?}, {broken:?} fails: {steps:#?}");
        println!("without {rule:?}, {} steps refute that {broken}", steps.len());
    }
}
