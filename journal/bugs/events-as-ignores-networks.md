# `events --as` ignored the table of networks

**Found by** an independent model, testing the running cluster.

**How it showed.** An event at the border with a peer, on a link that the operator had numbered, was not found by the peer's AS.

**Cause.** A hop's AS came from the origins alone.

**Fix.** The addresses that the table gives an AS count too. An exchange's address counts only if it is listed there.

**Test.** `TestASearchKnowsAPlaceByAllItsNames`.

**Cost.** None that was measured. No change of format.
