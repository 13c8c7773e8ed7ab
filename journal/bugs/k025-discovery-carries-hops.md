# Some discovered routes had a wrong or missing hop

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** About one route in 145, after a vantage point's first 1,000 paths. It was served as current, and its correction later entered the history as a change.

**Cause.** [Discovery](../discovery.md) took the hop before a known one from other paths, once those had agreed a few times. Paths part at balancers and meet again,
so no number of agreeing paths proves the next. It also asked a silent hop less often, and gave up sooner beyond a router that had only been seen at the edge.

**Fix.** Every hop is measured, as it already was for the first 1,000 paths. What other paths have shown now only decides which hops are asked twice.
Each hop beyond the last reply is asked at least twice: with one try, a lost reply after two silent hops ended one route in 25,000 early.

**Test.** `TestDiscoveryTakesNoHopFromOtherPaths` and `TestLongListIsDiscoveredRightly`. They replace two tests of the thrift that was taken out.

**Cost.** Discovery takes three times as long. `BenchmarkDiscovery` went from 9.5 probes a path and 99.31% right to 28.3 and 100.0%. For 250,000 destinations at 300 probes
a second that is 8 hours in place of 3, once. On a network of 4,000 routers it is about 18 probes in place of 7. Imported routes cost nothing, as before.

**What remains.** A hop whose three probes are all lost is stored as silent, which says only that it did not answer. A remap carries the path's own hops beyond the change
that it was sent for, so a second change there is like any that nobody has probed yet: the watch finds it in its turn.

**Not chosen.** Keeping the quick route, but not as current until a full trace, sends more probes in all and still puts guessed hops in the history and the index.
