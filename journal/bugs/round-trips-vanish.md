# A closed event lost its round trips

**Found by** an independent model, testing the running cluster.

**How it showed.** As its paths were traced again, a closed event's round trips drifted, and left its headline.

**Cause.** A round names its routes by the times of their traces. A trace that found no change was kept only until the path's next such trace of that day, on whatever route.

**Fix.** From cluster version 2, repeats replace each other only within a half hour, and never across a change. The half hour is needed because memory forgets a change after 35 minutes, and applying an entry may read no row.

**Options judged by reading.** Copying the last repeat at each change would read a row. Timing by the day's first trace would leave most old routes over six hours old.

**Test.** `TestAClosedRoundKeepsItsRoundTrips`.

**Cost.** A path that is traced all day keeps up to 48 repeats, and not one. Most paths are only checked, and keep none.
