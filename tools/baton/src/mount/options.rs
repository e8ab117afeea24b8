//! fstab's way of writing options. Each is the flag of the same name, so that one parser checks
//! both and a mistyped option gets the same refusal.

use std::ffi::OsString;
use std::path::Path;

/// Options that are meant for `mount` or systemd, or that state our defaults.
const IGNORED: &str = "defaults rw nosuid nodev exec async auto noauto nofail _netdev user users \
                       nouser noatime nodiratime relatime";
/// `mount` passes these on to its helper: sloppy, no mtab, verbose.
const IGNORED_SWITCHES: [&str; 3] = ["-s", "-n", "-v"];

pub fn spell_out(given: Vec<OsString>) -> Vec<OsString> {
    let is_helper =
        given.first().is_some_and(|program| Path::new(program).ends_with("mount.baton"));
    if !is_helper && given.get(1).is_none_or(|command| command != "mount") {
        return given;
    }
    let mut spelled: Vec<OsString> = vec!["baton".into(), "mount".into()];
    spelled.extend(is_helper.then(|| "--background".into()));
    let mut given = given.into_iter().skip(if is_helper { 1 } else { 2 }).peekable();
    while let Some(argument) = given.next() {
        let list = match argument.to_str().and_then(|text| text.strip_prefix("-o")) {
            Some("") if given.peek().is_some() => given.next(),
            Some("") | None => None,
            Some(list) => Some(list.into()),
        };
        match list {
            Some(list) => spelled.extend(list.to_string_lossy().split(',').filter_map(flag)),
            None if IGNORED_SWITCHES.iter().any(|switch| argument == *switch) => {}
            None => spelled.push(argument),
        }
    }
    spelled
}

fn flag(option: &str) -> Option<OsString> {
    let (name, value) = option.split_at(option.find('=').unwrap_or(option.len()));
    if name.is_empty() || name.starts_with("x-") || IGNORED.split(' ').any(|known| known == name) {
        return None;
    }
    let name = if name == "ro" { "read-only".into() } else { name.replace('_', "-") };
    Some(format!("--{name}{value}").into())
}

#[cfg(test)]
mod tests {
    fn spell_out(line: &str) -> OsString {
        super::spell_out(line.split(' ').map(Into::into).collect()).join(" ".as_ref())
    }
    use std::ffi::OsString;

    #[test]
    fn what_mount_passes_to_its_helper_becomes_our_flags() {
        assert_eq!(
            spell_out("/sbin/mount.baton a:1 /film -n -o ro,_netdev,x-systemd.a=b,cache_dir=/a_b"),
            "baton mount --background a:1 /film --read-only --cache-dir=/a_b"
        );
        assert_eq!(spell_out("baton mount a:1 /m -osync_close"), "baton mount a:1 /m --sync-close");
        assert_eq!(spell_out("baton status -o x"), "baton status -o x");
    }
}
