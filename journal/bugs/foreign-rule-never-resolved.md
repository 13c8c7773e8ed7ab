# Beside a foreign route that stood, a customer's rule was never resolved

**Found by.** A tester, a model.

**How it showed.** The rule fired on at Alertmanager after its route had gone, and the customer's next hijack gave no notice.

**Cause.** Only the whole alert could end, and what it had told never fell.

**Fix.** A rule fires while a kept route holds it. [Each victim, and each rule](../foreign-routes.md#each-victim-and-each-rule) has the design.

**Test.** `TestEachVictimIsToldAndClearedInRandomStories`.

**Cost.** No single rule ends until the cluster is at version 4.
