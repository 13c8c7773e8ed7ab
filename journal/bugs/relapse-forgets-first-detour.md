# A relapse lacked the paths that had been traced on a second detour

**Found by** a model's story, which was the known issue `relapse-lacks-paths`. It failed on about one seed in 100, and with a lull of 4 s for 13 s on every second one.

**How it showed.** A link and then its detour failed, and both were mended. When the link failed again, a few of its paths stayed `superseded`.

**Cause.** A path that was first traced with both down has its home as its route before the second event too. That was taken to show that it had been home since the first, which was then forgotten for it.

**Fix.** The route on which a later event found a path counts only if it is at one of that event's sites.

**Test.** `TestALinkThatFailsAgainAsItsDetoursEventEndsIsReportedWhole`. With lulls of 4 to 10 s, 102 plays of 320 failed before, and none of 160 after. It costs no probes.

**Left.** With an election a second after the relapse, 10 plays of 20 still lack paths. That was not traced.
