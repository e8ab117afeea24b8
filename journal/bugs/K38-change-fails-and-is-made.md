# K38. A handled signal failed a change that had been made

## How it showed
A `setxattr` of a caller that its mount cannot see waited for over four seconds, and the caller handled a signal meanwhile. The call failed with `EIO`, although the mount had heard that the change was made. We found it by reading.

## Cause
The mount takes any signal of such a caller for a kill. It withdraws the change and waits for the shard's answer, but then failed the call whatever that said.

## Fix
If the answer to a change of names, of extended attributes or of a lock that does not wait is a success, the caller gets it.
That answer may be on its way to its task, or need new attributes, so the mount waits half a second more for it. Without that, one run in nine of a `setxattr` still failed.

## Still open
A change that is withdrawn in time fails, and so does one whose shard does not answer before its deadline. [Linux does not say which signal it was](K38-read-gets-eintr-with-no-signal.md).
So does one that has been made but waits longer for its new attributes, since a killed caller must not wait for those.
Writes and other changes of attributes still fail although they are made. They take 24 s to get there, and we have left their handling of pages alone.

## Cost
A killed caller that the mount cannot see may end half a second later.

## Test
The case `unseen_removal_fails_for_a_handled_signal_and_is_made`. `unseen_change_fails_for_a_handled_signal_in_an_outage` is expected to fail. A change that fails and is made all the same has no test.

## Attack
Eighty unseen callers handled a signal during a mkdir, rename, link or symlink, while their server stood still for 3.8 to 6 s. None failed and was made all the same, where 20 did before, and no change of 16 killed callers appeared after their end.

## Since then
It is refused: [a mount now serves only callers that it can see](../seen-callers.md). A caller from outside can only sync or close, and a signal ends that wait after a write lease. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
