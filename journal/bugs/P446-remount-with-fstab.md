# P446: a remount failed if fstab had any option of ours

## How it showed
With the manual's line in fstab, `mount -o remount,ro` said that a remount cannot apply `credential=`. An independent test of the operator's tools found it.

## Cause
mount(8) repeats the options in fstab, and the helper refused them although they were unchanged.

## Fix
A mount's noted terms now begin with those that no remount can change. If the options give the same, only Linux's own flags are passed on. Otherwise they are refused as before.

## Cost
For a mount that an earlier release started, `mount -a` says that its options differ.

## Test
The case `remount_that_repeats_the_options_of_fstab`.
