# An event was shown just as a flapping link had moved its paths again

**Found by** the scorer, on [`flap.yaml`](../second-look/flap.yaml).

**How it showed.** As `false_verified`, on seeds 650, 657, 741 and 800. A small event began while the link was up, and was shown 8 to 21 s later, a moment after the link had failed again.
Its `changed` paths rested on probes from before that. The fault is older than this round's fixes: the build before them has it on seeds 714 and 772.

**Cause.** An event that may be another's echo is held back while that one's paths return, and dropped when that one closes as undone.
Where a lasting failure keeps some of the paths away, the other never closes. The hold then ended when paths were no longer found back, which is exactly when the link failed again.

**Fix.** If paths had kept returning for 12 s, a third of them at some point, and have all gone again, an event that was held meanwhile is dropped too.
One that is found only as they go is left alone, since it may be the failure itself.

**Test.** `TestTheEchoOfAnUndoThatStoppedHalfWayIsNotShownWhenTheLinkFailsAgain`.

**Cost.** A real change of the same paths in that time gets no event, as during a whole undo. It stands in the paths' histories.

## A second cause

On seed 668 an event was shown a moment after the first sign of a flap's next round, and then merged into it with proofs that were up to 7 s older.
Only events shown before that sign were kept apart. Now so is one that began while the round's link still answered, at the cost of a possible duplicate.
`TestAShownEventJoinsNoRoundWhoseLinkStillAnsweredAfterItBegan` shows it.
