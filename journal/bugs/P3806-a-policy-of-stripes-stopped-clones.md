# P3806: a policy of stripes stopped every clone by a root-squashed credential

## How it showed
Two independent tests (also as P3605) ran `baton stripe` for a show, after which an artist could clone or restore no directory. A clone in place reported every directory once the policy had changed, and `--replace` put the old policy back.

## Cause
The policy is a `trusted.` attribute of each directory, and was copied as any other.

## The rule and the fix
The policy belongs to the place. It is copied only to a new or empty destination, and only by a credential that may set it. Otherwise a directory keeps the one that it has, or inherits its parent's.

## Test
The case `policy_of_stripes_is_copied_where_it_must_not_be`.
