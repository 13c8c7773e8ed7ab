# A discovery that straddled a change stored a route that never existed

**Found by** an independent model testing the prober.

**How it showed.** With routing changing every 5 s, 94 of 501 first routes were neither of the two real ones, and were not marked mixed. Half of them were loops.

**Cause.** A discovery asks one TTL at a time, and was the only kind of trace that took no second look.

**Fix.** A change in the middle makes a link that no other path has shown. At each such link a discovery asks the earlier reply again, and among the first 1,000 paths
all replies before it too. If one has given way, the trace is mixed. It is then kept in the history, does not become the path's route ([K91](k091-route-of-no-hops.md)), and adds no link to the atlas.

**Test.** `TestADiscoveryThatStraddlesAChangeIsRealOrMixed` moves the change over every packet, from every starting TTL.

**Cost.** Discovery takes 9.5 probes a path in place of 7.9, or 10.7 in place of 9.1 with no neighbour to start from. With nothing known, a route of 13 hops takes 25 probes in place of 13, and `TestRoutes` allows that now.

**What failed.** Asking every hop of the first 1,000 paths again doubled the cost of all of them, and orders ran out their 6 s in the queue.
