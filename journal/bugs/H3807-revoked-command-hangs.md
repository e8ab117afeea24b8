# H3807: a command whose credential was revoked hung for ever

**Found by** an independent test of access rules, and as H3608 by an independent test that followed the manual as a newcomer. `mirror --every` copied nothing more and reported health. `import` and `events --follow` did not end.

**Cause.** Only the mount waited for the dialer to learn of a revocation.

**Rule.** A command that its cluster turns away until a person acts ends with an error.

**Fix.** `target::connect`, through which commands reach a cluster, hands the dialer to `refusal`. That ends the command once the credential is revoked or refused as expired, or the file system has been replaced.

**Cost.** A command that keeps running no longer waits for a late renewal, and must be started again. `events --follow` had waited for that without end.

**Test.** `testing/cases/play H3807`.
