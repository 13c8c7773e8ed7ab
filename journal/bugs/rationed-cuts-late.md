# A cut behind rationed refusals was shown late

**Found by.** A developer model, playing the stories of [small cuts](../small-cuts.md) on more seeds.

**How it showed.** A Linux router had lost 32 prefixes, and refused one probe a second. In 8 stories of 40 the event came 30 s late or more, or lacked paths.

**Cause.** There were three.

- A site was dark or not by its first trace. If that had drawn the refusal, silent checks told the site nothing, and nearly all are silent.
- A roll call leaves out the paths that another site has in doubt. The next hop's cell was then only its few traced paths, so it looked emptied, inferred all 600, and the panel dropped the event.
- The sighting that counts the cut paths is some seconds old, and calls go to the newest first.

**Fix.** A site is dark if most of its moved samples were silent. Paths in doubt count towards a cell's size when traces would stand in for samples. Sightings with a count go first.
In one story a trace straddled the repair, and stored the router as silent. Such a hop is now asked again.
In another, the paths that had heard the router and those that had not became two events. Cuts on either side of one hop are now one cause, within 35 s (`TestACutIsOneCauseWhetherOrNotItsRouterIsHeard`).

**Test.** `TestEveryCutBehindRationedRefusalsIsOneEventThatEnds`. Of 100 stories, 5 failed with the second fix alone, 1 with the first too, and none with all three. The slowest event then took 16 s.

**Cost.** A shard's answer has a further count. An earlier server ignores it or leaves it out, and the site is then judged as before. A dark event is not shown before it is 6.5 s old.

**Attempts that failed.** None.
