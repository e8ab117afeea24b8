# L1. An older store into a mapping undid a later synced write

## How it showed
One mount stored into a mapping. Later another wrote the same bytes and synced them, or truncated the file. Then the store was written back over that.
Two mounts with stores in one file were enough, or 400 files at once, or one mount that stood still for a read lease, even a third that had only read.

## Cause
A page that could be stored into needed only a read capability. The shard waited for its stores as part of a revocation, which ends with the read lease, and let two storing mounts pass each other.

## Fix
Such a page is [lent only under the right to buffer](../../docs/protocol.md#mappings), which is exclusive and logged. The right is released after the pages have been dropped and their stores committed,
or it expires, and then their write-backs are refused. `Op::Map`, `Op::Keep` and `ToShard::Storing` are gone, and with them every timer that ended a wait for stores.

Three more ways led to the same loss.
- Before Linux 6.6 a `write` fills pages without a fetch. It now takes the right first. It must not wait for a take-back, which may be waiting for its last page, so it joins the loan and drops its pages itself.
- Before 6.16 the kernel can hold a write-back back after its page has gone. The take-back waits for the file's lock to pass.
  If it cannot, because the holder may be waiting for the take-back, a write-back that comes later is refused and reported as lost.
- A truncate overtakes kept writes, and would not have cut a dirty page off. It now does so only while their mount gives way, which it does only between loans.

## Cost
- The protocol has changed.
- Linux does not say whether a page is loaded from or stored into. So any fetch of a file that the mount has open for reading and writing waits and fails as a write does: for a write lease beside a dead writer,
  and with `SIGBUS` or an error while the right cannot be logged. A mount that is frozen with such pages holds writers up for a write lease, and expires.
  That is [H25](H25-read-waits-as-a-write.md), of which only the expiry has since been mended.
- Before 6.16, a take-back waits up to two seconds for a `write` to the file whose buffer is being fetched.
- Mounts that keep touching such pages of one file take turns. Before 6.6 that includes `read`. Since 6.6, a reader that opens the file beside such a descriptor bypasses the page cache instead.

## Tests
The cases of L1. The stories in `cores/client/tests/stories/loans.rs` and `cores/shard/tests/stories/mappings.rs`. The simulator has two mappers and no excuse for a mixture.
Through mounts, `mappings::stores_writes_and_truncates_of_two_mounts_take_effect_in_their_order` and the two tests that follow it, and `a_mount_that_is_frozen_for_less_than_a_write_lease_keeps_its_stores_and_undoes_nothing`.

## Attack
The cases in `testing/cases/stores-in-order` have three mounts store, load, write, punch, copy, link and truncate in turn, and compare every byte with a model. They fail at once without the fix.
With it they passed under pauses, moves, takeovers, expiries and a full store, on Linux 7.3 and 6.1. On 7.3 they also passed with 150 files for each mount, evictions, `syncfs`, `RWF_DSYNC`, no loop device,
the fast paths, all servers frozen, all servers killed under witnesses, and one mount cut off for less and for more than a write lease.

Two things broke, both before Linux 6.6.
- A fetch whose caller had been killed went on, and take-backs still went around its page. A `write` filled that page, and a store into it then undid another mount's synced write.
  Such a fetch now ends before its caller is let go. The case `fetch_of_a_killed_caller_hides_a_dirty_page` failed in two runs of three without that.
- Two mounts that wrote the file from each other's mappings made each other start again, for up to 78 s. The fault of each locked the page that the other's `write` needed, until the other's buffer had been taken back.
  A mount that lacks the right now refuses the readahead of a writing caller, which unlocks those pages, and the kernel then fetches them one by one.
  `mounts_that_fill_pages_from_each_others_mappings_while_they_store_all_get_on` failed six runs of six on 6.1 before, and passed nine of nine after. Each such write can still wait a few seconds.

Six processes then shared the pages of two files through three mounts, on Linux 7.3, 6.12 and 6.1. Each stored, also from a child and after `mremap`, wrote with `O_DIRECT` and `O_SYNC`, punched, copied, appended, truncated and linked.
No byte was wrong, but [H34](H34-zero-range-and-a-fetch.md) showed. Another mount overwrote the stores in 4,000 files at once, and none came back. A thread that was starved after its punch or copy did break the order: that is [L30](L30-late-erasures.md).
SQLite in both of its modes and git ran side by side on all three kernels with no error.
