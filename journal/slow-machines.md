# Slow machines

## The questions for a small cluster
One machine has no host that steals, no tunnel, and no disk of its own for each daemon. So about twenty machines are asked:

1. What does a cold lookup cost a server and a daemon there, and what bounds it when no disk is slow?
2. Where does the pause of a move among 2,000 flushing clients go, when a packet is dear?
3. Does a server at which 10,000 cold clients arrive keep its shard?
