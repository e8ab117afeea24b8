# Does the night hold at full size?

## The question, and why one machine cannot answer it
4,300 clients start 700 tasks a second, and 3,500 in a wave. A task reads about 2.5 MB through gateways and writes about half a megabyte, three times over.
One machine of 32 cores is full at about a seventh of the steady rate, nine tenths of it for the clients and RADOS ([the curve](figures-on-many-machines.md#wait-against-clients)).
`--only software` and `--only shot` fill one shard's thread, but say nothing of links, of gateways under a crowd, or of 24 servers that witness each other.

There are two questions, and a cluster for each:

1. **Before the wire of release 0.2.0 is fixed: does anything in the protocol break down with 4,300 clients and 24 servers?** TLS, gateways, witnesses, packs and hedging have never left one machine.
   Their costs grow with clients times servers or gateways, so a smaller cluster would hide them. This needs no files but the night's own.
2. **With that release: does the night meet its targets on two billion files,** also in a storm of moves, two power cuts and a partition?

## The rehearsal
`scripts/rehearse-farm` plays every role of `scripts/farm` on one machine. Its first run failed all 39 tasks that went through mounts, with `EACCES`: the library's share had made the shot's directories
with mode 755, and since the last run on many machines the mounts' load has become an ordinary user's. The library's benchmark clients now have no umask, like the mounts'.
