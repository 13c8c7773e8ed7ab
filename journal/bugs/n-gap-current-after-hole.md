# Routes first found during a black hole were current, and cut off, after it healed

**Found by** an independent model testing the core.

**How it showed.** Destinations were added during an outage, so their routes ended in a `gap`. Two in three were served so for 40 s and more after the undo, even once the destination had answered.

**Cause.** The undo's doubt was lifted by a remap of the first hops, which carried the gap over. And no reply beyond a gap raised a doubt.

**Fix.** A route with a gap is traced whole when it needs a trace. Its destination's answer puts it in doubt.

**Test.** `TestRoutesFirstFoundInAHoleAreNotCurrentOnceItHeals`, `TestAGapIsNotCurrentOnceItsDestinationHasAnswered`.

**Cost.** A few more probes for each such path after an undo.

**Attempts that failed.** None.
