# A link's second failure made further events, some on healthy links

**Found by** an independent model testing the clients.

**How it showed.** With too little budget to trace the paths back between two rounds, a second event opened a minute into the later one, and paged.

**Cause.** A roll call leaves out the paths that an event explains. It did not know those that were still stored on the last round's route, though the open round reported them.

**Fix.** Only live events count when a path's reports are held against its traces. Two more ways to a needless event were closed:

- Cuts at one hop within 35 s are one event if one's cell holds the other's.
- A round that is shown, and has had no path for 35 s, settles. With no path to ask, it used to stay open for 30 minutes.

**Test.** `TestPathsStoredOnTheLastRoundsCutMakeNoSecondEvent`, `TestARoundThatHasNoPathsEnds`. `TestAnOutageThatALateProberFindsIsNoUndo` failed on 8 seeds of 120, and now on none.

**Cost.** Nothing.

**Attempts that failed.** None.
