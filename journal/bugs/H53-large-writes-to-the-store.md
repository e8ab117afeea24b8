# H53. A server whose large writes never reached the store kept its shard

## How it showed
One server of three could write no object of over 3,000 bytes. A `setxattr` of 4,000 bytes had not returned after 30 s.

## Cause
Its store heartbeat was small, and so was the read by which it compares its reach with the others' ([H9](H9-server-that-cannot-work.md)). Both worked.

## Fix
The store heartbeat is padded with 10,000 bytes, and that read asks for as many. That is more than a jumbo frame holds.

## Cost
`pulse/N` has the padding, in store format 12. It is still written only while something is amiss.

## Tests
The case `large_writes_of_one_server_never_reach_the_store`. The longer read has no test. On Ceph, a server that lost its large packets to every daemon gave up its shard in 4 s even before.

## Attack
A store that took 0.4 s more for each 10,000 bytes, and up to 0.7 s more by chance, caused no takeover in 25 s. Nor did the ends of four outages.
