# K47: a small RADOS pool can be overfilled

## How it showed
By reading, and now in a model of four uploaders whose figures are eight seconds old. It has not been shown on a real pool with several uploaders.

## Cause
Each process paces only itself, so together they fill the rest of a pool faster than its figures follow. Without a manager Ceph gives no figures, and nobody is paced.

## Fix
None yet. Refusing blocks while there are no figures would stop every writer whenever the manager is away, and on clusters that have none. No process can infer the others' pace in time from figures that old,
so they would have to reserve room in an object that they share.

## Cost
None.

## Tests
`pace::tests::so_do_several` is expected to fail.
