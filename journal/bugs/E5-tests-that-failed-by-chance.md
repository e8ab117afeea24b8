# E5. Tests that failed now and then

## How it showed
`a_lost_directory_object_fails_its_files_alone…` failed in about one run of six, because the object that it meant to remove did not exist yet. It and two tests of `operating.rs` also failed on a disk that was under 10% free.

## Cause
The first waited for `dirty_bytes` to be zero, and a status shows a reading that can be older than the test's own changes. All three expect to see only the problems that they cause, and a nearly full store is one more.

## Fix
`Cluster::gauge` waits for a reading that was taken after it was called, and the three waits for a shard's gauge use it. The tests that look at problems have a disk of their own.
The one failure of `suites::fsx` is still not explained.

## Cost
Each look at a gauge takes up to a second.

## Tests
The three tests failed on a file system that was 7% free, and now pass there.
