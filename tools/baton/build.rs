//! Compiles the allocator, and tells a release build its commit, if the tree has one.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

/// With them, each thread gets 4 MiB for each size of buffer from 84 to 512 KiB, and a server's
/// threads come to hold many times what they use. `libmimalloc-sys` takes that setting only from the
/// environment, which `cargo install --git` does not let us set. So its source is compiled again
/// here, and linked ahead of its own library. See journal/one-program.md.
fn compile_mimalloc_without_large_pages() {
    let headers = std::env::var("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys sets it");
    cc::Build::new()
        .file(format!("{headers}/../src/static.c"))
        .include(&headers)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        .define("MI_DEBUG", "0")
        .define("NDEBUG", None)
        .flag("-ftls-model=initial-exec")
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .compile("mimalloc_without_large_pages");
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    compile_mimalloc_without_large_pages();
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
