# One unusual prefix cost a whole UPDATE

**Found by.** An independent model, testing the running server.

**How it showed.** Prefixes sent beside `64:ff9b::/96` were missing from a sync.

**Cause.** A reading was dropped unless all its prefixes looked plausible.

**Fix.** Looks [no longer choose the reading](bmp-unsent-path-ids.md).

**Test.** `TestASyncReadsRoutesAsTheirSessionWritesThem`.

**Cost.** None is known.
