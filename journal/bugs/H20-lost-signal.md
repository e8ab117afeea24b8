# H20: a signal was lost, and its process could not be killed

## How it showed
On a busy mount, a wait for a lock ignored its timer's signal, and then `SIGKILL`.

## Cause
An interrupt can overtake its request, when two threads read them. The mount meant to answer `EAGAIN`, after which the kernel sends it again. But interrupts were marked as taking no reply, so nothing was sent, and Linux interrupts a request only once.

## Fix
That answer is now sent. An interrupt that has been taken still gets none.

## Cost
None that was measured. An interrupt goes to and fro until its request is listened for, or answered.

## Tests
The case `a_signal_is_lost_and_its_process_cannot_be_killed`.

## Attack
Six processes waited for a lock over and over for 15 s, each with a signal every half millisecond. Every wait ended with `EINTR`, and all six ended.

On three busy cores, 40 killed processes took 69 s to close 40,000 files whose locks had been lost, and the mount spent half of its time sending interrupts back. Without those locks they took 1.6 s, and a pause before each repeat changed nothing there.
