# Three more things that a checkpoint did not bring back as they were

**Found by** [the random stories](../one-log-one-state.md). A tester, a model, had seen the second once in simulation. None was seen on real servers.

| What | How a restarted replica differed | Fix |
|---|---|---|
| The index of the hops that paths have left | It had older legs, and those of imports and removals too, in another order. The planner read other paths from it. `usuallyEnds` read its first 64, and that decides whether a refusal is a change | It is read only through `leaving`, in order, and each path's course has the last word. A sweep renews it, where it used to age |
| Remembered replies | `reheed` changed them without marking them unsaved, so a checkpoint kept TTLs that they no longer confirmed | It marks them |
| A round of the topology that had been given a change | It was among a vantage point's open rounds only until a restart. No planner is known to do that | Such a round is never among them |

None waits for a cluster version, since release 0.5.0 had no one way to apply these.

**Test.** `TestAReplicaDependsOnlyOnItsLog`. In its first form they failed 162, 11 and 10 of 300 stories.
