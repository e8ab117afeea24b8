//! Histories that are written by hand. Times are in milliseconds.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_check::history::Call::*;
use baton_check::history::Reply::{Done, Value};
use baton_check::history::*;
use baton_check::judge::{Leases, OpenBug, judge, may_lack_writes};
use baton_check::promise::Promise;

pub const CELLS: File = File::Cells(0, None);
pub const LOG: File = File::Log(0, None);
pub const FRAME: Stamp = Stamp(77);
const LEASES: Leases =
    Leases { read_lease: Duration::from_secs(2), write_lease: Duration::from_secs(20) };
/// Clients, each in the seat of its number. Cat uses the library, and the others mounts.
/// Bob buffers names, and takes no early answers.
pub const ANN: u8 = 1;
pub const BOB: u8 = 2;
pub const CAT: u8 = 3;

#[derive(Clone)]
pub struct Story {
    pub lines: Vec<Line>,
    pub clock_error: Time,
}

pub fn at(millis: u64) -> Time {
    1000 * SECOND + millis * 1_000_000
}

impl Story {
    pub fn new() -> Story {
        let client = |seat: u8| {
            Line::Client(Client {
                number: seat.into(),
                seat,
                through: if seat == CAT { Through::Library } else { Through::Mount },
                started: 0,
            })
        };
        Story { lines: [ANN, BOB, CAT].map(client).into(), clock_error: 0 }
    }

    pub fn begin(&mut self, who: u8, begin: u64, call: Call) -> Stamp {
        let stamp = Stamp::new(who.into(), self.lines.len() as u32);
        self.lines.push(Line::Begin(stamp, 0, at(begin), call));
        stamp
    }

    pub fn long(&mut self, who: u8, begin: u64, end: u64, call: Call, reply: Reply) -> Stamp {
        let stamp = self.begin(who, begin, call);
        self.lines.push(Line::End(stamp, at(end), reply));
        stamp
    }

    pub fn does(&mut self, who: u8, when: u64, call: Call) -> Stamp {
        self.long(who, when, when + 1, call, Done)
    }

    pub fn writes(&mut self, who: u8, when: u64) -> Stamp {
        self.does(who, when, Write(CELLS, 0..1))
    }

    /// The story with one more call.
    pub fn and(&self, who: u8, when: u64, call: Call, reply: Reply) -> Story {
        let mut story = self.clone();
        story.long(who, when, when + 1, call, reply);
        story
    }

    pub fn and_reads(&self, who: u8, when: u64, value: Stamp) -> Story {
        self.and(who, when, Read(CELLS, 0), Value(value))
    }

    pub fn under(&self, effect: Effect, begin: u64, end: u64) -> Story {
        let (mut story, label) = (self.clone(), self.lines.len().to_string());
        story.lines.push(Line::Fault {
            label: label.clone(),
            kind: "planted".into(),
            effect,
            at: at(begin),
        });
        story.lines.push(Line::Mended { label, at: at(end) });
        story
    }

    fn history(&self) -> History {
        History::from_lines(self.lines.clone(), self.clock_error).unwrap()
    }

    pub fn verdict(&self) -> (BTreeSet<Promise>, String) {
        let history = self.history();
        let (verdict, mut text) = (judge(&history, LEASES), String::new());
        verdict.witnesses(&history, &mut text).unwrap();
        (verdict.violations.iter().map(|found| found.promise).collect(), text)
    }

    pub fn may_lack_writes(&self, who: u8, when: u64) -> bool {
        let history = History::from_lines(self.lines.clone(), self.clock_error).unwrap();
        may_lack_writes(&history, LEASES, who.into(), at(when))
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise) {
        let (broken, text) = self.verdict();
        assert_eq!(broken, [promise].into(), "{text}");
    }

    #[track_caller]
    pub fn is_lawful(&self) {
        self.shows_only(None);
    }

    /// It fails no run, and is reported under the name of this open bug.
    #[track_caller]
    pub fn shows_only(&self, bug: impl Into<Option<OpenBug>>) {
        let (broken, text) = self.verdict();
        assert!(broken.is_empty(), "{text}");
        let history = self.history();
        let figures = judge(&history, LEASES).figures(&history);
        assert_eq!(Vec::from_iter(figures.open_bugs()), Vec::from_iter(bug.into()));
    }
}

/// Ann writes twice, the second time at 100.
pub fn overwritten() -> (Story, Stamp, Stamp) {
    let mut story = Story::new();
    let old = story.writes(ANN, 0);
    story.does(ANN, 10, Sync(CELLS));
    let new = story.writes(ANN, 100);
    (story, old, new)
}

pub fn stat(size: u64, mtime: i64) -> Reply {
    Reply::Attributes { size, mtime }
}
