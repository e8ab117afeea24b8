# H117. A bucket at its quota of objects could not be emptied

## How it showed
A tester of the clients found it, on radosgw and with no fault. Once small files had used the quota up, every `rm` failed with `ENOSPC`, and `df` showed 1 PiB free.

## Cause
As in [H111](H111-out-of-inodes.md), the reserve counted only bytes. The ballast is sixteen objects, which sixteen records of a log use up.

## Fix
The store reads the bucket's count and quota of objects too, and keeps the same reserve of them as a directory store does of inodes. `df` shows no more than the objects that are left could hold.

## Cost
An eighth of the quota, up to 262,144 objects, is kept back. A user's quota, and those of other S3 servers, are still not seen.

## Tests
The case `files_use_up_a_buckets_quota_of_objects`.
`files_use_up_a_quota_of_objects_that_the_bucket_does_not_show` is expected to fail.

## A bug of the fix
A tester of this fix found that radosgw still tells of a quota that has been disabled, and does not say that it is. So we now enforce such a quota of objects, as we already did one of bytes. Set it to -1 instead.
We kept the fix, since with the old bug nothing could even be removed. The case `quota_that_is_switched_off_refuses_writes` is expected to fail.

## Attack
On radosgw, 500 files were written with no quota, with one of bytes and with a large one of objects. A quota of objects that has been disabled is still reported by radosgw, and now gives ENOSPC; the old release does that only for a disabled quota of bytes.

## What the operator can state
No answer of radosgw tells a disabled quota from one in force, and only a write beyond the quota would show which it is. By then the reserve is gone. So the operator says it: `BATON_BUCKET_MAX_BYTES` and `BATON_BUCKET_MAX_OBJECTS`, in the environment
or the bucket's `conf` file, are a number or `none`, and replace what the bucket tells. A number also keeps a reserve below a user's quota. Other S3 servers do not tell how much is used, so there it changes nothing.
The cases are `operator_says_that_a_quota_is_switched_off` and `files_use_up_a_quota_of_objects_that_the_operator_has_stated`. Without the settings, both faults remain.
