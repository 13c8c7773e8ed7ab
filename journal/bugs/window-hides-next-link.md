# A window on a healthy link hid the next link's failure

**Found by** an independent model, testing the running cluster.

**How it showed.** A window named the first of three links in a row. The second failed, and its router said so by syslog. The event was "in maintenance", and paged nobody.

**Cause.** The guess was on the detour. On a path that had not left the guess, the first link left stood in for it, which is right only if other paths left it. With a longer detour the guess was the window's own link, and a router's word could count for a window but never against it. A window on the detour's link covered the event too.

**Fix.** A guess that no path left favours no link. A router's word for another link that the paths left outweighs a guess.

**Test.** `TestAWindowHidesNoFaultFurtherAlongTheStretchThatPathsLeft`.

**Cost, and what is left.** See [places](../places.md).
