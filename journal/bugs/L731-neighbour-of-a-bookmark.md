# L731: `fsck --resume FILE` destroyed `FILE.new`

**Found by** an audit of the commands that overwrite anything.

**How it showed, and cause.** The bookmark was written under that fixed name, and then renamed. A file that had the name was gone.

**Fix.** The draft is a new temporary file. So only its owner can read a bookmark, and a check that is killed while it saves leaves a `.tmp` file.

**Test.** `fsck_overwrites_a_neighbour_of_its_bookmark`.
