# A balancer's other way was the proof of a move

**Found by** the scorer's `false_changed`, in one drawn run of six.

**Cause.** Any reply that differed from the stored route was a proof. Behind a router that balances packet by packet, half of all replies do.
Of eight cases that were traced, three were at a balancer that was known, and four were ordinary replies in the event of a black hole.

**Fix.** The shard takes no proof that a known balancer explains, from cluster version 2. Where the old hop is still in use, the planner holds proofs back until one burst of checks has found that swap of hops steady.
A black hole's site takes no reply or short detour that gets past it, unless many of its paths go that way.

**Test.** `TestTheOtherWayOfAKnownBalancerIsNoProof` and `TestTheOtherWayOfAnUnknownBalancerProvesNoMove`.

**Cost.** Ten or twenty probes for each swap, in each shard. [The figures](../claims-and-evidence.md#the-third-batch) are in the journal of claims.

**What is left.** A way that a failure has taken out leaves its paths on the other. The scorer has such a path as never moved, though its stored route is gone. A trace that ends at a rationing router still counts if it also took another way. And whole false events can form at a balancer.
