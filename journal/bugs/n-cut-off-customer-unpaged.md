# A customer that was cut off inside a reroute paged nobody

**Found by.** An independent model testing the clients and alerts.

**How it showed.** One link failed under 3,000 paths. 20 were refused, and were served with the others' detour, against their own proof. Their rule never fired.

**Cause.** The shard did not keep how a check was answered, and a check that fitted no prediction was set aside as a passing loop.

**Fix.** Doubts and proofs keep the manner of the reply. A refused check ends the new route at its hop, and any other prediction that the check rules out is withheld.
Where other paths get through, the planner traces the refused ones first, since routers may only have been converging. It still works from the likeliest route.

**Test.** `TestARefusedCheckOutranksTheOtherPathsDetour`, `TestNoPredictionContradictsThePathsCheck`, `TestPathsThatWereRefusedWhileRoutersConvergedAreTraced`.

**Cost.** Two bits for each stored reply. A path whose check met a passing loop has no new route until it is traced. One whose check met a passing refusal counts as unreachable until then.

**Attempts that failed.** Handing refused paths to triage left a tenth of the paths unreachable for good after a refusal of 5 s.
