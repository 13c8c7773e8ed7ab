# A dual-stack link counted as two of half the size

**Found by** an independent model, testing the running cluster.

**How it showed.** A peering of 480 paths raised two alerts of 240, and a rule on 300 never fired. `impact` of its address gave 240.

**Cause.** Both kept to one address.

**Fix.** The inventory gives the port's address in the other version. If that is degraded too, its paths count, and a rule alerts once.

**Test.** `TestALinkIsOneInBothIPVersions`.

**Cost.** A pass over the inventory for each degraded link a minute. Not measured.
