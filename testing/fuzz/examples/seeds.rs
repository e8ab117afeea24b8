//! Writes each target's seeds to `DIRECTORY/TARGET/`, for libFuzzer to start from.

use std::path::PathBuf;

fn main() -> std::io::Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).expect("usage: seeds DIRECTORY"));
    for target in baton_fuzz::TARGETS {
        std::fs::create_dir_all(corpus.join(target.name))?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            std::fs::write(corpus.join(format!("{}/seed-{number}", target.name)), seed)?;
        }
    }
    Ok(())
}
