# Not looking is never an all-clear

Three wrong answers had one root: a prober that called in counted as watching. On a network of FRR routers, 171 to 176 of a cut-off site's 220 dead routes
stayed current, with no event. Routes stayed current through a pause. And `events` gave the same all-clear for a paused minute, or a day in 2020, as for a watched one.

## A site that is cut off

A Linux router with no route sends about one refusal a second, whatever `icmp_ratelimit` is. That was enough for the prober not to count as deaf, and so
little that it gave up every trace as perhaps its own fault. `passage.go` now asks a different question: does anything get out?

Each step was tried on `TestASiteThatIsCutOffIsOneEventHoweverItsRouterAnswers`: eight kinds of router, two sizes. A run passes if there is exactly one event,
which has all the site's paths and no others, and closes at the repair.

| Step | Runs that failed | How |
|---|---|---|
| Test destinations and the gateway, and then let silence count | at least 3 of 32 | An event always came, in 3 to 21 s. But traces that got none of the gateway's ration ended before it, and made a second event |
| Also carry the first hops that still answer other probes | 17 of 96 | 12 had no event: the shard took a carried hop before a dark end for a stale one, and set the trace aside |
| The shard accepts that | 13 of 96 | All with rationed refusals. Routes went from `dark` to `unreachable` and back, which made second events, or kept the first from being shown |
| Rationed refusals count as silence | 0 of 96 | |

The real routers showed one more. With refusals limited to two a second by nftables, a trace that was refused before the tests had ended founded an event that
could then never be confirmed, and the alert took 63 s. Such a trace is now given up: 22 s in three runs of three.

| Gateway, on FRR and Linux | Before | After |
|---|---|---|
| No route, one refusal a second | no event in 63 s | no route current at 5 s, alert at 25 s |
| Drops all, and rations its other replies | no event, 220 dead routes current | alert at 28 s |
| A `blackhole` route, which silences even TTL 1 | not run | no route current at 5 s, alert at 25 s |

Cutting both uplinks then gave one event, one alert and no dead route as current in all of 22 runs: ten with the budget capped at the prober, six with 100 set in the cluster, and six at 300.

**Not chosen.** Taking any long deafness for a cut: a filter on the prober's own host would then page for the whole Internet. So a gateway that answers nothing
at all, even to its own address, is a problem in `status` and no event. Making up the missing refusals: the route would name a reply that never came.

**Cost.** A site behind a rationing router is served as `dark`, though one probe in a hundred is refused.

## The record

Only the first of these was built.

| Option | |
|---|---|
| Gaps for each vantage point, worked out from the calls that the shard logs anyway | Two bytes a call. Time with no entry is a gap by itself, so elections, outages and restores need no code |
| The leader logs each start and end | Nobody can log the start of an outage of all servers |
| Pauses and exclusions with times, in the catalog | It says what was ordered, not what was done. Lists of exclusions can be far longer than the destinations that they hit |
| A first-watched time for each path | 4 bytes a path is 400 MB at full size, and has no room for a second gap |
| Counts of undiscovered paths over time | It cannot answer for one customer, whose prefixes were added this morning |

A wrong guess: that the format number could say where the record begins. Replicas replay format 2's entries from different checkpoints, so it begins with the first call that says what its prober is doing.

A route used to be current from the first call after an outage, before one probe had been sent. It now waits for a reply on its path, or 9 s, in which a large
change is found. Waiting for the reply alone would leave a full-size vantage point without current routes for hours after each restart.

A budget of 0 needs no rule: it means the default.

## A dead gateway of several

[The earlier attempt](bugs/n-multipath-false-dark.md) found that no route lookup says where a raw packet will go. The prober now learns it from each destination's first packet.
The socket's memory cannot show that, since a busy device holds it too and a healthy path would go dark. The kernel's `TX_SCHED` timestamp can: it comes within the call unless the packet waits for its next hop.

Probes a second on the healthy half of the paths, in the three half minutes after the gateway died. Their share is 147 of a budget of 300. One run each, on Linux with ports hashed:

| Destinations | Before | After |
|---|---|---|
| 300 | 8, 10, 5 | 43, 149, 148 |
| 10,000 | 9, 8, 9 | 28, 54, 36 |

No healthy path went dark. Each lesson still holds a place in the budget for up to 3 s, so `multipath-starves` stays open for long lists.
`MSG_PROBE` with `MSG_CONFIRM` might show the next hop with no packet, but was not tried: it would tell the kernel that a dying gateway is alive.
