# Everything that 0.2.0 fixed

The [changelog](../CHANGELOG.md) sums these up. The list shows how many faults had one cause: where a path was, was stored as which event had moved it. That led to [the model](switches.md).

## Fixed with format 2

- A server that could not reach the catalog went on probing after a `pause`, and served undone detours as current. An event showed as complete without its paths.
- Two builds could make different events of one log, and a full queue or a failed commit dropped a planner's reports.
- A prober could be sent orders for a destination that had just been excluded.
- A prober whose probes are filtered or unanswered, or whose source address is gone, stayed online with current routes. It now says so, and they are not current.
- A trace made while the prober's replies were filtered was stored as a short or empty route, and showed as a change afterwards.
- Checks of a path far slower than the rest, as by satellite, counted its replies as lost.
- A server that was stopping could answer `canceled`, after which clients tried no other.
- `--source` did not choose the uplink, a null route for the documentation prefixes hid the default route, and 6PE hops were silent. A prober with `--source` and source-based routing will show changed routes once.
- A NAT that randomises ports made false events of UDP and TCP paths.
- A destination that answers from another address is `reached`. Replies past the destination are dropped, and a router that borrows its address is silent. Echo requests are 4 bytes longer, on the same flow.
- An mtr report that stopped short was `reached`. One whose last row or target is only a name is now a `gap`, or skipped: run `mtr -n`.
- A damaged, cut or missing log lost acknowledged data without a word, and a damaged manifest had intact tables deleted. The server now stops, names the file and changes nothing.
- A directory of another cluster was served as if it were this one's.
- One server's wall clock could move the cluster's clock ahead for good.
- `servers add` and `remove` could report a change that was not made.
- Several checkpoints in a row stalled acknowledgements. An HTTP/2 reader was cut off after a pause of 4 s, not 30.
- Unreachable paths now pierce a maintenance window, and an event that outlasts one is judged again. Give `--allow-unreachable` to work that will cut paths off. The count of paths not back follows a repair, which webhooks hear of as `paths_back`.
- The page's Export CSV ignored a filter that was typed but not entered, and a double click saved nothing. A search cut its events at 20 without saying so.
- An Alertmanager that was away never heard of an alert that closed meanwhile.
- A search missed the earlier rounds of a flap, and any event while its next round formed.
- `ListChanges` ignored `page_size`, an export of deep histories stalled acknowledgements, and pages could exceed 4 MiB.
- Lists could lose a prefix length, a range, a second address or their first row without a word. Such a list is now read rightly or refused, so run `config check` before upgrading. A list may have 128 MiB, down from 512, and a label 1,024 bytes.
- Labels match in any case, so `--label Customer=Acme` finds the column `Customer`. `min_paths: 10.000`, an empty flag such as `--through ''`, and `exclusions remove` of what is not listed are now errors.
- Routes were served as current despite a reason for doubt: an undone event's detour, a path that was only relabelled, merged or left waiting, a change among a balancer's hops, and a late reply at a carried hop. Now only later replies lift a doubt, so a reported path takes longer to become current.
- A route that was traced while routers converged was served as current. A new route now needs a second look, a newly dark one is not current, a refused or looping one only just after a trace, and an undone detour not for 10 minutes. Probers no longer drop a reply that comes after its order has ended.
- An undone detour stayed current if it was a path's first route or its stale import. So did a route that joined replies from both sides of a flap, or that was traced only before its event was shown.
- A merge could hide paths from a reader of the membership while a shard lagged, and bring proofs from before the event. A watch ended on a merged round where the listing gave the round before; it now sends both.
- A read could fail at a server that had just received a snapshot.
- A restart could turn `changed` into `inferred_changed`, and a closed event's routes could change between reads. A closed round is now frozen, and a page of it no longer slows its shard.
- Paths that nobody judged were `not_spreading` in a change's account; they are now `inferred_unchanged`, or `superseded` for an import or a late trace. Two changes in one millisecond could leave a path out of it.
- Removing a destination held each shard for over half a second.
- A loop that began at silent hops of the stored route was not taken as a change.
- Newly routed paths could wait for budget although there was some.
- A flap's round could give the detour of the round before as a path's old route.
- A notice that another build sent again could differ in its spaces.
- An election turned an open event's `no_answer` and `superseded` paths into `inferred_unchanged`.

