//! Addresses, times, sizes and counts as a person types them. What could be meant in two ways is refused.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use baton_protocol::Name;
use bytesize::ByteSize;
use chrono::{DateTime, FixedOffset};

pub const SERVER_PORT: u16 = 7420;
pub const GATEWAY_PORT: u16 = 7430;
pub const KEEPER_PORT: u16 = 7440;
/// Every writer waits this long for a reader that has died.
const READ_LEASE_MAX: Duration = Duration::from_secs(5 * 60);
/// And everybody this long for a writer that has died.
const WRITE_LEASE_MAX: Duration = Duration::from_secs(4 * 3600);
const VALIDITY_MAX: Duration = Duration::from_secs(100 * 366 * 86_400);
/// A smaller number with no unit was not meant as bytes.
const BARE_BYTES_MIN: u64 = 1 << 20;
const SIZE_MAX: ByteSize = ByteSize::pib(1);
const QUOTA_MAX: ByteSize = ByteSize::pib(4096);
const COUNT_MAX: u64 = 1_000_000_000_000_000;

/// `None` if there is to be none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit(pub Option<u64>);

/// Each must be well formed, although one that answers is enough. In `a,b:7500` the port may be meant for both, so
/// all have one or none has.
pub fn addresses(list: &str) -> anyhow::Result<Vec<String>> {
    let items = list.split(',').map(str::trim);
    let has_ports = items.clone().any(has_a_port);
    let each = |it| if has_ports { address(it) } else { address(&or_port::<SERVER_PORT>(it)) };
    items.map(each).collect()
}

fn has_a_port(text: &str) -> bool {
    text.contains(':') && !text.ends_with(']')
}

/// Gives a host the usual port of its role, unless it has one.
pub fn or_port<const PORT: u16>(text: &str) -> String {
    let is_bare = !has_a_port(text) && !text.is_empty() && !text.contains('/');
    if is_bare { format!("{text}:{PORT}") } else { text.into() }
}

pub fn host_to_listen_at<const PORT: u16>(text: &str) -> anyhow::Result<String> {
    address_to_listen_at(&or_port::<PORT>(text))
}

/// What is mounted: some addresses, and perhaps a volume, as in `a:7420,b:7420:/moana`.
pub fn source(text: &str) -> anyhow::Result<(Vec<String>, Option<Name>)> {
    let parts = text.split_once(":/").filter(|_| !text.contains("://"));
    let (list, path) = parts.unwrap_or((text, ""));
    if parts.is_none()
        && let Some((servers, name)) = text.rsplit_once(':')
        && name.starts_with(char::is_alphabetic)
        && addresses(list).is_err()
        && addresses(servers).is_ok()
        && volume(name).is_ok()
    {
        anyhow::bail!("`{name}` is not a port; to mount a volume, write {servers}:/{name}");
    }
    let volume = (!path.is_empty()).then(|| volume(path)).transpose().with_context(|| {
        format!("only a volume can be mounted by itself, so use `mount --bind` for /{path}")
    });
    Ok((addresses(list)?, volume?))
}

/// One that can be dialled.
pub fn address(text: &str) -> anyhow::Result<String> {
    ensure!(port_of(text)? != 0, "nothing can be reached at port 0 of `{text}`");
    Ok(text.into())
}

/// The name of a keeper, or of its machine.
pub fn keeper(text: &str) -> anyhow::Result<String> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        (1..=64).contains(&text.len()) && text.bytes().all(plain),
        "{text:?} cannot name a keeper or its machine: use up to 64 letters, digits, dots and dashes"
    );
    Ok(text.into())
}

/// Port 0 lets Linux choose one.
pub fn address_to_listen_at(text: &str) -> anyhow::Result<String> {
    port_of(text).map(|_| text.into())
}

/// The same, with a name such as `localhost` looked up at once.
pub fn resolved_address(text: &str) -> anyhow::Result<SocketAddr> {
    let found = address_to_listen_at(text)?.to_socket_addrs()?;
    found.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("`{text}` has no address"))
}

