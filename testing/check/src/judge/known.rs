//! The open bugs whose symptoms fail no run. Each is a broken promise all the same, and is reported
//! by its name. A fix deletes its bug here, and with it the rule that lets it pass.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use super::{Case, Verdict, errors, logs, programs, registers, timing};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OpenBug {
    H25,
    H67,
    L12,
    L69,
    W4,
    W22,
}

impl OpenBug {
    pub fn symptom(self) -> &'static str {
        match self {
            OpenBug::H25 => {
                "a read or syncfs waited, was refused or kept others waiting as a write does (D15, D31)"
            }
            OpenBug::H67 => "a read failed after a takeover while the log was refused (D31)",
            OpenBug::L12 => "a write whose flags the mount cannot see gave EINTR (D19)",
            OpenBug::L69 => {
                "a client with locks could not read a file with an unstored change (D31)"
            }
            OpenBug::W4 => "sendfile or its like missed an unsynced write, for a moment",
            OpenBug::W22 => "Linux gave an old answer for a frozen mount (B3, D7)",
        }
    }
}

/// Judges again without each bug's rule, and notes the calls that only then break a promise.
pub fn check<'h>(case: &mut Case<'h>, verdict: &mut Verdict<'h>) {
    use OpenBug::*;
    let witnesses = verdict.violations.iter().flat_map(|found| &found.witness);
    let condemned: HashSet<_> = witnesses.map(|op| op.stamp).collect();
    for bug in [H25, H67, L69, W4, W22] {
        case.condemns = Some(bug);
        let mut strict = Verdict::default();
        let checks = match bug {
            H25 => [errors::check, timing::check],
            W4 | W22 => [registers::check, logs::check],
            _ => [errors::check, programs::check],
        };
        checks.iter().for_each(|check| check(case, &mut strict));
        let calls = strict.violations.iter().filter_map(|found| found.witness.last());
        let calls = calls.filter(|op| !condemned.contains(&op.stamp));
        verdict.known.extend(calls.map(|&op| (bug, op)));
    }
    case.condemns = None;
    for op in case.history.ops.iter().filter(|op| case.history.interrupted.contains(&op.stamp)) {
        verdict.known.push((L12, op));
    }
}
