# Beyond a balancer, a lost hop makes no event

**Found by** an independent model, testing the running programs. 0.3.0 has it too.

**How it showed.** Beyond a per-packet balancer, 600 of 800 paths lost one hop. In 3 runs of 3 no event came in 70 s, and the changes read `not_spreading`. The event came with no balancer, and for a detour by new hops.

**Cause.** Once a route had a balancer, the planner excused any later hop at the wrong TTL, as shifted by a longer or shorter way. It did so even if the ways were equally long, so roll calls found that all had stayed.

**Fix.** Such a reply already led to a test of 48 checks. If one hop answers them all, the ways before it are equally long, and all shards learn that of the hop where they meet. It then excuses no shift.
Where the ways do differ in length, a hop that the test has found gone is no longer excused.

**What failed.** The second rule alone found the event on 12 seeds of 12, but split it or left paths out on 7: each vantage point had to lose each shifted hop for itself.

**Test.** `TestAShiftOfTheHopsBeyondABalancerIsAnEvent`. With a lost hop it passes on 12 seeds of 12. With two silent hops in its place, 2 of 12 show two events, against 1 of 24 with no balancer.

**Cost.** A new field in what shards tell each other, which 0.3.0 ignores. The shard still takes no shifted reply for a proof, so these paths are `inferred_changed` until they are traced.
