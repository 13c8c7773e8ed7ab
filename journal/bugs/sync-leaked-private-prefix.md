# A leaked private prefix put own routers in a foreign AS

**Found by.** An independent model, testing the running server.

**How it showed.** A failure inside the network read as beyond it, and its page was lost.

**Cause.** Private prefixes were kept out of the destinations, but not out of the origins.

**Fix.** Private and reserved prefixes enter the origins only if they are the operator's own.

**Test.** `TestALeakedPrefixOrAnUnreadPathGivesNoOrigin`.

**Cost.** Origins that an earlier sync stored stay until the origins are loaded again.
