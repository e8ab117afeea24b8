# L95: `adopt` took half of a stopped original for a whole copy

## How it showed
A file system was at `META,data=DATA`, and stopped. `baton adopt META` succeeded without `--in-place`. The right URL was then refused, all credentials were void, and at `META` every file with a block gave `EIO`.
A tester of the operator's tools found it.

## Cause
A store in one piece may be adopted without its `data/owner`. `adopt` asked only whether the URL was in one piece, and not whether the file system had been.

## Fix
It asks both. Metadata whose blocks were elsewhere is accepted only with a data store that has an owner or anchors.

## Cost
Metadata whose data store is lost altogether can be adopted only with an empty one at the same site, or with one that has an anchor.

## Test
The case `adopt_of_the_original_without_its_data_half`.

## Attack
A store was split, joined again and copied without its owner, and each was adopted and served whole. The metadata alone, and a copy of it, were refused.
