# A window that nobody watched ended with "every path is back"

**Found by** an independent model, testing the operator's tools.

**How it showed.** Work left 30 paths on a detour during a pause, with the prober or the servers down, or in a time that a restore lost.
The notice said "after 0 events: every path is back", and the window kept saying so once their event was open.

**Cause.** Only the paths of the window's events were counted, whether or not anybody could have found one. A count of zero is final.

**Fix.** The count asks the shards for each vantage point's lapses, as [the report](r-unwatched-hours-dark.md) does. One that was not watching at the end, or had been for under 30 s, has its paths through the work counted,
by the routes that they had when it stopped. Some are traced as soon as it is back. After 30 s of watching, the events that it has found by then take their place.

**Weighed.** Counting every absent prober would fire `PathsNotBack` after each window of a large cluster, where some prober is always down. So one that was away from the start is left out while others cross the same hops.
Comparing each path's route with the one from before would count every background change for good.

**Found again.** A second model broke that in three ways. Others vouched for a hop that they did not cross, if they crossed another of the window's; each hop is now asked apart. A site that was cut off counted as watching. And one that was removed in the window held it for good.
For an AS or a large prefix, any other site still vouches. The alternative was that one site with only imports keeps every such window from ending.

**Tests.** `TestOthersVouchOnlyForTheHopsThatTheyCross`, `TestASiteThatIsCutOffLeavesAWindowInDoubtUntilItIsRemoved`, `TestPathsAreNotBackFromWorkThatNobodyWatched`, `TestWhichAbsentProbersLeaveAWindowInDoubt` and `TestAWindowThatNobodyWatchedGivesNoAllClear`.

**Cost.** A prober that stops during a window, and is not back by its end, now fires `PathsNotBack`. A short outage at the end holds the notice for 30 s, and a silent shard until it answers.
Paths cannot be listed by an AS or a large prefix that they cross, so such a window counts all of an absent vantage point's. A change that takes over 30 s to find is still missed.

**Afterwards.** Late finds, ASes, large prefixes and excluded paths were [fixed together](back-without-a-probe.md).
