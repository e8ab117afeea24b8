# W445: a snapshot lacks stores into a live mapping, and does not count them

## How it showed
A process stored into a shared mapping, and called no `msync`. A snapshot had the old bytes, and its `unflushed` was 0. An independent test of the operator's tools found it.

## Cause
Presumably a snapshot's recall flushes the client's buffer, but not the kernel's dirty pages. That has not been traced.

## Fix
An earlier attempt had the snapshot force the write-back of mappings. That lost data, which is worse, so it was not kept.
Nobody has synced those stores, so the snapshot may lack them. It counts each file whose [mark](../marks.md) says that pages are lent, whether or not they were stored into.

## Test
The case `snapshot_lacks_stores_into_a_mapping_and_counts_none`.
