//! Tells a release build its commit, if the tree has one.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // A debug build would be linked again after each commit.
    if std::env::var("PROFILE").is_ok_and(|it| it == "release")
        && git(&["ls-files", "--error-unmatch", "build.rs"]).is_some()
        && let Some(commit) = git(&["rev-parse", "--short=8", "HEAD"])
    {
        println!("cargo::rustc-env=BATON_COMMIT={commit}");
        let log = git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]);
        if let Some(log) = log.filter(|log| std::path::Path::new(log).exists()) {
            println!("cargo::rerun-if-changed={log}");
        }
    }
}
