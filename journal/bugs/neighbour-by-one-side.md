# Rules and windows disagreed on whose a fault was

**Found by** a model, while joining the matchers of places.

**How it showed.** A rule on a customer missed a fault between that customer and a peer. A window on a neighbour's AS covered the death of our own router, if the neighbour had numbered its port. Both were shown in tests only.

**Cause.** Rules went by the one neighbour that a locality names, and windows by the origin of an address.

**Fix.** Both go by `Area.Has`, over the same places. An address in the inventory is ours.

**Test.** `TestARuleOnANeighbourKnowsBothSidesOfALink`, `TestAWindowOnANeighbourDoesNotCoverOurRouterThatItNumbered`.

**Cost.** A fault between two neighbours matches the rules of both.
