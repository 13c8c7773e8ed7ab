# A dead router that answers from its loopback was surely one link

**Found by** an independent model, on the running cluster.

**Cause.** A hop was taken to name the link into it. A loopback names all of its router's links.

**Fix.** A link whose far end the inventory lists as a /32 or /128 is not sure. Without an inventory, traces are the same for a dead router and for one of two parallel links, so that case is left.

**Test.** `TestALinkThatIsKnownOnlyByALoopbackIsNotSure`. It was not played on routers again.