fn port_of(text: &str) -> anyhow::Result<u16> {
    if let Ok(address) = text.parse::<SocketAddr>() {
        return Ok(address.port());
    }
    ensure!(!text.is_empty(), "an address is empty; write HOST:PORT, with commas between several");
    ensure!(
        !text.contains('/'),
        "`{text}` has a path, and an address is only HOST:PORT; a volume is mounted as HOST:PORT:/NAME"
    );
    let Some((host, port)) = text.rsplit_once(':') else {
        bail!("`{text}` has no port; write HOST:PORT, such as {text}:7420");
    };
    let is_number = |it: &str| it.bytes().all(|byte| byte.is_ascii_digit());
    let is_label = |it: &str| {
        !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    };
    let labels = || host.strip_suffix('.').unwrap_or(host).split('.');
    ensure!(
        labels().all(is_label) && !labels().all(is_number),
        "`{text}` does not begin with a host's name or IP address; write HOST:PORT, or [IPV6]:PORT"
    );
    let port = port.parse().ok().filter(|_| is_number(port));
    port.with_context(|| format!("`{text}` does not end in a port; write {host}:7420 or the like"))
}

pub fn read_lease(text: &str) -> anyhow::Result<Duration> {
    time(text, READ_LEASE_MAX)
}

pub fn write_lease(text: &str) -> anyhow::Result<Duration> {
    time(text, WRITE_LEASE_MAX)
}

pub fn time_or_forever(text: &str) -> anyhow::Result<Duration> {
    match text {
        "forever" | "infinity" => Ok(Duration::MAX),
        _ => time(text, VALIDITY_MAX),
    }
}

/// Here months are as likely to be meant as minutes.
pub fn validity(text: &str) -> anyhow::Result<Duration> {
    ensure!(!has_unit(text, "m"), "write `min` for minutes, or `months`");
    time(text, VALIDITY_MAX)
}

/// For how long events are kept, in seconds.
pub fn retention(text: &str) -> anyhow::Result<Limit> {
    ensure!(!text.eq_ignore_ascii_case("unlimited"), "write a time, such as 10years");
    limit(text, "1s", |text| {
        let seconds = validity(text)?.as_secs();
        ensure!(seconds > 0, "write a time such as 30d, or `none` for no events");
        Ok(seconds)
    })
}

/// Either so long ago, or a date with or without a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    Ago(Duration),
    At(SystemTime),
}

/// A date is in UTC, unless it ends with an offset. It may be written as `date`, `ls` or a snapshot's name has it.
pub fn moment(text: &str) -> anyhow::Result<Moment> {
    const FORMS: &str = "write a time such as 2h, 2027-01-09 or 2027-01-09T18:30:00Z";
    let text = text.trim();
    let time = match text {
        "yesterday" => "1day",
        _ => text.trim_end_matches("ago").trim_end(),
    };
    match date(text) {
        Some(date) => Ok(Moment::At(date.into())),
        None if time.starts_with(|it: char| it.is_ascii_digit()) && !time.contains(['-', ':']) => {
            Ok(Moment::Ago(self::time(time, VALIDITY_MAX)?))
        }
        None => bail!("{FORMS}; for a zone other than UTC give its offset, as `date -R` does"),
    }
}

/// The names of other zones than UTC mean different things in different places.
fn date(text: &str) -> Option<DateTime<FixedOffset>> {
    const FORMS: [&str; 8] = [
        "%F %T%.f",
        "%FT%T%.f",
        "%F %R",
        "%FT%R",
        "%FT%H%M%S",
        "%a, %d %b %Y %T",
        "%a %d %b %Y %T",
        "%a %d %b %Y %r",
    ];
    // A snapshot's name begins with its period.
    let (period, rest) = text.split_once('-').unwrap_or_default();
    let text = if period.ends_with(['y', 's']) { rest } else { text };
    let text = text.replace(['\u{a0}', '\u{202f}'], " ").replace("UTC", "Z").replace("GMT", "Z");
    // chrono would take the year after a short offset for its minutes.
    let is_short_offset = |it: &str| it.len() == 3 && it.starts_with(['+', '-']);
    let words =
        text.split(' ').map(|it| it.to_owned() + if is_short_offset(it) { "00" } else { "" });
    let text = Vec::from_iter(words).join(" ");
    // `date -Ins` has a comma before its fraction.
    let text = if text.starts_with(char::is_alphabetic) { text } else { text.replace(',', ".") };
    let zoned = FORMS.iter().map(|it| format!("{it} %#z"));
    let zoned = zoned.chain(["%a %b %e %T %#z %Y", "%a %b %e %r %#z %Y"].map(String::from));
    let spellings = ["", " Z", " 00:00 Z"].map(|rest| format!("{text}{rest}"));
    let parse =
        |form: String| spellings.iter().find_map(|it| DateTime::parse_from_str(it, &form).ok());
    zoned.filter_map(parse).find(|it| it.timestamp() >= 0)
}

