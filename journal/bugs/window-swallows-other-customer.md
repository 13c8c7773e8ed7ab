# Work at one customer hid another's outage

**Found by** a tester, a model, on FRR routers, 7 runs of 8.

**How it showed.** One customer's port was shut in a window, and within 9 s another's failed on another router. One event had both, and nobody was paged.

**Cause.** The edge router refuses the packets of every customer whose routes are withdrawn, and the planner tied cuts that one router refuses together. The window then excused all of the event's paths.

**Fix.** [The path goes by its break](../judged-by-its-break.md). Its lost route leads through no network at the event's place, so it has its own alert and its own minutes.

**Test.** `TestEachFaultPagesOnceAtItsOwnPlaceWhateverGoesOnBesideIt`.
