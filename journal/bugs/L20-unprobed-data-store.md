# L20: `format` gave one data store to two file systems

## How it showed
On an S3 server that ignores conditions, a second `format` replaced `data/owner`.

## Cause
All of the probe's keys went to the metadata store, and only the conditional write protected `data/owner`.

## Fix
The probe also races keys under `data/`. Before it writes anything, `format` refuses a data store that has an owner, an anchor or another's superblock, and a metadata store that has another's `data/owner`.

## Cost
`format` makes twice as many probes.

## Tests
The case `format_with_a_data_store_that_ignores_conditions`, and `procedures::a_format_in_a_directory`.
