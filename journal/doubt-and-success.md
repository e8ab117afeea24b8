# Timers and dropped errors in the client

A review of the design listed the places where a timer, a dropped error or silence turned into success. This is what became of each.

| Place | Now |
|---|---|
| `show_to_watchers` ignored a failed announcement or warning | The write fails, as one whose outcome is unknown |
| The announcement in the background forgot its debt after any error but a refusal by the store, so a later sync owed nothing | It is forgotten only once the file or the session is gone |
| `show_new_owner` and `show_new_place` went on after half a read lease | They wait for the shard's answer, which a silent mount delays by its whole lease. They still cannot fail: the change has been made, and an error would leave the kernel with the old name |
| `watch` goes on without its hold after half a read lease | Unchanged. The timer decides no answer: until the hold comes the client says `Watching`, which binds writers as a hold does, and without either the file has no cover |
| `File::tell` answers a flush's waiter whatever happened | That answer means "committed or lost". Syncs and renames then ask the record of losses. `stat` and reads did not, and [now do](bugs/U6-shown-size-goes-back.md). An error in the answer would not have been enough: a waiter can be passed on to an earlier batch, or come just after the loss |
| `whole_view` mixed versions after eight restarts | It then takes a view only if a second look finds the same extents, and fails with `EBUSY` after 64 tries |
| Readers passed a silent writer | Only if [the log says](bugs/U6-shown-size-goes-back.md) that no `write` of a mount is buffered |

A read takes several layouts only if its range has over 4,096 extents, or a MiB of small ones. Insisting on one version would starve the readers of a busy shared log.
Two equal looks prove nothing if small writes put the very same bytes back in step with both. We know of no program that does.
