# An alert closed while the paths of a dead prober were still cut off

**Found by.** An independent model testing the clients and connectors.

**How it showed.** Of 1,600 refused paths, 400 were only inferred when their prober died. The others were repaired, and the alert closed.

**Cause.** Paths that are only predicted to be cut off count in the share that was found among traced ones. The repaired paths' new traces brought that share to zero.

**Fix.** The share is that of the event's own traces. A later route speaks only for its own path (`digest/since.go`).

**Test.** `TestOtherPathsReturnSaysNothingOfThoseOnlyPredictedToBeCutOff`.

**Cost.** After a large outage the alert fires until enough of its sampled paths have been traced again.

**Attempts that failed.** None.
