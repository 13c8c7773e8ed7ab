# `alerts` and `paths --event` did not say that they were partial

**Found by.** An independent model testing the clients.

**How it showed.** With a shard down, `alerts` listed what the others showed as if that were all. While a shard was behind with an event, its paths were missing from `paths --event` and `export event` without a word.

**Cause.** Both facts were known, in the state of alerts and in the event's counts, and neither was passed on.

**Fix.** `ListAlertsResponse.partial_since` is set while looks are partial, or none has succeeded for two minutes. `alerts` and the page show it.
`paths` and `export` first ask for the event's counts, and warn on standard error. `event` says so too. With a shard down they fail, as before.

**Test.** `TestTheListOfAlertsSaysWhenItIsPartial`, `TestAListOfAnEventsPathsSaysWhenAShardIsBehind`.

**Cost.** One field, and one more call. `paths --event --limit` now fails if any shard is down, unless it has `--vp`.

**Attempts that failed.** None.
