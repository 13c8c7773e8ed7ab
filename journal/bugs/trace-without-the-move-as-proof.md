# A trace that did not show the move was its proof

**Found by** the scorer, as `false_verified` and `false_changed`. The first had risen from 5 paths in 100 drawn runs to 722.

**How it showed.** All five runs with a false proof, of 200, were traced.

| Runs | Paths | What had happened |
|---|---|---|
| 1 | 714 | A round had formed on one cause, and was shown only when a second took the same paths, 56 s later |
| 3 | 42 | A second cause joined the round of a black hole, within 7 s of its first sign |
| 1 | 2 | The proof was a trace of an earlier event's detour |

So the rise was one run, and in the first four each probe had met a true move within its round. They are [two causes in one event](one-vote-ends-all-sites.md), and stay open.

**Cause** of the last, and of some false `changed`: `ownProof` took any later leg of a path's course that was not all silence or all balancing.
That let through an earlier event's detour, the old route itself when it came back after a ration's silence, and a ration and a balancer together.

**Fix.** A trace must differ by more than rations and known balancers explain. An earlier event's detour proves nothing while it still crosses one of the round's sites.

**Tests.** The three in `internal/store/shard/noproof_test.go`.

**Cost.** None was [measured](../claims-and-evidence.md).

## Silence

Drawn seed 54019 showed a path as `changed` that no probe had drawn a reply on. The planner holds such a proof back, but a change that is given to an event makes the shard claim the path by itself.
Any later result had it look for a proof, and a hop that the first trace had only carried over passed for a reply. Now only a result with a reply does. The test is `TestTracesThatDrewNoReplyAreNoProof`.
