# Noise and stale imports make false events

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** 65 of 3,629 events under 0.1.0, and 183 of 4,060 under the new planner. On [`stale.yaml`](../../knownissues/stale.yaml), where nothing happens,
seeds 1 to 40 showed 197 events, and 28 of those were false.

**Cause.** An event that only imports speak for waits for traces that do not look stale. But a trace looked stale only if nine in ten like routes went another way,
so one with no like routes at its branch vouched for the event. That is just what a stale import on a spare link is.

**Fix.** **In part.** In an event of up to 500 paths, an import vouches only if a third of the vantage point's other routes to that origin had the old hop, and no more had the new one.
Imports that agree need no such support: those of several vantage points to one destination, or 100 to one origin. The same seeds, on which the rule was worked out, now show 24 events, 4 of them false.
Seeds 101 to 130 show 18 and 4, against 159 and 16. Seeds 201 to 250 show 40 and 10.

**Test.** `TestStaleImportsThatTheirSiblingsContradictAreNoEvent`. Its row in `knownissues` shows what is left.

**Cost.** A small real change gets no event if its paths were only imported, and most of their siblings already went the new way. It stands in their histories.
Of 150 changes of 100 to 300 paths, within 90 s of the import, 145 were shown and 130 reached, against 147 and 135 before.

**What is left.** A patch that is larger, one in origins of few destinations, an import that is out of date for all like paths at once, and a balancer with one silent way.
A patch also passes for a failed link if its hop answers for other paths, and the roll call draws none of them: so it does with 2 of the test's first 20 seeds.

**Attempts that failed.** Asking only for a majority at the branch left 16 of 23 false events. Without the exception for imports that agree, 6 real changes of the 150 were lost, and not 2.
