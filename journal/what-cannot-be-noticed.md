# Losses that no server can notice

A server acts on its settings, files, clock and packets. Each case here has a twin in which all four are the same, and in which it must serve. The options were judged by reading. [Founding](founding.md) has three more such cases.

## Survivors of a restore

The twin is a drill: a backup is restored on other machines, and the cluster that it came from must go on.

| Option | Verdict |
|---|---|
| The restored cluster tells the old members to stop | A drill would stop production. Survivors that are cut off, which is the usual reason to restore, would not hear it |
| Probers refuse the older cluster once they have met its successor | It spares only those that have met it, and no client's write. A prober that was lent to a drill would never come back |
| `restore` refuses while an old member answers | It would catch the plain mistake, at the price of a flag for drills. Backups do not name their members yet. This is the one to try |

The twins do differ, in where the probers go. [What was built](succession.md) goes by that.

## Every disk goes back

The twin is a power cut at the moment when the disks were copied. Only probers and clients have seen more, and neither keeps what was acknowledged.
For one shard, the other servers are [witnesses](lost-shards.md), up to their last report and sync. To close that 1.5 s they would have to confirm each commit, which makes them replicas. The default, of every shard on every server, is just that.

So `status` says what was seen: once every server that answers has started since the latest entry from before any of their starts, it gives that entry's time. Whoever has put disks back can tell what is missing.
It is no problem in the list, since an ordinary power cut would raise it too. We first took the time only from each group's first leader. After a rolling restart, an idle shard would then have dated the whole cluster weeks back.
`TestStatusSaysHowOldTheDataWasWhenEveryServerWentBack` holds that. Writes are lost all the same, so `all-go-back-unnoticed` stays a known issue, with a test that wants the cluster to refuse.

## A second crash while one of three is down

The twin is a server that comes back on an old disk, having committed entries with the dead one alone. It must wait, and so must this one. A clean stop leaves a seal, which tells them apart.
Likewise, a count over all shards is refused while one is down, since any other answer would be short.

## A clock that went ahead

This can be noticed. It is the way back that is hard.

| Option | Verdict |
|---|---|
| Step back | Every new trace would be filed before the stored ones, and no route would change until the time came round again |
| **Run slow until the wall clocks catch up** | [Built](bugs/clock-stays-ahead.md), at 2%. A minute takes 50 minutes, and an hour two days. A year is out of reach |
| Keep the inner clock, and subtract a logged offset at every interface | It works at once, but every time in every request, answer, export and alert must pass through it, and two stored moments get one name. It is the only cure for a clock that is days ahead, and is not built |

The leap is now [not made in the first place](clock-leaps.md).
