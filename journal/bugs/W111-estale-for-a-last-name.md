# W111. `unlink` of a file's last name gives `ESTALE`

## How it showed
The check under faults found it, in the rounds `directory-combined-1` and `-2` with seeds 15111 and 15112, on a0246821.
A caller in a pid namespace had linked its draft, renamed the link to a public name, and then got `ESTALE` for `unlink` of the draft.
Each time another client was replacing the public name, and a reader on the caller's mount was opening the same file by that name.

The calls failed after 32 and 20 ms. So it was not the second `ESTALE` of [W40](W40-two-winners-of-a-rename.md), since undone, which came only after 50 ms.
Nor is it [W42](W42-estale-for-new-names.md): the call uses one name, which no rename gave.

The case needs no fault. On 40b3d26e, 14 of 950 removals failed, and on ec6e746d 47 of 882. None of 984 failed with no reader, and none of 909 on a mount that sees its callers.
There the other mount makes the drafts. With drafts of the mount's own, as in the rounds, we could not make it fail in 25 s.

## Cause
We have this from reading the code, and from those figures. Once the public name is replaced, the file has one link, and the kernel last found it by another name.
The mount takes that for a rename, and starts an unseen caller again with `ESTALE` (`Ledger::must_start_again`). It notes that it has done so, since Linux starts a call again only once.
But any lookup that finds the file clears that note. The reader's lookup, which read the public name before it was replaced, does so between the two tries, and the second is refused too.
Other calls by that name should fail in the same way.

## Still open
No fix has been tried. One is left to try: keep the note for the name that was refused, until the file is found by that name.
That must not let a later rename to that name have two winners.

## Tests
The case `unseen_unlink_of_a_file_whose_other_name_is_being_replaced` is expected to fail. It rests on a race. The judge of `baton-check` condemns the symptom.

## Since then
It is refused: [a mount now serves only callers that it can see](../seen-callers.md). The case passes with callers that it sees. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
