//! `baton manual`.

use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;

/// Write a manual page for each of these commands into a directory
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton manual /usr/local/share/man/man1")]
pub struct Args {
    /// It is made if need be
    directory: PathBuf,
}

pub fn run(Args { directory }: Args) -> anyhow::Result<()> {
    std::fs::create_dir_all(&directory)
        .and_then(|()| clap_mangen::generate_to(crate::Command::command(), &directory))
        .with_context(|| {
            format!("cannot write to {}; choose another directory", directory.display())
        })
}
