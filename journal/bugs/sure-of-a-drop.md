# A neighbour's drop was surely inside our network

**Found by** an independent model, testing the running cluster.

**How it showed.** A peer dropped our packets as they came in, and the event named our border router with no "perhaps". Other sure causes were wrong in 19 of 100 drawn runs.

**Cause.** A drop had one theory, the last router that answers. And "sure" meant odds of 80%.

**Fix.** A drop towards one next router is never sure, and sure means 93%. At 97% only a third of the events were placed. The guess still names the last router, so a rule on `inside` still pages.

**Test.** "a drop towards one router alone" in `TestEachKindOfHappeningIsNamedOrLeftOpen`.

**Cost.** The share placed fell from 61% to 50%. [The figures](../claims-and-evidence.md) are in the journal of claims.
