"""The programs that clients run. Each function that takes only a `Client` and its own number is one process."""
