# H48: fetches needed the threads that waited for them

## How it showed
More files were mapped than the pool for pages has threads, and another mount changed them. After an outage of 4 s their readers hung for good. That takes 2,048 files, or 128 where a mount may have 1,024 threads.

## Cause
This is [H5](H5-blocking-pool.md) inside one of its new pools. Each file's drop took a thread, and waited for a page that a fetch had locked. The fetch had to drop the other pages or correct the size first, with a thread of the same pool.
And a call that has the kernel ask for a smaller size took such a thread too, while its answer could need another.

## Fix
Three more pools, each of which waits only for those after it: for those calls, for the sizes that a fetch sets, and for the drops that go around fetches. A fetch needs only the last two.

A drop that goes around fetches can still meet one that begins just then. Every thread of its pool would have to at the same moment.

## Cost
Up to 1,536 more threads, or an eighth of `pids.max`. Only 512 files are shortened at a time, where it was 2,048.

## Tests
The case `fetches_need_the_threads_that_wait_for_them`, which tells its mount that it may have 96 threads.

## Attack
A first fix with one more pool failed that case in 5 runs of 17. With one thread in each pool, 26 processes on two mounts made thirteen kinds of call on six files for 20 s. They had stuck before, and now the longest call took 4.3 s.
With all three pools, the case passed 27 times of 27.
