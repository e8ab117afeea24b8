# H95: a damaged `pulse/N` kept the last server from taking any shard

## How it showed
Two of three servers were dead, and the pulse of one was corrupt. The third took no shard, calls hung, and `status` named nothing. A tester of the operator's tools found it.

## Cause
A minority takes over only once it has seen the others' pulses stand still. A pulse that could not be decoded counted as no answer from the store, and only its dead owner would have replaced it.

## Fix
It counts as missing, and `status` names it while servers are reading it. A server that lives replaces it with its next one, which others see as a change. Safety never depended on it.

## Cost
None.

## Test
The case `damaged_pulse_of_a_dead_server`.

## Attack
With two of three servers dead and all three pulses damaged, by junk, by zeros and by being empty, the last server took over. The others rejoined, and status and fsck were then clean.
