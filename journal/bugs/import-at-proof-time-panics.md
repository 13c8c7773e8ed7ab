# Two imports made every server panic as it applied the log

**Found by** a tester, a model, by reading. It then killed three real servers in 5 runs of 5.

**How it showed.** All servers died with `index out of range [-1]`, and again at each restart. So did `salvage`.
A path had been proven `changed` by one probe. Its old route, with a star at the failed hop, was imported with that probe's millisecond. The event was undone, and came again.

**Cause.** `newLeg` took any leg that began at the proof's time for the move, though this one came of an import and contradicted nothing. The undo marked it as a detour.
In the next round `findProof` looked for the change that led there, found none, and used the -1 as an index.

**Fix.** From cluster version 4 only a leg that came of the prober's own change is the proof's. At any version, legs among which none differs prove no move.
So a log of release 0.5.0 that ends in the fatal entry now applies. Where that release did not panic, version 3 still applies as it did.

**Test.** `TestAnImportAtTheTimeOfAProofIsNoMove`, at both versions. [The random stories](../one-log-one-state.md) panic there on 9 seeds of 600 in release 0.5.0.

**For the next such bug,** `salvage` stops a log just before an entry that panics, says so, and prefers a directory that can apply more. A server that panics has acknowledged nothing from there on.
`TestASalvageKeepsAllThatCameBeforeAFatalEntry` shows it. A server still stops at such an entry: going on from half of one could give wrong answers for good.
