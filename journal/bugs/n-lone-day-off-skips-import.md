# A lone server that had been off skipped fresh traces for its first 10 s

- **Found by** an independent model testing the store.
- **Showed as** `stored: 0, future_dated: 1` for a trace of a minute ago, with `as_of` a day old, from a server that said it was ready.
- **Cause:** a lone server keeps its log's time until a caller confirms its wall clock, or 10 s pass. A plain JSON client tells no time, and was served by the old one.
- **Fix:** while it waits and lags by over 10 s, it is not ready and holds calls of the API. However little it lags, it holds an import that is dated after its time.
- **Test:** `TestALoneServerThatWasOffGivesNoAnswerAtItsOldTime`, `TestALoneServerThatWasOffBrieflyStoresAFreshTrace`.
- **Cost:** with no prober and no command to confirm its clock, such a server is ready about 10 s after its start, and not 2 s.
- **Failed attempts:** none.
