# L4369. A second `SIGTERM` lost what a stop was saving

We found it by reading, while we fixed L3701. It is fixed.

A mount that was saving its writes gave up at any further signal to stop. That was meant for an impatient person. But `timeout` sends its signal twice, and systemd sends one right after an unmount.
The rule is that **a signal which asks for an orderly end loses nothing.** Only `SIGINT` now makes a mount give up.

The cost is that a script which wants a mount gone during an outage needs `SIGINT` or `SIGKILL`. The case is `second_signal_loses_what_a_stop_is_saving`.
