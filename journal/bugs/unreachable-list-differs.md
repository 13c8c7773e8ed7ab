# The list of unreachable paths differed from the headline

**Found by** an independent model, testing the running cluster.

**How it showed.** `paths --unreachable` and the graph lacked the paths whose outage had ended in a detour, and kept those that had come home.

**Cause.** They went by each path's last route in the round, and the headline by [its course in time](../harm-in-time.md).

**Fix.** A listing first reads the headline's sample. If any path of that counts otherwise than its last route says, each page's paths are followed in time beside the sample. The graph draws the stage by which a path counts.

**Option not taken.** Following every listing would make the usual one, of a single stage, read millions of histories on one server.

**Test.** `TestAClosedRoundListsThePathsWhoseOutageEndedInADetour`.

**Cost.** Each page reads the sample. A listed path's new route is still its last, which may be the detour. A stage that is too rare to be in the sample is in neither the list nor the headline.
