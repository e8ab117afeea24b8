//! The `baton` under test. Cargo builds a binary only for its own package's tests.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

static BINARY: OnceLock<PathBuf> = OnceLock::new();

/// Built from this tree, in the test's own profile, unless `BATON_BINARY` names another.
pub fn binary() -> &'static Path {
    BINARY.get_or_init(|| std::env::var_os("BATON_BINARY").map_or_else(own_build, PathBuf::from))
}

/// Makes this process ignore `BATON_BINARY`, for tests that need a switch which a release build
/// lacks. Each test of such a process must call it before it starts anything.
pub fn use_own_build() {
    BINARY.get_or_init(own_build);
}

/// For a program that runs Cargo. Build scripts watch what Cargo sets for a test, and would all run
/// again.
pub fn outside_cargo(program: &str) -> Command {
    let mut command = Command::new(program);
    for (name, _) in std::env::vars_os() {
        let is_ours =
            ["CARGO_PKG_", "CARGO_MANIFEST_"].map(|of| name.to_string_lossy().starts_with(of));
        if is_ours.contains(&true) {
            command.env_remove(name);
        }
    }
    command
}

/// Built from this tree in the test's own profile, whatever `BATON_BINARY` says.
pub fn own_build() -> PathBuf {
    let mut cargo = outside_cargo(env!("CARGO"));
    cargo.args(["build", "--quiet", "--workspace", "--bin=baton", "--message-format=json"]);
    // With a test among the targets, the libraries get the features that they were already built with.
    cargo.arg("--test=quarantine");
    cargo.args((!cfg!(debug_assertions)).then_some("--release"));
    cargo.current_dir(env!("CARGO_MANIFEST_DIR")).stderr(Stdio::inherit());
    let built = cargo.output().expect("cannot run cargo");
    assert!(built.status.success(), "cannot build baton; run `cargo build` to see why");
    let messages = serde_json::Deserializer::from_slice(&built.stdout).into_iter();
    let executable = |message: serde_json::Value| Some(message["executable"].as_str()?.into());
    let of_baton =
        messages.flatten().filter(|it: &serde_json::Value| it["target"]["name"] == "baton");
    of_baton.filter_map(executable).last().expect("cargo named no executable")
}
