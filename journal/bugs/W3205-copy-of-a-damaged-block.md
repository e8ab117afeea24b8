# W3205, P3702: a copy by the store had no evidence that it was whole

**Found by** an independent test of mounts (W3205), and an independent reading of what we assume of S3 (P3702).

## How it showed
- W3205: `cp` and `sync` of a file with a rotten block succeeded, and the copy gave `EIO`. On a directory store the copy was a hard link, so later damage hit both files, and a retry after a crash could skip the sync of its name.
- P3702: every `CopyObject` that succeeded was taken for a failure, since its ETag is in the body. The block was then downloaded, uploaded, and downloaded again. [The journal of copies](../copies.md) blamed radosgw for that slowness, wrongly.

The second hid the first on S3: mending only the answer would have brought W3205 there.

## The cause
`Store::duplicate` was trusted without a look, and turned every error into "not copied". Its test passed on the fallback.

## The rule and the fix
A copy succeeds only with evidence that the new block is whole, and it has bytes of its own.

| Store | Now |
|---|---|
| A directory | The hard link is deleted. The block is read, checked and written, as on RADOS |
| S3 | Each block is stored with the MD5 of what was sent, as `x-amz-meta-md5`. The bucket copies it only if its ETag agrees with that note, and the copy is looked at in the same way. Any other block is read, checked and written, and its copy has a note |

An error of `CopyObject` is now an error, but for a missing original and a server that has no such call.

## Options that lost
- **Check the hash, and then link.** That keeps most of the speed and all of the room, but a safety copy that shares its sectors is none.
- **Read every block on S3 too.** It is the strongest evidence, but then nothing is left of the copy by the store. What we rely on instead is the bucket's own checksums for rot below it, and the ETag for everything above.
- **Compare the copy's ETag with the original's.** Both are of the damaged bytes.

## Cost
A copy on a directory store takes the room of its bytes, and the time to read and write them. On S3 a block from 0.3.0, or in a bucket whose encryption hides the hash, is read and written. The MD5 was being computed already, to check the answer.

## Tests
`testing/cases/copies/blocks.py`, of which three fail on `48cf456b`; the fourth guards S3 now that its copies work. `a_bucket_copies_a_block_by_itself` in the stores' conformance suite asks radosgw, without the fallback.
