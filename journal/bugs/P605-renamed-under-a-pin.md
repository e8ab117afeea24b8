# P605. What is renamed under a pinned directory stays on its old server

An independent test of the core found it. It is open, and no fix has been tried.

`baton pin` stores the directories that one survey found, and nothing renews that list. So a directory that is renamed into the tree later stays where it was, and the balancer may move it. No data or answer is affected. Pinning again moves it.

`directory_renamed_under_a_pin_stays_on_its_old_server` is expected to fail.
