# Paths that were first found on a detour made a false event of it

**Found by.** An independent model testing the core.

**How it showed.** Destinations were added while a link was down. It was mended, and failed again with another detour. A second event named the first detour, and stayed open.

**Cause.** Those paths had no route from before, so nothing said that their stored one was an undone detour. A roll call found that all had left it.

**Fix.** A move off an undone event's detour is a return if the path's history begins during that event, and the hop has not answered since.

**Test.** `TestPathsThatWereFirstFoundOnADetourMakeNoEventOfIt`.

**Cost.** One read of such a path's history. It is not in the next round, unless it was traced home before that. One that is cut off is still news.

**Attempts that failed.** Going by the path's course, which does not say when its first route was found.
