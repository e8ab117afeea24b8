//! A striped directory acts as one in a small scope, and does not without any one of its rules.

use baton_model::check;
use baton_model::stripes::{Rule, Scope};
use clap::ValueEnum;

const SCOPE: Scope = Scope { changes: 3, transactions: 3, without: None };

#[test]
fn with_every_rule_nothing_goes_wrong() {
    let verdict = check(SCOPE, 2);
    assert_eq!(verdict.counterexample, None);
    println!("{} states", verdict.states);
}

#[test]
fn without_any_one_rule_something_does() {
    for &rule in Rule::value_variants() {
        let verdict = check(Scope { without: Some(rule), ..SCOPE }, 2);
        let (broken, _) = verdict.counterexample.unwrap_or_else(|| panic!("{rule:?} is idle"));
        println!("without {rule:?} it is not true that {broken}");
    }
}
