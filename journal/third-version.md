# What begins at cluster version 3

Release 0.4.0 (commit 9aff3125) follows cluster versions up to 2. Whatever it would misread, or apply in another way, waits for `roster.ThirdVersion`.
[Checking that an upgrade rolls](guarding-upgrades.md) says why there is one version for a release, and how that is tested.

| Where | The gate |
|---|---|
| Applying a shard's entry, or planning from a shard | `state.Follows(roster.ThirdVersion)`. An empty shard has no version yet, so its planner keeps to the second |
| A server that proposes, or asks a peer | `s.Node().Version() >= roster.ThirdVersion` |
| Applying a catalog's entry | The catalog does not know the version. The server that proposes sets a new field only from version 3, and the new rule goes by that field |

A field that servers only tell each other needs no gate, if 0.4.0 passes over it and its absence means what it did.

## The list

| What | Logged or stored as | Before version 3 |
|---|---|---|
| What forgotten edits removed ([why](kept-removals.md)) | `KeepRemovals` in a catalog's entry, and `Removals` in its checkpoint | An old copy of a shard is brought in line by its roll alone |
| A late import that ends in stars is [judged as it is read](bugs/stars-by-import-order.md) | The bit `isShort` on a row that is not mixed | It counts as the route of its time |
| A window that an alert's event may be near | `Window.Near` in the alerts' state | The alert only names the window |
| Usual round trips by link, and what a failover left | `Baselines`, `FailedOver` and more in the setting `quality`, and `Sheet.RepliesOnly` | They are left out |
| Alerts with no event, and `paths --unreachable` with no event | New keys of an alert and a posting, which 0.4.0 may drop and `State.Inherit` rebuilds | Events alone page |
| A notice's new fields | A letter's format 5 | It is sent with the fields of 0.4.0, since a server of that release may send it again |
| Paths that are only presumed to be back after a window | `Aftermath.presumed` | It says that every path is back |
| The [watchlist](watchlist.md) | The setting `watchlist` | It is refused, since a leader of 0.4.0 would not keep it |
| A trace with other packets than its path's | Nothing: a leader takes one-off results out of a batch before it logs that | It is refused, since a leader of 0.4.0 would store it as the path's route |
| The paths that a settled incident [never traced](homes.md) | A suspicion with the round -4 or -5, and `Change.Settled` | Their traces can make a second event |
| The hops that were spare until a site's paths took them | `Site.Spare`, from `Spare` in a roll call's answers | Only the leader of that time knows |
| Whether a settled event may be a fault | `Event.Outcome` | It is guessed from the leads |
| The hop before a first route's refusal is in question, and a cut at a round's sites is no measured old route | Suspicions and proofs | Only the end is, and it may be |
| Paths that are [presumed back](presumed-back.md) after an undo | `Decisions.Presume`, and a vantage point's homecomings | They are only suspected |
| How long a prober had been [quiet](bugs/gap-began-at-last-call.md) | `Quiet` in `Heard` and in `Stops` | A gap begins at the last call |
| A cause that traces do not show | `Place` in a catalog's entry, and `Event.Placings` | The pool's guess stands |
| The [IGP's topology](hidden-cores.md) and its events | The settings under `igp/`, `Event.Loss`, `EventUpdate.Unseen`, and a second bit beside a ledger's `background` | A topology is refused |
| A result with no reply [proves no claim](bugs/trace-without-the-move-as-proof.md#silence) | Nothing | It may make a path `changed` |
| A merge leaves [no path pending](deadline.md) | Nothing | They stay so until the planner finds them, within seconds |
| [A split](roots.md) | `Lead.Parted` and `Site.From` in an event, and `Move.From` in a shard's decisions | Events merge, and are never split |
| [The new border that is an event's root](attribution.md) | `Site.Gained` | Shards take paths that avoid it |
| Raft's packets [in HTTP/1](cost-of-a-probe.md), with a pulse | Nothing | They go in HTTP/2, since a server of 0.4.0 sends no pulse |
| [Foreign routes](foreign-routes.md) | `Foreign` in an alert, the settings `bgp/upstreams` and `bgp/targets`, and wants by `target.Alert` | No server is asked for its routes, and none alerts |

## Sent at any version

Release 0.4.0 passes over each of these, and none is in a log.

| What | From a server of 0.4.0, its absence means |
|---|---|
| `LatestVersion` in a question | It is known by its answers |
| `Callers` beside a report | Its callers have no vote on [a leap](clock-leaps.md). It can still follow wrong wall clocks, and pull the rest along |
| `Founders` in a server's account of itself | It is not asked to list its peers before [a growth](founding.md#growth-is-the-unsafe-step) |
| `Source` in a backup and a genesis, and the call `Succession` | It is [neither replaced nor a copy](succession.md) |
| The header `Changewatch-Extent` | It refuses nobody after [a rollback](founding.md#an-image-from-before-the-growth) |
| `Resumed` and `Began` in a server's account of itself | `status` does not say from when the cluster resumed |
| `Shape` in an order, and `Packets` in a prober's account of itself | A prober of 0.4.0 sends its own packets. `status` says so, and `trace` refuses |
| `Zones` in a bulletin, and `Like` in a sighting | Each shard searches by its own zones alone, and a slight cell is no site |
| The call `Routers` | Its routers' updates are [only hints](bgp-as-a-source.md) |
| `Traced` in a roll | A last router's ration can pass for a black hole |
| `Listed` in a sighting | One path alone makes no event |
| `Homeless` in the pool's news | The next failure undoes the way back from a settled one |
| `Withheld` in a prober's call, and a trail's `Last` | As before |
| `Line` in the reply to a prober | Each call is a request of its own |
| `Held` in a shard's report, and `Whole` in the pool's news | The news leaves nothing out |
