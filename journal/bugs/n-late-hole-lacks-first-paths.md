# A black hole that was found late lacked the paths that had shown it first

**Found by** an independent model testing the operator's tools.

**How it showed.** The servers restarted 5 s into a black hole, at a budget of 25. Its first traced paths stayed `inferred_unchanged`, with dark routes.

**Cause.** Roll calls queued behind the checks of silent paths, so the site was found up to 100 s late. A site takes no change from over 12 s before it, and those paths were then stored outside it.

**Fix.** When a wide dark site is gathered, the paths that went dark there in the three minutes before are traced again and ruled on anew, as after an outage. The hop that they left must not have answered since.

**Test.** `TestTheFirstPathsOfABlackHoleAreInItsEventHoweverLateThatIsFound`. Over more timings and seeds, 21 runs of 90 lacked paths before, and 2 of 180 do now.
In the one that was read, a smaller event of the same hole had taken the path first. The other had two shown events. That was the known issue `late-hole-lacks-paths`.

**Cost.** A trace for each such path. On 66 fresh seeds of `n-healed-black-hole.yaml` and 28 of `flap.yaml` no count of wrong answers rose; 3 of 264 events of the first fell under a precision of 0.99. The event is still found as late.

**Attempts that failed.** Taking only the changes that had found no event missed those of a round that was dropped unshown.

**Later.** On 20 seeds of the test's six timings, 7 of 120 stories failed at `1fb2b1e`, and 8 once other work had changed the random stream. In three, a small event held the first paths
while the wide site was gathered, and was then dropped. The same step now runs again when such an event ends, which leaves 5. In those the hole is shown as two events, which only recomputed events can mend.

**The cause, mended.** That last guess was wrong. The hole was two events because [its roll calls starved](../silent-samples.md). It is now shown 10 to 19 s after the restart, and whole in all 200 stories of `TestEveryBlackHoleThatIsFoundLateHasAllItsPaths`.
