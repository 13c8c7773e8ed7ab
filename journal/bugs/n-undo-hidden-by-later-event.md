# A repaired link's event stayed open while a later change further along lasted

**Found by** an independent model testing the core at `28db620`.

**How it showed.** A link failed, and 30 s later a router three hops on was swapped, or dropped packets. The link's event was still open 90 s after its repair,
with all 180 paths stored back on the link.

**Cause.** Once paths begin to return, the panel leaves out those that a later event reports, since that may keep them away. Here that was all of them.

**Fix.** When the panel finds hardly any others, it traces such paths. One is back if it has the old hop, even if it breaks off further along,
and away if it has the detour. Any other route says nothing.

**Test.** `TestAnUndoIsSeenWhileALaterChangeFurtherAlongLasts`.

**Cost.** Those looks are traces, paid from the panel's share of the budget.
