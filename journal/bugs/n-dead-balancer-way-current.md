# Routes through a per-packet balancer's dead way stayed current

**Found by.** An independent model testing the core.

**How it showed.** 150 s after one of two ways was taken out, 166 of about 176 routes through it were current, with no event.

**Cause.** The balancer explained every reply from its other way, for 15 minutes. Such a reply doubted only its own path, and the watch seldom asked that TTL.

**Fix.** A balancer's hop is put to the test when it has gone unheard for 15 s, and every two minutes anyway. If 24 replies for each way are all the others',
it ceases to count as varying at every shard, and triage makes an event of its paths' changes. When it is chosen again the balancer is learnt anew, and the event is undone.
A change that was traced before its balancer was learnt no longer joins a later event at that hop.

**Test.** `TestTheLossOfABalancersWayIsFound`, `TestTheLossOfABalancersWayIsUndoneWhenItIsChosenAgain`, `TestSwapOfAHopThatABalancerAlsoUsesIsFound`.

**Cost.** A few probes for each such hop every two minutes, and one more kind of decision in a shard's log, within format 2.

**Attempts that failed.** Testing each hop every 5 s took 9% of the probes at a balancer of eight ways, and 32 replies gave up its live ways.
Giving up a test at any silence, if the router seemed to ration replies, missed a way that dropped its packets.
