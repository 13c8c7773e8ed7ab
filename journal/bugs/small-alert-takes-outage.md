# A few dead hosts' alert takes a later outage elsewhere

**Found by.** The [judge of pages](../judge-of-pages.md), on seed 1221 of 300 fresh ones. It showed in five plays of five.

**How it showed.** Three hosts flapped, and paged with no event. A filter then cut off another customer behind their border router, and 11 s later a different border router failed. Its 216 paths came only as an update of the hosts' alert.

**Cause.** The event reported four of the hosts' paths too. Its cause was a guess, so `Place.Judge` said "perhaps" of them, and the event spoke for them. Under the hosts' rule those were all of its paths, so their alert took the event up.

**Fix.** A path is elsewhere if it was cut off over 20 s before the round began, and under a quarter of the round's sample stop at its router or short of the same one. That holds even if the guess is wrong, since it goes by the paths.

The same goes for a path that passes all its routers, where nine in ten of the sample lose some and never cross its last: in story 3062 a host that died with a router was told as that router.

**What failed.** Taken from the event, a dead host was at first its only traced path that broke elsewhere, and so stood for all that it inferred. The large outage was an update again. Paths that were dark before a round now stand for none.

**Wrong guess.** We thought that two alerts would have to follow one event. The small one only had to leave it alone.

**Test.** `TestASmallOutagesAlertTakesNoLaterOutageElsewhere`, in `oncall`, with three guesses at the cause. It replaces five plays of the drawn story. `TestADeadHostIsNotToldAsTheRouterThatFailsWithIt` is for the second case.

**Cost.** A fault that first takes a few paths, and 20 s later many that stop elsewhere, pages twice.
