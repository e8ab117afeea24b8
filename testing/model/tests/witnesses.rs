//! Early answers are safe in small scopes, and unsafe without any one of their rules.
//! `scripts/model` runs the larger scopes.

use baton_model::check;
use baton_model::witnesses::{IN_ORDER, KEPT, ONE_OWNER, Rule, SYNCED, Scope};
use clap::ValueEnum;

const TWO_LOSSES: Scope = Scope {
    changes: 1,
    takeovers: 1,
    losses: 2,
    replacements: 0,
    pipeline: 1,
    moves: false,
    cuts: false,
    without: None,
};
const THREE_LOSSES: Scope = Scope { changes: 2, losses: 3, pipeline: 2, ..TWO_LOSSES };
const REPLACEMENT: Scope = Scope { replacements: 1, ..TWO_LOSSES };
const SUCCESSION: Scope = Scope { changes: 2, takeovers: 2, losses: 0, ..TWO_LOSSES };
const TWO_TAKEOVERS: Scope = Scope { takeovers: 2, ..TWO_LOSSES };
const CUTS: Scope = Scope { changes: 2, cuts: true, ..TWO_LOSSES };
const MOVE: Scope = Scope { moves: true, losses: 0, ..TWO_LOSSES };

#[test]
fn with_every_rule_nothing_goes_wrong() {
    for scope in [THREE_LOSSES, REPLACEMENT, SUCCESSION, TWO_TAKEOVERS, CUTS, MOVE] {
        let verdict = check(scope, 4);
        assert_eq!(verdict.counterexample, None, "in {scope:?}");
        println!("{} states in {scope:?}", verdict.states);
    }
}

/// A scope in which the rule matters, and what breaks in it without the rule.
fn needed_for(rule: Rule) -> (Scope, &'static str) {
    use Rule::*;
    match rule {
        BothWitnessesHoldIt
        | SealStopsAcknowledgements
        | RestartedWitnessDoesNotAcknowledge
        | RestartedWitnessIsNotSealed
        | BlindFenceWaits
        | EarlyAnswersNeedTheClaimLease => (THREE_LOSSES, KEPT),
        NamingWitnessesIsABarrier | LostFenceSealsAgain => (REPLACEMENT, KEPT),
        WitnessesDeposit | DepositsOnlyGrow => (CUTS, KEPT),
        TailOutlivesTheSeal => (TWO_TAKEOVERS, KEPT),
        TailIsOfTheLastTerm | TailIsInTheFence => (SUCCESSION, IN_ORDER),
        SyncWaitsForTheStore | NewTermSettlesTheOld => (THREE_LOSSES, SYNCED),
        SyncAsksWhoeverAnswered => (Scope { losses: 3, ..MOVE }, SYNCED),
        BundleWaitsForTheStore | ImportWaitsForTheStore => (MOVE, ONE_OWNER),
    }
}

#[test]
fn without_any_one_rule_something_does() {
    for &rule in Rule::value_variants() {
        let (scope, expected) = needed_for(rule);
        // Only in `SUCCESSION` can one missing rule break two properties. One thread then finds the
        // same counterexample every time.
        let threads = if expected == IN_ORDER { 1 } else { 4 };
        let verdict = check(Scope { without: Some(rule), ..scope }, threads);
        let (broken, steps) = verdict.counterexample.unwrap_or_else(|| panic!("{rule:?} is idle"));
        assert_eq!(broken, expected, "without {rule:?}: {steps:#?}");
        println!("without {rule:?}, {} steps refute that {broken}", steps.len());
    }
}
