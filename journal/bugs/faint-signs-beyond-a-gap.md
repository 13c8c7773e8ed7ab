# Loops and refusals of silent destinations were found only in part

**Found by** independent models, on real processes.

**How it showed.** About one loop in fifteen made no event. A rationed refusal's event could lack half its paths, and a few paths stayed stored as cut off after the repair.

| Cause | Fix | Test |
|---|---|---|
| A break beyond a gap leaves no hop, but the last one was offered as a site all the same. Traces carried that hop, so the panel had no vote, and the event was dropped unshown | Such a change's cells all lie past the hop | `TestALoopBeyondAGapThatNoRollCallFindsIsShown` |
| Checks at such a site found refused paths in place, so no refusal was sought for them | The same. A site of that kind still forms now and then, so refusals are sought for all that the ledger has as `no_answer` | `TestSilentDestinationsJoinAnOutageThoughTheirLastHopAnswers` |
| Only a trace began the wait for a router's last refusal, and paths whose silence was being tested were too busy to be traced | A silent check begins it too | `TestPathsWhoseSilenceIsBeingTestedAreSeenMended` |
| Where the last hop itself had refused, a trace that met the repair left the path dark, and its gap was forgotten | `GapBefore` looks for the refusal in the path's course | The same, on seeds 10, 16 and 45 |

**Wrong guesses.** We first had the panel count traces that carried the site, which cured the loop and left the wrong site. We also thought that the ledger had refused the inferences. It had not.

**Result.** Of 200 stories on fresh seeds, 10 failed before and none after.

**Cost.** Paths that gave no answer are asked for a refusal, one at a time, in an outage's first three minutes.

**Afterwards** an independent model asked for the sweep of sixty seeds to be kept. With the later fixes, seed 36 of one ration left a path stored as cut off, so that part is a known issue again.

With the closing rule's checks after an outage, that story passes all 900 plays of 300 seeds, where it had failed 1 of 180. So its sweep is an ordinary test again. Which change cured it was not traced.