## Fixed: saved data, settings and the cluster

- Removing a destination or vantage point keeps the history of routes that were imported in bulk or without round-trip times.
- After a removal, an older import or spooled trace goes into the history and does not become the route. Importing the last route again brings it back.
- `paths --at`, `export routes --at` and the account of a past change keep paths that were removed since.
- `changes` and `export history` have destinations that were added again, and mixed traces newer than the route. `export history` as bulk is refused if a row is mixed: use `.jsonl`.
- A bulk import no longer hides the round-trip times of the same trace.
- Traces of one path that share a time are ordered by content, not arrival. `GetHistory` never parts them between pages, so a page may be shorter than `limit`, or longer if that many share one time.
- `export routes --at` and `paths --at` take time in step with the number of paths.
- A bulk route with no hops is skipped as `no_hop_answered`, and one that is already stored no longer stops a planner. An exported route that went dark at its first hop imports again.
- `diff` shows a change even if the trace before or after it was silent at that hop, and marks that hop as carried.
- JSON lines that claim `reached` but end elsewhere import as `gap`, unless they have `own_flow`, `state` or the new `alias`, which exports set when the destination answered from another address. A converter that means that must set `alias`.
- A write is applied once at most, and one that was given up (after a cut link or at a paused server) can no longer land after a later one. If a leader fails in the middle of a write, the call now gets `unavailable` and can be sent again; the CLI and the Go client do so.
- A call that a server never ran gets `unavailable`, never an empty 200.
- Cancelling a planned window, and removing a server that has left, can be repeated.
- A server that is being removed keeps up with pauses, exclusions, retention and credentials until its shards have moved. It could delete history past 30 days, and probe excluded addresses.
- Filters by label or AS, and hops' AS numbers and names, reflect every write acknowledged before the read. Reads now need the catalog's majority too, and wait out its elections; status and metrics still answer without.
- A revoked token is refused from the revocation's acknowledgement, in calls that had begun and on open streams and backups too.
- The list of vantage points shows a new budget as soon as the change is acknowledged.
- A changed server `budget` reaches running probers. Where servers differ, the lowest that any has set holds.
- `retain_days` holds in shards that have only imports. Where servers differ, the longest that any has set holds, so an election never deletes history.
- Closed events are kept by days with data, like history, and a very large `retain_days` no longer deletes them.
- The cluster remembers its configured lists, so a restart, a lost disk, a restore or a reload that was cut short no longer leaves them wrong. A server whose copy of a list has been replaced from another server does not load it, and shows `config_in_force` 0; `touch` it and reload to go back to it.
- A reload refuses a `server` section that would stop the next start, and an inventory with names that are too long.
- Changes of destinations and vantage points apply in one order at every shard, also at one that was down, and a prober that connects meanwhile misses none. A one-line change no longer logs the whole list.
- A removed vantage point stays removed when its prober restarts, and gets the common destinations when it is added again. If 0.1.0 left one without destinations, remove it and add it once more.
- Imports of many vantage points with destinations of their own take a fifth of the memory.
- A prober that a restored backup does not know gets the common destinations, and its spooled results are kept.
- An old copy of a configured list is not loaded after a restore, a lost disk or the upgrade. A file of exclusions that may be an old copy adds its networks and lifts none, with a warning and `config_in_force` 0; reload to load it whole.
- No part of a configured list is sent twice, so a shard that is down, or a restart, undoes nothing that was done by hand meanwhile.
- A lone server that has been off neither answers by its old time nor skips fresh traces as `future_dated`. With no prober or command calling, it is ready up to 10 s after its start.
- A removal of destinations that was given up cannot land after a later import. Each import call costs one more commit.
- A server with an empty or old disk learns the members from their calls, so the first server of a grown cluster catches up instead of founding a second one, and a joiner rejoins though the server in its `peers` has left. Founding a cluster, and each start of a lone server, takes 2 s more. A lone server that restarts after `servers add` waits for the added server.
- A server that only seems to be alone no longer moves the cluster's clock to its own.
- Probers that run through a restore obey the restored cluster's budgets, pauses and exclusions, and never stay stuck after a second restore. Probing resumes about 9 s after a restored cluster is ready. Spooled results that are dated over a minute ahead of the cluster's clock are dropped with a warning, instead of blocking the prober.
- Each `restore` makes a cluster of its own, so a directory from an earlier restore of the same file is refused. Restore one server only, and start the others empty.
- Cursors and page tokens name their cluster, and are refused as `invalid_argument` after a restore. Start again without the token. Those of 0.1.0 stay valid, unless the cluster was ever restored.
- `salvage` works with `--replicas`, and no longer keeps a half-received shard, which invented history. It leaves such shards empty and names them.
- `backup` turns to another server if its own is leaving, fails or freezes; the Go client has `TakeBackup` for that.
- A server deletes only its own files in `DATA/staging`, and always exits with the cause when its disk fills.
- A dead server can be removed while an added one has yet to come up.
- A shard no longer stays without a leader for good if its leader loses its disk and the others restart while a server is being added.
- Several servers that were once the whole cluster, back on old disks, catch up instead of taking it over, and no group is erased on another server's word alone. If their `peers` name only each other and nobody reaches them at the start, they stop when the cluster calls. A restart of a majority takes 2 s more, and waits for every added server and for any in `peers` that was never a member.
- Empty servers join the cluster that their `peers` name, and not a survivor of the one that a restore replaces.
- With `--replicas`, a backup waits for a shard's new leader when the old one dies, and starts again if that happens part way.
- A disk from a time when the cluster was smaller no longer goes on alone, and a grown cluster becomes ready once it is given a key.
- A backup is of one moment: its catalog could be minutes newer than its shards. A restore that is killed early no longer leaves a directory that founds an empty cluster.
- `backup`, `export`, `salvage` and `tokens create` write through a symbolic link, and add to a file that the shell opened.
- `salvage` works on a read-only disk, past a damaged manifest or catalog, and when a shard is ahead of its catalog. It leaves out a shard that 0.1.0 had only half received, which gave paths routes that nobody measured.
- A prober that runs through a restore no longer drags the restored cluster's clock ahead.
- An exclusion is lifted by a configured list only if a server saw it leave the file. After a restore, every server's copy adds its networks.
- A removed path keeps its last route for `retain_days` after its removal, and an event is dropped when its paths are. `destinations remove` counts what it removed.

