# A stray copy of a request made a change that had been lost

## How it showed
In the simulator's seed 31103437 with `--buffer-names`, on c8fb9a7d. A rename was answered early, and lost with all four servers. Its client was told so. An old copy of the request then reached the successor, and the rename was made after all.

## Cause
The change's completion record was lost with it. Only the client's watermark could have shown the copy for what it was, and the one in each request was held back by an older call that was still waiting.

## Fix
A client that has unsettled early answers from a shard begins each new link to it with its whole watermark. Once it has heard of a loss, it sends that on every link, old and new, as it does after a void change.

## Cost
One more message on such links.

## Tests
`a_stray_copy_of_a_lost_change_does_not_make_it_after_all` in the simulator's `witnesses.rs`.
