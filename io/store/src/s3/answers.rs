//! Tells the store's own answer to a request from anything else that may come back: a redirect, a
//! balancer's page, or a cache's copy. Every request to a bucket passes through here, and whatever
//! does not fit its request counts as no answer at all.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::Method;
use reqwest::header::{CACHE_CONTROL, HeaderValue};

use super::copies::NOTE_HEADER;
use super::errors::element;

/// S3 servers number their answers, and web servers do not.
const MARK: &str = "x-amz-request-id";

#[derive(Debug)]
pub struct OwnAnswers {
    /// It must follow no redirect.
    http: HttpClient,
    store_marks_its_answers: AtomicBool,
}

impl OwnAnswers {
    pub fn over(http: HttpClient) -> HttpClient {
        HttpClient::new(OwnAnswers { http, store_marks_its_answers: false.into() })
    }
}

#[async_trait]
impl HttpService for OwnAnswers {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method().is_safe() {
            request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        }
        let mut answer = self.http.execute(request.clone()).await?;
        let (status, is_marked) = (answer.status(), answer.headers().contains_key(MARK));
        let why = match (status.as_u16(), header(&answer, "location")) {
            (300..=399, Some(to)) => format!("{status}: it was sent on to {to}"),
            // These say what the store has or has done. All others are failures, whoever gives them.
            (200..=299 | 304 | 404 | 412 | 416, _) => {
                if (is_marked || !self.store_marks_its_answers.load(Relaxed))
                    && header(&answer, "age").is_none_or(|age| age == "0")
                    && fits(request, &mut answer).await?
                {
                    self.store_marks_its_answers.fetch_or(is_marked, Relaxed);
                    return Ok(answer);
                }
                format!("{status}, which is not an S3 server's answer to this request")
            }
            _ => return Ok(answer),
        };
        Err(HttpError::new_boxed(HttpErrorKind::Unknown, why.into()))
    }
}

async fn fits(request: HttpRequest, answer: &mut HttpResponse) -> Result<bool, HttpError> {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let is_listing = uri.query().is_some_and(|it| it.contains("list-type="));
    Ok(match (method, answer.status().as_u16()) {
        (Method::HEAD, _) | (Method::DELETE, 204) | (Method::GET, 416) => true,
        (Method::PUT, 304 | 412) => {
            ["if-match", "if-none-match"].iter().any(|it| request.headers().contains_key(*it))
        }
        // An empty page says the same, so here the mark is needed in any case.
        (Method::DELETE, 200) => {
            answer.headers().contains_key(MARK) && text(answer).await?.is_empty()
        }
        // A copy's tag is in the body, and so is an error that has come after the status.
        (Method::PUT, 200) if request.headers().contains_key("x-amz-copy-source") => {
            let text = text(answer).await?;
            ["</CopyObjectResult>", "</Error>"].iter().any(|it| text.trim_end().ends_with(it))
        }
        (Method::PUT, 200..=299) => {
            // The tag of an encrypted object is no hash of what was sent.
            let is_encrypted = (answer.headers().keys())
                .any(|name| name.as_str().starts_with("x-amz-server-side-encryption"));
            let noted = request.headers().get(NOTE_HEADER).and_then(|it| hash(it.to_str().ok()?));
            let sent = request.into_body().collect().await?.to_bytes();
            let ours = || noted.unwrap_or_else(|| u128::from_be_bytes(Md5::digest(&sent).into()));
            hash_in_tag(answer).is_some_and(|tag| is_encrypted || tag == ours())
                && text(answer).await?.is_empty()
        }
        (Method::GET, 200) if is_listing => {
            let text = text(answer).await?;
            let is_cut = element(&text, "IsTruncated") == Some("true");
            text.trim_end().ends_with("</ListBucketResult>")
                && (!is_cut || element(&text, "NextContinuationToken").is_some())
        }
        // That asks for the keys of a session, and says nothing of any object.
        (Method::GET, 200) if uri.query() == Some("session") => true,
        (Method::GET, 200 | 206) => {
            hash_in_tag(answer).is_some()
                && header(answer, "content-type").is_none_or(|it| !it.starts_with("text/html"))
        }
        (_, 404) => {
            let text = text(answer).await?;
            element(&text, "Key").is_none_or(|key| {
                uri.path().rsplit('/').next() == key.rsplit('/').next() || key.is_empty()
            }) && element(&text, "BucketName").is_none_or(|it| uri.to_string().contains(it))
        }
        _ => false,
    })
}

