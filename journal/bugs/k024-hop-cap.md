# The busiest router got several times `hop_cap`

**Found by.** The lab's own benchmark, and an independent model reviewing the documents.

**How it showed.** In 0.1.0 a router got up to 19,000 probes a second under a cap of 1,000. With the present planner a quiet network with a cap of 20 still sent
140 a second to one router, for good.

**Cause.** Only an event's probes were booked. The watch was taken to be too thin to count, which is false where routers are few or the cap is low.

**Fix.** The watch is booked too. It gets three quarters of the cap, or one quarter while any event is live, and the shards divide that by their budgets. A turn
whose router is full asks the destination. **This mends only a part.** Probes whose router nobody can foresee, such as those of discovery and the first traces
of a detour, are still booked nowhere, and requests, roll calls and tests of a balancer do not wait for room.

**Test.** `TestTheWatchKeepsToTheHopCap`. `TestTracesOfUnknownRoutesKeepToTheHopCap` shows what is left, and is expected to fail.

**Cost.** Where routers are few, the watch leaves part of the budget unspent. The pool's answer has one more field.

**Attempts that failed.** None was made at the rest. It would mean holding all such probes to one router's rate, so that discovering a hundred million paths
would take weeks.
