# H678: a waiting server never noticed the adoption that it asked for

## How it showed
Servers with empty disks waited for another, and the operator ran `adopt`, as their message said. They neither served nor ended. An independent test of stores that go back found it.

## Cause
The guard refuses every write to a store that has been adopted, and the start took that for a store that is away. Only a server that had joined listened to the guard.

## Fix
One that waits for the others listens too. It ends as a running one does, and says that it must be started again. That costs nothing.

## Test
The case `store_is_adopted_under_a_server_that_waits`.
