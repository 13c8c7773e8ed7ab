# Planned work paged as a dual-homed customer came back

**Found by** a tester, a model, on FRR routers, 4 runs of 4.

**How it showed.** Both of a customer's ports were shut in a window that named them. The backup came up first, and the event left the window and paged.

**Cause.** Once any path has left the guessed link for a detour, the window goes by the hops that paths left. A refused path counted as having left only the first hop that it lacks, which is in the core.

**Fix.** A path that is refused for want of a route counts as having left the guessed link, if it lacks that and others have left it.

**Test.** `TestAWindowKeepsItsEventAsACustomerReturnsByTheBackup`.
