# Where does the night's time go at full size?

## The questions
1. No build without witnesses, and none with keepers, has run with 4,300 clients and 24 servers. What do tasks wait for there, which machines are full, and why are the last ones last?
   One machine is full at [a seventh of the steady rate](full-size.md), so it cannot say.
2. Do keepers keep every answer through real cuts of power? One machine cannot drop what has not been synced.

A dozen small machines first rehearse the steps that reach the machines, so that the large cluster never waits for a mended script.
