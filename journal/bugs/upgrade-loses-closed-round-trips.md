# A round that closed just before an upgrade lost its round trips

**Found by** a tester, a model, who compared closed rounds across rolling upgrades. A script then showed it in 3 runs of 3. Release 0.5.0 does the same to any round.

**How it showed.** A path's new route turned from measured hops with round trips to carried ones with none.

**Cause.** Only rounds that closed at version 4 [noted their paths](../history-as-it-was.md). For an earlier one, a repeat in the same half hour still replaced the row that it reads.

**Fix.** As version 4 begins, every tracked path counts as having been in a closed round. For the rest of that half hour, repeats may take more rows.

**Test.** `TestARoundThatClosedBeforeAnUpgradeKeepsItsRoundTrips`.
