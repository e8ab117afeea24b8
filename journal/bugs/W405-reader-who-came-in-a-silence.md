# W405. A writer that had been silent did not hear of a new reader

## How it showed
An independent test of the core found it. A file was opened while its writer's mount was paused. A write that returned after the pause was missed for 1.5 s by `sendfile`, and by a mapping.

## Cause
A writer hears of a reader with the request to flush, and a reader passes a silent writer without any.
