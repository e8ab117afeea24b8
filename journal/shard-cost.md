# What a shard's core costs

## The problem
One server should make 67,000 durable creates a second, which leaves its one thread 15 µs for each create and its
close. Profiles of a whole server were mostly the kernel and the store, so `cores/shard/examples/cost.rs` drives the
core alone: 1,000 clients, each filling its own directory with 1,000 files.

    cargo run --release -p baton-shard --example cost

## The wrong guess
We expected the maps and the allocations of each request. The profile was led by copying and building pages. Once 8 MB
were dirty, write-back went round all thousand directories, and wrote each whole page again for every few new files.

## What was changed
Write-back now hurries at 24 MB, and then takes only the directories with more than their share of it. With that came
three small things: ids compare as two numbers, bytes are encoded by slice, and a capability's holders need no
allocation until there are five. They were measured together, old and new side by side on a busy machine:

| | Before | After |
|---|---|---|
| Create and close | 32 µs (32 to 39 in five runs) | 18 µs (one run) |
| Lookup among a million files | 4.8 µs | 4.8 µs |
| A cached file | 117 B | 117 B |
| A capability with one holder | 84 B | 68 B |
| Each, with five holders | not measured | 14 B |

What is left of a lookup is mostly cache misses: two binary searches in a page, and two entries in a table of holders.

## What it costs
Up to three times as much is dirty, so a checkpoint, and the replay after it, can be three times as large. A move still
writes its subtree back first if more than 1.5 MB of it is dirty.

## The miss
A capability that one client holds alone costs 68 B, against a target of 16. Shared ones cost 4 B for each further
holder, and a listing is one capability for a whole directory, which is how a render farm holds nearly all of them.
A shard keeps at most four million, and recalls the coldest directories beyond that.
