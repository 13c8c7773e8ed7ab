# Bringing replicas that differ back together

## The problem

In release 0.5.0 [a restart could make a replica store other routes](bugs/restart-changes-which-rounds-hold-a-path.md), for good. Mending the rules mends no stored row, and nothing says which replicas differ.

## Options

| Option | Result |
|---|---|
| Compare digests, and copy only where they differ | Not built. Equal states have unequal checkpoints, taken at different entries. A digest of the history reads it all, as a copy does |
| Have each follower drop its copy, and be sent a snapshot | Not built. It forgets acknowledged entries, so the shard has one replica fewer for as long as the copy takes |
| Send an ordinary snapshot | Raft passes over one whose entry the follower has |
| **Replace the rows, and keep the log** | Chosen |

## How it works

It runs only for shards, at cluster version 4, in a cluster that was founded or restored at an earlier one.

1. A leader whose rows have no *descent* marks its next checkpoint with its term. Later checkpoints and snapshots inherit that. Every server reports its own.
2. It sends a fresh checkpoint's rows to each follower of another descent, one at a time for the whole server.
3. The follower waits until its log has every entry that wrote to those rows. It then switches to them in one write, and applies its log again from their checkpoint.

Nothing is logged, and no step must be remembered. If the leader changes half way, the new one's descent wins. No replica is known to be the right one, so any will do.

## What it costs

- Each shard is copied once to each follower, with its history. A follower needs room for one more copy of the shards that it is being sent.
- While a follower loads a copy it passes that shard's reads on. It still stores entries and votes.
- It keeps its log for up to an hour while it waits for one.
- An answer that had differed between servers may change once.
- An accepted loss clears the mark, so that shard is copied once more.

It has not been timed at full size.

## Tests

`TestReplicasThatTheThirdVersionLeftDifferentComeToAgree` rolls three real nodes under load. The workload `descents` of `internal/lab/chaos` upgrades in a storm of faults, and passed 300 seeds.
