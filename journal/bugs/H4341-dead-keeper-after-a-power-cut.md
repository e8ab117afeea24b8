# H4341: after a power cut, one keeper's machine that stayed dead stopped everything

A review of the journal found it among what only [the power cuts](../power-cuts.md) admitted. A restarted keeper cannot know whether its disk is an older copy, so a successor heard all keepers. More keepers only made that worse.

**The rule:** among the restarted keepers that a successor hears, two must have the last note, so that one old disk hides nothing.

**The fix:** it hears two more than half of them. That is still all of three or four, but four of five, and five of six or seven. The guide now advises five. Closing a segment already did with two of its three members.

**A wrong guess:** three of four looks enough, since three have every note. The model refutes that in 15 steps. When four keepers become three, an answer rests on two of them. If the store goes back to the index that names four, one of those two is dead and the other has an old disk, the three that answer know nothing.
Making four do would need the older index to show that a change is coming, which is a new level. Two of three can never do, since an owner must go on with two.

| Scope: the store goes back in a power cut, and one disk is old or empty | States | Result |
|---|---|---|
| Five keepers, one more swap, no segments | 25,664 | Safe |
| The same with segments | 511,779 | Safe |
| Five keepers, two more swaps, no segments | 1,086,952 | Safe |
| Four keepers that may become three or five | 18,572 | Safe |
| Three of four | 9,926 | An answer is taken back |
| Three of five | 57,924 | An answer is taken back |

With restarts and the successor's start at any moment, five keepers did not finish in five minutes. So these scopes have the power cut and the store's going back in one step, and the last successor after it.

**The cost:** two more keepers for those who want it. A second bad disk, or a second dead machine, still needs an operator.

`keepers/power_cuts.py::four_of_five_keepers_come_back_by_themselves` failed before the fix. The other two cases there guard against accepting too few.
