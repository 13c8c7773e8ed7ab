# An inventory's lengths were ignored

**Found by.** An independent model, testing the running server.

**How it showed.** A column headed `ipv4_prefixlen` was dropped.

**Cause.** Only five names were known, and others were not checked.

**Fix.** `lengthColumn` reads those that are certain, and `onlyPrefix` refuses the rest.

**Test.** `TestAColumnOfLengthsIsReadOrRefused`.

**Cost.** A column such as `cable_length` is refused beside addresses that have no length.
