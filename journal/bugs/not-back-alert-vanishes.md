# An alert about paths not back vanished

**Found by** an independent model, comparing the page with the command line.

**How it showed.** After 15 minutes it was neither firing nor closed in `alerts`.

**Cause.** The list had only those that fire.

**Fix.** `not_back_closed` has them for an hour, as other alerts are kept.

**Test.** `TestAnAlertAboutPathsNotBackIsListedOnceItHasEnded`, `TestThePageIsAsSureAsTheAPI`.

**Cost.** None.
