# On starved servers, an import left changes pending for over 30 s

**Found by.** `bench`, with three servers on one core. [The study of overload](../overload.md#paths-pending-past-the-deadline) traced it.

**Cause.** The planner drew its atlas again at each 5% that an import added, inside a decision. It ruled on nothing meanwhile, and held the seat that other shards decide in.

**Fix.** An atlas of over 100,000 paths and destinations is drawn again beside the planner, which goes on with the old one. So does a new leader whose standby atlas is out of date.
While there, we had the traces that make up for a gap wait for those that an earlier leader left in hand.

**Test.** `TestADecisionDoesNotWaitForALargeAtlasToBeDrawnAgain`. `half.yaml` under `held.sh`, one run each, on a machine whose load was over 100:

| | `unaccounted_paths` | Longest wait for orders | Imported in 55 s |
|---|---|---|---|
| Before | 1,167,434 | 32 s | 820,000 |
| After | 0 | 23 s | 465,000 |

Both missed the undo's deadline. The wait of 23 s came as the shard passed to a server that had no atlas.

**Cost.** Two atlases are alive for longer, and the old one is used while the new one is drawn.

**Left.** A leader with no atlas at all still waits for one (`pending-when-starved`). Two ways round that were read through and rejected.
With a blank atlas, a site of one origin lists no paths, so they would be dropped where now they are late. Ruling without probes would call changes `not_spreading` on no evidence.
