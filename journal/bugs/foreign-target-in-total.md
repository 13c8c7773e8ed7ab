# A foreign route's targets count in an event's total

**Found by.** A tester, a model, on FRR routers.

**How it shows.** An event closed as "60 paths unreachable" where 30 were customers'. The others led to the targets of a [foreign route](../foreign-routes.md).

**Cause.** A target is an ordinary destination to the ledger. It now has other labels than its customer, which mended coverage, rules and reports by label. A total with no such filter still has it.

**Test.** `TestAnEventsTotalLeavesOutAForeignRoutesTarget` is expected to fail.
