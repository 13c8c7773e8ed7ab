# After a quick flap, a true route stayed in doubt for as long as the event lasted

**Found by** the planner's own stories, when [K99](k099-recheck-bound.md) changed the order of their random draws. Before that change, 3 of 84 runs failed in the same way with `-seeds 12`.

**How it showed.** Two events stood for one flapping link. A path was traced on the detour, and was `suspected` three minutes later with nothing left to probe.

**Causes.** There were two.

- The second event could get no usable reply from a path that the first had taken off its hop. It kept the path as `no_answer` or `inferred_changed`, and neither is ever current.
- One of the events was taken for undone while its paths were still on the detour. The other did not take them over, so no event reported them.

**Fix.** A path that gives no usable reply, and has been traced onto another event's detour away from all of this event's sites, is `superseded`.
A path that is traced on an undone event's detour, after routers have had time to converge, goes to an open event whose site it has left.

**Tests.** `TestAPathThatWasTracedBackAndLeavesAgainIsTracedAgain` failed for each cause with its own seeds, and is unchanged. It and `TestRoutesThatARoundTakesOverBecomeCurrent` now pass all 140 runs of `-seeds 20`.

**Cost.** One more bitmap for each vantage point at each site. That one link can make two events is not mended.
