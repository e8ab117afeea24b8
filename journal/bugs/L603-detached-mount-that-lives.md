# L603: the lost lock of a detached mount stopped nobody on the next

## How it showed
An independent test of the core found it. A mount hung, and was replaced by `umount -l` and a new mount. Its lock passed on, and the old holder overwrote its successor's file by the same path.

## Cause
The next mount took over the locks only once the old process had ended, and a detached one lives for as long as the holder's descriptor.

## Fix
[A mount reads the registers of living neighbours too](L48-locks-of-the-last-mount.md#neighbours).

## Cost
See there.

## Tests
`lock_of_a_frozen_mount_stops_nobody_on_its_replacement`.
