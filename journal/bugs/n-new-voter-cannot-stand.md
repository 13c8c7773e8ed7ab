# A group could stay without a leader for good after a promotion

**Found by** the seeded simulation, in one of 1,500 seeds, while other fixes to membership were being checked.

**How it showed.** A server was being made a voter when the leader lost its disk and the others restarted. All were up again, and the shard never got a leader.

**Cause.** The new voter had the longest log, so that was the others' floor, and they would vote for nobody else. But no leader had told it that its promotion
had committed, so it still took itself for a learner and never stood.

**Fix.** Servers already tell each other which change of members they have applied. One that has that very entry in its log now commits up to it before it would stand.

**Test.** `TestANewVoterWithTheLongestLogCanStandWithoutALeadersWord`.

**Cost.** Nothing.
