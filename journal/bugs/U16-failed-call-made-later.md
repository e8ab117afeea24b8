# U16. A call that had failed was made later

## How it showed
An independent reading of our documents found it. On a full store, a write with `O_SYNC` gave `ENOSPC`, and was in the file once there was room. The report named `ring_pages`, but it needed no option.

## Cause
Such a write was a buffered write and then a sync. The store refused the sync, and the write was kept like any that has returned.

## Fix
Such a write is not buffered, and hears its own fate. So it is for `copy_file_range`.

Before an append the mount also syncs the file, so that a lost write fails the call before it changes anything. We first did that before every such write. An independent test found that `O_SYNC` could then never mend an incomplete file
(P460, `synchronous_rewrite_never_mends_an_incomplete_file`). So an overwrite of such a file is made, and gives `EIO` until all that was lost has been rewritten.

A piece that Linux has copied into its pages was [always kept](../cached-writes.md), for the stores that it may have replaced and for whoever may have read it. If the file has a handle with `O_SYNC`, the stores are now collected before the copy.
That handle's piece is then kept only if another handle can read the pages.

## Cost
One more request for each such append. Through the page cache, a thread that shares the writer's descriptor can see bytes of a write that then fails, and its store into those very bytes during that call can be undone.
We judged that race less harmful than a failure that is made with no race at all.

## Tests
The cases of U16 in `callers/refused` failed before. `synchronous_write_that_fails_discards_stores` guards the stores.

## What is left
- Nothing of the page cache. [No write goes through the page cache](../direct-writes.md) any more, and `synchronous_write_that_fails_beside_a_reader_is_made_later` passes.

## A change whose outcome is unknown
A change that its server had accepted when the store began to refuse the log failed, and was made when the store recovered ([L69](L69-failed-change-after-its-lock.md)). The shard cannot drop it, since a refused append may have been stored all the same.
So only two answers are right, and neither is known. Such a change now waits until the store takes the log again, as it does when the store is silent. Its caller can be killed. The kernel keeps its directory locked on that mount meanwhile.

That wait would have met far more calls than those of the first second, for two reasons:
- A stand-in for a shard that cannot start called every fate unknown. It has accepted nothing, and now says so.
- A client took a change for void only if it had gone by one link, so a redirect was enough for a doubt. A first copy that is redirected no longer counts.

A shard also accepted changes for the second in which it takes a refusal for a passing one. The full suite showed that with H113's case: the store had refused `end/0` from the start, and a change that came 170 ms later hung.
From the first refused try on, a new change waits unaccepted, and so can still fail.

The wait also brought K46 back, in two runs of four. A shard with a damaged log is tried again every ten seconds, and each try ends its links. So a `mkdir` had soon gone by two links, and waited for an operator, though no shard had ever accepted it.
That wait has no bound, so a stand-in now says that it has no log, and the call gives `EIO` as it did in 0.2.1. If the dying server had stored that very change, it showed after the repair. [That is mended too](#a-change-that-a-damaged-log-may-hold).

A lock still fails at once, and is taken back if it turns out to have been granted. A client that the servers turn away, as for an expired credential, can never learn the outcome, and still gets an error.
The case is `change_that_fails_as_the_log_is_refused_is_made_later`. The judge of the bound counts a refusal as an outage for such changes, and for no other calls.

## A change that a damaged log may hold
The rule is that an error means that the change is not made. So a change may fail only if no shard that ran has had a copy of it, and the client must know which of its links led to one.

| Option | Verdict |
|---|---|
| A stand-in's word fails every change | What we had. It is wrong for one that the dying server had logged |
| A shard greets nobody until it runs or refuses | Exact, but it changes every takeover, and a stand-in's links would need a mark as well |
| **A shard that ends without having run says so on each link (`NeverRan`)** | Chosen. We had thought that it misses a request on its way. But it speaks of the link, and a client sends nothing before the greeting |

It replaces the stand-in's own fate. A change that was on its way when the server died now waits for the repair, and its caller can be killed. So does one whose link to a failing start broke or timed out before that last word. That costs time, and no answer.
The case is `change_that_was_logged_as_its_server_died`. K46's three cases now first wait until the mount has noticed the death, since a `mkdir` that it sends before that rightly waits.
