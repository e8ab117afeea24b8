# P3808. After a renewal, a root-squashed mount could not end its own machine's loss

An independent test of the access rules found it. A mount died after its credential had been renewed. The next wrote the lost bytes again, and the record stayed. `baton losses --acknowledge` exited with 0 and did nothing.

A confined credential may change only its own records, and "own" meant the same serial. The dead mount went by its first serial, and the next by the renewed one. The same test kept the next mount from having the dead one evicted, in any role.

The rule is that **a credential answers for what was left under any with the same terms.** A server gives each link the serials of that family, revoked ones included, and `Rights::stands_for` is the one test. The command now fails if a record that it has listed was not acknowledged.

We first meant to use only the list of renewals in the credential itself. That leaves out serials which had been revoked when it was issued, and a long-lived mount goes by just such a one. The cost is a pass over the register of credentials for each connection.

The case is `renewed_credential_cannot_end_the_loss_of_the_one_that_it_renews`.
