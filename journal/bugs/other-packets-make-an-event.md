# Giving a path other packets makes a false event (open)

**Found by** a tester, a model. A row got `tcp,443`, a balancer hashed the protocol, and 8 paths were "rerouted", with a page.

**Cause.** The leader writes a shape on each order as it leaves, and neither the store nor triage knows of it. So the first trace on the new flow is compared with the old flow's route.

**Not fixed,** for lack of time, and nothing was tried. A note in the leader's memory would not do: without an interval that first trace can come hours later, under another leader. A result should say which packets it used, and the stored route too. Triage could then treat the change as it does an import's on another flow. That changes the log and the store, so it needs a cluster version.

**Test.** `TestGivingAPathOtherPacketsMakesNoEvent`, which is expected to fail.
