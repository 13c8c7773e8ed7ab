# An exclusion of ::ffff:198.18.0.0/24 excluded ::/24

**Found by.** An independent model that tried to break the latest fixes.

**How it showed.** It was saved, and the network was still probed.

**Cause.** The length counted as one of IPv6, which cut off the whole address.

**Fix.** The API and the list refuse such a prefix.

**Test.** `TestAMappedAddressWithAnIPv4LengthIsNoExclusion`.

**Cost.** Nothing.

**Attempts that failed.** None.
