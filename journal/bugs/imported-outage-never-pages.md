# A small outage of imported routes never paged

**Found by** two testers, models, apart.

**How it showed.** Routes were imported, as the manual advises, and checks confirmed them. Three hosts then went dark. No page came, and `paths --unreachable` was empty.
An import of the very route that the prober had traced did the same, and took the watchlist's event too.

**Cause.** A route stayed "imported" however many checks agreed with it. Triage called its first change a correction, and a spell that began with a correction was faint for good.

**Fix.** Each path's stamp says how far our probes have followed its route. A break before that point is no guess, for the spell or for triage. See [the design](../stored-spells.md).

**Tests.** `TestOnlyOurOwnProbesBeginOrEndASpell`, `TestAChangeIsNoCorrectionOfWhatOurProbesHadSeen`.
