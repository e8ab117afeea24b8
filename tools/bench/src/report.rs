//! A run's figures, as a table or as JSON. The one that matters most comes last.

use serde_json::{Map, Value};

use crate::record::{Count, Phase, Record, TaskTrace, Timing, tasks_as_csv};

pub struct Report {
    figures: Map<String, Value>,
    wrong_answers: Vec<String>,
    /// An SVG image.
    pub plot: Option<String>,
    pub(crate) tasks: Vec<TaskTrace>,
}

impl Report {
    pub(crate) fn new(scenario: &str, clients: u32, record: &Record) -> Report {
        let wrong_answers = record.examples.clone();
        let mut report =
            Report { figures: Map::new(), wrong_answers, plot: None, tasks: Vec::new() };
        report.add("scenario", scenario);
        report.add("clients", clients);
        report.add("wrong_answers", record.wrong_answers);
        report.add("unfinished", record.total(Count::Unfinished));
        report
    }

    pub(crate) fn add(&mut self, name: &str, figure: impl Into<Value>) {
        self.figures.insert(name.into(), figure.into());
    }

    /// Rounded to what a reader can use. What could not be measured is NaN here, and null in JSON.
    pub(crate) fn number(&mut self, name: &str, figure: f64) {
        let scale = match figure {
            ..10.0 => 1000.0,
            ..1000.0 => 10.0,
            _ => 1.0,
        };
        self.add(name, (figure * scale).round() / scale);
    }

    pub(crate) fn moves(&mut self, record: &Record) {
        let moves = record.timed(Phase::Measured, Timing::Move);
        let pauses = record.timed(Phase::Measured, Timing::Pause);
        self.add("moves", moves.count());
        self.add("moves_failed", record.total(Count::FailedMoves));
        self.number("move_max_ms", moves.max_ms());
        let known = pauses.count() > 0 || moves.count() == 0;
        self.number("pause_max_ms", if known { pauses.max_ms() } else { f64::NAN });
    }

    pub(crate) fn costs(&mut self, record: &Record, calls: f64) {
        let requests = record.counted(Phase::Measured, Count::ServerRequests);
        self.add("server_requests", requests);
        self.add(
            "busiest_server_requests",
            record.counted(Phase::Measured, Count::BusiestServerRequests),
        );
        self.number(
            "requests_per_million_calls",
            record.measured(Count::ServerRequests) / calls * 1e6,
        );
        for (who, count) in [
            ("server", Count::ServerCpuMicros),
            ("client", Count::ClientCpuMicros),
            ("gateway", Count::GatewayCpuMicros),
            ("store", Count::StoreCpuMicros),
        ] {
            self.number(&format!("{who}_cpu_s"), record.measured(count) / 1e6);
            self.number(&format!("{who}_cpu_s_per_million_calls"), record.measured(count) / calls);
        }
    }

    /// Every answer came, and was right.
    pub fn counts(&self) -> bool {
        self.figures["wrong_answers"] == 0 && self.figures["unfinished"] == 0
    }

    pub fn json(&self) -> Value {
        let mut figures = self.figures.clone();
        figures.insert("wrong_answer_examples".into(), self.wrong_answers.clone().into());
        figures.into()
    }

    pub fn tasks_as_csv(&self) -> String {
        tasks_as_csv(&self.tasks)
    }

    pub fn table(&self) -> String {
        let known = self.figures.iter().filter(|(_, figure)| !figure.is_null());
        let rows = known.map(|(name, figure)| {
            let figure = figure.as_str().map_or_else(|| figure.to_string(), String::from);
            format!("{name:<32} {:>12}", figure.trim_end_matches(".0"))
        });
        let wrong = self.wrong_answers.iter().map(|what| format!("WRONG: {what}"));
        wrong.chain(rows).collect::<Vec<_>>().join("\n")
    }
}
