# A clock that leaps

## The problem

If most servers started with their wall clocks days ahead, the cluster's clock leapt, and [losing a day takes fifty](bugs/clock-stays-ahead.md). One bad time source does that to all servers at once.
The servers cannot tell it from a time for which they were off. There is no cheap way back, so the leap must not be made.

## Options

| Option | Verdict |
|---|---|
| A flag that confirms a long gap | A cluster would not come back by itself after a weekend without power |
| Any one caller confirms it, as for a lone server | The operator logs in to a server to see what is wrong, runs `status` there, and confirms the wrong time |
| Members that are running vote with the cluster's time | A cluster that lags would outvote its few callers, and never catch up |
| **Most callers' hosts must agree, and each other member's callers count as one more** | Chosen |

Probers and commands already send their wall clocks. They are other machines, mostly at other sites, and probers call all the time, so a cluster that really was off comes back unattended.
A server that leads nothing may have no caller but a command on its own machine, so members pass on what theirs say. A caller that is far behind the log is surely wrong, and counts only if all are.

| Step past the stored data | With callers | With none |
|---|---|---|
| Up to 3 hours | made | made |
| Up to two days | as far as most agree | made after 10 s |
| More | the same | not made, and reads are refused with the reason |

Three hours leave an ordinary outage alone, and catch most mistakes of time zone. Two days let a program that only speaks HTTP find a cluster ready after a night or a day off.

With no key every caller is on the same machine, and shares its clock. We first made such a server wait too, which only broke a script that waits for `/readyz`. It now takes its own word after 10 s.

Wall clocks are not followed at all until a log has been read, or a member has told the time. Servers hear each other before their data is loaded, and an empty one would otherwise have pulled the rest along.

## What it costs

A cluster with a key and no prober that was off for over two days needs one command. A script that moved a running cluster's clock by weeks, through most servers' wall clocks, no longer can: it must start in the past, and move to the callers' time.

## What is left

An independent model showed both edges. With no caller for 10 s, a day's error is kept. And after a true day off, a sole caller that is a day behind holds the clock back, until more callers are right than wrong.
Three servers against one caller look the same in both cases. Counting the servers as one more vote would let a command on a wrong server decide, so we chose to lag.

If the callers share the servers' wrong time, it is believed. So it is at a founding, where there is no log, though a key that is over a day from the clock founds nothing.

## Tests

The known issue's test put a year into the log, and wanted it gone in a month. That needs a step back, which would file new traces before old ones.
`TestWallClocksThatStartFarAheadNeverMoveIt` starts from the cause instead, and wants the same: within a second of the true time. `TestServersThatAllRestartFarAheadKeepTheRightTime` does so with real servers.
