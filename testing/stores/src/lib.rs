//! Real stores for tests to run on. They need root, and the packages of `scripts/setup`.

mod ceph;
mod disk;

use std::process::Command;

pub use ceph::LocalCeph;
pub use disk::Disk;

#[track_caller]
fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success(),
        "the set-up of a store failed: {command:?}: {}\n{complaint}",
        output.status
    );
    String::from_utf8_lossy(&output.stdout).into_owned()
}
