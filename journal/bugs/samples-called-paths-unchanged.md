# Moved paths were called unchanged because the samples like them had stayed

**Found by** the scorer's `false_stays`, in half of the drawn runs.

**Cause.** `inferred_unchanged` was the state of whatever was left. Of 31 such rounds that were traced, 21 had never probed the path: a new peering moves a few paths that nothing tells from the rest.
In the other ten its own probe had found it in place, but by a predicted route, or at a time that need not have been within the event.

**Fix.** From cluster version 2, `sweep.go` alone gives that state. It needs a check of the path at each of the event's sites on it, from 40 s into the round. As the round closes, the checks of the 40 s before its paths were last seen away are taken back.
Until then the path is `budget`, and it ends as `undone` or `superseded`. One that is silent just where others move is `no_answer`. Such paths are marked *unsuspected* in the shard, so that their routes stay current. A check that differs goes to triage, like one of the watch.

**Weighed, and not built.** Calling them `not_spreading`, or a new state, needs no change of format, but is the same claim by another name. Plain `budget` would take millions of true routes out of service in a large event.

**What failed.** Passing a differing check to the event's sites as a sample found no more paths, and let an old outage take the paths of a new one.
With 15% of the budget for the checks, `reached` fell from 0.644 to 0.625 on 62 seeds, so they have at most 5%, or half where the watch has probes to spare.
At first they gave way to the chores even there. The audit's check 4i then found 56 of 90 paths still waiting after a minute, so at such a vantage point they have a share of their own.

**Test.** `TestAMovedPathWhoseLikesStayedIsNotCalledUnchanged`, `TestPathsThatStayedAreCurrentWhileTheyWaitAndThenUnchanged` and `TestAPathThatWaitsUnsuspectedIsCurrentUntilItIsDoubted`.

**Cost.** Far fewer paths are called unchanged: at most 15 a second for a vantage point of full size, and none in an event of under 80 s. Counts no longer tell the paths in doubt from those that probably stayed, though `why` and `current` do.
[The figures](../claims-and-evidence.md#the-third-batch) are in the journal of claims.

**What is left.** The account of a single change's zone still has the paths that no event lists as `inferred_unchanged`, by rule.

## Zones, and other hops

The account of a single change still called the unprobed paths across its zones `inferred_unchanged`. They are now `superseded`, as `TestAZonesOtherPathsGetAStateThatItsFateBearsOut` wants.

Two drawn runs of 100 had 26 false stays, all drawn by a new link from a hop that was no site. [Checking every hop](../claims-and-evidence/sweep-every-hop.patch) in such events cured those two, but two of the next 50 had one each.
The sweep took 38 s where its story allows 20, so that was taken out.

The sweep now checks, after a new link, each hop from the second up to the last that lies on a router of the event's zones. That is three hops in the story where every hop was five. It also goes before other work where the vantage point has few paths.
`TestAPathThatANewLinkDrawsFromAnotherHopIsNotCalledUnchanged` fails without it. Every hop but the first, at that higher weight, still took about 22 s.
A path that leaves its route for the link further on is not covered. No drawn run of [these](../candidates.md) had a false stay, before or after, so they do not show the gain.
