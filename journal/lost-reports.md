# Finds whose reports are lost

Independent tests of `d5b32af5` found 28 bugs, numbered 501 to 507, 520 to 528 and 540 to 551. Their reports, cases and fixes were in a submission that failed CI and was not kept. The failing test is not known.

From a summary we found L540 again, and three losses on a store that goes back (L710 to L712), which may be L501, L502 and L507. W621 and W622 may be W520 and W528.
Of the others only the ids are left: L541, L544, W521, W524, W525, W527, W542, W543, W546, W549, W550, S522, S523, H503 to H505, H545, H547, H548, P526, P551 and 506. Later tests of the same commit found 600 to 650, which probably include some. The rest must be taken for open.

Our own runs had also shown a snapshot that waits beside a move (H481), a wrong answer in one of 8,000 seeds of the simulator (W482), and snapshots out of order (W485). Their seeds are lost too.
