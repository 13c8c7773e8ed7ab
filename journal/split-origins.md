# Origins that split, and routers that go by source

## The problem

The simulator routed all of an origin's destinations alike, and every router by destination alone. A planner that probes one
destination of each origin, at one vantage point for all, was then never wrong. In the RIPE Atlas series from France two
prefixes of one origin have different AS paths 20% of the time, and 1.6% to 2.3% of routers send one destination to different next ASes.

## Split origins

| Way to announce a group differently | Why not |
|---|---|
| prepending | a customer's route wins whatever its length, so few paths would move |
| a lower preference at the other providers | needs a fixed point in place of two passes, and can have more than one |
| to one provider only, always | every failure of that link would be a loss of reachability, which a covering prefix prevents in practice |
| **along one chain of providers while its sessions are up, else to all** | chosen: two passes still do, and a single-homed origin can split above its provider |

Only the last was built. Groups come from a Chinese restaurant process over a shuffled order, which gives one large group and a few small
ones, and makes the chance that two prefixes share a group the same for any size of origin.

The first group is left as it was. Steering that too would have taken away most ties between exits, which is a kindness to a planner.
So two groups often lead the same way, and the key is scaled to what is seen rather than to what is announced: over five
full-size networks, drawing 40% of pairs apart gave 23% with different AS paths, and 36% gave 21%. That makes 33,400 groups of 19,100 origins.

The number of origins was left alone, though the Internet has about 35,000: changing it would have changed every seed's topology.

## Source routing

A router with the trait picks among the tied best routes and the next best of the same relation, by a hash of the source.
Any of those is valley-free and free of loops. The choice is made where a packet enters the AS and is carried across it. Making it anew at each router
would have let unaffected paths flicker whenever any event converged, since neighbours then plan afresh.

With 2% of routers, 2.8% of the pairs of router and destination that two vantage points cross show two next ASes with the
`provider` placement, and 0.7% with `internet`. We did not tune that.

The slow router that the tests use as an oracle learnt both, and agrees on every path of four small networks with overlapping events.
