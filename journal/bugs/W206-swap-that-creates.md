# W206: `format` accepted a store whose swap creates a missing object

## How it showed
MinIO of January 2025 ignores `If-Match` if the object is missing. With one swap delayed there, a removed directory came back, as in [W19](W19-s3-retries-and-404.md).

## Cause
The probe swapped only objects that existed. The check at a server's start tried two conditions, only on the metadata, and took a full or refusing store for a sound one.

## Fix
Each round of `format` now also deletes its object, swaps it, and races to create it again. On both halves.

A bucket can move after `format`, so its handle (`Checked` in `io/store/src/probe.rs`) tries four things before it sends its first conditional write of metadata: a swap of a missing object, a create, a second create, and a swap of another version.
That covers `adopt` and `credential` too, and a bucket that was full when its server started. Servers and gateways ask for the verdict on both halves as they start, so that they end with a clear message.

## Options
- Keep writing the superblock over itself. That cannot try a missing object, and on a store that ignores conditions it could undo a change of the superblock.
- Make blocks wait for the check too. No loss rests on their condition, since their names are unique and their bytes verified, and each of thousands of mounts would pay eight requests.

## Cost
Eight small requests for each handle of a server on S3, once. The check finds no fault that takes a race; only `format` does.

## Tests
The three cases of W206, which fail without the fix. radosgw passes the longer probe in `testing/stores`.
