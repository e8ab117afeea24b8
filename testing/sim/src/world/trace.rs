//! What happened, for a person to read, and how often, for a campaign to add up.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Arguments;

use super::{Machine, now};

const LINE_MAX: usize = 1200;

pub type Counts = BTreeMap<&'static str, u64>;

pub struct Trace {
    on: Cell<bool>,
    lines: RefCell<Vec<String>>,
    counts: RefCell<Counts>,
}

/// Costs next to nothing unless the run is traced.
#[macro_export]
macro_rules! trace {
    ($machine:expr, $($text:tt)*) => {{
        let world = $crate::world::world();
        if world.trace.is_on() {
            world.trace.line($machine, format_args!($($text)*));
        }
    }};
}

impl Trace {
    pub(super) fn new(on: bool) -> Trace {
        Trace { on: Cell::new(on), lines: RefCell::default(), counts: RefCell::default() }
    }

    pub fn is_on(&self) -> bool {
        self.on.get()
    }

    pub fn line(&self, machine: Machine, text: Arguments) {
        let mut line =
            format!("{:>11.6} {:<5} {text}", now().as_secs_f64(), format!("{machine:?}"));
        if let Some((end, _)) = line.char_indices().nth(LINE_MAX) {
            line.replace_range(end.., "...");
        }
        self.lines.borrow_mut().push(line);
    }

    pub fn count(&self, what: &'static str) {
        self.add(what, 1);
    }

    pub fn add(&self, what: &'static str, how_many: u64) {
        *self.counts.borrow_mut().entry(what).or_default() += how_many;
    }

    pub fn counted(&self, what: &str) -> u64 {
        self.counts.borrow().get(what).copied().unwrap_or(0)
    }

    pub(super) fn finish(&self) -> (Counts, Vec<String>) {
        self.on.set(false);
        (self.counts.take(), self.lines.take())
    }
}
