# W3107: `rm`, `import`, `clone` and `restore` miscounted a batch that failed halfway

## How it showed
An independent test of stripes had `rm` remove 120,188 files and report 104,252. An import whose batch failed in a later stripe reported files that it had just made as there already, and did not read them back.

## Cause
The commands took a batch for atomic. The client splits it by stripe, and by size.

## The rule and the fix
Whoever counts a batch sends it as one request. `Client::batches_to_create` and `batches_to_unlink` are the only places that split, and the commands use them. The number of requests is the same.

## Tests
The cases `batch_of_new_files_fails_in_a_later_stripe` and `removal_is_stopped_between_two_stripes`.
