# An outage at one vantage point, behind routers that others share, made no event

**Found by.** An independent model testing the alerts, whose script waited in vain for its event.

**How it showed.** All 200 paths of one of three vantage points were refused at a shared router. In 3 runs of 3 no event was shown in 40 s. With twelve vantage
points hardly any refusal, loop or black hole of this kind was shown.

**Cause.** There were two. Samples from the failed vantage point made the site infer moves at the others. The panel found those paths in place, took that for an
undo, which stopped the samples, and the event stayed hidden until it was dropped. And where the vantage point had under 15% of the hop's paths, no roll call
made a site at all.

**Fix.** No move is inferred at a vantage point until one of its own probes has met the event. A swap that is called a second time also has the roll called of
the one vantage point's paths, and if most have moved the whole hop becomes a site.

**Test.** `TestAFailureAtOneVantagePointBehindSharedRoutersIsShown`.

**Cost.** Inference at each vantage point waits for one probe. A repeated roll call takes up to 28 more probes. In 3 of 144 seeded runs a part of such an outage
was shown as a second event.

**Attempts that failed.** None.
