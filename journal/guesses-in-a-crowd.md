# Guessed blocks in a crowd

## The problem
At full size, with 200 tasks a second, the gateways sent 17 to 20 MB for a task that asks for 1.6. They sent 3.5 to 4 GB/s whatever the rate of tasks, and reads were the largest part of a task's wait.

A client stopped guessing while a gateway [said that it was crowded](full-size.md#who-can-know-that-there-is-a-crowd), and remembered that for half a second. A task reads in bursts, so its client had always forgotten.
Thousands of clients thus kept the gateways just at the line, which on those machines was also the speed of a link. Two tiles of two textures were enough to ask for all 64 MB of them.

## The options
One run each on a busy machine, with debug builds, six gateways and 68 tasks. The bytes are all that crossed loopback, so trust those and not the times.

    scripts/bench --mounts 0 --tls on --gateways 6 night --clients N --tasks-per-second 4 --seconds 10 --warm-up 0 --client-cache-mib 96

| Files of over 128 KiB are guessed | 30 clients: MB; clients' CPU, s; textures' p50, ms | 5 clients |
|---|---|---|
| For any reader | 2,208; 4.7; 18 | 805; 2.1; 8 |
| Only for one that has read such a file whole | 1,290; 3.3; 43 | 610; 1.8; 17 |

The second is the commit "Guess large neighbours only for a reader that takes files whole". It saves two fifths of the bytes. But where bandwidth is free, the guesses halve the wait for textures.

So a client keeps the first rule until it hears of a crowd, and then follows the second for five minutes.

| Not built | Why |
|---|---|
| No guesses at all for a long time after a crowd | One `cp -r` can make a gateway crowded by itself. It would then wait for each file in turn, though it uses every guess |
| A reader that begins at offset 0 counts as reading whole | A real texture's header is there. Only the benchmark's tiles would have been told apart |
| Only the stripes that are asked for, in a crowd | By arithmetic: at 3.5 ms and 120 MB/s, four tiles in turn take 16 ms, and their whole block 8 |
| A lower line at the gateway | It also makes clients hedge later, and a second flag is a change of the wire |
