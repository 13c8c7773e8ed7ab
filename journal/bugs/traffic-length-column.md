# A traffic file's lengths were ignored

**Found by.** An independent model, testing the running server.

**How it showed.** A /16's traffic went to its first /24.

**Cause.** The reader lacked the check that destinations have.

**Fix.** It uses `onlyPrefix`, and refuses the row.

**Test.** `TestAColumnOfLengthsIsReadOrRefused`.

**Cost.** Such a file must have its lengths joined on.
