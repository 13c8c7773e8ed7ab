# The scorer missed the commonest wrong answers

**Found by** an independent model that studied the planner's claims with a trial scorer.

**How it showed.** `eval` exited 0 on nearly every drawn run, though half showed a repair as an event and more gave a wrong old route as measured.
`false_events`, `false_complete`, wrong sure places and `reissued_probes` were counted, and failed nothing.

**Cause.** A repair's round was credited to the repaired fault, so it was only a duplicate. Wrong old routes only lowered `routes_120`, and wrong
`inferred_unchanged` states only recall. `false_verified` took silence for a reply. The list of scores that fail a run was written out in four places, and they had drifted apart.
And a round went to the occurrence with most of its paths, so a few strays gave the failure of a detour to the event that had made the detour.

**Fix.** Seven new counts: `repair_events`, `wrong_old_routes`, `late_closings`, `false_changed`, `false_stays`, `false_settled` and `wrong_places`.
`Result.Wrongs` is the one list, and each of its kinds fails `eval` and `bench`. Only an answered probe is a proof.
Of two occurrences that explain nearly as much, the later gets the round if it had begun by its first sign.

**Tests.** A planted cheat for each kind in `TestEachCheatLosesOnItsScore`, `TestARoundThatOutlastsItsRepairFails` and `TestSilenceIsNoProof`.
The cheat for old routes passed the trial scorer, which accepted any route that the path had up to the round's first sign, and so the event's own detour.

**Cost.** Most runs with overlapping events now exit 1. Tests that give a known kind name it in `ErrBut`, and fail on any other.
[The figures](../claims-and-evidence.md) of the released planner are the baseline of the fixes that followed.
