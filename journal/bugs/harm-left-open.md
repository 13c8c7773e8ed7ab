# Three faults of paging that are still open

Independent models found each, the first two on FRR routers. No fix was built.

**`small-steps-never-page`.** A filter took 240 paths, and a minute later 240 more. A rule on 300 never paged, since each event is judged alone. Events at one break would have to be summed before either has an alert, and then held and ended by that sum.

**`back-into-hole`.** A peer dropped 480 paths, its port was shut, and it was opened too soon. The paths left a healthy detour and went dark, which the planner takes for a failure of that detour.
The place was wrong in 4 runs of 4. The paths count only as they are traced, so the page took 53 s, and `report` was 17% short at 3,360 paths. The planner would have to know a return by the hops before the old break.

**`pause-lost-at-failover`.** A webhook's `Retry-After` is in the leader's memory, and would have to be in the catalog.
