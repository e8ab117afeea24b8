# H205: an expired credential hangs its mount

**Symptom.** Calls waited without end, on purpose: a clock may be wrong. The only way out was to unmount 4,300 machines once a year.

**Expiry.** Calls now fail with `EKEYEXPIRED`, as in [H206](H206-another-release.md), once a server has said so and the mount's own clock agrees. With one wrong clock they still wait.

**Renewal.** Reading the file again was the small part. Shards bind holds, permits and completion records to a credential's serial, so a new serial would get `EPERM` on every open file.

| Option | Outcome |
|---|---|
| Rewrite the session's holds at each shard | An edit for each hold, a race with moves, and permits would still break |
| Count all credentials of one name as one | Merges the shares of machines that have never renewed anything |
| **The client names the serial with which it began, and the gate checks that both have the same name, role and identities** | Chosen. No shard changes, and nothing new is stored |

Shards forget the sessions of a revoked serial for ever, and an operator will revoke the old credential after renewing it. So they are told of a revocation only once no renewal of it is left.
The price is that the sessions of one stolen serial are kept for their usual hour while a later credential of that name is valid. Its connections end at once, as before.

A credential that is issued after its whole name was revoked must not carry a session on, whose completion records are gone. The authority does not record which came first,
so the certificate lists the serials that were unrevoked when it was issued, and a mount takes up only one that lists its own.

**Tests.** `testing/cases/security/renewals.py`.
