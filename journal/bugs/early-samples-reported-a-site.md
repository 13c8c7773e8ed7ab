# A site's first samples reported all its paths

**Found by** the scorer, as `false_events`, in `core-link.yaml` at full size and in four drawn runs of 100.

**How it showed.** A true event listed 168,415 paths that had never moved, for about a second. Whoever read it then had them all as `inferred_changed`.

**Cause.** A patched build logged each large change of standing. At full size a new site of 1.9 million paths had 23 moves and no stay in its first half second, and 40 against 172 two seconds later.
So stays came in later than moves, presumably since a check first waits at an old hop that has run out of replies. In the drawn runs, from 2 to 27 samples had spoken for thousands of paths.

**Fix.** `tooSoon`: a large site that is still in use infers nothing before 32 samples or 10 s, nor in its first 2 s if it had no roll call. An emptied link and an outage do not wait.

**Test.** `TestAFewSamplesDoNotSpeakForALargeSiteThatIsStillInUse`.

**Cost.** A partial change can be reported up to 10 s later. [The figures](../claims-and-evidence.md#the-fourth-batch) show no loss at two minutes.

**A story failed** on a seed that had passed: one stay took back the reports of a few like paths, which then waited seconds for their probes. `askRecanted` probes those first.
`TestSwapOfAHopThatABalancerAlsoUsesIsFound` had failed on 5 seeds of 100 before all this, and now fails on 2.

**What is left.** If the old hops ration their replies so hard that stays are hardly ever read, the samples stay lopsided. The test's story still fails with one reply a second there.
**`core-link.yaml` is not cured.** Run again it had two false events, with 25,207 and 136,024 paths that never moved, the larger at the same hop as before.
Sites at a hop that the ledger already listed had been exempt. Now only the reports that a new leader inherits are, but a third run had two false events as well. Those were not traced, and the 100 runs were not repeated.
