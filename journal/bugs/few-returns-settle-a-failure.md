# A few returning paths settled a failure that went on

**Found by** the model that was fixing undos, in a scaled-down drawn run (seed 80279).

**How it showed.** A link's failure of 550 paths closed as `settled` 5 s after it was shown, which ends its alert. It was found and settled again seven times.

**Cause.** An event settled as soon as more of its traces were returns from another than were its own. Six were enough. They came from an event a quarter of its size, or from one that was not ending at all.

**Fix.** A shown event settles so only once the other is undone, within 70 s of its own beginning, and only if that had at least a third of its paths.

**Test.** `TestAShownEventIsNoEchoOfOneThatGoesOnOrIsFarSmaller`.

**Cost.** A repair that has been shown as an event stays open until the repaired one closes.
