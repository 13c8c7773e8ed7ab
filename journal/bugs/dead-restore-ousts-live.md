# A failed restore that booted again stopped the live one, or took writes

**Found by.** A tester, a model, in reading [the fix for a second restore](second-restore-takes-writes.md) before its release.

**How it showed.** A backup was restored on a spare machine, and three probers came. That failed, and the backup was restored again at the first address. Two probers came, as one site was down.
When the spare booted, the live restore became a read-only copy. Its probers went to the spare, which lacked all that had been acknowledged since.

With the two machines' parts swapped the right one won. But as three servers of the loser started, they acknowledged 3 to 34 writes, at 8 starts of 8.

**Cause.** Whichever restore called was taken for the new one. So every prober that the first had ever had counted against those that called the second now.
And a restore with no leader ignored a claim, so it took writes from its election to the next call.

**Fix.** A restore that came into use after its caller says when, and how many probers have come. The caller compares those that have stayed with it since.
One that cannot count is a copy for 10 s, as an old cluster is replaced for that long. So a restore that restarts while another claims its place waits that long too, even if it wins.

We did not have the later one call back instead. The first would take writes until then, and for good if calls pass only one way.

**Tests.** The seeded `TestTheLaterOfTwoRestoresIsTheNewOneWhicheverCalls`, and `TestARestoreThatIsStartingTakesNoWritesUntilItHasJudgedAClaim`.
