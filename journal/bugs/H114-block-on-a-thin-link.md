# H114. A thin link never carried a whole block

## How it showed
A tester of the clients found it. On a link of 2 Mbit/s, a mount without keys never finished an `fsync` or a `read` of 4 MiB. The block was sent again every 10 s.

## Cause
A gateway, or a server that carries blocks, gave each frame 10 s however steadily it moved. That keeps a client which stalls from holding its memory.

## Fix
A frame gets 10 s more each time that the last 10 have carried 64 KiB, and so does an invitation to send one (`while_moving` in `nodes/gateway/src/link.rs`).

## Cost
A hostile client can hold its credential's share of that memory for up to 11 minutes with one frame, where it had to begin a new one every 10 s. Below about 52 kbit/s a connection is still closed, so a block of over 64 KiB never passes.

## Tests
The case `block_on_a_thin_link`. `block_on_a_very_thin_link` is expected to fail.

## Attack
At 2 Mbit/s, through a gateway with TLS, 9 MiB were read and 9 MiB were written and synced, each in about 42 s and with the right bytes.
