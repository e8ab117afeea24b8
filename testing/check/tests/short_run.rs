//! A short run of the whole check. `baton-check run` does the same for longer, with every fault.

use std::process::Command;

#[test]
fn every_promise_is_kept_through_moves_and_a_handful_of_faults() {
    let dir = tempfile::Builder::new().prefix("baton-check-").tempdir().unwrap().keep();
    let faults = "kill-server,isolate-server,kill-mount,expire-library,full-store,jump-clocks,\
                  kill-gateway,evict-client";
    let run = Command::new(env!("CARGO_BIN_EXE_baton-check"))
        .args(["run", "--each-once", "--faults", faults, "--write-lease=8s"])
        .args(["--servers=3", "--mounts=2", "--libraries=1", "--without-copies", "--baton"])
        .arg(baton_testing::binary())
        .arg(&dir)
        .status();
    assert!(run.unwrap().success(), "the history and the report are in {}", dir.display());
    std::fs::remove_dir_all(dir).unwrap();
}
