# The seeded cluster simulation

`internal/lab/chaos` runs the replication core, catalog, shards, planners and probers in one goroutine. Only the shells
are replaced: goroutines, sockets, clocks and Pebble. We did not use Pebble on its in-memory file system here, since its
background goroutines decide what a crash keeps, and a seed would not replay. Pebble's side is tested apart, against a map.

Each seed draws its own subset of faults, their pace, the latency, and limits small enough to force checkpoints and
snapshots every few entries. One fault is aimed: let a minority fall behind, make one of the others forget, and cut off
or restart the rest.

A quarter of the link's changes are followed by one shard's planner stalling for up to 14 s. Without that, few seeds had a shard
lag behind an event, and only a script caught the build that ignores it. Seed 16 now does.

Broken builds are made with `go test -overlay`, one replaced phrase each. Hooks or build tags would have left their traces
in the product, and wrappers can only break what has a seam.

## What it found

- Two faults in recovery during changes of members: see [recovery](recovery.md).
- **Stale routes served as current**, in 8 of the first 100 seeds. A restarted server's clock resumes from its wall clock or
  the log's last entry, whichever is later. With a wall clock that is behind, or after any server had pushed the cluster's
  time ahead, the time spent down vanished, and a prober silent for 35 s looked just heard. Jumping the clock forward at each
  start would falsify timestamps. Instead each server notes how far each log had come at each of its recent reads, by its
  monotonic clock (`internal/replica/horizon`). An entry is recent only if it came after a read less than 9 s old.
- **Paths in no state**, in about 8% of seeds with the first planner: paths that were traced again between an event's beginning
  and the moment their shard took up its leads.
- Closed events kept paths as `budget` for ever.
- **A flap taken for a balancer**, in 14 of 10,000 seeds. A link that went down, up and down within one trace was learnt as a
  per-packet balancer, and that hop was never judged again. We first blamed the watch for aiming only at the far half of a
  route; aiming anywhere changed nothing. The planner now wants a second sighting some seconds later.
- A trace that ended with its destination twice, when a hop flipped between the destination and the router before it.
- A call that waited at a new leader whose clock lagged vouched for a later time than it was made, in 2 of 10,000.
- A change that the catalog gave to an event closed ten minutes before stayed pending for ever, in 1 of 10,000. The next edit to
  the planner shifted the seeds and hid it, so a clean run says little about faults that rare.
- **Wrong routes served as current,** each because neither the watch nor the event would probe the one hop that showed it:
  - A path was traced back during a short undo and left again. It was still reported, so the watch skipped it, and still marked as fully traced.
  - A trace straddled the failure and kept one hop of the failed link, which the watch no longer asked.
  - A trace straddled a change of length and had its last router twice. Only the last hop but one shows that, and it was seldom asked.

## Runs

| Commit | Seeds | Failed |
|---|---|---|
| `96a90f2` | 10,000 of each workload | 6, all with a hop of the failed link |
| just before `4a23ccb` | 30,000 of the product | 2, with the last router twice |
| `ddc926b`, `7e93012`, `3fd90cf` | 10,000 of each workload, each time | 0 |
| `7e93012` | 30,000 more of the product | 0 |

A fix shifts the seeds, so each of those faults has a story of its own in `internal/plan/strand_test.go`.

## Where the simulation was wrong

- A "slow disk" made a checkpoint take up to 160 s, well past the end of the faults, and the server was blamed for not
  catching up. A fault now lasts 14 s at most.
- It checked for recovery while a server was still paused, halfway through a gentle stop, or (once in 26,000 seeds) still
  in a write that began on a slow disk.
- It wanted every stored route to equal the true one at the end. A path that an open event reports may rightly have only a
  predicted route, so long as the stored one is not served as current.
- Its operator could tell new servers only of each other, which founds a new cluster.
- A broken build hung for ten minutes, probably with diverged replicas trading messages without end. A run now fails after
  a fixed number of steps.

## What it does not cover

The glue in `internal/server` is imitated, not run: rounds, forwarding, the query layer and the clock that a starting server
takes from its peers. The network has 96 paths, and no silent or balancing routers. `changewatch bench` covers those.
