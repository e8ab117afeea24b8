# H1405: after keepers were replaced quickly, restarted servers admitted no credential

An independent test of keepers replaced all three within seconds, and stopped the old ones as the command had said. A server that restarted later refused every issued credential for good, and `status` showed nothing.

**The rule:** a keeper leaves the roster only when nothing needs it. `baton keepers remove` had waited only for the logs. The note of the revocations was handed on by the servers, one keeper every two seconds, and they were left with a set of which most were gone.

**The fix:** `add` and `remove` hand the notes on themselves, and `remove` goes on only once the remaining keepers vouch to a new caller. So a process that finds one of its keepers gone from the roster may begin anew with the listed ones.
A process that admits no credential for want of keepers raises `log_waits`.

`keepers/members.py::all_keepers_are_replaced_at_once` failed before the fix.
