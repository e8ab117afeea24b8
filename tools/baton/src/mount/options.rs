//! fstab's way of writing options. Each is the flag of the same name, so that one parser checks
//! both.

use std::ffi::OsString;
use std::path::Path;

use clap::Parser;
use clap::error::{ContextKind, ErrorKind};

/// What mount(8) runs: the first for a type in fstab, and the second for the type that Linux shows.
const HELPERS: [&str; 2] = ["mount.baton", "mount.fuseblk.baton"];
/// Options that are meant for `mount` or systemd, that say what we do anyway, or that only tune how a
/// disk stores its times.
const IGNORED: &str = "defaults auto noauto nofail _netdev user users nouser owner noowner group \
                       nogroup comment silent loud allow_other default_permissions nomand \
                       iversion noiversion atime noatime diratime nodiratime relatime norelatime \
                       strictatime nostrictatime lazytime nolazytime";
/// Each option that states a default, and the flag that it takes back. The later of the two wins.
const DEFAULTS: [(&str, &str); 6] = [
    ("rw", "--read-only"),
    ("nosuid", "--suid"),
    ("nodev", "--dev"),
    ("exec", "--noexec"),
    ("async", "--sync"),
    ("symfollow", "--nosymfollow"),
];
/// `mount` passes these on to its helper: sloppy, no mtab, verbose.
const IGNORED_SWITCHES: [&str; 3] = ["-s", "-n", "-v"];

pub fn spell_out(given: Vec<OsString>) -> Vec<OsString> {
    let is_helper =
        given.first().is_some_and(|it| HELPERS.iter().any(|name| Path::new(it).ends_with(name)));
    if !is_helper && given.get(1).is_none_or(|command| command != "mount") {
        return given;
    }
    let mut spelled: Vec<OsString> = vec!["baton".into(), "mount".into()];
    spelled.extend(is_helper.then(|| "--background".into()));
    let mut given = given.into_iter().skip(if is_helper { 1 } else { 2 }).peekable();
    let mut options: Vec<String> = Vec::new();
    let mut operands = Vec::new();
    while let Some(argument) = given.next() {
        let list = match argument.to_str().and_then(|text| text.strip_prefix("-o")) {
            Some("") if given.peek().is_some() => given.next(),
            Some("") | None => None,
            Some(list) => Some(list.into()),
        };
        match list {
            Some(list) => list.to_string_lossy().split(',').for_each(|option| {
                options.push(option.into());
                add(&mut spelled, option);
            }),
            None if IGNORED_SWITCHES.iter().any(|switch| argument == *switch) => {}
            // The type, which `mount` names if it has a dot.
            None if is_helper && argument == "-t" => _ = given.next(),
            None => {
                operands.push(argument.clone());
                spelled.push(argument);
            }
        }
    }
    if options.iter().any(|option| option == "remount") {
        spelled.truncate(2);
        spelled.extend(
            operands.into_iter().chain([format!("--remount={}", options.join(",")).into()]),
        );
    }
    spelled
}

/// The parser would speak of a flag that nobody has typed.
pub fn refusal_of_unknown(given: &[OsString], spelled: &[OsString]) -> Option<clap::Error> {
    let error = (given != spelled).then(|| crate::Command::try_parse_from(spelled))?.err()?;
    let flag = error.get(ContextKind::InvalidArg)?.to_string();
    let is_typed = given.iter().any(|it| it.to_string_lossy().split('=').next() == Some(&flag));
    if error.kind() != ErrorKind::UnknownArgument || is_typed {
        return None;
    }
    let option = |flag: &str| flag.trim_start_matches('-').replace('-', "_");
    let advice = match error.get(ContextKind::SuggestedArg) {
        Some(similar) => format!("did you mean `{}` ('{similar}')?", option(&similar.to_string())),
        None => "`baton mount --help` lists them all".into(),
    };
    let text = format!("the mount option `{}` is unknown; {advice}\n", option(&flag));
    Some(clap::Error::raw(ErrorKind::UnknownArgument, text))
}

fn add(flags: &mut Vec<OsString>, option: &str) {
    if let Some((_, undone)) = DEFAULTS.iter().find(|(default, _)| *default == option) {
        return flags.retain(|flag| flag != undone);
    }
    // It goes before all other flags, so that a `wait` wins wherever it stands.
    if option == "_netdev" {
        return flags.insert(2, "--wait=forever".into());
    }
    if is_ignored(option) {
        return;
    }
    let (name, value) = option.split_at(option.find('=').unwrap_or(option.len()));
    let name = match name {
        "ro" => "read-only".into(),
        // mount(8) takes `suid` and `dev` for defaults, and does not pass them on.
        "allow_suid" | "allow_dev" => name.replace("allow_", ""),
        _ => name.replace('_', "-"),
    };
    flags.push(format!("--{name}{value}").into());
}

/// Whether it is one of Linux's own flags, or takes one back.
pub fn is_for_linux(option: &str) -> bool {
    option == "ro" || DEFAULTS.iter().any(|(default, flag)| [default, &flag[2..]].contains(&option))
}

pub fn is_ignored(option: &str) -> bool {
    let name = option.split_once('=').map_or(option, |(name, _)| name);
    let is_for_others = name.starts_with("x-") || name.starts_with("X-");
    option.is_empty() || is_for_others || IGNORED.split(' ').any(|known| known == name)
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
            "baton mount --wait=forever --background a:1 /film --read-only --cache-dir=/a_b"
        );
        assert_eq!(spell_out("baton mount a:1 /m -osync_close"), "baton mount a:1 /m --sync-close");
        assert_eq!(spell_out("baton status -o x"), "baton status -o x");
    }
}
