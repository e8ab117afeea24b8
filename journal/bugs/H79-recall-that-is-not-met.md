# H79: a rename waited 16 s for a directory's delegation

## How it showed
The simulator found it, with `--strained` and seed 7193451. Just after three servers had been killed, a rename waited 16.7 s for the recall of its target directory. The holder was healthy and answered every reminder, but never gave the directory back.

## Cause
It had given it back already. That `Release` was answered early, and lost with the three servers. The client had forgotten the hold, so it could not release it again, and the successor kept it until it expired.
A file that had just been closed kept its next writer waiting in the same way.

## Fix
The answer to a `Release` waits for the store, so the client sends it again to a successor. Whoever waits for the hold still goes on as soon as the shard has the request.

## Cost
With witnesses, closing a file that has nothing left to commit causes an append at once, and the same mount's next write or change of attributes of that file waits for it. Without witnesses nothing changes.

## Tests
`no_hold_comes_back_when_three_servers_die_just_after_it_was_given_up` in the simulator's `witnesses.rs`, and that seed.

## Attack
With witnesses, all three servers were killed within 8 ms of the closing of twenty files. Another mount then wrote them all within 0.4 s in ten of ten rounds, where it waited 20 s in eight of ten before the fix.
On a bucket whose writes take 30 ms, creating an empty file, closing it and changing its mode went from 4 to 67 ms, and `tar x` and `cp -a` of tiny files took a quarter longer.
