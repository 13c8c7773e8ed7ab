# After a restore, a late prober brings back a lifted exclusion

**Found by.** An independent model, testing recovery. It cannot be cured, so `status` names each network that came back.

**How it shows.** An exclusion is lifted after a backup, while one prober is away. The backup is restored. When that prober returns, the network is excluded again, and `status` says so.

**Cause.** A restored cluster [adopts what probers remember](../after-a-restore.md), unless it knows that to have been lifted since. The record of the lifting was lost with the cluster.

| Option | Why it was not built |
|---|---|
| Let the newest list overrule older ones | After a second restore, the newest may be from a cluster that never heard of the exclusion. Its prober sends the same list as one that saw the exclusion lifted, and a network that asked not to be probed would be |
| Have probers remember liftings too | Any one prober could then keep an exclusion from coming back. Today a prober can only add to them |

**Test.** `TestALateProberBringsBackNoExclusionThatWasLiftedBeforeARestore` is expected to fail.
