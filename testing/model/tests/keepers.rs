//! The keepers are safe in small scopes, and unsafe without any one of their rules or with two syncs of three.
//! journal/keepers.md has larger scopes.

use baton_model::check;
use baton_model::keepers::{Design, Disks, EXISTS, Found, KEPT, Rule, Scope, Step, Store, WHOLE};
use clap::ValueEnum;
use stateright::Model;

const LEAST: Scope = Scope {
    design: Design::AllOfThree,
    keepers: 3,
    vouchers: 3,
    records: 1,
    successors: 1,
    swaps: 0,
    restarts: 0,
    disks: Disks::Sound,
    store: Store::Sound,
    no_segments: false,
    trims: false,
    without: None,
};
const POWER_CUT: Scope = Scope { restarts: 1, disks: Disks::OneBad, ..LEAST };
const TWO_LOST: Scope = Scope { disks: Disks::TwoLost, ..LEAST };
const TWO_SUCCESSORS: Scope = Scope { successors: 2, ..LEAST };
const TRIMMING: Scope = Scope { swaps: 2, trims: true, ..LEAST };
const SPARE: Scope = Scope { keepers: 4, swaps: 1, ..LEAST };
const GOES_BACK: Scope = Scope { store: Store::GoesBack, swaps: 1, ..LEAST };
const RESTORED: Scope =
    Scope { store: Store::Restored, disks: Disks::OneBad, swaps: 1, no_segments: true, ..LEAST };
const FOURTH_KEEPER: Scope = Scope { keepers: 4, swaps: 2, disks: Disks::Sound, ..RESTORED };
const FOUR_VOUCH: Scope =
    Scope { keepers: 4, vouchers: 4, store: Store::RestoredInAPowerCut, ..RESTORED };
const FIVE_VOUCH: Scope = Scope { keepers: 5, vouchers: 5, ..FOUR_VOUCH };

fn is_safe(scopes: &[Scope]) {
    for &scope in scopes {
        let verdict = check(scope, 4);
        assert_eq!(verdict.counterexample, None, "in {scope:?}");
        println!("{} states in {scope:?}", verdict.states);
    }
}

fn breaks(scope: Scope, expected: &[&str]) {
    let verdict = check(scope, 4);
    let (broken, steps) = verdict.counterexample.unwrap_or_else(|| panic!("{scope:?} is safe"));
    assert!(expected.contains(&broken), "in {scope:?} it is not true that {broken}: {steps:#?}");
    println!("{} states without {:?}", verdict.states, scope.without);
}

#[test]
fn no_fault_of_servers_and_keepers_takes_an_answer_back() {
    is_safe(&[POWER_CUT, TWO_LOST, TWO_SUCCESSORS, TRIMMING, SPARE]);
}

#[test]
fn a_store_that_goes_back_is_not_served() {
    is_safe(&[GOES_BACK, RESTORED]);
}

#[test]
fn four_of_five_keepers_vouch_after_a_power_cut() {
    is_safe(&[FIVE_VOUCH]);
}

#[test]
fn two_syncs_of_three_are_too_few() {
    breaks(Scope { design: Design::TwoOfThree, disks: Disks::OneBad, ..LEAST }, &[KEPT]);
    breaks(Scope { design: Design::TwoOfThreeWithoutTimer, ..TWO_LOST }, &[EXISTS]);
    is_safe(&[Scope { design: Design::TwoOfThreeWithoutTimer, disks: Disks::OneBad, ..LEAST }]);
}

#[test]
fn without_any_one_rule_something_goes_wrong() {
    use Rule::*;
    for &rule in Rule::value_variants() {
        let scope = match rule {
            SealsRefuseRecords | SuccessorsClose => LEAST,
            SegmentsNameDisks => TWO_LOST,
            KeepersSyncFirst
            | RecordsNameALife
            | OneRestartedMemberCannotClose
            | ClosingTakesAllThatItIsShown => POWER_CUT,
            NothingIsServedBeforeTheFirstSwap | ClosingDrainsAll | OnlyTheClaimsHolderTrims => {
                TRIMMING
            }
            KeepersVouchForTheStore
            | AMissingIndexIsNoConsent
            | AnswersWaitForNotes
            | SealsReturnTheNote => GOES_BACK,
            KeepersRefuseForks => Scope { no_segments: true, ..GOES_BACK },
            SuccessorsNoteAFirstSwap => Scope { no_segments: true, successors: 2, ..GOES_BACK },
            HalfOfAnEvenSetMayHaveNoted => FOUR_VOUCH,
            RestartedKeepersDoNotVouch | OnlyAnOperatorFounds => RESTORED,
            EmptyDisksDoNotVouch => Scope { disks: Disks::TwoLost, ..RESTORED },
            CatchingUpTakesAFreshLook => continue,
            OneKeeperChangesAtATime | ChangesOfKeepersWaitForNotes => FOURTH_KEEPER,
        };
        let expected: &[_] =
            if rule == OnlyTheClaimsHolderTrims { &[WHOLE] } else { &[KEPT, EXISTS] };
        breaks(Scope { without: Some(rule), ..scope }, expected);
    }
}

/// A search finds this too, but only after twelve million states.
#[test]
fn a_former_owner_must_catch_no_keeper_up() {
    use Step::*;
    let takeover = |server, [a, b]: [usize; 2]| {
        let swap = FirstSwap { server, members: 0 };
        [
            Claim,
            ReadIndex(server),
            Ask(server, a),
            Ask(server, b),
            swap,
            Note(server, a),
            Note(server, b),
        ]
    };
    let answer = [Append(1), Drain { server: 1, end: 1 }, Note(1, 0), Note(1, 1)];
    let faults =
        [BadDisk { keeper: 0, found: Found::Empty }, Ask(0, 0), Note(0, 0), GoBack { swaps: 1 }];
    let steps = [&takeover(1, [0, 1])[..], &answer, &faults, &takeover(2, [0, 2])].concat();
    let keeps_the_answer = |without| {
        let scope = Scope { successors: 2, without, ..RESTORED };
        let first = scope.init_states().remove(0);
        let last = steps.iter().try_fold(first, |world, step| scope.next_state(&world, *step));
        last.map(|world| (scope.property(KEPT).condition)(&scope, &world))
    };
    assert_eq!(keeps_the_answer(None), None, "the last successor must wait");
    assert_eq!(keeps_the_answer(Some(Rule::CatchingUpTakesAFreshLook)), Some(false));
}
