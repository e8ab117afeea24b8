//! The paths of the files that may lack writes. A server's warning knows only their ids.

use std::time::Duration;

use baton_net::Dialer;
use baton_net::admin::ClusterProblem;
use tokio::sync::watch;

use crate::losses::{self, File};

/// Listing them asks every shard.
const PERIOD: Duration = Duration::from_secs(15);

pub struct LostFiles {
    files: watch::Receiver<Vec<File>>,
    wanted: watch::Sender<()>,
}

impl LostFiles {
    pub fn start(dialer: Dialer) -> LostFiles {
        let (wanted, mut wishes) = watch::channel(());
        let (publish, files) = watch::channel(Vec::new());
        tokio::spawn(async move {
            while wishes.changed().await.is_ok() {
                publish.send_replace(losses::recorded(&dialer).await);
                tokio::time::sleep(PERIOD).await;
            }
        });
        LostFiles { files, wanted }
    }

    /// With the paths that have been found so far.
    pub fn name_in(&self, problems: &mut [ClusterProblem]) {
        if losses::are_among(problems) {
            self.wanted.send_replace(());
            losses::put_paths_in(problems, &self.files.borrow());
        }
    }
}
