# W19: on S3 a removed directory came back, and any 404 was a missing object

## How it showed
The first tries of a head's creation and of its first swap arrived after the directory had been removed, and brought it back. A load balancer's 404 made a read fail where it should wait.

## Cause
The backend repeated the creation of a head, which the shard is careful never to do. It took every 404 but `NoSuchBucket` for a missing object.

## Fix
The backend sends a head's creation once. Only `NoSuchKey` means that an object is missing. Since the answer to a `HEAD` has no body, it reads one byte in its place.

## Cost
An S3 server that does not say `NoSuchKey` can no longer be used.

## Tests
The cases `late_writes_bring_a_removed_directory_back` and `proxy_that_answers_404`.
