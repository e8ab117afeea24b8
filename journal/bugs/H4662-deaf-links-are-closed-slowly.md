# H4662: links that never read were closed a few at a time, ten seconds apart

Found by a run of the suite on a very busy machine: `the_links_of_a_credential_that_never_reads_its_answers_are_closed_when_they_hold_too_much` saw 36 of its 100 links closed in a minute.
Our first guess was the new work on seats. But the test took 45 s with release 0.3.0 too, and 44 to 57 s with the new build, so it had always been near its minute.

## Causes
- The kernel took up to 4 MiB of replies for each link, for which nobody is charged. The server had to make and encrypt all that before a link held anything by its own count. On the busy machine the first link was closed after about 40 s.
- Once a credential's room is full, its other links get no replies, and so do not linger. Each batch that was closed made room for the next, which then had ten seconds of its own. All that time the credential's honest clients wait.

## The rule, and the fix
A client that does not read is noticed early, and its credential's grace is given once.
The kernel now takes at most one window of replies that it cannot send (`TCP_NOTSENT_LOWAT`). For ten seconds after a credential has lost a link that lingered for ten, its links linger after two. Links that are closed by the shorter time do not prolong it, so a farm that is only busy cannot stay under suspicion.

We rejected a shorter time for all, since an honest wave may hold its replies for seconds.

## Cost
One more system call for each link. In those ten seconds, a slow but honest client of the same credential may have to dial again, if the links that linger still hold over a quarter of the room.

## Tests
That test, and `only_a_credential_that_has_just_lost_a_link_for_long_lingering_is_given_less_time` in `links.rs`.
