# Returns from an old event made a false one, which swallowed the link's next failure

**Found by** an independent model testing the upgrade. That it needs no upgrade was found while fixing it.

**How it showed.** A link had failed twice under 0.1.0, an hour apart. After the upgrade a few paths were traced back, and made a false event. The link then failed for good, which was taken for an undo.

**Cause.** There were four.

- A new leader took up a path's [earlier route](n-late-return-false-event.md) only for events that the catalog told it of, and those leave memory an hour after they close. With none at all it recalled nothing.
- For format 1 it read only 35 minutes of history, but 0.1.0 could leave a path on a detour for days.
- Late returns had given the second event leads on its own detour, and each lead became a site.
- Those returns stood in the history as that event's moves, so the paths' next failure seemed to take them back.

**Fix.** The shard's own ledger says whether such an event was undone. A doubted path with no recent change has all its history read. A lead that the event's paths joined is no site.
A change that takes back the move of an undone event is a return, whatever 0.1.0 ruled.

**Test.** `TestPathsThatAreTracedBackFromAnArchivedEventMakeNoOther`, `TestAPathThatFormat1LeftOnADetourDaysAgoIsKnown`, `TestALeadOfFormat1OnTheEventsOwnDetourIsNoSite`,
`TestALateReturnThatFormat1GaveToTheNextEventIsNoMove`.

**Cost.** While rows of 0.1.0 last, a new leader reads all those of a doubted path that has not been traced since.

**Attempts that failed.** With the first three mended, the next failure still lacked up to 4 of its 360 paths. With all four it had them all, in four runs of four.
