# The flows that a balancer rehashed became an event of their own

**Found by** a story of the planner, on more seeds. It was the known issue `rehashed-flows-missed`.

**How it showed.** A balancer lost one of three ways, and one in 23 of another way's flows moved to the third. In 6 runs of 30 the event lacked those after a minute. With [the lazy search](../lazy-search.md) it was one in four, and one of the two usual seeds.

**Cause.** An event adopted a like site only if that was too slight to found one. A roll call that showed the rehash plainly made it sound, and so another event.

**Fix.** The pool first gives a site to the open event that it resembles if under a fifth of a whole hop's paths have moved, they are under a tenth of the event's, they were seen while it was settling, and their routes part only in that hop's AS. All 40 seeds that were tried then passed.

**Cost.** A small, unrelated shift that fits all of that is now reported as part of the event.

**Test.** `TestRehashedFlowsAreAlwaysFound`, on 15 seeds.
