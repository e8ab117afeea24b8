//! `baton completions`.

use std::io::Write;

use clap::CommandFactory;
use clap_complete::Shell;

/// Print the script that teaches a shell to complete these commands
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(baton completions bash)")]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: Args) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::Command::command(), "baton", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
