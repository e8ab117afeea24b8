# L441: `adopt` took a copy that lacked some of its log

## How it showed
A backup lacked one log record, or all of `log/`. `adopt` succeeded, 12 to 30 of 30 older files were gone, `fsck` found nothing, and `gc` deleted their blocks. An independent test of the operator's tools found it.

## Cause
`adopt` took every short log for an older one. It then deleted the records beyond the gap and the notes of the ends, which were the evidence.
With a note it also deleted the records that only the note carried.

## Fix
Only the data store's anchors mean "newer". All other evidence is the copy's own, and `Inventory::lost` judges it before anything is written. `adopt` refuses if:
- replay stops short of the furthest note of the end, spares included, or, without a note, of what a later record knew to be stored
- a shard of the roster has an anchor, but no claim or no record
- a claim, a record on replay's way, a note or a head is damaged
- a checkpoint, a leaf that a head lists, or the root's head is missing
- an object is listed, but reads as missing.

Records that a note carries are appended. `--accept-incomplete` gives up what is missing, for when no whole copy is left.

The first idea was to refuse every gap. But a whole backup on top of a trimmed log has one, with the later records beyond it. Nothing past the note was confirmed, so the note decides.

One lack is not seen. Another head than the root's is missed only when it is read, since its anchor may be a leftover. It then gives `EIO`, keeps its blocks, and can be put back.
Checkpoints and leaves are only listed, so the servers find damage inside them.

## A copy without its last records and its note
We first took that for the same as an older copy. It is not: an owner notes the end as soon as it has started, so an older copy has an older note. `adopt` now refuses a log that has been claimed and served in this generation and has none.
It no longer deletes the notes, or a second run after an interruption would refuse its own work. A shard that was killed in its very first start, between its first record or anchor and its first note, is refused too, and needs the flag.
A copy with an older note and the records up to that is an older copy.

## Cost
`adopt` reads every directory's head and lists the leaves. That was not measured. To give up a log whose end is lost takes the new flag.

## Test
The cases in `stores/incomplete_copies.py`.
