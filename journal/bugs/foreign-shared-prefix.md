# A hijack in a shared prefix paged the wrong customer, or nobody

**Found by.** A tester, a model.

**How it showed.** Two customers had addresses in one /24. A foreign route to the second's half did not match that customer's rule.

**Cause.** A prefix kept the labels of its lowest address alone.

**Fix.** A route has all the customers in it as victims. [Each victim, and each rule](../foreign-routes.md#each-victim-and-each-rule) has the design.

**Test.** `TestEachVictimIsToldAndClearedInRandomStories`.

**Cost.** None is known.
