# An event stayed open when its paths came back by a silent hop, or at another TTL

**Found by** an independent model testing black holes.

**How it showed.** A black hole healed, and the router that took its place did not answer. Every path was traced to its destination, and the event stayed open until it settled.
So did a refusal, a detour, and a link that was one hop nearer since another event's undo.

**Cause.** The panel counted a path as back only if the site's hop answered at its old TTL.

**Fix.** A look that misses the hop is followed by a trace where the stored route leaves it open that the path is back. It is back if it has not left its sites, whether or not they answer. Also:

- A path that only a later event cuts short says nothing of an earlier cut.
- The mute hop passed for a router that rations its replies, which held the traces back to one a second for each shard. A hop that has not answered for 10 s no longer holds up a path that is stored as cut off.
- The healed route counted as avoiding the site, and was not current for ten minutes.

**Test.** `TestAFaultThatHealsOntoASilentHopIsUndone`, `TestAnUndoIsSeenAtAnotherTTL`.

**Cost.** A few more traces while an event is ending.

**Attempts that failed.** Taking any route through the hop for a return closed the events that only add a hop.

**What is left.** A stored hop that has ceased to answer cannot lift its own doubt, so a path that was never traced away from it stays `suspected`.
