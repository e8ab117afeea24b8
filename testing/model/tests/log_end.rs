//! The note beside the append is safe in small scopes, and unsafe without any one of its rules.

use baton_model::check;
use baton_model::log_end::{KEPT, Rule, STARTS, Scope};
use clap::ValueEnum;

const TWO_TAKEOVERS: Scope = Scope { changes: 2, takeovers: 2, losses: 1, without: None };

#[test]
fn with_every_rule_nothing_goes_wrong() {
    for scope in [TWO_TAKEOVERS, Scope { changes: 4, takeovers: 1, losses: 2, without: None }] {
        let verdict = check(scope, 4);
        assert_eq!(verdict.counterexample, None, "in {scope:?}");
        println!("{} states in {scope:?}", verdict.states);
    }
}

#[test]
fn without_any_one_rule_something_does() {
    for &rule in Rule::value_variants() {
        let takeovers = if rule == Rule::CarriedRecordReplacesNothing { 2 } else { 1 };
        let verdict = check(Scope { without: Some(rule), takeovers, ..TWO_TAKEOVERS }, 4);
        let (broken, steps) = verdict.counterexample.unwrap_or_else(|| panic!("{rule:?} is idle"));
        let expected = if rule == Rule::NoteDemandsOnlyWhatIsStored { STARTS } else { KEPT };
        assert_eq!(broken, expected, "without {rule:?}: {steps:#?}");
    }
}
