# H202: refusals that last passed for outages

## How it showed
On MinIO, `fsync` hung at a bucket's quota and on a full disk, and a server in the wrong region waited for ever.

## Cause
The backend knew three codes for "full" and three answers for "refused". All else was "did not answer", which callers wait out.

## Fix
A list of codes would miss the next server's, so `io/store/src/s3/errors.rs` turns the default round, and goes by the status.

| Answer | Means |
|---|---|
| 507, or a code or message that speaks of a quota, of capacity or of no space, unless the status is 429 | Full: `ENOSPC` |
| 404 without `NoSuchKey` or `NoSuchBucket`, 408, 409, 412, 421, 423, 425, 429, 499, and a 5xx other than 501 and 505 | It may pass |
| A 400 for a request that was slow or garbled, and a 403 for [a wrong clock](H112-wrong-clock-on-s3.md) | It may pass |
| Any other 3xx or 4xx, 501, 505 | Refused, with the server's code and message |
| A certificate that is not trusted, TLS to a plain port, a request that cannot be built | Refused, with the setting to check |

An endpoint without a scheme is refused when the store is opened. On RADOS and in a directory, `EOPNOTSUPP`, `EFBIG` and `EMSGSIZE` are refusals too.
A refusal is still tried again for half a read lease, and kept writes for longer, so to misjudge a passing answer costs an error and no data.

## What is left
A name that does not resolve, a port that is closed, and missing keys, which the S3 library takes for a reason to ask a cloud's instance service, look like a store that has yet to start. They are waited for, and the log says why.

## Tests
The three cases of H202, on a small server that imitates these answers. We have not run MinIO itself against the fix.
