# A window on a private link silenced faults anywhere

**Found by** an independent model, testing the running cluster.

**How it showed.** A window on an idle private link was refused until it named vantage points. It then covered a customer's outage at another router.

**Cause.** The vantage points were taken for a further subject, and a private hop never matched.

**Fix.** If a window has a private hop, its vantage points are that hop's scope, and the hop is matched like any other.

**Test.** `TestTheVantagePointsOfAPrivateHopAreNoFurtherSubject`.

**Cost.** Work on both a private hop and whole vantage points takes two windows.
