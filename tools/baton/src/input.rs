//! Addresses, times and sizes as a person types them. What could be meant in two ways is refused.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;

/// Every writer waits this long for a reader that has died.
const READ_LEASE_MAX: Duration = Duration::from_secs(5 * 60);
/// And everybody this long for a writer that has died.
const WRITE_LEASE_MAX: Duration = Duration::from_secs(4 * 3600);
const VALIDITY_MAX: Duration = Duration::from_secs(100 * 366 * 86_400);
/// A smaller number with no unit was not meant as bytes.
const BARE_BYTES_MIN: u64 = 1 << 20;
const SIZE_MAX: ByteSize = ByteSize::pib(1);

/// Each must be well formed, although one that answers is enough.
pub fn addresses(list: &str) -> anyhow::Result<Vec<String>> {
    list.split(',').map(address).collect()
}

/// One that can be dialled.
pub fn address(text: &str) -> anyhow::Result<String> {
    ensure!(port_of(text)? != 0, "nothing can be reached at port 0 of `{text}`");
    Ok(text.into())
}

/// Port 0 lets Linux choose one.
pub fn address_to_listen_at(text: &str) -> anyhow::Result<String> {
    port_of(text).map(|_| text.into())
}

fn port_of(text: &str) -> anyhow::Result<u16> {
    if let Ok(address) = text.parse::<SocketAddr>() {
        return Ok(address.port());
    }
    ensure!(!text.is_empty(), "an address is empty; write HOST:PORT, with commas between several");
    ensure!(
        !text.contains('/'),
        "`{text}` has a path, and an address is only HOST:PORT; to mount one directory, mount the \
         file system and then use `mount --bind`"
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

/// Here months are as likely to be meant as minutes.
pub fn validity(text: &str) -> anyhow::Result<Duration> {
    ensure!(!has_unit(text, "m"), "write `min` for minutes, or `months`");
    time(text, VALIDITY_MAX)
}

fn time(text: &str, most: Duration) -> anyhow::Result<Duration> {
    ensure!(!has_unit(text, "M"), "write `min` for minutes, or `months`");
    let time = humantime::parse_duration(text)?;
    ensure!(time <= most, "it can be {} at most", humantime::format_duration(most));
    Ok(time)
}

fn has_unit(text: &str, unit: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|it| it == unit)
}

/// `G` is `GiB`, as it is for mount(8), systemd and a cgroup.
pub fn size(text: &str) -> anyhow::Result<ByteSize> {
    let is_one_letter = text.ends_with(|it| "KMGTPkmgtp".contains(it));
    let in_full = if is_one_letter { format!("{text}iB") } else { text.into() };
    let size: ByteSize = in_full.parse().ok().context("write a size such as 512MiB or 20GiB")?;
    let lacks_its_unit = text.parse().is_ok_and(|bytes| (1..BARE_BYTES_MIN).contains(&bytes));
    ensure!(!lacks_its_unit, "give it a unit, such as {text}GiB");
    ensure!(size <= SIZE_MAX, "it can be {SIZE_MAX} at most");
    Ok(size)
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
        let bad = "|b|b:|:1|b:0|b:65536|b:+1|b:1x| b:1|b:1 |b:1:/shows|b:1/shows|b:/|b:1:2|b:1;c:1|\
                   http://b:1|root@b:1|::1:7420|[::1]|10.0.0.256:1|10.0.1:1|a..b:1";
        for bad in bad.split('|') {
            assert!(addresses(&format!("a:1,{bad}")).is_err(), "{bad:?} is taken");
        }
        assert!(address_to_listen_at("localhost:0").is_ok());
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
    fn sizes_are_bounded_and_one_letter_is_a_power_of_two() {
        let sizes = ["8G", "8g", "8GiB", "8GB", "8589934592", "0"].map(|it| size(it).unwrap().0);
        assert_eq!(size("512KiB").unwrap().0, 512 << 10);
        assert_eq!(sizes, [8 << 30, 8 << 30, 8 << 30, 8_000_000_000, 8 << 30, 0]);
        assert!(
            ["50", "8EiB", "99999999999GiB", "-1G", "8X", ""].iter().all(|it| size(it).is_err())
        );
    }
}
