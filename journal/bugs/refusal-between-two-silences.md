# A path whose only refusals came between two silences stayed dark after the repair

**Found by** `TestRationedRefusalsOfSilentDestinationsAreMendedOnSixtySeeds`, on one seed, when another change gave the planner another random stream.

**How it showed.** A path to a destination that never answers was refused by its last hop, which rations its refusals. After the repair it was stored as `dark`, where it had always ended in a `gap`, and no later trace mended that.

**Cause.** Its first trace in the outage drew no refusal. A later one did. One that was under way at the repair had the hop both pass it on and refuse it, and the next went dark beyond that hop.
`GapBefore` knew a path as refused by its last hop only if the first of those routes or the last had the refusal. So this one was never traced against its usual route.

**Fix.** A refusal anywhere since the gap counts. Only the planner reads that, so nothing stored changes.

**Test.** `TestAPathIsKnownAsRefusedByItsLastHopWhicheverTraceDrewTheRefusal`, in `internal/store/shard`.