## Fixed: routes and probers

- A remap whose order had waited no longer puts an older route back over a newer one. It shows in the history as a mixed entry.
- A slow trace no longer replaces a newer route, or lifts a doubt that arose while it ran. Upgrade the probers too: those of 0.1.0 keep working, but do not say when a trace began.
- A path on which no hop answers, or whose first trace is mixed, now has no route and counts as still to discover. It was served as a current route of no hops.
- Probes that could not be sent (no source address, or refused by the prober's host) no longer make a route `dark` or open an event. The route stays, and is not current. Needs upgraded probers.
- A destination or router that begins or ceases to refuse probes is noticed by routine checks. Needs upgraded probers.
- A discovery during which the route changes is marked mixed and done again. Discovery takes more probes. Needs upgraded probers.
- Packets that wait in the prober's kernel, as while its link is down, count against the budget. Needs upgraded probers.
- A prober no longer leaks memory at budgets near 100,000.
- `Trace` answers only with a whole trace that was ordered after the call, and with `failed_precondition` if the prober cannot send to the destination.
- Every path is probed within the recheck bound of `status`, also during events, behind balancers and while destinations are edited. The bound is now 2 s at least. Upgrade the probers, or turns can still be dropped under full load.
- A `dark` route with silent hops behind it heals within the recheck bound.
- After a quick flap, a true route no longer stays in doubt for as long as the event lasts. A path that another event has taken away, and that gives no usable reply, is `superseded`.
- A route that ends in a `gap` is found again when its destination comes up, even behind silent hops.
- A dead gateway at a prober no longer takes the budget from its other paths (but for a multipath route), and its own paths go `dark` at any budget.
- A route ceases to be current when the prober's host refuses some of its probes, and not only when it refuses all.
- A first route that straddles a change in two places is marked mixed.
- A path that moved just before a short outage and an election is in its event.
- A route whose later hops a balancer's shorter branch had shifted could stay current.
- Routes through the dead way of a per-packet balancer no longer stay current.
- Hops that a trace only carried are no longer served as measured once that trace has aged out.
- A repaired path no longer stays stored as refused, and a trace that straddles a repair is not kept as the new route.
- A restarted prober waits for the packets that its predecessor left in the host, which count against the budget.
- Paths that await discovery take no turns from known ones, and a long discovery leaves the watch up to half the budget, so it takes longer. Orders gain a field. Needs upgraded probers.

## Fixed: events

- An event that is still forming when the cluster stops or is paused is shown afterwards, with all its paths.
- A shard that was down for whole rounds of a flap gives its paths a state in each of them.
- Paths that are traced back long after an undo, as after an outage or an upgrade, no longer make a false event.
- An event of 0.1.0 whose paths gained a hop is no longer closed as undone by the upgrade. One that is open then keeps all its paths.
- A black hole that is found late, as at a low budget, lists the paths that went dark first.
- Paths that changed just before an outage or a pause, or while the catalog had no leader, are in the event that follows.
- When a link and then its detour fail and both are repaired, both events close, and the link's next failure is shown.
- When either fails again, its round has all its paths and their true old routes, also after an election.
- An event is not closed by a later detour through its site, nor kept open by one that makes its paths longer. Paths first found on a detour, or traced home past a router short of replies, make no extra event.
- A failure that moves paths onto a link which an earlier event had left is no longer taken for that event's undo. An event closes when its paths come back by a silent hop or at another TTL, and so does a black hole beside a mended link.
- A lasting change that comes together with an undo, such as a renumbered router, is reported as an event of its own.
- A route that was measured during an incident and imported is not current after the incident's undo until it is traced.
- An event closes as undone even if most of its paths are at vantage points that are offline or removed.
- An outage or a change that only one vantage point meets, at routers that others share, is now shown as an event.
- No path is inferred to have moved at a vantage point until one of its own probes has met the event. The paths of one that is offline throughout are `vantage_point_offline`.
- A burst of `Trace` calls no longer holds up events, and a trace that nobody waits for is dropped.
- One BGP peer's or router's stream of updates no longer keeps another's hints from being probed.
- `hint --link` probes the paths on that link first, and `hint --as` probes an AS in which only destinations answer.
- A hop that is put in just before the destinations makes an event.
- A per-packet balancer on private addresses at one vantage point no longer hides changes at another that has the same addresses.
- The routine watch now keeps to `hop_cap` too, so a network with few routers may leave part of its budget unspent.
- An outage that reaches more vantage points 40 s to 2 minutes after the first is now shown there too.
- A predicted route never contradicts the path's own probe. A path whose probe was refused counts as unreachable, so its rule pages even inside a large reroute.
- A customer that is only rerouted is no longer paged as cut off. Where like paths fare differently, an untraced path has no `new_route` and counts as `unknown`. "Worst hit" names those who lost paths.
- A path's old and new routes are no longer mixed up with those of an earlier event, or lost because it was imported and traced as the link failed.
- `export event` and `paths --event` keep to one round, and fail if it is merged midway. API: `ListPathsResponse` gains `event_id` and `round`.
- A membership follower gets the last states of events that closed during an outage of any length.
- A new watch never starts with closed events.
- A black hole before hosts that never answer, a loop, and a short black hole all page.
- An event that only added a hop to routes closes as undone when the hop goes, and its routes become current again.
- A large black hole across imported routes is shown. It could stay hidden.
- The side effects of a flapping link's partial return are no longer shown as a new event, with out-of-date proofs, when the link fails again.
- A flap's next round no longer takes over proofs from before it began.
- A black hole that heals onto a detour no longer stays open with dark routes.
- An outage that comes with an undo or soon after it is shown, 12 to 25 s later than others. So is one that a late prober finds.
- Paths that are still away when an event closes as undone get an event of their own, and a repaired link's event closes though a later change further along lasts.
- A route from before a failure that is imported during it is not served as current, and a path whose detour was imported is reported in the next round. An import's `carried` hops stay so.
- Routes through a per-packet balancer's lost way are not current, also where other ways are left or only one vantage point has lost it.
- A new route no longer keeps the hops of another event's ended detour. A path that is removed and added again in a flap does not get the failure as its old route.
- A prober that returns late in an event has its moved paths reported, where they could be `no_answer`.
- An import during or after an event no longer swaps a path's old and new routes, or makes an undone detour current. Such paths are probed again.
- A later round of a flap lists all paths through its leads, and gives no undone detour as an old route, nor a return as a new one.
- A change of half a link's paths makes an event even if they were traced quickly.

## Fixed: alerts, clients, files and limits

- One notice that a webhook dropped or was slow on, or a connection that died in silence, held back every later page. A webhook may now get the notices of 16 alerts at once.
- Editing a firing rule doubled its alert and never resolved the first; a slow flap's second alert erased the first from `alerts`; a removed receiver's backlog stayed listed.
- Notices that are given up after three days show in `alerts` (`ListAlertsResponse.given_up`) and in the metric `receiver_given_up`.
- `maintenance add --for` did not extend a running window, and a window past the year 9999 broke the list.
- Admin calls past 60 a minute were not logged.
- A shard that kept its leader for 49.7 days stopped seeing changes.
- A command whose answer could not be written exited 0, and Ctrl-C did not end one that waited on a pipe.
- A listing failed if its server stopped before the first page, and a write if its server froze.
- An xz file cut after a block passed for whole. One bad line of an export cost the good ones; it is now skipped as `malformed`. Long records ran the reader out of memory. A trace that began at the destination (`mtr -f`) gave it a false distance.
- `analyze` dropped an event that began as another was undone, and could report a return as an event.
- A window counted paths as back while their routes were unknown. `PathsNotBack` may now fire briefly after a late undo.
- A list's header could be shifted (`IP Address` under spaces) or dropped. Piped traces lost their order.
- `salvage` made nothing of a directory with a damaged table or log.
- The upgrade does not send an unchanged list of destinations again. One with a `# address,...` header keeps the labels that 0.1.0 gave it (`column_2` and so on) until a row of the file changes.
- A key that replaces the one a cluster was restored under has a working `admin.token`.
- A request's size limit holds after decompression, and large requests wait for room by their bytes (64 MiB of uploads at once). One that waits too long gets `resource_exhausted`: repeat it.
- A prober on a slow link starts under a long list of exclusions.
- Suspended watchers no longer shut out other streams: at the limit of 128, the oldest live stream over HTTP/1.1 ends with `unavailable`. Call again with its last cursor. A request whose body stalls is dropped after 30 s at every address.
- The page: a cleared filter applies at once; `vp:6042` picks a vantage point whose name looks like an AS, address or label; paths of unknown fate are shown as such; two filters at once and unknown states are refused; a filled-in hop is no change; failed or cut searches say so; no empty last page; Trace now times out.
- One shard with no quorum stopped every alert. An alert could be resolved while its paths were cut off. A webhook now hears when a further rule matches.
- Time in which the cluster is down no longer counts towards giving a notice up.
- A window missed the event that took every path off its hop, work of over 30 minutes paged when it was undone, and `--start +2h` meant two hours ago.
- `watch` went silent after a restore. It now ends, and must be started again.
- Slow uploads held back long lists of exclusions, and an upload of empty entries took gigabytes.
- A compressed bulk file was refused. `analyze` took a flap's final repair for a new event. The page found no path through a router that was a destination too.
- An alert no longer closes because other paths were repaired, a black hole's traces were imported, or the cluster was down for its hold. Paths that a repair leaves cut off page once, a rule that a silent shard hid is told, and a window far behind a break excuses no outage.
- `alerts` says when a shard that is down may hide some (`ListAlertsResponse.partial_since`). `paths --event`, `export event` and `event` say when a shard is behind.
- Uploads keep to the memory that the API's page states. A second gRPC message, or many labels, could take gigabytes. One call now holds about a million labelled destinations.
- After maintenance of over 30 minutes, a relapse and an outage that was never mended raise alerts. A path that is first traced after an undo, and is still away, no longer counts as back.
- A receiver that is down for over three days keeps its notices, up to 256. A server with no quorum keeps Alertmanager from resolving alerts, and reads them from it to do so.
