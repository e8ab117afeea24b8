//! The check's wrong clocks prove nothing unless the program believes them.

use std::process::Command;

use baton_check::faults::FAKETIME;

#[test]
fn the_program_believes_a_clock_that_is_preloaded() {
    let dir = tempfile::tempdir().unwrap();
    let baton = |offset: &str, words: &[&str]| {
        let mut command = Command::new(baton_testing::binary());
        command.args(words).current_dir(&dir).env("LD_PRELOAD", FAKETIME).env("FAKETIME", offset);
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_DISABLE_SHM", "1");
        let output = command.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    let store = dir.path().join("store").display().to_string();
    baton("+0", &["format", &store]);
    baton("+0", &["credential", "issue", &store, "ann", "--role=admin", "--valid-for=1day"]);
    assert!(!baton("+0", &["credential", "list", &store]).contains("expired"));
    assert!(baton("+2d", &["credential", "list", &store]).contains("expired"));
}
