# Six views said more than was known

**Found by** an independent model, reading the web page.

**How it showed.** Search said no for paths that had changed in no event. A post-mortem lacked the unwatched time. `destinations` said "answers" in a black hole. `impact` was low just after a repair. A closed alert had old counts, and a window said "not back" of paths that were only not known to be.

**Cause.** Each read one source, and not the one that qualified it.

**Fix.** Search reads the changes of up to 2,000 paths, the post-mortem has the gaps, and `destinations` takes an open event's prediction. The other three say what their figure is.

**Test.** `TestADestinationThatAnEventHasCutOffDoesNotAnswer`, `TestAnImpactWarnsOfARecentRepair` and, in a browser, `TestThePageIsAsSureAsTheAPI`. The first two have `TestASearchFindsAChangeThatMadeNoEvent` and `TestAPostMortemSaysWhatWasNotWatched`.

**Cost.** Not measured.
