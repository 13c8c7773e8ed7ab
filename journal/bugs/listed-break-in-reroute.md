# A listed path that went dark in a reroute could get no event

**Found by** a model, in an earlier review. It was a known issue.

**How it showed.** The break waits 45 s for routers to converge. If the reroute was undone or the leader changed meanwhile, no event came.

**Cause.** Only the leader's memory held the change, and the return from the detour overtook it.

**Fix.** Each trace of a listed path looks at its [stored spell](../stored-spells.md). One that has outlasted convergence, and that no outage's event has, is taken up as a change.

**What failed.** At first that change began from the spell's usual route, which was the detour. After the undo the pool took it for an echo of the return, and dropped it. It now begins from the last whole route through the hop where the path stops.

**Test.** `TestAListedPathsBreakDuringARerouteOutlivesAnElectionOrAnUndo`.

**What is left.** Such an event is dated by the trace that took the break up, 45 s late, so an outage of 2m1s closed as one of 1m19s (`listed-break-dated-late`). That time is also the change's age, by which it is sighted. The stored change stays `not_spreading`, with or without an election.
