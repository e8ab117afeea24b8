# W207, H203: the request for a bucket's figures went its own way

## How it showed
After a 503, `df` showed 1 PiB in a full bucket, and blocks went into the reserve. With `AWS_ALLOW_INVALID_CERTIFICATES`, files worked and `df` hung.

## Cause
The S3 library cannot send a `HEAD` of a bucket, so we send it with a client of our own. That had one of the settings, and nobody looked at the status. Uploads took any failure for unlimited room.

## Fix
`settings.rs` reads the settings once, for both clients. It also knows `AWS_CA_BUNDLE`, which adds to the system's authorities.

A store is unbounded only if it works and has never given this process figures. A `HEAD` has no body, so after a 403 or a 404 a read shows whether the keys lack only the right to ask.
Once figures have come, an answer without any is an error, on RADOS too. Meanwhile uploads use up what the last figures left, and an upload that has had none yet waits.

## Options
`df` could show the last figures. They could be of any age, and it [waits through outages](H110-statfs-in-an-outage.md) already.

## Tests
The cases of W207 and H203.
