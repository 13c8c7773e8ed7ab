# A planned reboot paged

**Found by** a tester, a model, on FRR routers, 3 runs of 3.

**How it showed.** A border router was rebooted in a window that allowed outages. 120 paths were rerouted, and the 6 of its single-homed customer paged. The edge routers sent no refusals.

**Cause.** `bystander` took a path from its event if under one in twenty were cut off. A trace with no hop has no place, so no window could excuse it afterwards.

**Fix.** [The path goes by its break](../judged-by-its-break.md). The router is on the part of its route that is lost, and no other path gets round to what lies behind.

**Test.** `TestARoutersWindowExcusesItsSingleHomedCustomer`.
