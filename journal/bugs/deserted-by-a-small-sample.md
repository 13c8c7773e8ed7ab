# An event closed as undone on a sample of 64

**Found by** `TestAFailureThatWaitsForARepairIsShownForThePathsThatStayAway`, on one seed of 60, once [grouping](../one-cause.md) had changed the order of random draws. The first guess was that grouping had caused it. It had not.

**The cause.** When a detour fails and the first event is then mended, most of the second event's paths go home. If nine in ten have a home, the event is *deserted*, and their return closes it. Otherwise the rest decide.
That share was read from 64 draws. In the story 11.8% have no home, so about one poll in three said "deserted". A log of every vote showed one shard saying so for some seconds, and then both at once. Thirty votes from paths that had gone home closed the event while its fault lasted.

| Option | Result |
|---|---|
| Count every path | Not built. A poll comes every 2 s, and an event can have millions |
| **Draw on while the share is within 2.5 deviations of a tenth, up to 4,096** | Chosen. The story passes on 60 seeds of 60, against 59. A clear case still takes 64 draws |

**What is left.** An event whose fault holds under a tenth of its paths still closes when the rest go home. Its remaining paths are then left to the search for leftovers. This change has not run at full size.
