# L303: on S3, a balancer's page passed for the store's answer

## How it showed
An independent test of the stores put a balancer before radosgw, which sent callers to a "sorry" page with a 303 for 3 s. `fsync` succeeded, and the block was nowhere. With a page that always said 200, logs had holes.

## Cause
The HTTP client followed redirects, and made a GET of a PUT. Any 200 with an ETag then counted as written, or as the object. By our reading, a page also parsed as an empty listing, and any 2xx counted as a block's deletion.

## Fix
Only the store's own answer to that very request counts. `OwnAnswers` in `io/store/src/s3/answers.rs` lies under every request, and turns all else into "no answer", which callers wait out.

| Answer | Counts if |
|---|---|
| A redirect | Never, and it is not followed |
| Written | The ETag is the MD5 of what was sent, and there is no body. Of an encrypted object, only the ETag's form is checked |
| An object | Its ETag has S3's form, and it is no HTML. Its seal or hash is checked later, as before |
| Absent | It says `NoSuchKey`, of no other key or bucket |
| Deleted | 204, or an empty 200 with a request id |
| A listing | It is a whole `ListBucketResult`, with a token if it is cut short |
| Any of these, or a failed condition | No cache has given it an age, and it has a request id if this store has ever given one |

A 405 without S3's XML is what a web server says to a PUT, and is now waited out too.

## Options
- Follow only 307 and 308. They lead to the page as well, where a GET gets its 200, or a `NoSuchKey` if the page lives in a bucket.
- Keep `object_store`'s client. It has no setting for redirects, and drops the final URL.
- Always demand a request id. Small S3 servers give none.

## Cost
An MD5 of each upload. A store that redirects, or whose ETag is no MD5 although it does not encrypt, cannot be used; `format` fails there. `object_store`'s undocumented settings of timeouts, pools and HTTP/2 no longer apply, nor its shuffling of addresses.
A proxy that forges a right answer, or a second S3 server behind the same name, is still believed.

## Tests
The three cases of L303. The checks of listings, deletions, ages and request ids have theirs in `answers.rs`.

## The report's leads
`credential issue` whose reply was lost did issue two, by our reading. It now recognises its own write, which has no test. The others lose no data: an unreadable block on RADOS, slow monitors and a cache on a hanging disk all end in a wait or an error.
