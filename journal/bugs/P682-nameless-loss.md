# P682. The loss of a nameless file could not be acknowledged by its directory

An independent test of the fix of L640 found it, and that fix caused it.

A removed but open file in `DIR` loses a write. `losses DIR --acknowledge` ended only the losses that it found by name below `DIR`, so this one stayed, and failed `syncfs` and a rename of `DIR`.

**Fix.** A file that has no name anywhere counts as lying where it was created (`found_below`), as it does for a rename. One that has a name elsewhere still does not, which was L640.
Our first try asked only for a link count of zero, and failed: after the expiry its shard no longer has the file at all.

**Cost.** The command reads the attributes of each listed file that its search has not found.

**Test.** `acknowledging_a_shot_leaves_the_loss_of_its_nameless_file`. It also checks that acknowledging another directory leaves the loss.
