# Beyond a balancer, a lost hop makes no event

**Found by** an independent model, testing the running programs. 0.3.0 has it too.

**How it showed.** Beyond a per-packet balancer, 600 of 800 paths lost one hop. In 3 runs of 3 no event came in 70 s, and the changes read `not_spreading`. The event came with no balancer, and for a detour by new hops.

**Cause.** From reading the code: once a route has a varying hop, the shard's `otherWay` excuses any later hop of that route at the wrong TTL, as shifted by a longer or shorter way. It does so even if the ways are equally long.

**Fix.** None tried: it is the known issue `lost-hop-beyond-balancer`. A shift should be excused only where the ways are known to differ in length.

**Test.** `TestAHopThatIsLostBeyondABalancerIsAnEvent` is expected to fail, and does on 10 seeds of 10. With no balancer, or with a new hop in place of the lost one, the story passes on all 10.
