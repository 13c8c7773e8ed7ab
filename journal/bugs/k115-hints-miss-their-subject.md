# `hint --link` seldom probed the link, and `hint --as` could probe nothing

**Found by.** An independent model testing the prober.

**How it showed.** None of 12 hints at a link between two busy routers sent a probe across it. A hint at an AS in which only destinations answer sent no probe
at all.

**Cause.** The paths were drawn from each end's, never from those through both. An AS was known only by its routers. The present planner also counted a hint's
probes under `triage`, where 0.1.0 had `request`.

**Fix.** The paths that go from one end to the other are checked first. An AS with no routers has its destinations traced. A hint's probes count under `request`
again.

**Test.** `TestALinksHintProbesTheFewPathsThatCrossIt`, `TestAHintAtAnASInWhichOnlyDestinationsAnswerProbesThose`.

**Cost.** Up to 64 more checks for a link's hint. A hint's trace asks every hop, as a requested one does.

**Attempts that failed.** None.
