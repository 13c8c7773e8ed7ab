# Converting format 1's rounds

**Not merged.** [The patch](converting-format-1/closed-rounds.patch) converts closed rounds, and gives the same answers. But no line could be deleted after it, so it would only add a stored form.

## The problem

Release 0.1.0 fixed no routes when a round closed. They are worked out from the history at each read, by that release's rules.
A review counted 3,000 lines that serve only format 1, and asked for one conversion, on opening, in their place.

| Lines | Where | When they run | Could a conversion delete them? |
|---|---|---|---|
| 1,210 | `catalog/format1` | As an entry of format 1 is applied | No. They are the migration already, and only `catalog/migrate.go` calls them |
| 245 | `shard/format1.go`, `format1_check.go` | The same, and in a salvage | No |
| 247 | `shard/format1_removals.go`, `_oldroute.go`, `_unreported.go` | While history of format 1 is kept | No. They are about that history, and not its rounds |
| 1,270 | `shard/format1_backdrop.go`, `_moves.go`, `_predict.go`, `detour/format1` | At each read of such a round | They would become the converter |

## What stands in the way

The figures are from the patch's tests, on a shard that the real release stored: 381 paths in closed rounds and 543 in an open one, each read with and without details.

1. **An open round has no final answer.** A trace of each of its 353 predicted paths changed 706 of 1,086 answers. Format 1 kept no courses and no proofs, so today's rules cannot take it over.
   It may stay open for 30 minutes, and any directory of 0.1.0 may have one.
2. **Replicas cannot each convert on opening.** The answers rest on history that can still change: one late import for each path changed 758 of 762. Replicas open at different places in the log, so they would differ for good.
   Nor can the entry that leaves format 1 do it. Applying reads no rows, and the rules need the catalog's events.
3. **So it must go through the log, from cluster version 3 on.** A cluster of 0.4.0 may hold such rounds, and is at version 2 for as long as its upgrade rolls.

## Options

| Option | Result |
|---|---|
| Convert closed rounds through the log, and read the others as now | The patch: 112 lines, without the leader's loop that would propose the pages. No answer differs at any replica, whichever page a crash follows. 35 bytes a path. Reading them all took 12 ms before and 13 after. A late import then changes nothing |
| The same, and refuse to read a round until it is converted | No read would know of format 1. But an open event would have no routes for up to 30 minutes, and closed ones none during a rolling upgrade. The 1,270 lines stay too |
| Close the open rounds at the upgrade | It changes answers, and ends events that are still going on |
| Move the rules to a package of their own, with no conversion | Not built. They read the shard's private timelines, so an adapter would replace what had moved |
| **Leave them** | Chosen. A read enters them at one place, `State.EventPaths`, and a cluster's last such round goes with its retention |

The patch's one gain is that a late import no longer changes a closed round of format 1. It has not run on servers, or at any size.
[Reading the history as it was](history-as-it-was.md) has since done that without a conversion.
