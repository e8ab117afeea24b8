# L712: a server forgot at its restart how far another's log had come

## How it showed
A shard's objects went back after its server had died for good. Another server, which had heard its heartbeats, was restarted and served the shorter log. We found it by reading, beside [L711](L711-server-that-knew-better.md).

## Cause
A server noted only its own appends. What it had heard was only in memory.

## Fix
It notes both. But a server on an image sends heartbeats too, and its word would then stop the original for good. So a host is believed only once our own store's claim has shown its name and term.
A mark that was only heard stops its shard and not the server's start, or one lost end would keep every server down.

## Cost
One read of the claim by each server at each takeover.

## Test
The case `server_that_has_only_heard_of_a_log_remembers_it`.
