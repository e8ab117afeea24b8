# W208, E201 to E203: mistyped input was accepted, and usual input refused

## How it showed
- `a:7420,b:7420:/shows`, as one writes it for CephFS, mounted the whole file system. The second address could not be dialled, and the first answered.
- `--write-lease 1M` was a month, for ever. `-o suid,nosuid` honoured setuid.
- `allow_other`, `sync` and the like failed an fstab mount (E201). A mount kept the directory busy in which it was started (E202). `updatedb` took the mount for a local disk (E203).

## Fix
`tools/baton/src/input.rs` reads every address, time and size of every command. Each address of a list must be well formed. A name that does not resolve is still taken, since that may be an outage.
That includes `--advertise`, with which a server could give all clients an address without a port.

A read lease is five minutes at most, and a write lease four hours; our own tests use 48 s and 10,000 s. `M` is refused as a unit of time, and so is `m` for a credential, where months are as likely.
A size is 1 PiB at most, and needs a unit below 1 MiB, so that `cache_size=50` is no longer fifty bytes. We first refused all such small sizes, but a test has a use for `512KiB`. We first meant to refuse `8G` as ambiguous, but mount(8), systemd and cgroups all mean 8 GiB by it, and so do we now.

An option that states a default takes back the earlier flag. `sync` and `nosymfollow` are obeyed, and not just accepted: the first is Linux's `MS_SYNCHRONOUS`, which marks every write with `O_DSYNC`, together with `dirsync`.
`direct` with `keyless` is still refused, since neither is a default.

The mount changes to `/` once it has made its paths absolute. The package adds `fuseblk.baton` to `PRUNEFS`, also by a trigger when a locate is installed later. That edits another package's file, but plocate reads no other.

## What we found on the way
mount(8) never passes `suid` or `dev` to a helper, so in fstab they had silently done nothing. The helper cannot tell them from `defaults`, and to honour setuid by default would be a hole. In fstab they are now spelled `allow_suid` and `allow_dev`.

## Tests
The cases of `mounts/options.py`, each of which failed before, and the unit tests of `input.rs`.
