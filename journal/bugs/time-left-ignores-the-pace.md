# The time left for a discovery never went by its pace

**Found by** a tester, a model. `hop_cap` held a discovery to 2.8 paths a second, so it needed 3,460 s, and `status` said 1,236 s.

**Cause.** `Leader.Probers` copies what `status` reads field by field, and left out the pace. The pace had a test, but not its way to `status`.

**Fix.** It is copied. **Test:** `TestStatusIsToldADiscoverysPace`.
