//! Schedules of snapshots, as a person types and reads them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_protocol::snapshot::{Keep, SCHEDULE_RULES_MAX, SNAPSHOTS_MAX, Schedule};

use crate::input;

pub const NEEDS_LEVEL: &str = "snapshots need level 15; run `baton upgrade` first";

/// Such as `hourly=24,daily=14`, `15min=8` or `none`.
pub fn parse(text: &str) -> Result<Schedule> {
    if ["none", "off", "never"].contains(&&*text.to_lowercase()) {
        return Ok(Schedule::default());
    }
    let schedule = Schedule(text.split(',').map(rule).collect::<Result<_>>()?);
    let most = SNAPSHOTS_MAX / 2;
    ensure!(
        schedule.is_valid(),
        "name up to {SCHEDULE_RULES_MAX} periods once each, and keep at most {most} in all"
    );
    Ok(schedule)
}

fn rule(text: &str) -> Result<Keep> {
    let (period, count) = text.split_once('=').context("write hourly=24,daily=14 or the like")?;
    let period = period.trim();
    ensure!(
        !input::has_unit(period, "m"),
        "`{period}` is unclear; write `min` for minutes, or `monthly`"
    );
    let named = Keep::PERIODS.iter().find(|it| it.0.eq_ignore_ascii_case(period));
    let time = input::time_or_forever(period).ok().filter(|it| it.subsec_nanos() == 0);
    let every = named.map(|it| it.1).or(time.and_then(|it| it.as_secs().try_into().ok()));
    let every = every.filter(|it| *it > 0).with_context(|| {
        format!("`{period}` is not minutely, hourly, daily, weekly, monthly, yearly, or a time such as 15min or 30d")
    })?;
    let count = count.trim().parse::<u64>().ok().filter(|it| *it > 0);
    let count = count.context("keep 1 or more of each period, or write `none` for no schedule")?;
    Ok(Keep { every, count: count.try_into().unwrap_or(u16::MAX) })
}

pub fn show(Schedule(rules): &Schedule) -> String {
    let show = |&Keep { every, count }| match Keep::PERIODS.iter().find(|it| it.1 == every) {
        Some((name, _)) => format!("{name}={count}"),
        None => {
            let time = humantime::format_duration(Duration::from_secs(every.into()));
            format!("{time} ={count}").replace("m ", "min")
        }
    };
    let rules = Vec::from_iter(rules.iter().map(show)).join(",").replace(' ', "");
    if rules.is_empty() { "none".into() } else { rules }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_is_shown_as_it_can_be_typed() {
        for (typed, shown) in [
            ("hourly=24,daily=14", "hourly=24,daily=14"),
            ("Hourly = 24, 1w=4", "hourly=24,weekly=4"),
            ("15min=8,90min=2,30d=12", "15min=8,1h30min=2,30days=12"),
            ("Monthly=12", "monthly=12"),
            ("yearly=3,30D=2", "yearly=3,30days=2"),
            ("off", "none"),
        ] {
            assert_eq!(show(&parse(typed).unwrap()), shown);
            assert_eq!(parse(shown).unwrap(), parse(typed).unwrap());
        }
        for bad in ["", "24", "hourly", "hourly=0", "daily=-1", "1M=3", "0s=1", "forever=1"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
        for bad in ["hourly=1,60min=2", "daily=99999999", "500ms=1", "1m=12"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
