# A trace that was under way as a black hole began went dark at the wrong router

**Found by.** An independent model testing the core.

**How it showed.** With round trips of 100 ms, up to 8 rows of the history blamed a router five hops beyond the hole, and were not marked mixed.

**Cause.** The hops that had answered before the hole began were not asked again, and only a new address made a trace mixed.

**Fix.** A new dark end's last hop gets a second look, and the one before it if that fails. If two are silent, the trace is mixed.

**Test.** `TestATraceThatStraddlesAHolesBeginningIsMixed`.

**Cost.** One more probe for most traces that find a black hole. It needs upgraded probers. The end can still be one hop late, since one silent router may only be out of replies.

**Attempts that failed.** None.
