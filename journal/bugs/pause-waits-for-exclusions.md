# A pause waited for the whole list of exclusions

**Found by.** An independent model, testing the running cluster.

**How it showed.** With 100,000 exclusions and a link of 1 Mbit/s, some 460 probes left in the 5 s after a pause was acknowledged.

**Cause.** Every change of the rules sent the whole policy. A new exclusion was as late.

**Fix.** A long list that the prober has is left out. If it has changed, a short reply first stops the prober, which then fetches it.

**Test.** `TestAPauseOrAnExclusionDoesNotWaitForALongList`.

**Cost.** A change to a list of over 100 stops probing while the list travels. Three new fields in the sync; older probers are served as before.

**Attempts that failed.** None.
