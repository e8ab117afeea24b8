//! How a store is named.

use std::fmt;
use std::path::PathBuf;

use crate::OpenError;

const DATA_APART: &str = ",data=";

#[derive(Debug, PartialEq, Eq)]
pub struct StoreUrl {
    pub metadata: Place,
    pub data: Option<Place>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Place {
    Directory(PathBuf),
    Pool(PoolUrl),
    Bucket(BucketUrl),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PoolUrl {
    pub pool: String,
    pub namespace: String,
    pub conf: Option<String>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct BucketUrl {
    pub bucket: String,
    pub prefix: String,
    pub conf: Option<String>,
}

impl StoreUrl {
    pub fn parse(url: &str) -> Result<Self, OpenError> {
        Ok(match url.split_once(DATA_APART) {
            None => Self { metadata: Place::parse(url)?, data: None },
            Some((metadata, data)) => {
                Self { metadata: Place::parse(metadata)?, data: Some(Place::parse(data)?) }
            }
        })
    }
}

impl Place {
    /// Its name, without what may differ between two machines or shells that both reach it.
    pub fn canonical(&self) -> String {
        match self {
            Self::Directory(root) => {
                root.canonicalize().as_ref().unwrap_or(root).display().to_string()
            }
            Self::Pool(url) => format!("rados://{}{}", url.pool, tail(&url.namespace, &None)),
            Self::Bucket(url) => format!("s3://{}{}", url.bucket, tail(&url.prefix, &None)),
        }
    }

    fn parse(url: &str) -> Result<Self, OpenError> {
        let wrong = |why: &str| {
            OpenError::new(format!(
                "{url:?} is not a store URL ({why}): use /a/directory, rados://POOL or \
                 s3://BUCKET/PREFIX"
            ))
        };
        let absolute = |path| std::path::absolute(path).map_err(|_| wrong("a path is empty"));
        let path = url.split_once('?').map_or(url, |it| it.0);
        if url.trim() != url || needs_a_last_slash(path) && !path.ends_with('/') {
            return Err(wrong("it has a space at one end, or a control character"));
        }
        let (scheme, rest) = url.split_once("://").unwrap_or(("file", url));
        match scheme {
            "file" if url.starts_with("rados:") || url.starts_with("s3:") => {
                return Err(wrong("a slash is missing"));
            }
            "file" if rest != url && !rest.starts_with('/') => {
                return Err(wrong("another host's directory must be mounted first"));
            }
            "file" => {
                let path =
                    other_meaning(rest).map_or_else(|| absolute(rest), |why| Err(wrong(why)));
                return path.map(Self::Directory);
            }
            "rados" | "s3" => {}
            _ => return Err(wrong("unknown scheme")),
        }
        let (path, conf) = match rest.split_once('?') {
            None => (rest, None),
            Some((path, option)) => {
                let file = option.strip_prefix("conf=");
                let file = absolute(file.ok_or_else(|| wrong("the only option is conf=FILE"))?)?;
                (path, Some(file.display().to_string()))
            }
        };
        let (name, inside) = path.split_once('/').unwrap_or((path, ""));
        let (name, inside) = (name.to_owned(), inside.trim_matches('/').to_owned());
        match scheme {
            _ if name.is_empty() => Err(wrong("it names no pool or bucket")),
            "rados" => Ok(Self::Pool(PoolUrl { pool: name, namespace: inside, conf })),
            _ => Ok(Self::Bucket(BucketUrl { bucket: name, prefix: inside, conf })),
        }
    }
}

/// Only that tells such characters from what an editor has left in a file of settings.
fn needs_a_last_slash(path: &str) -> bool {
    path.ends_with(char::is_whitespace) || path.contains(char::is_control)
}

/// Why a path is more likely meant as something else. With `./` before it, it is only a path.
fn other_meaning(path: &str) -> Option<&'static str> {
    let first = path.split('/').next()?;
    if first.contains(':') || first.starts_with('\\') {
        Some("another host's directory must be mounted first")
    } else {
        first.starts_with(['~', '$']).then_some("no shell has expanded it")
    }
}

impl fmt::Display for StoreUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.metadata.fmt(f)?;
        self.data.iter().try_for_each(|data| write!(f, "{DATA_APART}{data}"))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(root) => root.display().fmt(f),
            Self::Pool(url) => url.fmt(f),
            Self::Bucket(url) => url.fmt(f),
        }
    }
}

impl fmt::Display for PoolUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "rados://{}{}", self.pool, tail(&self.namespace, &self.conf))
    }
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}{}", self.bucket, tail(&self.prefix, &self.conf))
    }
}

fn tail(inside: &str, conf: &Option<String>) -> String {
    let slash = if inside.is_empty() { "" } else { "/" };
    let option = conf.as_ref().map(|file| format!("?conf={file}")).unwrap_or_default();
    let last = if needs_a_last_slash(inside) { "/" } else { "" };
    format!("{slash}{inside}{last}{option}")
}

/// There an object's name decides which daemons it waits for. Of two stores, this tells of the first.
pub fn is_rados(url: &str) -> bool {
    url.starts_with("rados://")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn l3603_a_place_that_could_mean_two_things_is_refused() {
        let unclear = "backup01:/vault|root@backup01:vault|[::1]:/vault|file://backup01/vault|file:/vault|~/vault|\
                       $VAULT/moana|\\\\filer\\vault| /vault|/vault |s3://vault/moana\r|s3://vault\r/moana";
        for bad in unclear.split('|') {
            assert!(StoreUrl::parse(bad).is_err(), "{bad:?} is taken");
            assert!(StoreUrl::parse(&format!("/metadata,data={bad}")).is_err(), "{bad:?} is taken");
        }
        for good in
            ["vault", "./backup01:/vault", "/a:b/~c", "/vault /", "s3://a/b\r/", "file:///vault"]
        {
            let url = StoreUrl::parse(good).unwrap();
            assert_eq!(StoreUrl::parse(&url.to_string()).unwrap(), url);
        }
    }
}
