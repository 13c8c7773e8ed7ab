# A restored cluster, and the one that it came from

## The problem

After a restore, old servers that still had a majority went on as a cluster. They acknowledged results and writes that the restored one never got.
[We had argued](what-cannot-be-noticed.md#survivors-of-a-restore) that a restore cannot be told from a drill. A drill had a fault of its own: started with the production settings, the copy sent alerts.

## Options

| Option | Verdict |
|---|---|
| `restore` refuses while an old member answers, unless given a flag | Not built. The project's own audit, three testers' scripts and the manual's test all restore beside a running cluster, to check a backup, and users will too. It does nothing about survivors that are cut off at that moment |
| The restored cluster stops the old one | A drill stops production |
| The restored cluster always gives way | Old machines that are switched on weeks later stop production |
| **The old one goes on, until a prober has come to the new one while the old did not work** | Chosen |

The operator already tells a drill from a restore: nobody sends the probers to a drill. With a key that takes new join tokens, or `--keep-credentials` and the old addresses.
The catalog already noted when the first prober came, so nothing new is logged.

## How it works

A backup names its cluster and that one's servers. Each restored server calls them every second, and learns of members that were added since.

- Once one has said that its catalog has a leader, and no prober has come, the restored server is a *copy* until it is restarted. It refuses writes and probers, so it cannot come into use, and it sends no alerts. Writes wait for the first round of calls, a second at most.
- Once a prober has come, the calls say so. An old server that hears one is *replaced*, and serves only its status and a backup.

Both roles at first lapsed 10 s after the last call. An independent model then pointed a test prober at a drill, and cut the copy off for 20 s. It came into use, and stopped production when the cut healed.
Silence is no operator's act, so a copy now stays one. We did not store that: whoever had forgotten an old server would have had to restore again, where a restart will do.

Being replaced lapsed until 0.5.0, so that a mistake was cheap: stop the wrong cluster, and the right one goes on. We had also feared that both could stop for good, since a lone restored server at a member's address exits when the old cluster claims it.
But then a restart of the live cluster, or a cut of 10 s, let servers that *knew* themselves replaced acknowledge writes. Two clusters that stop and say why cost less than that.

So a server that has a quorum, and has counted its probers at every shard's leader, now notes the verdict in the file `replaced`, and only an operator deletes that. A verdict that rests on less still lapses. A server without a quorum can take no writes anyway.

An old cluster that started could take writes until the next call. Calls now begin each second, where a silent address used to make that two. Servers that start together listen for 2 s before they elect anyone, so they are told in time.
We also built a wait of 2 s before a leader's first acknowledgement. Its test passed without it in 15 runs of 15, so we took it out. That was a wrong guess: [a server that starts last does not listen](bugs/last-survivor-takes-writes.md), and the wait is back. Only a leader that has just started pays for it.

## When both have probers

A drill behind a firewall saw no source, so its one prober brought it into use. When the firewall was lifted it stopped healthy production, which 0.4.0 never did.

| Option | Verdict |
|---|---|
| The old cluster holds out while any prober calls it | One forgotten prober would let survivors stop the cluster that all others have gone to |
| The cluster that more probers call now wins | Probers that know both go back to survivors while the restored cluster is down, and its history would then be the one to lose |
| **Those that stayed with the old, against all that have come to the new** | Chosen |

A prober has *stayed* if it calls now, and has for over half of the time since the new cluster came into use. The record of stops already says so. A tie goes to the old cluster, since the drill that showed this had one prober on each side.

An old server answers a claim either by giving way or with its count, on which the caller becomes a copy or calls again with a greater one. So one of the two always yields. The restored cluster counts only when asked, as that reads every shard.
Once outnumbered it stops claiming until it is restarted, so a later restart of production does not promote it. If it cannot count, it gives way for one round only.

An old server used to count only the shards that it had, and only probers that were calling. So a drill with one prober replaced production if they met while that was restarting. Once the verdict was to last, that had to go.
It now asks each shard's leader. For 30 s after a start it also counts the probers that had stayed until it stopped, less one: they may all have been moved to the new cluster since, which must then win the tie.

## Two restores

A [second restore](bugs/second-restore-takes-writes.md) calls the old addresses too, and may find the first there. A replaced survivor also tells it where the first is.

| Who answers | What follows |
|---|---|
| Another restore of the same cluster | The same rules, but the loser is a copy and not replaced, since a drill on the old machines should be readable. The one that came into use first is the old one, [whichever calls](bugs/dead-restore-ousts-live.md), or a week-old drill would beat a new production |
| Any other cluster with the same key | A restore that is not in use yet becomes a copy. That covers a backup from two restores ago. Once in use neither stops the other, since old machines may have become a staging cluster |

We first planned a tie-break for two restores that call each other. A copy does not claim to work, so only calls that cross make both yield, and that is safe.

## What is left, and why it must be

| Case | The run that it cannot be told from | Test |
|---|---|---|
| Old servers that have never been in the restored cluster's reach take writes. So do two restores that know no address of each other's | To the old servers, a run with no restore. To the restored ones, a run in which the old are destroyed. Each must serve in its run, and it gets the same packets in both | `survivors-out-of-reach` |
| A drill that began out of reach, with production's key and more probers than stayed with production, replaces it | A true restore, with survivors that kept a few probers. The commands, files and calls are the same, and only the operator's intent differs | `drill-replaces-production` |

What we tried against those:

| Option | Verdict |
|---|---|
| A restore is read-only until a command promotes it | It would cure the drill. It does nothing about survivors, who still hear nothing. And every restore after a disaster would need one more step, to guard against a drill that ignores the manual three times over |
| Count only probers that have served the old cluster | A drill's are new. But so are all probers after a disaster that took them too, and the survivors would then win with one |
| Probers carry the news to the survivors | A prober that has found the live cluster does not call them again, and one that is stranded with them has not heard it |
| A cluster needs a lease from a third party | It cures both, and makes that party's failure everyone's |

A drill that wins takes only writes that it has logged, and production then refuses and says why. So that case costs availability, and no write is acknowledged by both once they have met.
The calls end after 30 days without an answer, since the addresses may be given to others.

## Tests

`TestARestoredClusterTakesNoWritesWhileItsSourceWorks` has the set-up of the known issue. That test wanted the *old* cluster to refuse, which is the second option above. This one wants exactly one of the two to take writes.
`TestADrillThatBeganOutOfReachDoesNotStopItsSource` and `TestTheClusterWithMoreProbersGoesOn` have probers on both sides.
`TestSurvivorsServeNothingOnceTheyAreReplaced` has the other order. Seven tests restored beside a running cluster and then probed with the copy. They now stop the old one first, as the manual said.
