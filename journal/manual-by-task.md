# A manual by task, and a first deployment from it

`docs/operations.md` had 8,000 words, from a pool's rights to `fsck`. Nobody who had an error could find it there, and no page listed the commands or the metrics.
It is now five pages, for deploying, volumes, operations, troubleshooting and recovery. The differences between kernels stood in four pages, and are now one table. `scripts/check-links` is in the lint, and found one dead anchor on its first day.

## The references
| Option | Why it won or lost |
|---|---|
| Write them by hand | They would be out of date within a week |
| `clap-markdown` | It repeats the shared options under each command. We did not try it |
| A hidden command that prints them | It would ship a generator in the product |
| **Two tests that compare a page with what the program says** | `UPDATE_EXPECT=1` writes the page. The metrics are scraped from real processes, since their names are spread over the code that measures them |

The pages showed 16 arguments with no help, and 29 metrics of shards whose help was "As it is now" or "Since this start of the shard". All now have their own. The references add about 8,000 words to the manual, which nobody has to maintain.

## What was deleted for old programs, and what was not
`baton witnesses off` is gone. It acted only on servers of 0.2.0, to which this release cannot talk. A review noted that a script from 0.2.1's changelog now fails there, so the changelog has the step.
The hidden options `--witnesses`, `--rack`, `buffer_names` and `long_names` stay, in about 20 lines. Units and scripts have them, and nobody would gain if those stopped.

## A first deployment
A model that had seen only the manual and the package of `581e7af6` deployed three keepers, three servers, two gateways and two mounts on its own Ceph, with TLS, and needed no help.
It ran a night, `run`, snapshots, mirrors, events, limits, clones and stripes, and replaced the mounts under two writers, also by `dpkg -i`. No line was lost. It ran each unit's command by hand, so no systemd was tested, and neither was S3.

| It found | What we did |
|---|---|
| `status` said "Level 12" when it could reach no server at its listed address (W2180) | Fixed |
| Unmounts that stay busy after a loss | Listed as P2170 to P2172. Tracing them found W2174, which is fixed, and W2175 |
| Nine misleading messages | Six are mended. `evict` still takes no machine's name, `caps` gives none for a dead mount, and a refusal of `status` does not mention a monitor's credential |
| Eleven gaps in the manual, such as the host name that a server gives out | All are filled, but that the package has no journal for its links to lead to |
| `baton clients` shows a renewed credential's old serial, and the manual page of `run` lacks its `--` | Not mended |
