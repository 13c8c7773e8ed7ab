# What real routers taught the planner

The network lab runs Changewatch against Linux routers with BIRD, and compares every reported route with scamper's. It takes
a link down, and withdraws a peering as soon as the first event is wholly right. At one point it passed 1 run in 20, while
the planner's stories and the seeded simulation passed. Ten labs ran side by side for each trial, and a build that
logged every sighting, tally and fate showed two causes.

**A healed loop was taken for an undo.** For a second or two after the link fails, OSPF forwards in a loop. The first traces
showed it, and an event began to form. Its undo panel then probed a hop behind the loop. By then routing had converged on a
detour of the same length, so the old hop answered at its old TTL, and two such replies closed the event. The next event
began about 5 s late, and served the detour, or the loop, as the old route of 9 to 20 paths. Our first guess was a merge
that lost the earlier beginning; the log showed the close instead. Now a path that was seen in a loop, or that moved while
the event converges and has no working route predicted, is traced before it counts as back.

**A second event was taken for the first one's convergence.** An event counts as converging for 6 s after a path that had
stayed is found moved, and the lab withdraws the peering right after the last path is found. A new change on a path of the
first event was then adopted by it, which taught it the second event's marks, and up to all 72 paths of an address family
followed. Now, once an event is 8 s old, a change that shares no mark with it and leaves no hop of its detour goes to triage.

| Planner | Labs passed |
|---|---|
| before, at two commits | 1 of 10, 0 of 10 |
| with both changes | 10 of 10, 20 of 20 |

The labs were stopped after 80 or 100 s, where the test waits 120 s for each step. The two changes were not tried apart.

**Writing the second as a story found a third fault.** A failure where the detour ends takes a path off an AS border that the
first event had joined, and that alone counted as a return: 60% of the first event's paths became `unchanged`, and no second
event opened. Now a path that keeps every hop which the event joins has not returned.

The first story passed without its fix at 100 probes a second. It fails without it only at the smaller budgets that it now uses.