pub fn limit_of_requests(text: &str) -> anyhow::Result<Limit> {
    limit(text.trim_end_matches("/s"), "1", |text| {
        count(text).and_then(|it| Ok(u32::try_from(it).context("that would be no limit")?.into()))
    })
}

fn time(text: &str, most: Duration) -> anyhow::Result<Duration> {
    ensure!(!has_unit(text, "M"), "write `min` for minutes, or `months`");
    let time = humantime::parse_duration(&text.to_lowercase())?;
    ensure!(time <= most, "it can be {} at most", humantime::format_duration(most));
    Ok(time)
}

pub fn has_unit(text: &str, unit: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|it| it == unit)
}

/// `G` is `GiB`, as it is for mount(8), systemd and a cgroup.
pub fn size(text: &str) -> anyhow::Result<ByteSize> {
    size_up_to(text, SIZE_MAX)
}

fn size_up_to(text: &str, most: ByteSize) -> anyhow::Result<ByteSize> {
    let text = text.trim();
    let is_one_letter = text.ends_with(|it| "KMGTPkmgtp".contains(it));
    let in_full = if is_one_letter { format!("{text}iB") } else { text.into() };
    let size: ByteSize = in_full.parse().ok().context("write a size such as 512MiB or 20GiB")?;
    let is_bare = !text.ends_with(char::is_alphabetic);
    let lacks_its_unit = is_bare && (text.contains('.') || (1..BARE_BYTES_MIN).contains(&size.0));
    ensure!(!lacks_its_unit, "give it a unit, such as {text}GiB");
    ensure!(size <= most, "it can be {most} at most");
    Ok(size)
}

pub fn limit_of_bytes(text: &str) -> anyhow::Result<Limit> {
    limit(text, "1B", |text| Ok(size_up_to(text, QUOTA_MAX)?.0))
}

pub fn limit_of_files(text: &str) -> anyhow::Result<Limit> {
    limit(text, "1", count)
}

fn limit(text: &str, least: &str, parse: fn(&str) -> anyhow::Result<u64>) -> anyhow::Result<Limit> {
    let text = text.trim();
    if ["none", "unlimited", "off"].contains(&&*text.to_lowercase()) {
        return Ok(Limit(None));
    }
    let most = parse(text)?;
    ensure!(most > 0, "write `none` for no limit, or {least} to allow next to nothing");
    Ok(Limit(Some(most)))
}

/// Such as `5000`, `2,500,000`, `10k` or `1.5M`. These letters are powers of a thousand.
fn count(text: &str) -> anyhow::Result<u64> {
    let number = text.trim_end_matches(char::is_alphabetic);
    let power = match &*text[number.len()..].to_lowercase() {
        "" => "",
        "k" => "e3",
        "m" => "e6",
        "g" | "b" => "e9",
        "t" => "e12",
        _ => "?",
    };
    let may_group = |it: &str| power.is_empty() && !it.contains(['e', 'E']);
    ensure!(
        !number.trim_end().split_once('.').is_some_and(|(_, after)| may_group(after)),
        "the point in {text} may part thousands or decimals; write a whole number, such as 5000, 10k or 1.5M"
    );
    // In `1,5M` the comma is a decimal point.
    let is_grouped = number.trim_end().split([',', '_']).skip(1).all(|group| group.len() == 3);
    let count = format!("{}{power}", number.trim_end().replace([',', '_'], "")).parse::<f64>();
    let count = count.ok().filter(|it| is_grouped && *it >= 0.0 && it.fract() == 0.0);
    let count = count.context("write a whole number, such as 5000, 10k or 1.5M")? as u64;
    ensure!(count <= COUNT_MAX, "it can be {COUNT_MAX} at most");
    Ok(count)
}

