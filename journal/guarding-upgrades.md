# Checking that an upgrade rolls

**The problem.** Release 0.3.0 promises that upgrades roll. Its only test ran today's code three times over, with different version numbers. So a fix that changed how an entry applies would have passed,
and left the replicas of a mixed cluster with different routes or states for good. Several fixes were about to do just that.

| Option | Result |
|---|---|
| Compare the servers' answers through the API | Kept, but it is not enough. A fix may rightly change an answer that is worked out at read time, and a doubt that differs for a second is seldom read |
| Compare the servers' directories | Not built. Each checkpoints at another entry |
| **Have both builds apply one log, and compare digests of all their rows every five entries** | Chosen. One small program is compiled into both sources. Checkpoints turned out to be the same byte for byte |

The package `internal/lab/upgrade` does that twice.

- **A recorded log** of the release, with a flap, a black hole, stale imports, noise and a failover, must give the recorded digests. It needs no history of the repository.
- **A live cluster** of the release's own program is upgraded a server at a time, under a flapping link, with the release's probers and both command lines writing. For a round of the flap the last old server is down, so that new servers lead every group.
  Both builds then apply all that was logged. That also catches a new field which is logged too early, since the old build ignores it.

It does not see a call between servers that the scenario never makes, nor syncs from BGP, configured lists or alerts' deliveries.

**Where a shard learns the version.** [The first design](changing-while-running.md) held that machines only store, so that only what a leader writes needs a gate. That was wrong: doubts, proofs and frozen routes are worked out as an entry is applied.
Each entry now carries the cluster version, at two bytes, and a shard follows the highest that it has applied. A flag for each fix would have left a field in the log for each, for ever.

**New clusters.** A cluster used to begin at version 1, and would have risen a moment later. A configured list is loaded in just that moment, and would have been stored by the old rules. The founder now begins at the version that all founders report.

**Format 3.** Directories, a backup and the answers of the release are kept beside those of formats 1 and 2, and must open whole.

## Optional fields between shards and the pool

Shards tell the pool more than 0.3.0 did. That release ignores fields that it does not know, and none of them is logged.
`Roll.Silent`, `Hosting`, `CutOff` and a site's `Away` begin at cluster version 2. So do `Resting`, `Removed` and `Regained`, which were at first sent at once.
Their absence means what it did in 0.3.0, except that a pool which lacks `Regained` closes an outage of several sites some seconds later.

## What servers tell each other before version 2

A server's report has `Hears`, the servers that it has lately heard from. That [keeps a shard from being called lost](bugs/called-lost-too-early.md) while a removed voter still runs.

We gated it, and took that back. `TestALeaverThatOneServerCannotHearIsNotGone` runs at version 1, and then broke the first promise: `status` advised `accept-loss` while all data was there.
Nor need that state be brief. The version rises only once the catalog's leader hears every server, even one that is leaving, on the new release.

Sending it early asks nothing of a peer. It is neither logged nor stored, and can only withhold the verdict that a shard is lost. A report without it withholds nothing, as in 0.3.0.
In `TestAnUpgradeFromTheLastReleaseRollsDuringAnEvent`, the release's own servers get such reports from one and then two new ones. They catch up, give the same answers and apply the log alike.
That test removes no server. One of 0.3.0 can still give the early advice, as it always could.

Four more fields are sent at any version. That is a cost against the rule, which we chose: a gate would only keep an old fault among servers that could do without it.
In the release's source, each of their messages is a map in which the field's number is unused, and its one decoder passes over such numbers. A program built from that source read all five as today's code writes them.
None is logged or stored. A server of 0.3.0 that passes such a message on drops the field, which is as if it had not been sent.

