# A later event kept an earlier one open after its repair

**Found by** an independent model, with a stricter scorer and by playing the stories on more seeds.

**How it showed.** A round stayed open for as long as another event lasted, though its own fault had been mended.

**Causes.** A site is one of the hops that paths left. If a later failure took that very hop, no path could come back to it. And where later events had taken most paths elsewhere, those gave no vote, so the
shards that held them were never heard: one round had 10 looks of 10 back for two minutes.

**Fix.** A path is back if it has left the detour, crosses a hop that most had left, and avoids the site only as a later event's paths do. Fifteen looks in a row over 12 s close a round, if every shard with paths has been in touch and can probe them.

**Tests.** `TestAnEventEndsThoughALaterFailureHasTakenItsSite` and `TestAShardWithNothingToSayKeepsNoEventOpenUnlessItCannotProbe`. The story failed on 3 seeds of 20, and now passes on 40 of 40.

**Left.** A round whose paths another event keeps on the same detour cannot be seen to end. [Figures](../undo-and-repair.md).
