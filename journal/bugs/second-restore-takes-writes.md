# A second restore of a backup took writes, and paged

**Found by.** A tester, a model. The journal had listed it as left.

**How it showed.** Production was restored at its own addresses. The same backup was then restored on a spare machine, which reached them. Both took writes, and the spare paged that a vantage point was cut off.

**Cause.** A server answered only calls that named its own cluster, and a restore makes a new one.

**Fix.** It [also answers another restore](../succession.md#two-restores) of the cluster that it came from, and one of the two becomes a read-only copy.

**Tests.** `TestASecondRestoreIsACopyBesideTheFirst`, and the seeded `TestOfTwoRestoresOfOneClusterOneTakesWrites`.
