# A window took paths to be back that no probe had seen since its work

**Found by** independent models, testing [an earlier fix](unwatched-window-all-clear.md).

**How it showed.** A window ended with "every path is back" while 50 were away. They were excluded, or only a dead prober's paths crossed its prefix or AS, or their event took over 30 s to find after a pause.
`report` counted an excluded path as it was last seen.

**Cause.** Three things stood in for a probe of the paths that cross the work: that their vantage point was watching, that it had been for 30 s, and that some other was.

**Fix.** Shards now choose paths by their own lapses (`watched.Own`), and by a prefix or AS that they cross. Both begin at cluster version 2.
Paths that were unwatched at the end stay in doubt until 32 of them are traced, and the leader asks for those traces. One that is traced off the work counts with or without an event.
Others speak only for paths that were unwatched from before the window, and only at a place that they cross. So a standing exclusion fires nothing. A trail carries its path's own lapses to the report.

**Weighed.** Counting any changed route would keep a window on an AS or a vantage point open for everyday churn. There a change that is ruled to be the path's alone is left out.

**What failed.** At first no path that had been away all along could vouch. After a pause over a whole window, one dead prober then held it for good.
An independent model then saw that the traces for an AS were drawn from all paths, of which 8 in 20,000 crossed it. Each place now has a sample of its own, if the window names up to four.
It also saw a quiet window fire for IPv6 that had been gone since before it: a restart of the prober split that lapse in two. The second part is now dated from the first, and a path with several lapses goes by its earliest.

**Tests.** `query/unseen_test.go`, from `TestUnwatchedWorkThatIsFoundLateGivesNoAllClear` on.
On the running programs, with 50 paths left away, the excluded and the dead prober's cases gave an all-clear before. Now they count 50, or none after a repair.

**Cost.** From 32 to 256 traces for each place and vantage point that missed a window's end. A standing exclusion adds a count for each vantage point and place to a window's reckoning. No probe's or result's path is touched.

**What is left.** Traces are a sample: a few moved paths among thousands can be missed until their turn in the watch. A path that was excluded all along can move alone, while others that cross the same hop stay.

## Two more, and what a sample may claim

**A lapse in a window's first seconds.** A prober that restarted without its IPv6 source gave an all-clear. Of some twenty stories on the real programs, only the three with a restart in the window's first 5 s and another path to vouch gave one. A lapse is dated back by the time that a prober may take to notice it, so it seemed to be from before the window, and others vouched for it.
It must now be dated over 5 s before the start. The first guess was wrong: that the version's blindness was not recorded at all.

**Witnesses of another kind.** In the same stories, 300 IPv6 paths were left away and unwatched, and one count was 274. By reading, traces of the IPv4 paths spoke for the untraced ones of the same vantage point. Paths that went unwatched together now need witnesses of their own.

**The sample.** Waiting for each path's own check would take hours at full size, and fire `PathsNotBack` after every window in which a prober blinked. So the sample stays, and the answer says how many paths it presumes to be back.
