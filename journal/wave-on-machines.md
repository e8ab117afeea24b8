# What does a wave wait for on separate machines, once gateways send what is asked for?

[The fourth table](where-the-time-goes.md#the-fourth-table) has a task wait 0.8 s at p50 and 4.6 s at p99, mostly for reads. `scripts/slice` shows the same bytes on one machine, and is where changes are tried first.

## The questions
1. **With the farm's round trip of 3.5 ms, is the p50 no worse when less is fetched, and what is the p99?** Smaller reads mean more round trips and more packets. Loopback charges for neither, and our machine's kernel cannot delay packets.
   A twelfth of the farm answers it, with the same sizes of machine and the same load on each gateway and each machine of clients. That is 18 machines and 89 cores.
2. **Where is the bottleneck then, at full size?** A twelfth has four gateways and two servers, so a hot block or directory gets a twelfth of its readers, and the slowest of 18 machines is much better than the slowest of 202.
   This needs the fourth table's machines, but not its two billion files.
3. **Does the final build meet the aim** of 250 ms at p50 and 1 s at p99, with those files, and how many cold lookups does it answer?
