# An outage on a detour was counted from the reroute's start

**Found by** an independent model, on FRR routers.

**How it showed.** 210 paths went dark 50 s into a reroute of 3,990. `report` gave 443 to 458 dark path-minutes for ping's 352.

**Cause.** Half of them were first traced when they were dark. The reroute's round took that for their new route, and so for their lot since it began. The guess had been that both events counted the same minutes, which they did not.

**Fix.** A path that a later round takes began as rerouted if, until that round, the traces across its break showed detours and no outage. An alert that the first round had raised meanwhile ends once those paths are traced through.

**Test.** `TestHarmHasACourseInTime`, in "the detour fails before some paths were traced on it".

**Cost.** A few paths that were dark from the start are missed, if none was traced before a later event took them.
