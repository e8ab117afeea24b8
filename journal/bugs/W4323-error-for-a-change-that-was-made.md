# W4323: a client that was turned away got an error for a change that had been made

[U16](U16-failed-call-made-later.md) left this open, and an independent reading of the journal listed it.

## How it showed
A mount's `fchmod` was made, its answer was lost, and the mount's credential expired before it had a new link. The call gave `EIO`, and the mode had changed.

## Cause
A change whose outcome is unknown waited only if it was the store that said no. If the servers turned the client away, it failed, on the ground that the client might never hear.

## The rule, and the fix
An error means that the change is not made. So such a change now waits too, and gets its true answer once the credential is renewed, or the releases fit again. Its caller can be killed. Changes that no server can have had still fail at once.

A link with an expired credential used to stay open until its client next sent something, so an idle mount's first change would always have had to wait. The server now closes it within a fifth of a second.

## Options
- *A last word on the link, that nothing unanswered has been made.* It helps only where the link is well, and the server would have to be sure of every request that it had dropped or redirected. A mistake there is a wrong answer.
- *Let an expired credential ask for outcomes.* That admits a credential that has ended.

## Cost
A change that is on its way at the moment of the expiry waits for the operator, and Linux keeps its directory locked on that mount meanwhile.

## Test
`change_whose_answer_is_lost_as_the_credential_expires`.
