# Untrue routes were served as current beside a flap

**Found by** the scorer, as `wrong_current` on about one seed in 200 of [`flap.yaml`](../second-look/flap.yaml).
Each of the four seeds that were traced had a cause of its own. Seeds move with any change to the planner, so each is given with its commit.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 805 at `51dc4b9` | A shown event was merged into another. Clients saw that one report the path, but the route was doubted anew only if the first had never been shown | Every path that passes to another round is reported anew | `TestAPathThatPassesToAnotherEventIsReportedAnew` |
| 833 at `e2e5dc2` | The link's return was taken for an echo, so its event closed as `settled` after 16 s. Settling doubts no detour | A shown incident that settles early leaves the doubts of an undo | `TestAnIncidentThatSettlesEarlyDoubtsItsDetours` |
| 966 at `e2e5dc2` | The flap cut a prober off. It rightly dropped its traces, and with them the replies that had contradicted the stored routes | Those replies are saved as single probes | `TestATraceThatIsGivenUpPassesOnTheRepliesThatWereNews` |
| 83 at `28db620` | A route had grown shorter by a silent hop just before its destination. That TTL was asked once, as it had always been silent, and the packet was lost | It is asked three times | `TestOneLostPacketDoesNotKeepASilentHopBeforeTheDestination` |

**Cost.** A merge or an early settling has its paths traced once more. A trace of a route with a silent hop just before its end takes two more packets.
The last two fixes need upgraded probers. No change of format or protocol.

**Attempts that failed.** None.

After the fixes, seeds 1 to 200 gave no `wrong_current`, nor did seeds 1 to 160 of [n-healed-black-hole.yaml](n-healed-black-hole.yaml). At so low a rate that shows little, and other causes may remain.
