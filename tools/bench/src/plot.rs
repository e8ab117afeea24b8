//! Wait over time as an SVG image, on a logarithmic scale, with moves and faults marked.

use std::time::Duration;

use crate::record::{Histogram, Mark, Record};
use crate::run::Settings;

const LEFT: f64 = 70.0;
const RIGHT: f64 = 880.0;
const TOP: f64 = 60.0;
const BOTTOM: f64 = 340.0;
/// Name, percentile and colour.
const LINES: [(&str, f64, &str); 3] =
    [("longest", 1.0, "#bbbbbb"), ("p99", 0.99, "#0b5394"), ("median", 0.5, "#6fa8dc")];
const MARKS: [(&str, Mark, &str); 2] =
    [("move", Mark::Move, "#38a169"), ("fault", Mark::Fault, "#e53e3e")];

pub fn draw(scenario: &str, settings: &Settings, record: &Record) -> String {
    let decade = |histogram: &Histogram, share| histogram.ms(share).max(0.001).log10();
    let slices = || record.timeline.values();
    let low = slices().map(|slice| decade(slice, 0.5).floor()).fold(0.0, f64::min);
    let high = slices().map(|slice| decade(slice, 1.0).ceil()).fold(1.0, f64::max);
    let x = |at: Duration| LEFT + (RIGHT - LEFT) * at.div_duration_f64(settings.end()).min(1.0);
    let y = |decade: f64| BOTTOM - (BOTTOM - TOP) * (decade - low) / (high - low);

    let mut svg = vec![
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 380" font-family="sans-serif" font-size="12">"#.into(),
        r#"<rect width="900" height="380" fill="white"/>"#.into(),
        format!(
            r##"<rect x="{LEFT}" y="{TOP}" width="{:.1}" height="{}" fill="#f3f3f3"/>"##,
            x(settings.warm_up) - LEFT,
            BOTTOM - TOP
        ),
        text(LEFT + 4.0, TOP + 14.0, "start", if settings.warm_up.is_zero() { "" } else { "warm-up" }),
        text(LEFT, 24.0, "start", &format!("Wait over time: {scenario}, {} clients", settings.clients)),
    ];
    for power in low as i32..=high as i32 {
        let level = y(power.into());
        svg.push(line(&[(LEFT, level), (RIGHT, level)], "#e0e0e0", 1.0));
        let (power, unit) = if power < 3 { (power, "ms") } else { (power - 3, "s") };
        svg.push(text(LEFT - 6.0, level + 4.0, "end", &format!("{} {unit}", 10f64.powi(power))));
    }
    let end = settings.end().as_secs();
    let step = [1, 2, 5, 10, 30, 60, 300].into_iter().find(|step| end / step <= 12).unwrap_or(1800);
    for second in (0..=end).step_by(step as usize) {
        svg.push(text(
            x(Duration::from_secs(second)),
            BOTTOM + 18.0,
            "middle",
            &format!("{second} s"),
        ));
    }
    for (_, kind, colour) in MARKS {
        for &(at, _) in record.marks.iter().filter(|(_, mark)| *mark == kind) {
            svg.push(line(&[(x(at), TOP), (x(at), BOTTOM)], colour, 0.6));
        }
    }
    for (_, share, colour) in LINES {
        let point = |(&at, slice)| (x(at + settings.slice() / 2), y(decade(slice, share)));
        svg.push(line(&record.timeline.iter().map(point).collect::<Vec<_>>(), colour, 2.0));
    }
    let legend = LINES.map(|(name, _, colour)| (name, colour)).into_iter();
    for (place, (name, colour)) in
        legend.chain(MARKS.map(|(name, _, colour)| (name, colour))).enumerate()
    {
        let left = LEFT + 90.0 * place as f64;
        svg.push(line(&[(left, 42.0), (left + 18.0, 42.0)], colour, 3.0));
        svg.push(text(left + 23.0, 46.0, "start", name));
    }
    svg.join("\n") + "\n</svg>\n"
}

fn line(points: &[(f64, f64)], colour: &str, width: f64) -> String {
    let points: Vec<_> = points.iter().map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
    let points = points.join(" ");
    format!(r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="{width}"/>"#)
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{words}</text>"#)
}
