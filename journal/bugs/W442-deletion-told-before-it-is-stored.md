# W442: a snapshot was pruned although its deletion was never stored

## How it showed
One snapshot was deleted while another was being taken, and the volume's server had lost its store. After the takeover the first was still listed, and its files on another shard gave `ESTALE`. An independent test of the operator's tools found it.

## Cause
The message that ends an era lists the eras that are kept. It was built from the catalog in memory, which had the deletion already.

## Fix
That list is made when the era is drawn, and no message leaves before the drawing is stored. A later deletion travels only in a notice, which waits for the store.

## Cost
None.

## Test
The case `snapshot_whose_deletion_was_never_stored`.
