# H3207. A replacement whose program lay on the mount hung it for good

An independent test of mounts found it. It is fixed.

## How it showed
`/film/tools/baton mount ... /film --replace` took over, and had the pages of all open files dropped, among them its own code. Every call then hung. A library on the mount did the same.

## Fix
The rule is that **a mount's process needs nothing that lies on the mount.** The new process asks for the attributes of each file that it maps, of its credential, its `--cache-dir` and its `--file-handles`, and refuses if one has the mount's device.

A device does not show an overlay whose lower layer is the mount. So the new process asks again while the old one stands still, and forces each file system to really answer. If the question reaches the mount, it waits, the old process loses patience and goes on, and the replacement fails.

`mlockall` would not do, since the kernel's drop unmaps locked pages too. We did not try to run from a copy in memory, which would leave the libraries.

## Cost
The overlay's case makes calls wait for half a write lease before it fails.

## What is left
A file system in an image on the mount, such as a squashfs, answers from its own cache, so this does not find it. A `--log` on the mount works, and keeps it busy.

## Tests
`replacement_that_needs_the_mount_hangs_it` and `replacement_from_an_overlay_of_the_mount_hangs_it`.
