# Prefixes too long to track took their parent's addresses and traffic

**Found by.** An independent model, testing the running server.

**How it showed.** A /24 announced with both halves had no destination, and traffic for a /26 vanished.

**Cause.** Lookups went by all routes, tracked or not.

**Fix.** Traffic goes to the longest prefix that can be tracked. A target still avoids long parts, which may be black holes, unless they fill its prefix.

**Test.** `TestPartsTooLongToTrackLeaveTheirPrefixATargetAndItsTraffic`.

**Cost.** None is known.
