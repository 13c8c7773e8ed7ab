# After `accept-loss`, a vantage point with a large part of the common list got none of it, or all

**Found by.** An independent model, testing the running cluster.

**How it showed.** One that kept 18,000 of 40,000 common destinations came back with 0. One with a list of its own gained 17,000 that it never had. `status` showed no problem.

**Cause.** The roll held at most 16,384 addresses, and left out a part that did not fit. One bit then decided between all of the list and none.

**Fix.** A vantage point's part of the common list is always in the roll. The limit now covers only what lies outside that list. The rule that counted removals in place of naming them is gone.

**Tests.** `TestALargePartOfTheCommonListOutlastsALoss`, and `TestAnOldCopyLosesALargeRemovalOfWhichOnePathWasImportedAgain`, which was a known issue. Both of the finder's cases pass.

**Cost.** With 25 vantage points that each have a random half of 250,000 destinations, a roll has 2.1 MB in place of 1 kB. Making and encoding it takes 74 ms of CPU in place of 1, with the shard held still.
So a leader rests 1 s for each 400 kB before it looks again, which is as fast as the largest roll could be logged before. Such a roll can be 5 s behind, in place of 0.25 s.
The edits of those seconds are replayed from the catalog. Their imports go with the shard.

**Not built.** Counting removals on both sides would have cured only the first case, since no want says that a destination is from before a vantage point's time.
With no limit at all, every cluster that is filled by imports would log megabytes for each shard while they run.

**Left,** until [the catalog kept its removals](../kept-removals.md): a shard with over 16,384 destinations outside the common list. An old copy keeps those of them that were removed since.
