# A summed alert closed while its sum was still dark

**Found by** an independent model, with a `hold` of 10 s.

**How it showed.** One step of two was undone, and left enough paths dark for the sum to match. The alert closed.

**Cause.** Only open rounds were summed. What a closed one had left was held against the whole rule, alone.

**Fix.** It is a step too, while its alert fires. It can hold alerts and raises none, since just after an undo most paths only await their traces.

**Test.** `TestWhatAnUndoneStepLeavesDarkHoldsItsSum`.

**Cost.** One more sample every 10 s for a closed round that fires and has paths cut off.
