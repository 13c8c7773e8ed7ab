# A route with one router twice was current after the trace that made it up

**Found by.** An independent model testing the scorer on fresh seeds.

**How it showed.** `wrong_current` on seed 7017 of [`flap.yaml`](../second-look/flap.yaml) at `6c220a5`. The route ended in a gap, and grew by one hop under a trace, so its last router answered again beyond it.

**Cause.** A trace that only fills in silence is no change, so what it added was not put in question.

**Fix.** A silence that is filled with a hop which the route has elsewhere is in question until it is heard again.

**Test.** `TestAHopThatATraceFindsASecondTimeBeyondAGapIsInQuestion`.

**Cost.** One more probe for a router that really answers twice. If the hop was made up, the route is not current until a trace drops it.

**Attempts that failed.** None.
