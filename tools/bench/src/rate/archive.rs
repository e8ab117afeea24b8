//! The files that `--kind fill` makes and `--kind lookup` asks for. Each follows from its number.
//!
//! ```text
//! p07/d000103/f103042                                     a thousand files to a directory
//! p07/seq0151/sh0030/sh0030_lava_fx_beauty_v012.1001.exr  with --per-directory
//! ```

use std::ops::Range;

use bytes::Bytes;
use clap::value_parser;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::args::percent;
use crate::content::Content;

/// It divides evenly among 1, 2, 3, 4, 6, 8, 12, 16 or 24 servers.
pub const PARTS: u64 = 48;
const SHOTS_MAX: u64 = 256;

const ASSETS: [&str; 16] = [
    "heroine",
    "lava",
    "outrigger",
    "coconutPalm",
    "village",
    "crowdAgent",
    "reef",
    "rooster",
    "oceanSurface",
    "cliff",
    "grandmother",
    "fishHook",
    "stormCloud",
    "sail",
    "campfire",
    "crab",
];
const STEPS: [&str; 8] =
    ["lighting", "comp", "fx", "anim", "layout", "lookdev", "groom", "matchmove"];
const LAYERS: [&str; 8] =
    ["beauty", "diffuse", "specular", "cryptomatte", "depth", "normal", "roughness", "emission"];
const FORMATS: [&str; 8] = ["usd", "abc", "ma", "hip", "nk", "json", "vdb", "bgeo.sc"];

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Archive {
    /// How many files to fill in, or to look up among
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u64).range(1..1 << 48))]
    pub files: u64,
    /// Put so many files in each directory, with names like a studio's
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=1_000_000))]
    per_directory: Option<u64>,
    /// The share of those files that have data
    #[arg(long, value_name = "P", default_value_t = 0.0, value_parser = percent)]
    data_percent: f64,
    /// How much each of them has
    #[arg(long, value_name = "N", default_value_t = 512, value_parser = value_parser!(u64).range(1..=1 << 20))]
    data_bytes: u64,
}

pub fn part(number: u64) -> String {
    format!("p{:02}", number % PARTS)
}

fn dice(number: u64, purpose: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), purpose)
}

impl Archive {
    pub fn directories(&self) -> u64 {
        self.files.div_ceil(self.files_per_directory())
    }

    fn files_per_directory(&self) -> u64 {
        self.per_directory.unwrap_or(1000)
    }

    fn directories_per_group(&self) -> u64 {
        self.per_directory.map_or(1, |_| (self.directories() / PARTS).isqrt().clamp(1, SHOTS_MAX))
    }

    /// A group of directories is filled by one stream, in order.
    pub fn groups(&self) -> u64 {
        self.directories().div_ceil(self.directories_per_group())
    }

    /// The directory that holds the group and nothing else, if there is one.
    pub fn group(&self, group: u64) -> Option<String> {
        self.per_directory.map(|_| format!("{}/seq{:04}", part(group), group / PARTS))
    }

    pub fn directories_in(&self, group: u64) -> Range<u64> {
        let size = self.directories_per_group();
        group * size..self.directories().min((group + 1) * size)
    }

    pub fn files_in(&self, directory: u64) -> Range<u64> {
        let size = self.files_per_directory();
        directory * size..self.files.min((directory + 1) * size)
    }

    fn shot(&self, directory: u64) -> u64 {
        10 * (1 + directory % self.directories_per_group())
    }

    /// The path of its parent, and its name.
    pub fn place(&self, directory: u64) -> (String, String) {
        match self.group(directory / self.directories_per_group()) {
            Some(group) => (group, format!("sh{:04}", self.shot(directory))),
            None => (part(directory), format!("d{directory:06}")),
        }
    }

    pub fn directory(&self, directory: u64) -> String {
        let (parent, name) = self.place(directory);
        parent + "/" + &name
    }

    /// Of ten directories, five have frames, two textures, two work files, and one names that are hashes.
    pub fn name(&self, file: u64) -> String {
        let Some(size) = self.per_directory else { return format!("f{file}") };
        let (directory, index) = (file / size, file % size);
        let (shot, kind) = (self.shot(directory), dice(directory, 0) % 10);
        let [asset, step, layer, format, version, ..] =
            dice(if kind < 7 { directory } else { file }, 1).to_le_bytes().map(usize::from);
        let (asset, step, version) = (ASSETS[asset % 16], STEPS[step % 8], 1 + version % 40);
        let layer = |offset: u64| LAYERS[(layer + offset as usize) % 8];
        match kind {
            ..5 => {
                let (layer, frame) = (layer(index % 2), 1001 + index / 2);
                format!("sh{shot:04}_{asset}_{step}_{layer}_v{version:03}.{frame}.exr")
            }
            5 | 6 => format!("{asset}_{}_4k_acescg.{}.tx", layer(index % 8), 1001 + index / 8),
            7 | 8 => format!("{asset}_{step}_v{version:03}_take{index}.{}", FORMATS[format % 8]),
            _ => format!("{:016x}{:016x}.cache", dice(file, 2), dice(file, 3)),
        }
    }

    pub fn path(&self, file: u64) -> String {
        format!("{}/{}", self.directory(file / self.files_per_directory()), self.name(file))
    }

    /// How many of the first so many files have data.
    pub fn with_data(&self, files: u64) -> u64 {
        (files as f64 * self.data_percent / 100.0).ceil() as u64
    }

    pub fn size(&self, file: u64) -> u64 {
        if self.with_data(file + 1) > self.with_data(file) { self.data_bytes } else { 0 }
    }

    pub fn data(&self, seed: u64, file: u64) -> Bytes {
        match self.size(file) {
            0 => Bytes::new(),
            size => Content::of(seed, &self.path(file)).bytes(0, size),
        }
    }
}
