# W214. A mapping gets `SIGBUS` in a page that another mount has synced

This is open, and came with [the gate on reads](../read-gate.md). [The check](../check-of-the-rules.md#w214-a-fault-passes-no-gate) found it in one run of thirteen.

## Cause
A fault compares its offset with the kernel's size, and fails without a request. On a mount that was cut off or frozen, the invented size used to turn that into a fetch, which waited. The gate holds up calls, and no faults.

## What could end it
None of these has been tried.

- Invent a size again, for files that are open for reading only. That brings back W7 and the mechanism that the gate was to replace.
- `FAN_PRE_ACCESS` was to cover faults, but as we recall it now fires only at `mmap`, and only on file systems that opt in. We have not checked that.
- Call it lawful: a mapping that reaches beyond the size that its program has been shown gets `SIGBUS` on any file system. But B3 names mappings, and is not ours to restate.

## Test
`testing/cases/sizes/mapped_ends.py` is expected to fail. It passes on `e4e4725c`.
