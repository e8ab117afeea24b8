# L302: a mount that came back after an hour deleted a block that its file used

## How it showed
An independent test of the stores froze a mount just before it heard that two writes had been committed. Another mount synced the files. An hour later the first came back, and from then on one file gave `EIO`: its block was gone.

## Cause
A shard forgets a silent session's records after an hour. It then took the repeated flush for a new one, and answered `Expired`, or `Withdrawn` if the writer had been killed.
The client took any error of a flush for proof that it had never been made, and deleted the batch's blocks. A mount with keys does that in the store, and asks nobody.

## Fix
The rule: a block that a flush has named is deleted only on the shard's word that this flush changed nothing.

- A batch counts the flushes that have named it and have not been so refused. `Batch::unused_blocks` is the only source of blocks to delete, and is empty while there is one.
- The shard's word is one of six refusals that it gives only after a look at its records. `Expired`, `Forgotten`, `Quarantined` and the rest leave the blocks to the sweep.
- The shard checks a flush's hold before all else. While that stands, so does the session's record.
- Servers of 0.2.0 do not, so the client also believes no refusal of a flush that is over half an hour old. The writers of such a flush are told that its outcome is unknown, which is `EIO`.

## Options
| Option | Verdict |
|---|---|
| The shard answers `Forgotten` | Mounts of 0.2.0 delete the blocks on that too, even where `Expired` spares them. And a withdrawn request does not tell its age |
| Send every discard by a server | A server answers only with its log, and discards are what makes room on a full store |
| Never discard what was named | A writer at its quota would fill the store, and its allowance at a gateway, until the next sweep |
| Keep records for ever | No bound |

## The other places that delete a block
| Place | Why it is safe |
|---|---|
| A batch that is cut off, sent inline or given up at the end of a session | They had the same fault, after a forgotten flush that was refused for want of room. They now use the same list |
| The loser of a hedged upload, and an upload that nobody wants any more | No flush is sent before its blocks are stored, and no name is given out twice |
| The shard's collector | It waits until the edit that freed the block is stored |
| The sweep | It asks the file's owner, which spares all that a hold could still commit |
| `settle_file`, despite a live hold | Only after the owner has said that no extent uses the block, and its session that none will. An honest client says so by the rule above. A modified one spoils only a file that it may overwrite anyway |

We did not build a log of condemned blocks with a day's delay. It would keep a full store full for that day.

## Cost
The blocks of a flush that ends in doubt stay until the next sweep. A mount of 0.2.0 keeps the bug.

## Tests
`traps::discards` in the simulator. With `NamedBlocksAreSpared` off it finds the missing block. No earlier story lasted an hour.
Our first version of it passed without the fix. It overwrote half of a tiny file, which presumably was compacted within the hour.
