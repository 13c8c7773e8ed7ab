# True routes were not current for ten minutes after a link and its detour were mended

**Found by** an independent model testing overlapping failures.

**How it showed.** Both events had closed, and every path was traced home and `suspected`.

**Causes.**

- A route that avoids an undone event's site is not current, in case the path has yet to return. Home avoids the detour, which was the second event's site.
- The planner still took the paths to be on the second detour, and traced them every 6 s. Each trace carried the first hop over, and so doubled the wait for the one check that was needed, up to five minutes.
- An open event waited for ever for a path that it had only inferred, and that another event had moved or given back.

**Fix.** The sites of a route that the path only had as an undone detour do not count. A hop that a trace has carried is checked at once.
An event does not wait for a path that has been traced clear of its sites and given a fate.

**Test.** `TestRoutesBecomeCurrentAfterALinkAndItsDetourAreMended`. The third cause fails `TestAPathThatWasTracedBackAndLeavesAgainIsTracedAgain` on some seeds.

**Cost.** Nothing.

**Attempts that failed.** None.
