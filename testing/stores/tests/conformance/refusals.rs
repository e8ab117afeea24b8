//! Stores that cannot be used, and what we say about them.

use std::sync::Arc;

use async_trait::async_trait;
use baton_store::{Condition, Listing, Store, StoreError, StoreOp, StoreReply, StoreResult, Usage};

use crate::CEPH;

#[tokio::test]
async fn a_wrong_url_gets_one_line_that_says_what_to_do() {
    let plain_http = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&plain_http, "AWS_ENDPOINT=http://127.0.0.1:1").unwrap();
    let cases = [
        (String::new(), "use /a/directory, rados://POOL or s3://BUCKET/PREFIX"),
        ("ftp://film".into(), "unknown scheme"),
        ("rados:/film".into(), "a slash is missing"),
        ("s3://".into(), "names no pool or bucket"),
        ("s3://film?region=1".into(), "the only option is conf=FILE"),
        (format!("s3://film?conf={}", plain_http.path().display()), "AWS_ALLOW_HTTP=true"),
        ("/no/such/place".into(), "run `baton format /no/such/place`"),
        ("rados://film?conf=/no/such/file".into(), "set CEPH_CONF"),
        (CEPH.rados_url("film"), "ceph osd pool create film"),
        (CEPH.s3_url("film"), "check that the bucket exists"),
    ];
    for (url, advice) in cases {
        let error = baton_store::open(&url).await.err().expect(&url).to_string();
        assert!(error.contains(advice) && !error.contains('\n'), "{url}: {error}");
    }
}

/// Checks a condition and then writes, with nothing to keep others out between the two.
struct Careless(Arc<dyn Store>);

#[async_trait]
impl Store for Careless {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        let StoreOp::Put { key, body, when } = op else { return self.0.execute(op).await };
        let holds = match self.0.execute(StoreOp::Get { key: key.clone() }).await? {
            StoreReply::Found { version, .. } => when == Condition::Matches(version),
            _ => when == Condition::Absent,
        };
        if !holds {
            return Err(StoreError::Lost);
        }
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        self.0.execute(StoreOp::Put { key, body, when: Condition::Always }).await
    }

    fn list(&self, prefix: &str) -> Listing {
        self.0.list(prefix)
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.0.usage().await
    }
}

#[tokio::test]
async fn the_probe_refuses_a_store_whose_conditions_hold_only_without_a_race() {
    let dir = tempfile::tempdir().unwrap();
    let store = Careless(baton_store::create(dir.path().to_str().unwrap()).await.unwrap());
    let refusal = baton_store::probe(&store).await.unwrap_err().to_string();
    assert!(refusal.contains("lacks atomic conditional writes"), "{refusal}");
}
