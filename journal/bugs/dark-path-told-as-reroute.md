# Reroutes that were told as outages, and a headline that lagged

**How it showed.** On Linux routers, an alert for one dark path had a core link's earlier reroute as its headline, and named another reroute as "also part of this outage".
Another paged as "17 of 45 unreachable (28 got through again)" while all 45 were dark. All three now repeat in `oncall/bystanders_test.go`, the last word for word.

| Cause | Fix |
|---|---|
| A path that was cut off went to any open event that reported it | An event is a bystander if under one in 20 of its paths are cut off, and the path got through 20 s after it began, or was dark 20 s before. The outage then has its own alert and place |
| Each sampled event added an entry for the paths that it infers, even with none. A rule that names its destinations adds all entries up, so its alert claimed the event. **A later outage of that event's 100 paths was then only an update** | An event with no path cut off adds nothing |
| The headline's sample lets each path's further outage wait 10 s for a later event. The rule matched when the first 17 had waited | An alert's headline counts at least the paths that a rule has measured as cut off in its event. `events` can still lag by those 10 s |

The lag showed in one of five phases of the sampling, and only if the other paths had been traced as sound after the first went dark. Without such a trace they follow the first.
The break's place would be a better test of a bystander than the share, but the set of cut paths has no routes. So a small reroute, of 20 paths or fewer, still takes a dark path.

## A reroute that begins with the outage

Both faults showed on FRR routers, where a core link with 660 paths was drained and a peer dropped or looped 18 of them. Each cause was confirmed by logging a rule's cuts there.

| How it showed | Cause | Fix | Right on those routers, before; after |
|---|---|---|---|
| The hole began 5 s before the drain. With a window on the link, or a rule on the peer alone, nobody was paged in two minutes | A path goes to the event that began last, and one that began within 20 s was never a bystander. The path took on the drain's silence | Such an event is a bystander too, if it would silence a path whose packets vanish at a place that would page | 0 of 4; 6 of 6, in 13 to 21 s |
| The fault began 2 s after the drain ended. It paged as "Event 1 has left 3 paths unreachable", with the healthy link | A closed round counted all its paths that were cut off by now as left behind. They were counted twice, and the older event won the tie | A round that cut nothing off, and has no alert under the rule, leaves nothing | 0 of 2; 4 of 4 |

Two known issues are left, since only the routes could tell whether a break is the reroute's.

- `quiet-reroute-hides-outage`. Work that takes a route away is refused by any router before it, so a refusal's place proves nothing. Judging larger shares by their own places would page for planned outages whose breaks read a hop early. Neither was tried.
- `outage-told-as-reroute`. Where the reroute pages anyway, time still decides whose the path is.

Both are since mended, and `bystander` is gone: [a path is judged by where it breaks](../judged-by-its-break.md). The tests are now in `oncall/breaks_test.go`.
