//! Progress bars, which show only on a terminal. Elsewhere a long run prints a line now and then.

use std::ops::Add;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Serialize};

use crate::record::Phase;
use crate::run::Run;

const LINE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub done: u64,
    pub wrong: u64,
}

impl Add for Progress {
    type Output = Progress;

    fn add(self, other: Progress) -> Progress {
        Progress { done: self.done + other.done, wrong: self.wrong + other.wrong }
    }
}

pub fn counter(doing: &'static str, total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>12} {bar:30} {pos}/{len} {msg}");
    ProgressBar::new(total)
        .with_style(style.expect("the template is valid"))
        .with_prefix(doing)
        .with_finish(ProgressFinish::AndClear)
}

/// Never returns.
pub async fn follow(run: &Run, progress: impl Fn() -> Progress) {
    let end = run.settings.end();
    let bar = counter("", end.as_secs());
    let mut next_line = LINE_INTERVAL;
    loop {
        let (now, Progress { done, wrong }) = (run.now(), progress());
        bar.set_prefix(match run.settings.phase(now) {
            _ if now > end => "checking",
            Phase::WarmUp => "warming up",
            Phase::Calm => "no moves",
            Phase::Measured => "measuring",
        });
        bar.set_position(now.min(end).as_secs());
        bar.set_message(format!("s, {done} done, {wrong} wrong"));
        if bar.is_hidden() && end >= 20 * LINE_INTERVAL && now >= next_line {
            complain!("after {} s: {done} done, {wrong} wrong", now.as_secs());
            next_line += LINE_INTERVAL;
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}
