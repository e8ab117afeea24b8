# K52 and K53. Failures that were seen once

**K52.** `suites::fsx` failed once, while a server was silent for 0.8 s on a loaded machine. We have no record of its output, so we do not know whether a call failed or a byte was wrong.
It was not met again in 240 s of two `fsx` runs under 112 moves and pauses of servers. There is nothing to mend or to mark, and the test still runs in `make test`.

**K53.** Two reads were stale after a power cut on separate machines. [The likely cause](../slow-failover.md#a-frozen-client-in-a-shared-dialer) is mended,
and `a_client_that_freezes_while_it_asks_for_news_holds_up_no_other` fails without that. The run has not been repeated, since it takes separate machines. [scale.md](../figures-on-many-machines.md#faults-under-that-load) now says so.