| Field | From a server of 0.3.0, its absence means | Test |
|---|---|---|
| `Hears` | It withholds no verdict. A leader's own word still does | `TestAShardThatAnotherServerLeadsIsNotLost` |
| `Torn` | Its torn copy can be [chosen over a whole one](bugs/loss-takes-torn-copy.md). Either release then finds that out from its own disk, and starts empty. So upgrade before `accept-loss` | `TestATornCopyThatIsNotReportedIsNeverServed` |
| `EarlierRuns` | It vouches only for the run that it last knew, as ever. After a run that was cut short, the asker waits for the third server | `TestAWitnessThatTellsNoEarlierRunsVouchesForNoMore` |
| A fork's `Level` | The fork is empty, and changes nothing. Each shard must prove for itself that the ways are equally long | Run once: the release's `Forks.Add` finds no news in one |
| `Unrationed`, in a report of loss | Its shard's replies [clear no link](bugs/rations-pass-for-loss.md) | `TestReportsOfTheLastReleaseClearNoLossyLink` |

## From 0.4.0 on, only the last release shares a cluster

Every fix of 0.4.0 had two live forms: one for a cluster that still has a server of 0.3.0, and one for afterwards. A third version would have made three.

| Option | Verdict |
|---|---|
| Keep rolling from every release of format 3 | Each release adds a branch for ever, and only the last pair is tested |
| A new protocol number | It refuses 0.4.0 too, so nothing would roll |
| Run under version 1 until the leader logs 2, but propose nothing | Every proposer needs the gate that was to be deleted |
| **Hold a disk of version 1, like one of an earlier format, until every server has shown a later build** | Chosen. It then goes on at `roster.OldestVersion`, so no live code meets version 1 |

A server on hold makes no report, so its questions now carry its build's latest version. It writes nothing, and can go back. An empty server neither joins nor founds beside 0.3.0, and a restore begins at version 2.
`TestAnUpgradeThatSkipsAReleaseIsRefusedUntilEveryServerHasIt` covers the refusal, with `--trust-disk` too.

Branches on how an entry *applies* stay: a disk of 0.3.0 has entries that no checkpoint covers. The recorded logs of both releases guard those.
The directories of 0.4.0 are kept as a kill and as a clean stop left them. Its record had an alert of silent probers, which the test used to drop from every answer. It now drops only those that open during the test.

## What was deleted afterwards

The hold made these unreachable, or they served only programs from before 0.4.0.

| What | Now |
|---|---|
| Nine gates on cluster version 2 in the planner, a report cut down to version 1, and the same for an entry | Deleted. Every entry is logged at version 2 or later, and takes that up before it applies. `Report.Upgraded` is still set, for a pool of 0.4.0 |
| A long policy was sent whole to a prober that lacked `Brief` | Such a prober is refused, and keeps its results. A new protocol number would have refused 0.4.0 too |
| The client sent three calls in JSON, since a server of 0.2.0 ignored a binary selector | Deleted |
| An edit was refused if a command line of 0.1.0 or 0.2.0 could have meant another prefix | Deleted. Those name only their library, so they cannot be refused without every generated Go client, which this guard hit too |

What reads an old release's disk, spool, backup or list stays. So does [format 1's reading of rounds](converting-format-1.md).

## The rolling test's time

It built six programs one after another, and replayed the logs twice while its cluster ran. It now builds four, in pairs and without debugging symbols, and replays once the cluster has ended.
Its wait for discovery, which takes 40 s, gave up after 90. It now gives up after 90 s without a new route. The scenario and every check are the same.

On three cores it takes 162 s, of which discovery and three rounds of the flap are 109. With its programs compiled, it passed on one core in 150 s. A run before took 459 s, but with a cold build cache and on busy cores, so that is no measure of the gain.
A quicker flap or fewer paths would save more, and were not tried: they would change what it tests.

## Run once, with the real releases

- The programs of 0.1.0, 0.2.0 and 0.3.0 each made a fresh cluster by `internal/server/testdata/format2/make`, or for 0.1.0 its own with that one's ending. Their directories opened whole, as a kill left them and after a clean stop. The suite keeps only the killed ones of those three.
- A prober of 0.3.0 was refused, logged why, and went on running. Today's prober then started on its spool of 30 batches, and was served. `status` says only that such a prober is not heard.
