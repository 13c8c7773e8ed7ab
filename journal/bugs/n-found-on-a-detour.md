# Paths that were first found on a detour made a false event of it

**Found by.** An independent model testing the core.

**How it showed.** Destinations were added while a link was down. It was mended, and failed again with another detour. A second event named the first detour, and stayed open.

**Cause.** Those paths had no route from before, so nothing said that their stored one was an undone detour. A roll call found that all had left it.

**Fix.** A move off an undone event's detour is a return if the path's history begins during that event, and the hop has not answered since.

**Test.** `TestPathsThatWereFirstFoundOnADetourMakeNoEventOfIt`.

**Cost.** One read of such a path's history. It is not in the next round, unless it was traced home before that. One that is cut off is still news.

**Attempts that failed.** Going by the path's course, which does not say when its first route was found.

**What is left.** Three known issues also begin with a detour as the first route that is known, each for its own reason. No fix was tried.

- `imported-on-detour`: a move off an imported route is never put to this rule. In the story, some twenty events form and are dropped unshown, and one is shown 37 s after the undo.
- `discovered-on-detour`: an emptied shard finds its paths on the detour. The event lacks them, and after the repair calls 9 to 13 of 60 `inferred_unchanged`. With real servers it was 3 of 120. Destinations that are added during an event fare the same: 5 and 8 of 60.
- `upgrade-detour-as-old-route`: the upgrade from format 1 makes no courses, so the detour is the only leg from which an old route can be chosen.
