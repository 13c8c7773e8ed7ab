# A short hijack halved its victim's coverage

**Found by.** A tester, a model.

**How it showed.** A report said that 15 paths were watched for 48%. The customer's six were watched throughout.

**Cause.** Targets had the customer's labels, and kept them once they were removed.

**Fix.** They have other labels, match no filter by AS, and count in no coverage. [Each victim, and each rule](../foreign-routes.md#each-victim-and-each-rule) has the design.

**Test.** `TestAForeignRoutesTargetCountsForNoCustomer`.

**Cost.** `paths --label customer=...` no longer lists them. Those that release 0.5.0 added keep their labels until retention.
