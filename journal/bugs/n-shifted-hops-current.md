# A contradicted route was served as current behind a balancer

**Found by.** The scorer, on a small network with heavy noise.

**How it showed.** `wrong_current` was 1 on 4 of 150 seeds.

**Cause.** A trace took a balancer's shorter branch, so the stored route was kept. Only the TTLs of that zone were doubted, and it was silent there. The later hops had
shifted, and their replies were ignored.

**Fix.** Every measured hop from the zone onwards is held against the stored route. The same 150 seeds then gave 0. **Still open:** about one seed in 200 of `flap.yaml`
has `wrong_current`, just after a second failure, for a cause that was not traced.

**Test.** `TestABalancersShorterWayIsHeldAgainstTheHopsThatItShifts`.

**Cost.** More routes are not current behind balancers whose branches differ in length.

**Attempts that failed.** None is on record.
