# A short outage of the backup made a whole reroute dark

**Found by** an independent model, testing the running cluster on FRR routers.

**How it showed.** `report` gave 3.6 dark minutes for 0.8.

**Cause.** A round had one harm, from each path's last trace, for all its length. The older event had been given the later one's traces.

**Fix.** Each path has [a course in time](../harm-in-time.md). An outage belongs to the later round in which it began. It now gives 0.8. The first event still turned critical in the seconds before the second was shown, so an outage on a detour now waits 10 s. Paths that the second event lacks count in the first.

**Test.** `TestHarmHasACourseInTime`. `TestAnOutageOnTheDetourWaitsForItsOwnEvent`.

**Cost.** Such an outage pages 10 s later if it gets no event of its own.
