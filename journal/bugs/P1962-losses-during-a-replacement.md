# P1962: `baton losses` failed while its mount was being replaced

## How it showed
A review of the tests found that the command failed just after a replacement, once in six tries. The new process then learnt to wait for the old one's end, which frees the socket's name.
A question that was queued at the old process still met "Connection reset by peer", and one that came between the two processes found nobody listening.

## Fix
The command puts an unanswered question again, for up to 5 s from the first failure. Only a real answer ends that well.

The price is that its error comes 5 s later on a dead mount, in another network namespace, and for a user who may not ask. `baton down` asks only once, as before.
If the old process has accepted a loss and ended before it could say so, the file was accepted and not listed, until [W4366](W4366-accepted-and-not-listed.md).

## Not built
- To hand the listening socket over would change the frozen format of the handover, and would not save a question that the old process had already taken.
- To tell a dead mount by `statfs` would make the command wait on a frozen one, and it must not touch the mount.

## Tests
The case `losses_cannot_be_listed_during_a_replacement` keeps the old process busy with silent connections, so that the question is still queued when it ends.
