# L3701. After a reload, a stop killed the mount

An independent check of what we assume of systemd found it. It is fixed.

## How it showed
After `systemctl reload`, which each upgrade of the package does, the next stop, restart or shutdown lost files that had been closed: 12 of 20 in our case. systemd reported success.

## Cause
The new process announced itself as the unit's main process while the command that had started it was still its parent. systemd marks such a process as alien, does not wait for it, and sends `SIGKILL` straight after the first signal.
The rule is that **whoever stops a mount waits until it has saved everything.**

## Fix
`--background` starts the mount through a process that ends at once, and the mount does not begin before it has seen its parent change. So it is systemd's child whenever it speaks. An upgrade from a running mount of 0.3.0 is safe, since the new release starts the process that stays.

The same rule was broken in three more ways: [P4361](P4361-stop-during-a-replacement.md), [L4362](L4362-scope-of-a-replaced-mount.md), and by systemd's limit of 90 s on a stop, which killed a mount that was waiting out an outage. The unit now allows ten minutes.

| Other ways | Verdict |
|---|---|
| `SendSIGKILL=no` | systemd would still not wait, and would take the network away |
| An `ExecStop` that waits | It cannot tell a restart from a stop, and so which signal to send |
| A `daemon-reload` after each reload | It mends only the package's own reloads |

## Cost
A mount that dies without a word as it starts is reported without its exit status. While the cluster is away, a shutdown can take ten minutes.

## Tests
`mounts/systemd.py` runs systemd as the first process of namespaces of its own, on an overlay, and installs the package with `dpkg`. That takes seconds, so we did not try QEMU. Two guesses cost time: `LoadCredential` gives an empty directory unless `/` is a shared mount, and a machine's own `force-confold` hid dpkg's question.
