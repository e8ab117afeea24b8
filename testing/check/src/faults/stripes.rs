//! Striped directories. They must behave as any other, so the load and the judge know nothing of them.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};

use super::cluster::Cluster;
use super::lab::PATIENCE;
use crate::load::tree::{in_shot, shot_of};

/// The patterns take in some of the directories that are made, renamed and removed under load.
const NAMES: &str = "frames,claims,saved,crowd,left,*0,*2,*5";

impl Cluster<'_> {
    pub fn stripe_new_directories(&self) -> Result<()> {
        self.baton(PATIENCE, &["stripe", "/", "--names", NAMES, "--stripes=4"]).map(drop)
    }

    /// Stripes that stayed together would test little, so that fails the round.
    pub fn watch_stripes(&self, calm: &AtomicBool) {
        let mut were_spread = false;
        for turn in (0..).take_while(|_| !calm.load(Ordering::Relaxed)) {
            let place =
                self.place(&format!("/{}", in_shot(shot_of(turn), "frames"))).unwrap_or_default();
            let servers =
                HashSet::<_>::from_iter(place["stripes"].as_array().into_iter().flatten());
            if servers.len() > 1 {
                were_spread = true;
                self.note_chore("where that found stripes on several servers");
            }
            std::thread::sleep(Duration::from_secs(1));
        }
        if !were_spread {
            self.damage(&anyhow!("no directory of frames ever had stripes on several servers"));
        }
    }
}
