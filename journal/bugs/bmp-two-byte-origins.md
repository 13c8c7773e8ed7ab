# Paths in 2-byte AS numbers gave wrong origins

**Found by.** An independent model, testing the running server.

**How it showed.** Foreign prefixes became the operator's own, or AS23456's.

**Cause.** An unreadable path gave zero, as an empty one does, and AS4_PATH was stepped over.

**Fix.** The OPENs give the size, and AS4_PATH is read. An origin that cannot be read is `asn.Unread`, for which a sync keeps what was known of that prefix, if anything.

**Test.** `TestASyncReadsRoutesAsTheirSessionWritesThem`.

**Cost.** None is known.
