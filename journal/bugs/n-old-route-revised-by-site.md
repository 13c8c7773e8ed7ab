# A later site revised a verified path's old route

**Found by.** The shard's property test, in one run of a few hundred, while it was still unseeded.

**How it showed.** A `changed` path's old route went from an earlier event's predicted detour to its measured route, while its event was open.

**Cause.** Whether that detour was within the event's reach was judged at each read, by sites that grow.

**Fix.** It is judged once, when the proof is attached.

**Test.** `TestASiteThatComesLaterRevisesNoOldRoute`.

**Cost.** A site that is found after the proof no longer corrects the prediction.

**Attempts that failed.** None is on record.
