# A `changed` path was listed with neither an old nor a new route

**Found by.** An independent model testing a record of clients' reads under faults.

**How it showed.** As that, once for a path in a second event. The runs were lost, so this is the one cause that reading found, shown in a shard alone.

**Cause.** The path's old route was predicted from an earlier event, whose traces had gone dark at the first hop. A prediction with no hop reads as no route, and nothing is predicted from that.

**Fix.** Such a prediction is passed over, so the old route is the last that was measured.

**Test.** `TestAPredictionWithNoHopIsNoOldRoute`.

**Cost.** None.

**Attempts that failed.** A build that reported any such path found none in 60 simulated runs with flaps and black holes, nor in the planner's stories or the cluster's simulation.
