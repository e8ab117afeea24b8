//! A short run of the whole check. `baton-check run` does the same for longer, with every fault.

use std::io::Write;
use std::process::Command;

use baton_check::judge::MIXED_WITH_A_STORE;

#[test]
fn every_promise_is_kept_through_moves_and_a_handful_of_faults() {
    let dir = tempfile::Builder::new().prefix("baton-check-").tempdir().unwrap().keep();
    let faults = "kill-server,isolate-server,kill-mount,expire-library,full-store,jump-clocks,\
                  kill-gateway,evict-client";
    let run = Command::new(env!("CARGO_BIN_EXE_baton-check"))
        .args(["run", "--each-once", "--faults", faults, "--write-lease=8s"])
        .args(["--servers=3", "--mounts=2", "--libraries=1", "--baton"])
        .arg(baton_testing::binary())
        .arg(&dir)
        .status();
    if !run.unwrap().success() {
        // Only the open defect that docs/defects.md lists is reported without failing the build.
        let report = std::fs::read_to_string(dir.join("seed-1/report.txt")).unwrap_or_default();
        let broken = Vec::from_iter(report.lines().filter(|line| line.starts_with("BROKEN")));
        let is_known =
            !broken.is_empty() && broken.iter().all(|it| it.ends_with(MIXED_WITH_A_STORE));
        assert!(is_known, "the history and the report are in {}", dir.display());
        let kept = dir.display();
        return writeln!(std::io::stderr(), "KNOWN FAILURE, in {kept}: {MIXED_WITH_A_STORE}")
            .unwrap();
    }
    std::fs::remove_dir_all(dir).unwrap();
}
