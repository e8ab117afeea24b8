//! Taking a snapshot is safe in small scopes, and unsafe without any one of its rules.

use baton_model::check;
use baton_model::snapshots::{Rule, Scope};
use clap::ValueEnum;

const ONE: Scope = Scope { changes: 2, moves: 1, takeovers: 1, attempts: 1, without: None };

#[test]
fn with_every_rule_nothing_goes_wrong() {
    for scope in [ONE, Scope { changes: 1, takeovers: 0, attempts: 2, ..ONE }] {
        let verdict = check(scope, 4);
        assert_eq!(verdict.counterexample, None, "in {scope:?}");
        println!("{} states in {scope:?}", verdict.states);
    }
}

#[test]
fn without_any_one_rule_something_does() {
    for &rule in Rule::value_variants() {
        let verdict = check(Scope { without: Some(rule), ..ONE }, 4);
        let (broken, _) = verdict.counterexample.unwrap_or_else(|| panic!("{rule:?} is idle"));
        println!("without {rule:?} it is not true that {broken}");
    }
}
