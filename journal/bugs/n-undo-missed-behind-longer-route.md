# A mended link stayed open while a later event made its paths longer

**Found by.** An independent model testing the core under faults.

**How it showed.** A link failed, and then one before it, with a longer detour. The first was mended, and its event stayed open for a minute and more, mostly after an election.

**Cause.** The panel asked at the site's old TTL, where the hop before it now answered. It traced such paths only while some were already returning.
A path whose first trace showed both moves went to the first event alone, so it was always asked that way, and the second event lacked it.

**Fix.** Such paths are always traced, as is any that is stored with the hop before the site at another TTL. A new site takes the paths that an earlier event has just traced off its hop, unless that is the earlier one's doing.

**Test.** `TestAnUndoIsSeenPastALaterEventThatLengthensAllItsPaths`.

**Cost.** A trace or two a second for an event whose paths are in a later one.

**Attempts that failed.** None.
