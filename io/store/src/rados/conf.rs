//! Librados always ranks the environment above a `conf` file, so the two must not both name a cluster or a key.

use std::io::Read;

const BYTES_MAX: u64 = 1 << 20;
const DECISIVE: [&str; 3] = ["mon_host", "fsid", "keyring"];

/// A file that cannot be read is left to librados, which says so.
pub fn check_environment(path: &str) -> Result<(), String> {
    let mut text = String::new();
    _ = std::fs::File::open(path).map(|file| file.take(BYTES_MAX).read_to_string(&mut text));
    let mut arguments = std::env::var("CEPH_ARGS").unwrap_or_default();
    if std::env::var_os("CEPH_KEYRING").is_some() {
        arguments += " --keyring";
    }
    overruled(&text, &arguments).map_or(Ok(()), |option| {
        Err(format!("CEPH_ARGS or CEPH_KEYRING would overrule {option} in {path}; unset one"))
    })
}

fn overruled(file: &str, arguments: &str) -> Option<String> {
    let option = |text: &str| {
        let name = text.split('=').next().unwrap_or_default().trim().replace([' ', '-'], "_");
        match &*name {
            "key" | "keyfile" => "keyring".into(),
            _ => name,
        }
    };
    let mut given = arguments.split_whitespace().filter_map(|it| match it {
        "-m" => Some("mon_host".into()),
        "-k" | "-K" => Some("keyring".into()),
        _ => it.strip_prefix("--").map(option),
    });
    given.find(|it| DECISIVE.contains(&&**it) && file.lines().any(|line| option(line) == *it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_option_that_the_file_has_is_overruled() {
        let file = "[global]\n  mon host = 10.0.0.1\n# keyring = /old\nkeyfile=/ours\n";
        for arguments in ["-m 10.0.0.2", "--id farm --mon-host=10.0.0.2", "--keyring /theirs"] {
            assert!(overruled(file, arguments).is_some(), "{arguments}");
        }
        assert_eq!(overruled(file, "--plugin_dir=/plugins --id farm"), None);
    }
}
