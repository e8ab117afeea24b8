# W483: a ctime went back on the mount that changed a name

## How it showed
An independent test of names found it. While one process linked, renamed and unlinked a file, another on that mount saw its ctime go back. A directory's did so beside `mkdir` and `rmdir`.

## Cause
Nobody revokes a mount's own change from it, and for changes of names we left the attributes to Linux. It drops them only after our answer, and may then still take in an older one.
A `stat` shows its own answer even if the kernel ignores that, so one could show the new time and the next the cached one.

## Fix
A change of names follows the rule of `setattr` and `write`: the kernel forgets the attributes first, and is promised none until the end. `Names::begin_change` does that for the directories, for what the names lead to, and for the target of a link.

## Cost
One notice for each of those inodes. While a change waits, paths through its directory ask the mount.

## What was left
With the fix, the file's case failed once in a run of the whole suite on an overloaded machine, by 7.8 ms. That was not traced, and seven other runs passed.
Our guess: Linux marks attributes valid before it stores their times, and a cached `stat` takes no lock. If so, only a timeout of zero ends it, as for [K24](K24-attributes-of-a-starved-thread.md).
With that timeout, which was then undone, both races passed once. That is too few to show that so rare a failure had gone.
That guess fits the kernel's source, and release 0.3.0 [changes the timeouts](../attribute-timeouts.md) for it. A directory's `chmod`, `chown` and `utimes` [kept the gap](../attribute-timeouts.md#answers-that-must-get-through) for longest.

## Tests
The case `kernel_keeps_a_files_times_through_its_own_unlink`. The races `own_links_and_renames_set_a_files_ctime_back` and `own_changes_leave_a_directorys_old_times` both failed within seconds without the first fix. With only that, the second failed in two runs of six.
