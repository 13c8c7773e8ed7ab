# A second failure of the same paths paged nobody

**Seen.** A router refused 3,000 paths and was mended. Ten seconds later another cut them off. Its event was shown, and no notice came in 420 s.

**Cause.** Paths that a repair leaves cut off become an event of their own, which must not page again. They were known by not having been traced since the first failure.
At a low budget that is true of nearly all paths, also of those that did come back.

**Fix.** They must also break off after the same router. A last hop that is silent in one of the two traces makes the second page, which is the safe side.
The notice now comes 11 s after the event is shown.

The planner may instead take the second failure for a new round of the first, which sends nothing within the hold. So an alert remembers the hops that its webhooks
have heard blamed, and sends `updated` for a round elsewhere. An Alertmanager gets only the new text, since the alert's labels are its identity.
