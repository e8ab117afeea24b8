# H4663: beside half handshakes, a starved server may leave a mount waiting for over a minute (open)

Found by running four of [L4321](L4321-flood-at-a-slow-server.md)'s cases on the same two cores of a very busy machine, which is four times the starvation that they set up.
One of two runs of `a_stranger_that_begins_its_handshakes_at_a_slow_server` failed: after a server's death, the mount reached no stand-in, and its `fsync` had not ended after 60 s. It gave no error in that time. With cores of its own the case passes in about 30 s.

The cause is not known. One lead: only sessions with claims have a lane of their own, so the calls of other servers, which a takeover needs, wait among the stranger's. The logs do not show whether the takeover took place.

No fix has been tried, and no test shows it at will.
