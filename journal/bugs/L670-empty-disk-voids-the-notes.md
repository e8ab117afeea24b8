# L670: one server with an empty disk made the others ignore their notes

## How it showed
A backup was moved into the store's place, and a new machine started first. The others joined it, and a synced file was gone. An independent test of the fix of [U3](U3-store-that-went-back.md) found it.

## Cause
Notes of another site counted only while the superblock named another site, and the first server records the new one.

## Fix
A server goes by its note of the same URL until it has one of this site itself. It then refuses, and [stops the others](L711-server-that-knew-better.md).

At first that held for a copy of the metadata alone too. Its servers then ended, where they should stay up and serve no shard. The test `a_copy_of_the_metadata_is_never_served_against_the_originals_blocks_until_it_is_adopted` showed it.

## Cost
A server that has served an unadopted copy under production's URL and name, and then joins production with that disk, stops production's shards.

## What is left
The new machine serves until another starts. It cannot tell such a store from one that has been moved.

## Test
The case `new_machine_is_first_on_a_copy_in_its_originals_place`.
