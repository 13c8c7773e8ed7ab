# Three ways in which a prober stayed offline beside a healthy cluster

**Found by.** Independent models, testing the running cluster.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| It could reach every server but its shard's leader, and was offline for as long | The others only named the leader | A call lists the servers that have been silent for 3 s. If one leads, the call is passed on. The direct way is tried every 5 s, in the background | `TestAProberThatIsCutOffFromItsLeaderAloneIsServed` |
| With syncs of 0.5 s on all servers, a standby never took over | It set its clock only by a call of under 1 s | It takes the second slow reply, and the better reading of the two | `TestAProberWhoseEveryCallIsSlowGetsALease` |
| Two of three servers were replaced, and the third crashed | It knew only its `--servers` | It asks for the members every 5 s, and turns to them once none of its own answers | `TestAProberOutlivesTheServersThatItWasGiven` |

**Cost.** Four fields in a prober's call and reply, and one call between servers, from cluster version 2. Each needs an upgraded prober.
A slow prober's clock lags by the time that its quickest reply took to come back, which is no longer bound to 1 s. The leader reads its clock after the disk, so slow disks add nothing to that.
Order is kept whatever the lag, since that reading is later than the last holder's last probe.

**Weighed, and not built.** Passing on every call at once would hide the leader from all probers, and add a hop for good. Moving the leader cannot suit two probers with different cuts.
Members are not kept on disk: after a restore elsewhere, a restarted prober must go where it is told.

**A gap in the third fix,** which another model found: a removed server that was left running still answered, so the members were never tried. They now are once no call has succeeded for 3 s.
