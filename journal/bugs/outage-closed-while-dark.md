# An outage closed while many of its paths were dark

**Found by** an independent model, playing the stories on more seeds, and by the scorer as `false_settled`.

**How it showed.** A black hole closed as `undone` with 600 of 1,200 paths dark. Another, of 175 paths, settled 3 s after it opened.

**Causes.** Three looks in four for 12 s closed any round, and that was tried again until it passed. And a hole on a detour passed for the echo of the first event's repair, since most of its paths went home then.

**Fix.** Shards say which looks found their paths cut off. While over 18% have, the round stays open. No outage that has been shown is settled as an echo.

**Tests.** `TestAnOutageIsNotUndoneWhileAFairPartOfItLasts` and `TestAHoleIsNoEchoOfARepairThatTakesMostOfItsPathsHome`.

**Cost.** An outage closes no sooner than 2 s after the last look that found a path dark, and a black hole 4 s after the first that found one back.

**What failed.** Holding the round for any dark path. A twentieth then kept the other paths reported for good. So up to a sixth go on in a round of their own, as before.

**Half an outage** was parted from it too, and paged again as the first closed. An independent model saw that on FRR routers, where one address family was mended. An outage now goes on while a third is stuck: `TestAnOutageOfTwoLinksGoesOnWhenOneIsMended`. On the routers the two families fail 50 s apart, and are now two events that each page once and close rightly.
