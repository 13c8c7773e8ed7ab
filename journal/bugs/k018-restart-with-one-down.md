# With one of three servers dead, restarting a second stops the cluster

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** Nothing is served until the first returns.

**Cause.** The restarted server's disk may be old, and the dead one may hold the only other copy of a commit. The two that are up cannot tell.

**Fix.** **Open.** While the dead server votes, no rule can let the restarted one vote: the two that are up see the same whether its disk is good or old.
So the only way is to take the dead one's vote away beforehand, and that was tried.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** The leader took one of three voters out once it had been silent for 10 s, and added it again when it was back: three lines in `wanted`. The simulation gave:

| Of three servers | Today | With the change |
|---|---|---|
| one is dead for 15 s, and a second restarts | waits for the dead one | serves |
| one is cut off for 15 s, and a second dies as the cut heals | serves | no leader in the 10 minutes watched |

The second row breaks the rule that three servers survive the loss of one. Two servers are up and in touch, and if the third is gone for good the only way on is `salvage`,
which can lose acknowledged writes. Today's wait is documented, named by `status`, and avoided by removing the dead server first. So the change was not taken.

Taking the vote away only when connections are refused would spare most cuts. But a dead machine refuses nothing, and a firewall may.
