# A list of an event's paths went on in the next round

**Found by.** An independent model testing the clients and alerts.

**How it showed.** A link flapped during an export. The file had 12,000 of 20,000 rows, from two rounds, and the command succeeded.

**Cause.** Each page looked the event up anew.

**Fix.** Page tokens carry the event and round of the first page. A list whose round has been merged fails, and the last page of an open round looks for that once more.

**Test.** `TestAListingKeepsToTheRoundThatItBeganWith`, `TestAListingFailsIfItsEventIsMergedMidway`.

**Cost.** `ListPathsResponse` gains `event_id` and `round`. One more read of the catalog for each list of an open round.

**Attempts that failed.** None.
