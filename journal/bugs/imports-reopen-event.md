# Out-of-date imports reopen a repaired event

**Found by.** A tester, a model, on real servers at full size, in 6 runs of 6. Another model traced it in `eval`.

**How it showed.** A repaired event opened a second round 40 to 50 s after it closed, with 1,000 to 2,500 `changed` paths, and that round stayed open.

**Cause.** A path is imported through a hop that it does not cross. Its first trace during the event is taken for a move, and the import is kept as its home. Once `term.Converging` has passed, it seems to have been left behind.
The tests for stale imports asked whether the *stored* route was one, which after a trace it is not. And a later round needed no sound site. That real servers failed in this way is inferred from the timing.

**Fix.** Only a path that the fault has moved may open its next round. The case is a repaired de-peering at 20 vantage points, with 5% stale imports. Release 0.5.0 had a false round on 11 seeds of 40.

| Step | False rounds |
|---|---|
| `position.Former` remembers that its route was an import, the tests ask about the route that is compared, and a later round needs as sound a site as a first | 3 of 8 seeds, two of which were chosen as hard |
| A path that is taken to have come home to an import is tested as an import. Its return to its true route had passed for a measured change. A leftover needs siblings on its old way | 0 of 12, with those three among them |
| A scattering of imports, on a way that the event had already found some on and that was not its detour, opens nothing. Five origins with one swap had made a site without any test | Not run on that case. The test below failed on 2 seeds of 2 without it |

At full size, on three seeds of `bad-day.yaml` for 240 s, the first two steps reached the same 13 events of 15. The runs before had one repair shown as an event, one false event and one late closing, and these had none. Any change redraws a run, so that is weak evidence.
Three runs with all steps had no second round either. But two had a late closing, two a repair called unseen, and one a new event of 500 paths 75 s after a repair, with 8 paths falsely `changed`. Those were not traced.
Two of those seeds also ran without this fix. On 72104 the wrong answers were the same, and the peering's own event of 81,000 paths never closed. On 72106, which had the new event, there was then no such event and no repair called unseen. That run differs long before any repair.

**Also mended.** A link that failed again was a new event if the roll call happened to take the next hop for its site, and that hop had stayed in use the first time. The same paths have left both, so it is now the next round either way.

**What is left.** With 20 seeds the test has no second round, but fails on five with a new event. That is `false-events`. Probably the first event had learnt from no stale path there. Dropping that condition would hide any scattered change at a hop that has failed that day, and was not tried.
Two of the 12 runs had a small duplicate that stayed open, which is `open-after-repair`. One had begun as a background change that lasts, and then took some of the de-peering's sites. The other was not traced.
A few true leftovers on an unusual detour now get no event, if only imports had their homes.

**Test.** `TestOutOfDateImportsDoNotReopenARepairedEvent`.
