# H209: a collapse under overload

## How we knew
`bench night --only shot --clients 2000 --tasks-per-second 300 --seconds 12`, with TLS, three servers and all on four busy cores, had a median wait of 11 to 37 s. An earlier commit had 2 to 5 s.
We counted the shard's messages by kind for each second. It made 6,000 turns a second, each for a link or two, and most of what it took were renewals and copies.

## The causes
1. **Turns did not grow with the load.** While two credentials had links, a slice lasted 25 µs, and a turn ended whenever answers waited to be flushed. A gateway's idle link for packs is a second credential, which is why this was new. Without slices it was no better (20 s), since 500 µs of requests still paid 700 µs for an append and the witnesses.
2. **Waiting made work.** Once a round of the links takes half a second, each has sent renewals and copies, and those used up its share of 8 messages.
3. **A dial lost its place.** A process dials for 64 sessions at once, and the wait for that counted against the dial's 5 s. After a move some sessions went to the back until their write leases had ended.
4. **A healthy writer was taken for silent,** because its link waited for a visit, or its dial for a turn. Those are the stale reads for which [the socket threads](../socket-threads.md) had been blamed. They came without those too, and are [W217](W217-deaf-server.md)'s kind.
5. **Suspicion made handshakes.** On separate machines, every client of a shard that had been silent for 300 ms made a TLS connection for each survey, and another to the slow server itself, several times a second. A message that has no answer could start that too.

We had suspected hedged uploads and early dialling. Neither took part.

## What we did
| Change | By itself |
|---|---|
| A turn takes requests for up to 2 ms, and a visit up to 32. Slices are short only for 10 ms after two credentials have spoken (a2ef0d1a) | Median 11 and 15 s before, 0.5 s after |
| A session keeps its place among the dials, and its time begins with its turn (94d5ab7b) | With 4,000 clients and 700 tasks a second: 14 and 452 errors before, 0 after, and 1,503 in a run that also traced every message beside a build. Too noisy to call |
| Surveys use three kept connections in turn, and one in 16 asks a new server. The probe of a silent host only connects, twice a second at most. Only what has an answer can raise suspicion | Not timed. It needs a process for each client |

After the first two and W217's fixes, ten runs of ten had no wrong answer and no error. Their medians were 0.5 to 3.3 s.

## What we did not do
- **More patience with a shard that has lately been slow.** A client that is really cut off must find a relay within its read lease.
- **No copies of a request on a link that is merely behind.** The shard takes some copies as renewals of holds.

## What is left
Renewals of leases and holds grow with the clients and their open files, not with the work done. If a server or a client gets too little of a processor even for those, write leases end. That took 4,000 clients and their servers on about one and a half cores.

[Later work](../overload.md) did both of the things that we had not done, for a server that says that it is overloaded. A hold no longer expires while its link waits unread.
One still can if its client has no link for a whole write lease, or gets no processor itself.
