# P4690: the newest store is refused after an idle shard has run on an older one

This bug is open. The full suite met it once, on a busy machine, in the set-up of [H3003](H3003-terms-that-a-restore-takes-back.md)'s first case. The servers ran on an older image of the store, and then got the newest back. Shard 1 said for a minute that the store had gone back.

**The likely cause,** from the logs and by reading: each log is judged alone. Shard 1 had written nothing between the two images, so the older one was its newest. It served there, and the keepers noted its new terms. The newest image then lacked those. The refusal is honest, since that shard may have made changes on the older image.

**The rule** would be that no shard serves a store which another shard knows to have gone back. That needs one note for the whole store, and we have not built it.

**The tests.** The scenario that failed stands unchanged in `keepers/taken_back.py`, as this bug's case. H3003's two cases now let every shard start twice more before the newest image is taken, so that all shards refuse the older one.
