# Reading the history as it was when a round closed

## The problem

A closed round is promised never to change. Three things in one still came from the history at each read.

| What | How it changed |
|---|---|
| The routes of a round of the topology | [An import from before it](bugs/import-rewrites-closed-round.md) replaced them |
| The routes of a round that release 0.1.0 closed | The same: 758 of 762 answers |
| Any round's round trips | A later trace of the same route replaced the row that had them |

## Options

| Option | Result |
|---|---|
| Freeze a topology round's routes from memory, like any other's | Not built. Its paths show no change, so memory has only their last trace. One that was traced since the round began would lose its time and round trips. Rounds that have closed already would get nothing |
| [Convert closed rounds through the log](converting-format-1.md) | The patch exists, for format 1 alone. It lacks the leader's loop, and logs 35 bytes a path |
| Date every row | Not built. Applying reads no row, so a second import of a trace would either replace its date, or be kept twice |
| **Mark only what is stored too late** | Chosen. It serves all three, and rounds that closed before the upgrade |

## How it works

From cluster version 4 a shard remembers when its latest round closed, and at which entry. A trace from before that time is stored with that entry's number, and a closed round's reader drops it.
If it became the path's route, later rows and the memory repeat it, so a bit tells the reader to drop those echoes too.
A vantage point also remembers the paths of the rounds that closed in this half hour. Their next repeats go in a new row.

## What the stories found

`TestAClosedRoundNeverChanges` failed 17 of 1,500 seeds on the first build. A second import of a trace could turn its hops into carried ones (14).
And an import with the time of a removed route was taken for that route, whatever its hops (3). It now passes 2,000.

## What it costs

- Two to five bytes on each row that is older than the latest closing, which most imports are.
- A trace that is imported twice in a day takes two rows if an incident or a round of the topology closed in between. Answers have it once.
- Background rounds close 50 times a minute, so they leave no mark. An import can still add round trips to their routes.
- A closed round of the topology reads the rows since it began, even for paths that nobody has traced since.
- What release 0.5.0 had already let change stays changed.