fn header<'a>(answer: &'a HttpResponse, name: &str) -> Option<&'a str> {
    answer.headers().get(name)?.to_str().ok()
}

/// A backup may have been put back in parts, whose number then follows the hash.
fn hash_in_tag(answer: &HttpResponse) -> Option<u128> {
    hash(header(answer, "etag")?.trim_matches('"').split('-').next()?)
}

fn hash(digits: &str) -> Option<u128> {
    u128::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 32)
}

/// Reads the body, and leaves it in the answer.
async fn text(answer: &mut HttpResponse) -> Result<String, HttpError> {
    let body = answer.body_mut().collect().await?.to_bytes();
    *answer.body_mut() = body.clone().into();
    Ok(String::from_utf8_lossy(&body).into())
}

/// Has `object_store` use this client.
#[derive(Debug)]
pub struct Given(pub HttpClient);

impl HttpConnector for Given {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[derive(Debug)]
    struct Script(Mutex<Vec<HttpResponse>>);

    #[async_trait]
    impl HttpService for Script {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            Ok(self.0.lock().unwrap().remove(0))
        }
    }

    #[tokio::test]
    async fn only_an_answer_that_fits_its_request_counts() {
        const OF_X: (&str, &str) = ("etag", "\"9dd4e461268c8034f5c8564e155c67a6\"");
        const OTHER: (&str, &str) = ("etag", "\"0123456789abcdef0123456789abcdef\"");
        let cut = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
        let rows: [(_, _, u16, &[_], _, _); _] = [
            ("PUT", "/b/k", 200, &[OF_X], "", true),
            ("PUT", "/b/k", 200, &[OTHER], "", false),
            ("PUT", "/b/k", 200, &[OTHER, ("x-amz-server-side-encryption", "aws:kms")], "", true),
            ("PUT", "/b/k", 412, &[], "", false),
            ("GET", "/b/k", 200, &[OF_X], "x", true),
            ("GET", "/b/k", 200, &[OF_X, ("age", "3")], "x", false),
            ("GET", "/b/k", 200, &[OTHER, ("content-type", "text/html")], "sorry", false),
            ("GET", "/b/k", 404, &[], "<Code>NoSuchKey</Code><Key>k</Key>", true),
            ("GET", "/b/k", 404, &[], "<Code>NoSuchKey</Code><Key>sorry.html</Key>", false),
            ("GET", "/b?list-type=2", 200, &[], "<ListBucketResult></ListBucketResult>", true),
            ("GET", "/b?list-type=2", 200, &[], "<html></html>", false),
            ("GET", "/b?list-type=2", 200, &[], cut, false),
            ("DELETE", "/b/k", 200, &[], "", false),
            ("DELETE", "/b/k", 204, &[], "", true),
            ("DELETE", "/b/k", 204, &[(MARK, "1")], "", true),
            ("DELETE", "/b/k", 204, &[], "", false),
        ];
        let answers = rows.map(|(_, _, status, headers, body, _)| {
            let mut answer = HttpResponse::new(String::from(body).into());
            *answer.status_mut() = status.try_into().unwrap();
            for (name, value) in headers {
                answer.headers_mut().insert(*name, HeaderValue::from_static(value));
            }
            answer
        });
        let client = OwnAnswers::over(HttpClient::new(Script(Vec::from(answers).into())));
        for row @ (method, path, .., counts) in rows {
            let mut request = HttpRequest::new(String::from("x").into());
            *request.method_mut() = method.parse().unwrap();
            *request.uri_mut() = path.parse().unwrap();
            assert_eq!(client.execute(request).await.is_ok(), counts, "{row:?}");
        }
    }
}
