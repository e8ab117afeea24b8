# W608. A `touch` that has waited takes a later write's mtime back

This is open, and no fix has been built.

## How it showed
An independent test of the core found it. A `touch` waited for a paused server, and its mount was paused too. Another mount wrote and synced the file. The `touch` then landed, and mtime went back by two seconds.

## Cause
The mount turns `UTIME_NOW` into a time before its request waits. `SetAttr` cannot say that its time means "now", so the shard assigns it.

## Ways to mend it
| Way | Why not yet |
|---|---|
| A flag in `AttrChange`, with which the shard takes the time, and lowers only an mtime that lies in the future | It is the right fix, and changes the wire |
| Touch again after a slow answer | Others see mtime go back in between |
| A condition on the old mtime | `Presumed` has none, so that changes the wire too |
| An empty flush, which only raises mtime | It works only for regular files, and drops their capabilities. It needs a grant, so each `touch` would be four changes in the log, and could fail halfway |

## Test
`touch_that_waited_through_a_takeover_takes_mtime_back` is expected to fail.
