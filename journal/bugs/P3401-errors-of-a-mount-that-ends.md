# P3401. Calls got `EBADF` or `ENOLCK` while their mount restarted

An independent test of a whole cluster under faults found it. It is fixed.

A client that ends closes its handles while the mount still answers the kernel. A call on such a handle was told that its descriptor is bad, and a lock that the register of locks could not be written.
The rule is that **a call which fails because its mount is ending says so,** with `ENOTCONN`.

The core now knows that it is ending, and one function names the error for a handle that is gone. A lock that is refused for that reason gets the same error, and no warning. It costs nothing.

The case is `calls_get_false_errors_while_their_mount_restarts`, which allows only the errors that the manual names.
