# A withdrawal's event lacked some of its prefixes

**Found by** an independent model, on FRR routers.

**How it showed.** 42 or 45 of 48 paths after a minute, in 3 runs of 3. The others were traced as cut off, and "in no open event".

**Cause.** The event is a set of sites of one destination each. A path joined only by a site of its own, and the pool calls the roll for only so many sightings. Nor could the event claim it: its trace ended in silence, since the router rations its refusals.

**Fix.** `cutsAlike`: a narrow event that cuts paths off claims a confirmed cut of the same origin at the same router.
The paths of a scattered site are also asked at their destinations first. They used to queue for the refusing router's one reply a second.

**Test.** `TestAWithdrawalHasAllItsPrefixes`. On the routers, five runs of five had 48 of 48.

**Cost.** A second withdrawal by that origin at that router can join the first's event.
