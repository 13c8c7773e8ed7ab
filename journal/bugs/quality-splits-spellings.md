# `quality` had a row for each spelling of a label

**Found by** an independent model, testing the fixes to searches on real servers.

**How it showed.** `customer=acme` and `customer=ACME` were two rows, though filters take them for one.

**Cause.** The shards' tallies were added up by their exact text.

**Fix.** They are added up without regard to case, and shown in the spelling that sorts first.

**Test.** `TestALabelHasOneRowForAllItsSpellings`.

**Cost.** Minutes that are already stored keep their separate rows.
