# The journal

Each entry is one design decision: the problem, what was tried with its numbers, and why one way was chosen. The code of what lost is in the folder of the same name.
Figures here are of the build that the entry names. [The manual](../README.md#the-manual) has the current ones. [bugs/](bugs) has a note on each bug that was reported.

## The planner

- [The planner is not replicated](planner-shape.md)
- [The baseline](baseline.md)
- [Choosing samples, and what to infer from them](inference.md). Replaced by [beliefs and causes](beliefs-and-causes.md).
- [Telling an event from everything that looks like one](triage-and-grouping.md). Replaced by [beliefs and causes](beliefs-and-causes.md) and [keys](keys.md).
- [Proving that a hop has lost its paths](roll-call.md). Partly replaced by [beliefs and causes](beliefs-and-causes.md).
- [The first planner's runs](first-planner-runs.md)
- [Beliefs and causes: the second planner](beliefs-and-causes.md)
- [Keys: what makes changes one event, and what makes them none](keys.md)
- [Gates: 1,700 lines that gained nothing on fresh seeds](gates.md)
- [False events, and probes that routers drop](noise.md)
- [What real routers taught the planner](real-routers.md)
- [A share for every kind of work](shares.md)
- [A backlog of samples](backlog.md)
- [One queue, and one sample for each origin](one-sample-each.md)
- [What one vantage point learns, all use](pooled-classes.md)
- [The paths at no site](candidates.md)
- [What the search costs](search-cost.md)
- [Letting the search bid for probes](bids.md). Tried, and kept as a patch.
- [Sites that take another event's paths](others-paths.md)
- [The audit](audit.md)
- [Locating an event](locating.md)
- [Whether a fault is at a place](places.md)
- [Predicting a moved path's new route](predicted-routes.md)
- [Hints from the routers](router-feeds.md)
- [BGP as a source of the search](bgp-as-a-source.md)
- [Holding probes to the cap](hop-cap.md)
- [Aiming the checks that verify](aiming.md)
- [Discovering routes from nothing](discovery.md). Partly replaced by [measuring every hop](bugs/k025-discovery-carries-hops.md).
- [Discovering a path for a few probes](sketches.md)
- [Figures of earlier builds](earlier-figures.md)
- [Everything that 0.2.0 fixed](fixed-in-format-2.md)
- [Cuts that a roll call does not see](small-cuts.md)
- [Roll calls when samples are silent](silent-samples.md)
- [Tracing a relapse before all else](silence-first.md)
- [Sixteen trials at once](sixteen-trials.md)
- [Withholding a small event's inferences](withheld-inferences.md)
- [Claims and their evidence](claims-and-evidence.md)
- [Telling a repair from a failure](undo-and-repair.md)
- [Repairs shown as events, and events that share sites, at full size](repairs-at-full-size.md)
- [One closing rule: a repair needs a reply from the lost hops](one-closing-rule.md)
- [Presuming paths back after an undo](presumed-back.md)
- [Where a path was, after its event has gone](homes.md)
- [What makes sites one cause](one-cause.md)
- [One reading of a reply](one-reading.md)
- [Roots, ripples and splits](roots.md)
- [Whose path it is](attribution.md)
- [Work in a planner's turn](work-in-a-turn.md)
- [Listing candidates only when a probe is free](lazy-search.md)
- [What the sites cost](site-cost.md)
- [The planner's routine work waits for memory](waiting-for-memory.md)
- [Black holes beside reroutes, and failures after repairs](holes-beside-reroutes.md)

## The model, which was built and not merged

- [Why the model did not take over](going-on.md)
- [Switches: where a path is, without events](switches.md)
- [Running the model in the planner](take-over.md)
- [Who moves, and listing them](who.md)
- [One path, two causes](overlaps.md)
- [One queue: what to probe next](one-queue.md)
- [Where the queue lost paths](recall.md)
- [Verifying against searching](verifying.md)
- [Events from switches](events-from-switches.md)
- [A path's state follows from the switches](states-from-switches.md)
- [Current routes, from switches](current-from-switches.md)
- [What the model may claim](claims.md)
- [A router's word as evidence](feeds.md)
- [Making the model fit to run](model-cost.md)
- [What the planner costs at full size](planner-cost.md)
- [Sharing a planner's time between orders and decisions](planner-loop.md)
- [Keeping the deadline of pending paths](deadline.md)
- [Dividing the planner](dividing-the-planner.md)
- [Bounding the model's work](model-budgets.md)
- [The model: why it misses events, and why it lags on busy servers](model-misses.md)
- [The new planner on real servers at full size](model-at-scale.md)
- [Whether the new planner's tests are as strict as the old](changed-tests.md)
- [Old formats in one package](one-upgrade-package.md)
- [Converting format 1's rounds](converting-format-1.md)

## Probing

- [How a trace decides what to send](tracing.md)
- [Addresses that many routers share](shared-addresses.md)
- [A destination that only drops pings, and a host with two uplinks](another-way.md)
- [Where a route ends, and when silence is the prober's own](route-ends.md)
- [Silence that a rate limit caused](rationed-silence.md)
- [One prober at a time, and one clock](lease-and-clock.md)
- [Paths that are exposed to another branch's fault](exposed.md)
- [The watchlist](watchlist.md)
- [Silent witnesses, forged resets, and packets that do not fit](silent-witnesses.md)
- [Discovering a path for 22 probes](cheap-discovery.md)
- [Routers that traces do not show](hidden-cores.md)
- [A prober that has no planner](watching-on.md)
- [Not looking is never an all-clear](not-looking.md)
- [A target for each prefix](targets.md)

## What is stored

- [The route store and the history](route-store.md)
- [Shard by vantage point, or by hop](hot-shard.md)
- [The ledger](ledger.md). Partly replaced by [facts](facts.md).
- [Facts: doubts, moves and frozen rounds](facts.md). Partly replaced by [a second look](second-look.md).
- [A second look: when a traced route may be called current](second-look.md)
- [A path's past does not hang on its present route](a-paths-past.md)
- [The catalog decides nothing, forgets into rows, and says how old it is](catalog.md)
- [One order for destinations and vantage points](one-order-of-edits.md)
- [Holding a replica's state to its log](one-log-one-state.md)
- [Reading the history as it was when a round closed](history-as-it-was.md)
- [Storing each path's outage](stored-spells.md)

## Replication and recovery

- [Seventeen Raft groups in one server](replication.md)
- [Coming back with an old or empty disk](recovery.md)
- [When empty servers may found a cluster](founding.md)
- [A restored cluster, and the one that it came from](succession.md)
- [A clock that leaps](clock-leaps.md)
- [Keeping removals in the catalog](kept-removals.md)
- [A shard that loses all its copies](lost-shards.md)
- [A shard that starts afresh](afresh.md)
- [Losses that no server can notice](what-cannot-be-noticed.md)
- [Who wants a destination](who-wants-a-destination.md)
- [Damage, wrong directories and upgrades](damage.md)
- [Salvage from several damaged directories](salvage.md)
- [What a restored cluster must not repeat or forget](after-a-restore.md)
- [Changing members beside a slow server](slow-members.md)
- [Faults that Raft does not notice](gray-failures.md)
- [A failover that stalled for 200 seconds](failover-stall.md)
- [A machine that stands still](standing-still.md)
- [A write takes its place before it is confirmed](write-order.md)
- [Settings that every server has, and the cluster has one of](servers-wishes.md)
- [Securing a cluster with one key](security.md)
- [Changing a cluster while it runs](changing-while-running.md)
- [What an acknowledgement means](acknowledgements.md)
- [Bringing replicas that differ back together](one-descent.md)
- [What begins at cluster version 4](fourth-version.md)

## Load and scale

- [Probing through overload](overload.md)
- [Keeping acknowledgements quick](floods.md)
- [No sender holds up another](stalled-uploads.md)
- [Answering about 3 million paths without holding up the probes](api.md)
- [Pages that fit](pages.md)
- [Long holds of a shard, and the rest of a server's cost](long-holds.md)
- [What a server spends at full size](server-cost.md)
- [What a probe costs a server, besides planning](cost-of-a-probe.md)
- [What a server spends as it ages](steady-cost.md)
- [Why a busy server is slow, and the first whole 70 minutes](busy-servers.md)
- [Full size on separate machines](scaling.md)
- [Where the time goes, and what breaks first](where-the-time-goes.md)
- [Half the cost for each probe](half-the-cost.md)
- [What applying the log costs](applying.md)
- [What a read costs](cost-of-reads.md)
- [What it costs to move messages](moving-messages.md)
- [Sizing runs up to release 0.1.0](sizing-runs.md)
- [A failover on servers that have no cores to spare](busy-failover.md)
- [Sizing runs since release 0.1.0](earlier-sizing.md)

## What operators are told

- [What an event did](impact.md)
- [Drawing an event of millions of paths](event-sample.md)
- [When a round trip may be compared](round-trips.md)
- [One opening and one closing](alert-state.md)
- [Foreign routes into customers' prefixes](foreign-routes.md)
- [Harm has a course in time](harm-in-time.md)
- [Saying only what was seen](saying-what-was-seen.md)
- [Paging by outage](paging-by-outage.md). Partly replaced by the next.
- [One set of the paths that are cut off](set-of-cut-paths.md)
- [What a receiver is owed after days away](missed-notices.md)
- [A provider's questions: is it ours, what will this work move, how was the week](providers-questions.md)
- [Read it rightly, or refuse it](lists.md)
- [What counts as an event in RIPE Atlas data](atlas-events.md)
- [Delay and loss, from probes already sent](delay-and-loss.md)
- [A dark path is judged by where it breaks](judged-by-its-break.md)
- ["Back" needs proof](proof-of-return.md)
- [What lost hidden links have moved](hidden-detours.md)
- [Areas, levels and IPv6's own topology](areas-and-topologies.md)

## The lab and the tests

- [Routing 100 million paths under overlapping events](simulator-routing.md)
- [Making the simulated Internet hard in the right ways](simulator-calibration.md)
- [Shared rate limits without a race](simulator-steps.md)
- [Origins that split, and routers that go by source](split-origins.md)
- [The scorer records now and judges at the end](scorer.md)
- [Scoring wrong answers against the truth](wrong-answers.md)
- [Seeing a gain: a truth that follows, and pairs of runs](seeing-a-gain.md)
- [A gate that shows a change to be neutral](decision-gate.md)
- [The main job at full size, build by build](full-size-runs.md)
- [The figures behind the manual's benchmarks](final-figures.md)
- [The rivals, and why `zones` misses](rivals.md)
- [Where `eval` spends its time](eval-speed.md)
- [Checking half a million reads for order](read-order.md)
- [The seeded cluster simulation](cluster-simulation.md)
- [Real routers in CI](incidents-in-ci.md)
- [An independent check of the promises](independent-check.md)
- [What the flaky tests were](flaky-tests.md)
- [A CI of ten minutes](quick-ci.md)
- [Checking that an upgrade rolls](guarding-upgrades.md)
- [What begins at cluster version 3](third-version.md)
- [What the fixes since 0.3.0 cost at full size](cost-of-the-fixes.md)
- [Telling silence from a rationed refusal](rationed-refusals.md)
- [How many paths do twelve servers hold?](twelve-servers.md)
- [What grew with the cluster](growing-with-the-cluster.md)
- [What belongs in the manual](manual.md)
- [Open leads](open-leads.md)
- [A simulator that replied late](late-simulator.md)
- [A judge of pages](judge-of-pages.md)
- [The fixes after 0.5.0, at full size](fixes-at-full-size.md)
