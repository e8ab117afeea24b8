# H206: a mount whose servers run another release hangs

**Symptom.** With only `WIRE_VERSION` raised, replacing the second of three servers left mounts' writes hanging. A refused dial was logged and tried again for ever.

| Option | Outcome |
|---|---|
| Abandon the client, as after a revocation | Loses buffered writes and needs a remount, although the servers may be rolled back in a minute |
| Fail calls in the mount, above the client | A change that had failed would be made later, once the servers are back |
| **Treat the shard as one whose store says no** | Chosen. That path already withdraws changes, says when an outcome is unknown, and keeps written bytes. A request that never left counts as sent by the refused dial alone, so it is void for certain |

Calls get `EPROTONOSUPPORT`, or `EIO` if their change may have been made. A server or gateway does not start beside a server that it cannot talk to, since each would take the other for dead.

**Tests.** `testing/cases/servers/releases.py`.
