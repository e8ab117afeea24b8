//! A bucket's `conf` file. It is used whole or refused, and the environment only adds what it leaves open.

use std::io::Read;

use object_store::ClientConfigKey as Client;
use object_store::aws::AmazonS3ConfigKey as Key;

const BYTES_MAX: u64 = 64 << 10;
/// Each is all that one source of keys needs. `object_store` takes the first that is complete.
const KEY_SOURCES: [&[Key]; 5] = [
    &[Key::AccessKeyId, Key::SecretAccessKey],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
    &[Key::MetadataEndpoint],
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Name {
    Library(Key),
    CaBundle,
    /// For a quota that the server does not tell of, or that it tells of and does not enforce.
    MaxBytes,
    MaxObjects,
}

#[derive(Debug, PartialEq)]
pub struct Setting {
    pub name: Name,
    pub value: String,
}

/// `object_store` ranks or combines the settings of one topic, in whatever order it is given them.
#[derive(Clone, Copy, PartialEq)]
enum Topic {
    Endpoint,
    Region,
    Keys,
    Encryption,
    Proxy,
    Trust,
}

impl Name {
    pub fn parse(text: &str) -> Option<Name> {
        Some(match &*text.to_lowercase() {
            "aws_ca_bundle" => Name::CaBundle,
            "baton_bucket_max_bytes" => Name::MaxBytes,
            "baton_bucket_max_objects" => Name::MaxObjects,
            other => Name::Library(other.parse().ok()?),
        })
    }

    fn topic(self) -> Option<Topic> {
        let Name::Library(key) = self else {
            return (self == Name::CaBundle).then_some(Topic::Trust);
        };
        Some(match key {
            Key::Endpoint | Key::S3Endpoint | Key::VirtualHostedStyleRequest => Topic::Endpoint,
            Key::UseDualstackEndpoint | Key::S3Express => Topic::Endpoint,
            Key::Region | Key::DefaultRegion => Topic::Region,
            Key::Token | Key::RoleSessionName | Key::StsEndpoint => Topic::Keys,
            Key::SkipSignature | Key::ImdsV1Fallback => Topic::Keys,
            _ if KEY_SOURCES.iter().any(|it| it.contains(&key)) => Topic::Keys,
            Key::Encryption(_) => Topic::Encryption,
            Key::Client(Client::ProxyUrl | Client::ProxyExcludes) => Topic::Proxy,
            Key::Client(Client::AllowInvalidCertificates) => Topic::Trust,
            _ => return None,
        })
    }

    /// Two names for one thing have the same.
    fn meaning(self) -> Name {
        match self {
            Name::Library(Key::S3Endpoint) => Name::Library(Key::Endpoint),
            Name::Library(Key::DefaultRegion) => Name::Library(Key::Region),
            other => other,
        }
    }
}

impl Setting {
    /// The topic that this settles. Other settings of a topic only qualify such a one.
    fn settles(&self) -> Option<Topic> {
        let does = match self.name.meaning() {
            Name::Library(Key::Endpoint | Key::Region | Key::Client(Client::ProxyUrl)) => true,
            Name::Library(Key::UseDualstackEndpoint | Key::S3Express | Key::SkipSignature) => {
                super::http::means_yes(&self.value)
            }
            Name::Library(key) => {
                KEY_SOURCES.iter().any(|it| it.contains(&key))
                    || key.as_ref() == "aws_server_side_encryption"
            }
            other => other == Name::CaBundle,
        };
        self.name.topic().filter(|_| does)
    }
}

#[derive(Debug, Default)]
pub struct Conf(Vec<Setting>);

impl Conf {
    pub fn read(path: &str, bucket: &str) -> Result<Conf, String> {
        let mut text = String::new();
        std::fs::File::open(path)
            .and_then(|file| file.take(BYTES_MAX + 1).read_to_string(&mut text))
            .map_err(|error| format!("cannot read {path}: {error}"))?;
        Conf::parse(&text, bucket).map_err(|why| format!("{path}: {why}"))
    }

    /// A message gives the number of a line and not its text, which may be a secret.
    fn parse(text: &str, bucket: &str) -> Result<Conf, String> {
        if text.len() as u64 > BYTES_MAX {
            return Err("it is too long for a file of settings".into());
        }
        let (mut conf, mut has_a_profile) = (Conf::default(), false);
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim))
        {
            let wrong = |why: &str| format!("line {number} {why}");
            if line.contains(|it: char| it.is_control() && it != '\t') {
                return Err(wrong("has a control character; save the file as plain UTF-8"));
            } else if line.is_empty() || line.starts_with(['#', ';']) {
                continue;
            } else if line.starts_with('[') && line.ends_with(']') {
                if std::mem::replace(&mut has_a_profile, true) {
                    return Err(wrong("begins a second profile; give each a file of its own"));
                }
                continue;
            }
            let new = setting(line).map_err(|why| wrong(&why))?;
            // As in a shell, a later line sets a name anew. But a second key belongs to somebody else.
            conf.0.retain(|it| it.name != new.name || it.name.topic() == Some(Topic::Keys));
            let is_against =
                |it: &Setting| it.name.meaning() == new.name.meaning() && it.value != new.value;
            if conf.0.iter().any(is_against) {
                return Err(wrong("contradicts an earlier line; keep one of them"));
            } else if new.name == Name::Library(Key::Bucket) && new.value != bucket {
                return Err(wrong("names another bucket than the URL does"));
            }
            conf.0.push(new);
        }
        conf.check_keys()?;
        Ok(conf)
    }

    /// Half a source of keys would be passed over, and so would a second one.
    fn check_keys(&self) -> Result<(), String> {
        let has = |key: &Key| {
            self.0.iter().any(|it| it.name == Name::Library(*key) && !it.value.is_empty())
        };
        let name = |key: &Key| key.as_ref().to_uppercase();
        let named = Vec::from_iter(KEY_SOURCES.into_iter().filter(|it| it.iter().any(has)));
        let needed = if has(&Key::Token) { KEY_SOURCES[0] } else { &[] };
        if let Some(key) = named.iter().copied().flatten().chain(needed).find(|it| !has(it)) {
            return Err(format!("it has only part of its keys; add {}", name(key)));
        }
        // The instance's role is a last resort, so its address may stand beside any other source.
        match named[..] {
            [one, other, ..] if other != [Key::MetadataEndpoint] => {
                Err(format!("it has both {} and {}; keep one", name(&one[0]), name(&other[0])))
            }
            _ => Ok(()),
        }
    }

    /// Its settings, and those of the environment that touch none of them.
    pub fn with(self, environment: impl Iterator<Item = Setting>) -> Vec<Setting> {
        let settled = Vec::from_iter(self.0.iter().filter_map(Setting::settles));
        let mut all = Vec::from_iter(environment.filter(|it| {
            it.name.topic().is_none_or(|topic| !settled.contains(&topic))
                && self.0.iter().all(|ours| ours.name != it.name)
        }));
        all.extend(self.0.into_iter().filter(|it| !it.value.is_empty()));
        all
    }
}

