//! What a failed request means: that the bucket is full, that a person must act, or that another
//! try may work. Callers wait out only the last, so nothing that lasts may pass for it.

use std::error::Error as _;
use std::iter::successors;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::{Error, RetryError};

use crate::StoreError;

/// How servers say "full" in an error's code or message, in lower case. Amazon never does.
const FULL: [&str; 6] = [
    "quotaexceeded",
    "quota exceeded",
    "quota is reached",
    "insufficientcapacity",
    "storagefull",
    "no space left on device",
];
/// These come with a status that blames the request, but it was only slow or garbled on its way.
const PASSING: [&str; 5] =
    ["RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "SlowDown"];
/// What the HTTP client says of a wrong setting, and what to do then.
const WRONG_SETTINGS: [(&str, &str); 3] = [
    ("invalid peer certificate", "its certificate is not trusted; check AWS_CA_BUNDLE"),
    ("InvalidContentType", "it does not speak TLS; check AWS_ENDPOINT"),
    ("redirect without LOCATION", "the bucket is in another region; check AWS_REGION"),
];

/// Whether the same request would get this status again. A 404 may be that of a proxy whose
/// servers are away.
pub fn is_lasting(status: u16) -> bool {
    let may_pass = matches!(status, 404 | 408 | 409 | 412 | 421 | 423 | 425 | 429 | 499);
    !may_pass && matches!(status, 300..=499 | 501 | 505)
}

/// Whether the server answered with this code.
pub fn says(error: &Error, code: &str) -> bool {
    field(error, "Code") == Some(code)
}

pub fn status(error: &Error) -> Option<u16> {
    Some(cause::<RetryError>(error)?.status()?.as_u16())
}

pub fn failure(error: Error) -> StoreError {
    let (code, message) = (field(&error, "Code"), field(&error, "Message"));
    let said = code.into_iter().chain(message.filter(|it| !it.is_empty()));
    let said = Vec::from_iter(said).join(": ").replace('\n', " ");
    let is_full = FULL.iter().any(|words| said.to_lowercase().contains(words));
    let why = error.to_string().replace('\n', " ");
    match (status(&error), code.unwrap_or_default()) {
        // That says nothing against the keys, and another machine may well be served.
        (_, "RequestTimeTooSkewed") => {
            StoreError::Unavailable("its clock is too far from this machine's".into())
        }
        // The quota that a 429 speaks of is one of requests.
        (Some(status), _) if status == 507 || is_full && status != 429 => StoreError::Full,
        (_, code) if PASSING.contains(&code) => StoreError::Unavailable(why),
        // So says a web server that stands in for the store, to anything but a read.
        (Some(405), "") => StoreError::Unavailable(why),
        (Some(status), code) if is_lasting(status) || code == "NoSuchBucket" => {
            StoreError::Refused(if said.is_empty() { why } else { said })
        }
        (Some(_), _) => StoreError::Unavailable(why),
        (None, _) => unanswered(&error, why),
    }
}

fn unanswered(error: &Error, why: String) -> StoreError {
    let causes = Vec::from_iter(causes(error).map(ToString::to_string)).join(": ");
    let wrong = WRONG_SETTINGS.iter().find(|(words, _)| causes.contains(words));
    let is_invalid = matches!(error, Error::NotImplemented { .. } | Error::NotSupported { .. })
        || cause::<HttpError>(error).is_some_and(|it| it.kind() == HttpErrorKind::InvalidRequest);
    match wrong {
        // A machine that has just booted may not know the date yet.
        Some((_, advice)) if !causes.contains("not valid yet") => {
            StoreError::Refused((*advice).into())
        }
        _ if is_invalid => StoreError::Refused(why),
        _ => StoreError::Unavailable(why),
    }
}

fn causes(error: &Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    successors(error.source(), |it| (*it).source())
}

fn cause<T: std::error::Error + 'static>(error: &Error) -> Option<&T> {
    causes(error).find_map(|it| it.downcast_ref())
}

/// Of the XML in the server's answer.
fn field<'a>(error: &'a Error, name: &str) -> Option<&'a str> {
    element(cause::<RetryError>(error)?.body()?, name)
}

pub fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = xml.split_once(&format!("<{name}>"))?;
    Some(rest.split_once(&format!("</{name}>"))?.0)
}
