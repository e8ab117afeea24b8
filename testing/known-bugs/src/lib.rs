//! Marks the test of an open bug as expected to fail. The test still runs, is reported by name, and
//! counts only if it fails with its own symptom. The README lists each such bug as a known issue.
//!
//! ```
//! baton_known_bugs::expect_failure("X1", "the sum is wrong", || {
//!     assert_eq!(1 + 1, 3, "the sum is wrong");
//! });
//! ```

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// `test` must panic with a message that contains `symptom`.
#[track_caller]
pub fn expect_failure(bug: &str, symptom: &str, test: impl FnOnce()) {
    assert!(shows(bug, symptom, test), "{bug} no longer shows, so its test must now pass");
}

/// The same for a bug that rests on a race, whose test may also pass.
pub fn allow_failure(bug: &str, symptom: &str, test: impl FnOnce()) {
    shows(bug, symptom, test);
}

fn shows(bug: &str, symptom: &str, test: impl FnOnce()) -> bool {
    let Err(panic) = catch_unwind(AssertUnwindSafe(test)) else { return false };
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(panic.downcast_ref::<&str>().copied());
    if !message.is_some_and(|message| message.contains(symptom)) {
        resume_unwind(panic);
    }
    let thread = std::thread::current();
    let line = format!("{bug} {} failed as expected: {symptom}\n", thread.name().unwrap_or("?"));
    // Not `eprint!`, whose output the harness hides when a test passes.
    let _ = std::io::stderr().write_all(line.as_bytes());
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the cluster did not start")]
    fn a_failure_of_the_set_up_does_not_count() {
        allow_failure("X1", "a byte is lost", || panic!("the cluster did not start"));
    }

    #[test]
    #[should_panic(expected = "X1 no longer shows")]
    fn a_test_that_passes_loses_its_mark() {
        expect_failure("X1", "a byte is lost", || {});
    }
}
