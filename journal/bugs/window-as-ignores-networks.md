# A window on an AS ignored the table of networks

**Found by** an independent model, testing the running cluster.

**How it showed.** Work on a peering that the operator had numbered paged, and the window ended with "every path is back" while 400 were away.

**Cause.** A hop's AS came from the origins alone.

**Fix.** A link's places include the owners of its two sides, as the headline has them.

**Test.** `TestAWindowKnowsALinkByItsOtherAddressAndItsNeighbour`.

**Cost.** None that was measured. No change of format.
