//! What the user has said about what is copied.

use anyhow::{Result, ensure};
use baton_protocol::{Kind, Name};

use super::source::Item;

#[derive(Clone, clap::Args)]
pub struct Rules {
    /// Replace the files that are there already and differ. Otherwise they stay, and are reported
    #[arg(long, visible_alias = "overwrite")]
    pub replace: bool,
    /// Compare the bytes of the files that are there already, and not only their sizes and times
    #[arg(long, short)]
    pub checksum: bool,
    /// Leave out whatever has this name, such as .snapshot or '*.tmp', or with cache/ only directories. It can be given many times
    #[arg(long, value_name = "PATTERN", value_parser = pattern)]
    exclude: Vec<Exclusion>,
    /// Leave out the other file systems that are mounted below the directory
    #[arg(long, short = 'x')]
    one_file_system: bool,
    /// Do not read the files of over 16 KiB back. That halves the traffic
    #[arg(long)]
    pub no_verify: bool,
}

#[derive(Clone)]
struct Exclusion {
    pattern: glob::Pattern,
    only_directories: bool,
}

fn pattern(text: &str) -> Result<Exclusion> {
    let name = text.trim_end_matches('/');
    ensure!(
        !name.is_empty() && !name.contains('/'),
        "a pattern is matched against each name, and so has no slash but at its end"
    );
    Ok(Exclusion { pattern: glob::Pattern::new(name)?, only_directories: name != text })
}

impl Rules {
    pub fn excludes(&self, name: &Name, is_directory: bool) -> bool {
        let mut fitting = self.exclude.iter().filter(|it| is_directory || !it.only_directories);
        fitting.any(|it| it.pattern.matches(&name.to_string()))
    }

    /// Whether it is a directory that is not entered. `device` is that of the source's top. On an overlay, other
    /// files have the devices of their layers.
    pub fn leaves_out(&self, item: &Item, device: u64) -> bool {
        let is_foreign = self.one_file_system && item.attrs.version.device != device;
        item.attrs.new.kind == Kind::Directory && (is_foreign || self.excludes(&item.name, true))
    }
}
