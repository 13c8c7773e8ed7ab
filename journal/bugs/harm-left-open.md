# Three faults of paging that are still open

Independent models found each, the first two on FRR routers. No fix was built.

**`small-steps-never-page`.** A filter took 240 paths, and a minute later 240 more. A rule on 300 never paged, since each event is judged alone. Events at one break would have to be summed before either has an alert, and then held and ended by that sum.

**`pause-lost-at-failover`.** A webhook's `Retry-After` is in the leader's memory, and would have to be in the catalog.
