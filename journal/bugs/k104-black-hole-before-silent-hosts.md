# A black hole before silent hosts was talked down to a few paths

**Found by.** An independent model testing release 0.1.0.

**How it showed.** Of 800 paths the event kept about 20, at "100% complete", and paged nobody.

**Cause.** The planner took the black hole's own silence for routers that ration their replies, and then had no witness left to ask.

**Fix.** It went with the old planner. The new one does not hold a dark site's silence against routers, and asks them no faster than one that rations would answer.

**Test.** `TestABlackHoleBeforeSilentHostsKeepsItsPaths`.

**Cost.** Nothing.

**Attempts that failed.** None.
