# An upgrade paged again for an outage that was over

**Found by** a tester, a model, on real servers, before the release.

**How it showed.** Under 0.5.0 three refused paths were repaired, and a true traceroute of each was imported before the prober had traced them. Its checks agreed, and the alert closed.
After the upgrade the healthy paths were listed as unreachable, and the rule paged. The alert closed 8 to 17 s later.

**Cause.** The upgrade [finds the spells in force](../stored-spells.md#the-upgrade) in the history, without its imports. But a history has no checks, and a path that agrees with its route is not traced.
The first two attempts to show it passed, probably because a trace that was still on order had ended the spell. Restarting the server first dropped that order.

**Fix.** If the stored route is a later import that gets as far as the usual one, and a check has been answered since and has raised no doubt, the spell ends at that import.
The import counts as borne out, so if it was wrong the next trace begins an outage and not a guess.
Pausing the spell, as a removal does, was weighed and not built: reports would have counted it as dark until the next trace.

**Limit.** With no check since the import, our probes last saw the path cut off, so it is listed and may page until it is probed.

**Test.** `TestAnUpgradeRevivesNoSpellThatAnImportAndItsChecksHadEnded`.
