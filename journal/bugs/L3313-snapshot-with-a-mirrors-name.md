# L3313: a snapshot called `mirror-DATE-TIME` was never copied

**Found by** an independent test of backups. Every run passed it over and exited with 0.

**Cause.** Any name of the form `mirror-`, eight hexadecimal digits and a number counted as another mirror's, and a date has eight digits.

**Rule.** A snapshot is a mirror's by a mark, and not by a name that a person could choose.

**Fix.** The number in the name ends with six digits for the place and six of a hash of all the rest. `snapshot create` refuses a name with such a mark. A snapshot that was passed over earlier is copied now, out of order. A name without a mark is the mirror's own only if it has its id and a batch that it has given out, as those of 0.3.0 do, and only until the mirror has copied a marked one. At first it only had to be older than the marked ones in the volume, which every name is after one more run.

**Cost.** The names are longer. The last snapshot that another mirror took under 0.3.0 is copied as a person's.

**Test.** `testing/cases/play L3313`. `l3313_` in `tools/mirror/src/own.rs`, and the mirrors in `old_stores`.

**Other options.** A flag in the shard's record of a snapshot would be the plainest mark, but takes a new level. Refusing all such names in `snapshot create` leaves those that exist. A suffix of letters would make a mirror of 0.3.0 take our snapshots for a person's, so the mark stays within the number.
