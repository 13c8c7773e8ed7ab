# A judge of pages

**The problem.** Nothing scored alerts. `eval` has none, and the tests in `alert/oncall` give the rules a hand-made cluster, so they can only show what their author thought of.
Some forty bugs in pages had been found by playing single incidents in real time, at two to six minutes each. Most lay where the store, the planner and the rules meet.

| Option | Result |
|---|---|
| Drive the alert code from `eval`'s loop | Not built. Alerts read through the whole query service and write through the catalog, so it would have needed a second server, with bugs of its own |
| Real processes in real time, as `incidents/` has | Kept for real routers. A story takes five minutes or more, and a busy machine spoils it |
| **Whole servers and probers in one process, in the virtual time of `testing/synctest`** | Chosen. A story of six minutes takes about 4 s of one core with one server, and up to 30 s with three |

The package is `internal/lab/paging`. Its author wrote none of the fixes that it judges. It sees only the webhook's notices and `report`, and each kind of wrong answer has a planted case in its own test.

## What it took

Virtual time moves only while every goroutine waits on a channel, a timer or the like. A wait at a socket or a lock stops it.

- Servers, probers and the client talk through `bufconn`. Webhooks go to a real socket outside the bubble, which only pauses the clock.
- The server read `CLOCK_BOOTTIME`, so it now takes that clock from its configuration.
- Two places waited at a lock whose holder waited for a quorum: a `sync.Once` in `query`, and the webhook's courier. Each hung the story, the second in one of seven. Both are channels now.
- A goroutine that still sleeps when the test returns is a panic, so the story sleeps for a minute after it has stopped the servers.

**Wrong guesses.** We expected Pebble's and HTTP/2's pools to break across bubbles, and they did not. The judge at first called it a miss when a large outage paged by the rule on events, and its customer's rule joined as an update. The manual allows that.

**The story is seeded, and the order of goroutines is not.** Seed 4 missed its page in one play of the release, and not in the next. So counts over many stories can be compared, and one seed proves little.

## What it does not cover

Hidden links, foreign routes, lost shards, retention, silent vantage points, rationed replies, balancers, IPv6 and Alertmanager. Its outages have at most some 300 paths, and no customer is cut off by two faults in one story.
It found few false all-clears in the release, since most of the known ones need one of those.
It never flags a window that fails to say "back", and passes a false all-clear in a fault's first 25 s.

## Counts

Stories with at least one wrong answer of a kind, among the 300 of seeds 1000 to 1299, which no fix was tried on. Each was played once.
The release had only the three changes that virtual time needs. The other build lacked the last few fixes, which testers' finds led to.

| | Release 0.5.0 | After the fixes |
|---|---|---|
| Missed page | 88 | 3 |
| False all-clear | 9 | 0 |
| False page | 22 | 3 |
| Double page | 8 | **17** |
| Wrong place | 58 | 7 |
| An alert outlasts its repair | 0 | 0 |
| Wrong dark minutes | 51 | 16 |

Fourteen of the 17 stories with a double page have a restore. Alerts that outlive one are [now sent again](bugs/restore-mutes-outage.md), and the judge was not changed to excuse that.
Of the missed pages, seed 1221 has since [been mended](bugs/small-alert-takes-outage.md). In 1155 a reroute that outlasted its window came as an update of an outage's alert. 1113 has dead hosts inside an event of two causes, and was not traced.

## After the known issues were mended

Seeds 3000 to 3159, each played once before and once after. Stories 3062, 3076, 3095, 3108 and 3157 led to fixes in between, so the second column is not a fresh count.

| | Before | After |
|---|---|---|
| Missed page | 0 | 0 |
| False all-clear | 0 | 0 |
| False page | 5 | 0 |
| Double page | 10 | 7 |
| Wrong place | 5 | 4 |
| Wrong dark minutes | 2 | 1 |

Differences so small are within the noise of replays. Six of the seven double pages have a restore. A restored cluster cannot know whether the lost one gave the all-clear, and we found no way to drop the second page without risking a missed one.

On the fresh seeds 4000 to 4047 neither build missed a page, or gave a false page or all-clear. Both paged twice in the same five stories, 5 of them with a restore. Wrong places went from 1 to 0, and wrong dark minutes from 2 to 1.

Replays show more than one play does. In these the fault came only as an update, both before the fixes and with most of them:

| Story | Plays before, and after | What happens |
|---|---|---|
| 49 | 4 and 5 of 12 | A filter joins a reroute's event. That pages at the filter's router by the rule on moved paths, and the customer's rule follows 3 s later |
| 3019 | 1 and 1 of 8 | Two ports of one router outlast their windows together, and the event guesses at the router |

**What failed.** Taking from an event every path that passes all its routers broke seven older tests, with broken detours and what a repair leaves cut off. It now needs a last router that the event's paths never cross.
