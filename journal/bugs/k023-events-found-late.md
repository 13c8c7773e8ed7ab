# Many events are not found whole in two minutes

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** 56% of 172 overlapping events were found whole under 0.1.0, and 63% under the new planner. In a storm it finds 4 of 8, against 7.

**Cause.** Scattered paths need a probe for each class, and large events compete for the budget.

**Fix.** **Open.** The two planners have not been compared again since the other fixes here.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** [Gates between ASes](../gates.md): 3 points on the tuning seeds, and none on fresh ones.
