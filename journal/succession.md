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

Being replaced still lapses. We first meant a replaced server to exit and mark its disk. But a lone restored server at a member's address already exits when the old cluster claims it, so both could have stopped for good.
A role that lapses also makes a mistake cheap: stop the wrong cluster, and the right one goes on.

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

## What is left

- Two clusters that cannot reach each other both take writes. No protocol can help that, short of a third party. The old one's writes stay in its directories, and its backup still works.
- An old server that starts takes writes for up to a second, until the next call.
- A drill that starts out of production's reach, with probers and the production key, still replaces production if it has more probers, or if production is down or has none when they meet. So it does if production's probers were away for half of the drill's time. The manual says to give such a copy another key.
- An old server counts only the shards that it has. In a cluster with more servers than replicas the count is short, and a server that has too few is replaced for 10 s while another holds out.
- Two restores of one backup do not know of each other. The calls end after 30 days without an answer, since the addresses may be given to others.

## Tests

`TestARestoredClusterTakesNoWritesWhileItsSourceWorks` has the set-up of the known issue. That test wanted the *old* cluster to refuse, which is the second option above. This one wants exactly one of the two to take writes.
`TestADrillThatBeganOutOfReachDoesNotStopItsSource` and `TestTheClusterWithMoreProbersGoesOn` have probers on both sides.
`TestSurvivorsServeNothingWhileTheClusterThatReplacedThemRuns` has the other order. Seven tests restored beside a running cluster and then probed with the copy. They now stop the old one first, as the manual said.
