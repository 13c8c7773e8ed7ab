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
