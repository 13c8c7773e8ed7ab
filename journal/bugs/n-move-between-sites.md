# A failure minutes after an undo was taken for returns, and its events settled within seconds

**Found by** the scorer, as `wrong_current` on seed 21 of [n-healed-black-hole.yaml](n-healed-black-hole.yaml) at `28db620`.

**How it showed.** A router failed 160 s after a black hole beside it had ended. Three events closed as `settled` within 15 s, 6% of the paths were reported,
and a detour was still current after the repair.

**Cause.** The failure moved paths from one of the black hole's sites to another. Two of that event's 414 traces had joined the first hop, and 304 had left it.
One was enough to make it a hop of the detour. So each change passed for a return, and each new event for an echo.

**Fix.** A hop is on an event's detour only if more of its traces joined it than left it. That seed now has one event, with 99.7% of the paths.
An event that settles early also [doubts its detours](n-wrong-current-beside-flap.md).

**Test.** `TestAMoveBetweenAnUndoneEventsSitesIsNoReturn`.

**Cost.** Nothing.

**What was left.** A change onto a link that the event had emptied [passed for a return](n-move-onto-an-emptied-link.md) for three minutes.
