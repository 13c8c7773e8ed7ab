# A founder dated its first entries by the slowest clock

**Found by** CI, just after the clock was made to follow only members. With one of three wall clocks ten days behind, a new cluster's first write was dated ten days ago.

**The cause.** Readings no longer counted until the members were known. The other servers learn of them in a report, which is also a reading. The founder was ready before its next one, and stood in the earliest clock that it had heard of.

**The fix.** The founding counts the readings that the founder already has. It costs nothing afterwards.

**The test** is `TestOneWrongWallClockDoesNotMoveTheClusters`, unchanged.
