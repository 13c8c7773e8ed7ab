# Paging by outage

**The problem.** An alert stood for an event, and a rule went by a round's worst. But one round can hold several outages, and one outage can be spread over several events.
An independent model played 19 incidents of several stages on FRR routers, against ping. Six had wrong downtime, and five too many pages or too few.

| Question | Options | Chosen, and why |
|---|---|---|
| When is an outage over? | The estimate of the headline; or the most that can still be dark | The most. The estimate had called 80 dark paths back, because 160 others were |
| What ends? | The whole alert; or each rule | Each rule. A rule on moved paths mostly matches too, and would hold a restored customer's |
| Which of two events pages? | The later, with the first waiting for it; or the first to match | The first. The later was shown up to 27 s after the fault, and sometimes never |
| When did a late path go dark? | Its first probe; its last good check; or when the round grew again | When it grew. Large events verify for minutes, and checks are not kept. It may just have been found late, so the time before is unknown, and not healthy |

**A wrong guess.** At first, a rule that fired again also kept the next event from paging. A webhook then had only an `updated` notice of a new outage, with the first one's place. Letting both tell was not enough, since there may be no second event. So the alert now [closes and opens again](bugs/hidden-outage-holds-alert.md), and that does count as the outage's page. It can still name the first place.

| Incident | Ping's dark path-minutes, and `report`'s, before | After |
|---|---|---|
| A filter spreads | 387, 569 | 386, 378 |
| Equal-cost routers fail in turn | 846, 1,027 | 843, 833 |
| Both upstreams fail in turn | 393, 281 | 395, 375 |
| A port is opened too soon | 482, 218 | 485, 448 |
| Replies are dropped for one site, all, and another | 401, 464 | 400, 370 |

Each is one run, on a busy machine. The changes were not measured one by one.

**Cost.** When paths change their lot, a rule has up to 32 more of its sample traced at each vantage point every 10 s, 16 at a time, for half of the time at most. For an event of 3 million paths at 400 vantage points that is 5 traces each.
Each rule also lists its sample's dark paths in up to 64 other alerts' rounds, every 10 s. That was not timed at full size. After an undo, paths whose end has not answered hold an alert for up to 10 minutes.

From cluster version 2, an alert stores two more times for each rule. Until then no rule ends early. An outage that two events share can page twice if the first alert is older than that version.

**Left.** Growth is recorded only for events of 50 paths or more, and for the 2,000 largest closed ones. Others count each path from the round's start.
Paths that an undo leaves dark count again only once they have their own event.
