# A few hosts that flap can page twice

**Open.** **Found by** a tester, a model, who replayed story 1221 after [its test was replaced](small-alert-takes-outage.md). The judge found a double page in 2 plays of 6, which the replacement cannot see.

**How it shows.** Three hosts are dark for 36 s at a time, and answer for 3 to 15 s in between. The hold is 30 s. On real processes the alert closed and opened anew in 2 runs of 13, and paged twice in 3 of 5 on an earlier build. One run with no lulls paged once. The default hold was not tried.

**Likely cause,** by reading. After a lull the paths are found dark again one at a time. If at most half are for the whole hold, `Tally.take` has the outage nearly over, and the rest then double it.

**Test.** None yet. Story 1221 shows it only now and then.
