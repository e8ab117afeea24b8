# L4461. A dead mount's exclusive lock stopped fencing too soon

A review of this journal found it admitted in [lost-locks.md](../lost-locks.md), and in no list. The search for a holder missed a descriptor in a socket, one in a thread's own table, and a mapping that only a child had. Changes then went on while a program counted on the lock.

The rule is that **a search ends a fence only if it has looked wherever a description can be.** It now reads every thread's table that `kcmp` does not show to be the first's, and every process's mappings.
Linux says how many descriptors wait in a socket, but not which. So while any does, a description's lock has "a process that cannot be found", until the dead mount's device is free or an operator acknowledges it.

The search costs a read of each process's mappings more. Whoever has only mapped the locked file is now in doubt, as an opener is (W43).

It still misses a file that only a ring of io_uring or a loop device has, and those three places in a process that did not take the lock and has neither our mount namespace nor our network.
Our first version looked there too. Among 1,300 processes on three starved cores, one read of another's mappings waited for 1.2 s, and three existing cases failed after 80 s and more. And any frozen container with a descriptor on its way would keep the machine stopped.

The cases are the three `lost_lock_in_a_...` in `testing/cases/locks/bystanders.py`. `heir_of_a_lock_is_cleared_by_a_descriptor_that_has_been_opened_again` guards the fix of S3804 against the same mistake.
