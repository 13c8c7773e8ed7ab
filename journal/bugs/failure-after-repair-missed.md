# A failure soon after a repair lacks its paths

**Found by.** A tester, a model, on FRR routers, in 4 runs of 4.

**How it showed.** A core router reboots and is back. Some 20 s later a border router loses power, which moves 210 paths. From 11 to 189 of them were in no open event two minutes later, and with 16 missing the event said "at most 0 more". Where all joined a port that faces the rebooted router, no event opened.

**Cause.** A move onto a link that an event had emptied looks like a return from it. The guard against that asked since when the path had had its old route. A path that had been on the detour, and was home, had had it only since the repair.
So `Judge.Returned` ruled its new move a return, and the pool took the others for echoes.

**Fix.** A path that is home has nothing to return from. `Change.Steady` now counts a path as steady since before an undone event if it was on the same route then. Every guard already went by that one time. Three more triggers showed in other stories:

| The path | Was | Now |
|---|---|---|
| Was still stored on the detour, and was traced straight to the new failure's | Ruled a return a second time, after it had been taken to be home | Steady too. With no gap after the closing, 59 of 180 paths had been lost so |
| Was reported by the first event, and never traced | Never steady, for six minutes | Steady, unless it moves onto that event's detour, the event cut paths off, or other ASes may still be converging |
| Came back, and left a hop that both its home and the detour had, beside one that only its home had | A plain return | A change of its own too, unless other ASes may still be converging. This was found by reading, and has no test of its own |

**A wrong guess.** That last rule was first written for the paths of the first row, and changed nothing for them.

**Cost.** Each sighting reads one row of its path for each wide event that was undone in the last six minutes.

**What is left.** After a change between ASes, third ways last for seconds. So for 15 s after its closing, a move to one of its origins can still be taken for a return.

**Test.** `TestAFailureSoonAfterARepairHasItsPaths`, with gaps of 0 to 35 s, and with routes that were imported or discovered. The tester's script passed in its one run: all 210 paths were in the event, and 5 were in a second one too.
