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
    fn parse(url: &str) -> Result<Self, OpenError> {
        let wrong = |why: &str| {
            OpenError(format!(
                "{url:?} is not a store URL ({why}): use /a/directory, rados://POOL or \
                 s3://BUCKET/PREFIX"
            ))
        };
        match url.split_once("://").unwrap_or(("file", url)) {
            ("file", path) => {
                std::path::absolute(path).map(Self::Directory).map_err(|_| wrong("it is empty"))
            }
            _ => Err(wrong("unknown scheme")),
        }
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
        }
    }
}
