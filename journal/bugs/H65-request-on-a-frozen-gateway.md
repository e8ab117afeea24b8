# H65: a request stayed with a frozen gateway although another was well

## How it showed
In the simulator's seed 130100728 with `--gateways`, a read waited for 79 s, until its gateway woke. The other gateway answered a probe twice a second all that time.

## Cause
A request goes to another route only if that has just answered a probe, which meant within about 80 ms. But a request that has waited long looks only every 500 ms, and the end of a probe does not wake it.
So unless the first probes succeeded, it found each answer too old, and sent another probe. Here the store had been slow for the first few.

## Fix
A probe's outcome lasts until the request's next look.

## Cost
None.

## Tests
`a_request_leaves_a_frozen_route_however_late_another_begins_to_answer` in `cores/router`, and that seed.
