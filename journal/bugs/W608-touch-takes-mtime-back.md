# W608. A `touch` that has waited takes a later write's mtime back

## How it showed
An independent test of the core found it. A `touch` waited for a paused server, and its mount was paused too. Another mount wrote and synced the file. The `touch` then landed, and mtime went back by two seconds.

## Cause
The mount turns `UTIME_NOW` into a time before its request waits. `SetAttr` cannot say that its time means "now", so the shard assigns it.

## Fix
The mount looks at the file's mtime, and then reads its clock. Unless that mtime is in the future, it sends a `Touch`, which never lowers mtime. Whatever has set a later one since the look overlapped the call, so the touch counts as having come first.
It costs root's `touch` one request where the attributes are not cached. An older server gets a plain `SetAttr`, and so keeps the bug.

## Other ways
| Way | Why not |
|---|---|
| A flag in `AttrChange`, with which the shard takes the time, and lowers only an mtime that lies in the future | We first took this for the right fix. But a shard whose clock is behind would still take the write's mtime back, and a file that is touched after another was written on the same machine could look older |
| Touch again after a slow answer | Others see mtime go back in between |
| A condition on the old mtime | `Presumed` has none, so that changes the wire too |
| An empty flush, which only raises mtime | It works only for regular files, and drops their capabilities. It needs a grant, so each `touch` would be four changes in the log, and could fail halfway |

## Test
`touch_that_waited_through_a_takeover_takes_mtime_back`. `touch_leaves_an_mtime_in_the_future` guards the other half.
