# A listed path's move made the planner panic

**Found by** a tester, a model.

**How it showed.** On a budget of 15, a listed path moved, and its new way then began to balance packet by packet. The planner ended with `index out of range`, and started again.

**Cause.** Triage sent another burst every 1.5 s while the last was still out. The first to end found the balancer and emptied the change's zones, and the second read one.

**Fix.** A burst that ends after that does nothing, and bursts are at least 6 s apart.

**Test.** `TestBurstsOnAListedPathMayOverlap`.
