# A black hole beside a failed link stayed open after both were mended

**Found by** an independent model testing a hole beside a flapping link, and then on 11 seeds in 100 of [n-healed-black-hole.yaml](n-healed-black-hole.yaml).

**How it showed.** Every path reached its destination, and the hole's event reported them as cut off until it settled.

**Cause.** A router that drops packets has sites on several links. A path that only the link's detour had brought to one of them never comes back there.
The panel left it out only if its home crossed none of the event's sites, so it counted as away for ever.

**Fix.** That is now decided for each site. A path is not asked at a site that its home does not cross, and has gone home if that leaves it none.
A cut is not deserted while a tenth of its paths were traced as cut off in the last 15 s, since the way home may lead into it.

**Test.** `TestAHoleThatADetourBroughtPathsToEndsWhenItHeals`.

**Cost.** A hole whose paths have all gone home closes up to 15 s later.

**Attempts that failed.** Without the wait for those traces, two more seeds in 100 closed a hole that still held a few paths. Waiting until all were traced home kept larger events open too long.

**What is left.** Two of those 100 seeds, 382 and 399 at the time, still had a hole's event open 40 s after it healed. In one the detour had been split among three events,
and no home was found for some paths. In the other the panel could afford too few traces.
`false_undone` remains on about 4 seeds in 100. In those that were traced, nine in ten or more of the paths had gone home and got through, while the hole lasted on the detour.