/// `moana`, `/moana` and `/moana/` are all one.
pub fn volume(text: &str) -> anyhow::Result<Name> {
    let name = text.strip_prefix("baton:").unwrap_or(text).trim_matches('/');
    ensure!(!name.contains('/'), "a volume is directly in the file system's root, as /moana is");
    ensure!(
        is_plain(name),
        "a volume's name has letters, digits, dots and dashes, as /moana-2 does"
    );
    Ok(Name::new(name)?)
}

pub fn is_plain(name: &str) -> bool {
    name.starts_with(|it: char| it.is_alphanumeric() || it == '_')
        && name.chars().all(|it| it.is_alphanumeric() || "-_.+".contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_address_of_a_list_must_be_well_formed() {
        for good in ["mds-a:7420", "mds_a.farm.:1", "10.0.0.1:65535", "[::1]:7420", "[fe80::1%2]:1"]
        {
            assert_eq!(addresses(&format!("a:1,{good}")).unwrap(), ["a:1", good]);
        }
        let bad = "|b|b:|:1|b:0|b:65536|b:+1|b:1x| |b :1|b:1 c:1|b:1:/shows|b:1/shows|b:/|b:1:2|b:1;c:1|\
                   http://b:1|root@b:1|::1:7420|[::1]|10.0.0.256:1|10.0.1:1|a..b:1";
        for bad in bad.split('|') {
            assert!(addresses(&format!("a:1,{bad}")).is_err(), "{bad:?} is taken");
        }
        assert!(address_to_listen_at("localhost:0").is_ok());
    }

    #[test]
    fn a_list_without_ports_gets_the_usual_one() {
        let all = addresses("mds-a,10.0.0.1,[::1]").unwrap();
        assert_eq!(all, ["mds-a:7420", "10.0.0.1:7420", "[::1]:7420"]);
        assert_eq!(addresses("mds-a, 10.0.0.1 , [::1] ").unwrap(), all);
        assert_eq!(source("a,b:/moana").unwrap().0, ["a:7420", "b:7420"]);
        assert_eq!(host_to_listen_at::<GATEWAY_PORT>("0.0.0.0").unwrap(), "0.0.0.0:7430");
        for bad in ["", "a,", "a,b:7500", "7420", "::1", "a/moana", "a b", "10.0.1", "[a]"] {
            assert!(addresses(bad).is_err(), "{bad:?} is taken");
        }
    }

    #[test]
    fn a_mount_may_name_one_volume_after_its_addresses() {
        let volume = |text| source(text).unwrap().1.map(|it| it.to_string());
        assert_eq!(["a:1", "a:1:/"].map(volume), [None, None]);
        assert_eq!(
            ["a:1,b:2:/moana", "[::1]:1:/moana/"].map(|it| volume(it).unwrap()),
            ["moana"; 2]
        );
        for bad in
            ["a/moana", "a:1/moana", "a:1:moana", "a:1:/moana/shot", "a:1:/moana,b:2", ":/moana"]
        {
            assert!(source(bad).is_err(), "{bad:?} is taken");
        }
    }

    #[test]
    fn times_are_bounded_and_never_take_minutes_for_months() {
        assert_eq!(write_lease("1m 30s").unwrap(), Duration::from_secs(90));
        assert_eq!(read_lease("500ms").unwrap(), Duration::from_millis(500));
        assert!(validity("6months").is_ok() && validity("6min").is_ok());
        assert!(["1M", "1month", "1d", "20", "-1s"].iter().all(|it| write_lease(it).is_err()));
        assert!(read_lease("1h").is_err());
        assert!(["6m", "6M", "1y 6m", "1000years"].iter().all(|it| validity(it).is_err()));
    }

    #[test]
    fn limits_are_read_as_people_write_them() {
        let counts = ["200M", "1.5m", "10 k", "2,500,000", "1_000", "2B", "1e6", "7", "None"];
        let counts = counts.map(|it| limit_of_files(it).unwrap().0.unwrap_or(0));
        let millions = [200.0, 1.5, 0.01, 2.5, 0.001, 2000.0, 1.0, 0.000_007, 0.0];
        assert_eq!(counts.map(|it| it as f64 / 1e6), millions);
        for bad in ["", "0", "-1", "1.5", "1,5M", "5MiB", "many", "inf", "1e30", "k"] {
            assert!(limit_of_files(bad).is_err(), "{bad:?} is taken");
        }
        let sizes =
            ["500T", "1.5PiB", "10 GB", "unlimited"].map(|it| limit_of_bytes(it).unwrap().0);
        assert_eq!(sizes, [Some(500 << 40), Some(3 << 49), Some(10_000_000_000), None]);
        assert!(["0", "500", "-1G", "9999999PiB"].iter().all(|it| limit_of_bytes(it).is_err()));
    }

    #[test]
    fn a_point_in_a_number_without_a_unit_is_refused() {
        assert!(
            ["1.5", "2000000.5", "500.000", "500 "].iter().all(|it| limit_of_bytes(it).is_err())
        );
        assert!(
            ["500.000", "1.000", "1.0", "1.000.000"].iter().all(|it| limit_of_files(it).is_err())
        );
        assert!(limit_of_requests("1.000/s").is_err());
        assert_eq!(
            ["2G ", " 2G", "2G\r"].map(|it| limit_of_bytes(it).unwrap().0),
            [Some(2 << 30); 3]
        );
        assert_eq!(["1.5e3", " 1.5k "].map(|it| limit_of_files(it).unwrap().0), [Some(1500); 2]);
    }

    #[test]
    fn a_moment_is_read_as_programs_print_it() {
        let at = |seconds| Moment::At(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        for text in [
            "2027-01-10T15:10:00Z",
            "2027-01-10T15:10Z",
            "2027-01-10 15:10",
            "2027-01-10 15:10:00 UTC",
            "2027-01-10T16:10:00+01:00",
            "2027-01-10T16:10:00,000000000+01:00",
            "2027-01-10 16:10:00.000000000 +0100",
            "Sun, 10 Jan 2027 07:10:00 -0800",
            "Sun, 10 Jan 2027 15:10:00 GMT",
            "Sun Jan 10 15:10:00 UTC 2027",
            "Sun Jan 10 03:10:00 PM UTC 2027",
            "Sun 10 Jan 2027 03:10:00 PM UTC",
            "Sun Jan 10 18:10:00 +03 2027",
            "2027-01-10T151000Z",
            "hourly-2027-01-10T151000Z",
            "600s-2027-01-10T151000Z",
        ] {
            assert_eq!(moment(text).ok(), Some(at(1_799_593_800)), "{text}");
        }
        assert_eq!(moment("2027-01-10").unwrap(), at(1_799_539_200));
        let days = ["yesterday", "1d ago", "24h"].map(|it| moment(it).unwrap());
        assert_eq!(days, [Moment::Ago(Duration::from_hours(24)); 3]);
        for bad in
            ["", "15:10", "10/01/2027", "10-01-27", "2027-13-01", "Sun Jan 10 15:10:00 CST 2027"]
        {
            assert!(moment(bad).is_err(), "{bad:?} is taken");
        }
    }

    #[test]
    fn a_volume_is_one_plain_name() {
        assert!(
            ["moana", "/moana", "/moana/"]
                .iter()
                .all(|it| volume(it).unwrap().as_bytes() == b"moana")
        );
        for bad in
            ["", "/", "/shows/moana", "..", ".snapshot", "a,b", "a@b", "a b", &"a".repeat(256)]
        {
            assert!(volume(bad).is_err(), "{bad:?} is taken");
        }
    }

    #[test]
    fn sizes_are_bounded_and_one_letter_is_a_power_of_two() {
        let sizes = ["8G", "8g", "8GiB", "8GB", "8589934592", "0"].map(|it| size(it).unwrap().0);
        assert_eq!(size("512KiB").unwrap().0, 512 << 10);
        assert_eq!(sizes, [8 << 30, 8 << 30, 8 << 30, 8_000_000_000, 8 << 30, 0]);
        assert!(
            ["50", "8EiB", "99999999999GiB", "-1G", "8X", ""].iter().all(|it| size(it).is_err())
        );
    }
}
