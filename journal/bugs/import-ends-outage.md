# An import ended an outage, or kept it from paging

**Found by** two testers, models, apart.

**How it showed.** In three ways. A true traceroute of a refusal, dated before the prober's first, closed the alert. Imported before the prober had seen the refusal, it left 40 paths with no event and no page.
And an old, good traceroute that was dated by its file closed the alert of three dark hosts, for good.

**Cause.** Spells were worked out from a history that mixed imports with our traces, so an import could be the usual route, or the trace that got through.
An import also became the stored route, and the prober's traces then agreed with it.

**Fix.** [Spells are stored](../stored-spells.md), and only our own probes move them. An import that ends otherwise than those have shown is set aside.

**Test.** `TestImportsRetentionAndReloadsChangeNoSpell`.

**Cost.** Such an import is in the history as a mixed trace, and is never the path's route.