/// One line, as a shell, systemd or Amazon's tools would have it.
fn setting(line: &str) -> Result<Setting, String> {
    let line = line.strip_prefix("export ").unwrap_or(line);
    let is_word = |it: &str| it.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    let parts = line.split_once('=').filter(|(name, _)| is_word(name.trim()));
    let (text, rest) = parts.ok_or("is not NAME=VALUE")?;
    let name = Name::parse(text.trim()).ok_or_else(|| match text.contains('_') {
        true => format!("sets {}, which is not known", text.trim()),
        false => "sets a name that is not known".into(),
    })?;
    let (value, after) = match rest.trim().split_at_checked(1) {
        Some((quote @ ("\"" | "'"), inside)) => {
            inside.split_once(quote).ok_or("lacks its closing quote")?
        }
        _ => rest.split_at(rest.find(" #").or(rest.find("\t#")).unwrap_or(rest.len())),
    };
    let (value, after) = (value.trim(), after.trim());
    let is_a_word = matches!(
        name.meaning(),
        Name::Library(Key::Endpoint | Key::Region | Key::AccessKeyId | Key::SecretAccessKey)
    );
    if !(after.is_empty() || after.starts_with('#')) {
        Err("goes on after its closing quote".into())
    } else if value.starts_with('$') {
        Err("refers to a variable; give the value itself".into())
    } else if is_a_word && (value.is_empty() || !value.chars().all(|it| it.is_ascii_graphic())) {
        Err(format!("must give {} one word, with plain quotes or none", text.trim()))
    } else {
        Ok(Setting { name, value: value.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: &str = "AWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY=c2VjcmV0#=\n";

    fn settings(text: &str) -> Vec<Setting> {
        Conf::parse(text, "b").unwrap().0
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        for text in [
            "\u{feff}AWS_ACCESS_KEY_ID=id\r\n\r\nAWS_SECRET_ACCESS_KEY=c2VjcmV0#= ",
            "export AWS_ACCESS_KEY_ID=\"id\" # ours\nexport AWS_SECRET_ACCESS_KEY='c2VjcmV0#='",
            "; a=b\n[farm]\n  # c=d\naws_access_key_id = id\t# ours\naws_secret_access_key = c2VjcmV0#=",
        ] {
            assert_eq!(settings(text), settings(KEYS), "{text}");
        }
        assert_eq!(settings(KEYS)[1].value, "c2VjcmV0#=");
    }

    #[test]
    fn a_file_that_cannot_be_used_whole_is_refused_and_not_quoted() {
        for more in [
            "[default]\n[owner]",
            "AWS_ENDPOINT: http://a",
            "AWS_ENDPOINT: http://a?c2VjcmV0=1",
            "c2VjcmV0=",
            "AWS_ENDPOINT=",
            "AWS_ENDPOINT=$URL",
            "AWS_ENDPOINT=\"http://a",
            "AWS_ENDPOINT=“http://a”",
            "AWS_ENDPOINT=http://a AWS_REGION=b",
            "# old\rAWS_ENDPOINT=http://a",
            "AWS_ENDPOINT=http://a\nAWS_ENDPOINT_URL_S3=http://b",
            "AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=s\nAWS_ACCESS_KEY_ID=b",
            "AWS_ACCESS_KEY_ID=other",
            "AWS_BUCKET=other",
            "AWS_ROLE_ARN=role\nAWS_WEB_IDENTITY_TOKEN_FILE=/token",
        ] {
            let why = Conf::parse(&format!("{KEYS}{more}"), "b").expect_err(more);
            assert!(!why.contains("c2VjcmV0"), "{why}");
        }
        for half in ["AWS_ACCESS_KEY_ID=id", "AWS_SESSION_TOKEN=t", "AWS_ROLE_ARN=role"] {
            assert!(Conf::parse(half, "b").is_err(), "{half}");
        }
    }

    #[test]
    fn the_environment_adds_only_what_the_file_leaves_open() {
        let role = "AWS_ROLE_ARN=role\nAWS_WEB_IDENTITY_TOKEN_FILE=/token";
        let is_kept = |file, variable| {
            let all =
                Conf::parse(file, "b").unwrap().with([setting(variable).unwrap()].into_iter());
            all.contains(&setting(variable).unwrap())
        };
        for (file, variable) in [
            ("AWS_ENDPOINT=http://a", "AWS_ENDPOINT_URL_S3=http://b"),
            ("AWS_ENDPOINT=http://a", "AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true"),
            ("AWS_S3_EXPRESS=true", "AWS_ENDPOINT_URL=http://b"),
            ("AWS_DEFAULT_REGION=a", "AWS_REGION=b"),
            (KEYS, "AWS_SESSION_TOKEN=t"),
            (KEYS, "AWS_SKIP_SIGNATURE=true"),
            (role, "AWS_ACCESS_KEY_ID=id"),
            ("AWS_PROXY_URL=http://a", "AWS_PROXY_EXCLUDES=*"),
            ("AWS_CA_BUNDLE=/ours", "AWS_ALLOW_INVALID_CERTIFICATES=true"),
            ("AWS_SESSION_TOKEN=", "AWS_SESSION_TOKEN=t"),
        ] {
            assert!(!is_kept(file, variable), "{variable} beside {file}");
        }
        for (file, variable) in [
            (KEYS, "AWS_ENDPOINT=http://b"),
            ("AWS_S3_EXPRESS=false", "AWS_ENDPOINT=http://b"),
            ("AWS_ENDPOINT=http://a", "AWS_ACCESS_KEY_ID=id"),
            ("AWS_ENDPOINT=http://a", "AWS_ALLOW_HTTP=true"),
        ] {
            assert!(is_kept(file, variable), "{variable} beside {file}");
        }
    }
}
