# Making the model fit to run

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

The model had only [listened](switches.md). Deciding every 5 s at full size it took 10 cores and 6 GiB, and made 12,066 switches for two events.
It must decide five times a second, on about half a core and 1 GiB. Once it chose the probes, a second problem showed: the search feeds on the
model's mistakes. A switch that three stale imports made draws a thousand probes, which find twenty more.

All times are from a 32-core AMD EPYC with a load of 50 to 300, so they may be double. The planner changed around the model
every few minutes, and few changes were measured alone. The tables say which were.

## Roofline

| Work at full size | Rate | At 100 ns for a miss of the cache |
|---|---|---|
| File a check: read its route (about 15 misses), and 4 more | 120,000 a second | 0.23 core |
| Count a path's votes | 10 µs each, so 10,000 a second is 0.1 core | An event brings 80,000 |
| Keep a check | 40 bytes | 10 GB for 35 minutes |

So neither can every check vote, nor be kept.

## Cost: what each change gained

A recording of 60 vantage points (seed 2006), played for 100 s with five decisions a second.

| | CPU seconds | Heap, MB | Logged, MB | Switches | With a spell |
|---|---|---|---|---|---|
| Before | 111 | 342 | 18 | 826 | 536 |
| Rings of checks, ticks kept for minutes, pacing, the sieve, and asking an import's likes, all at once | 51 | 264 | 8.6 | 273 | 138 |

After that, ten paths voted again for each that had a new fact. A rank rises all through an event, and each rise had every trace at that link heard again.
Now a path is filed under the pairs of suspects between which its blame was decided, and votes again only if a pair changes order.
Books of detours were built by each of a server's boards, and their moves sifted again every second: 26 of 281 CPU seconds of seed 2003. Boards now share them.

## At full size: the target is missed

A core link of 2.8 million paths fails at 20 s, and a prefix shift of 2.1 million begins at 40 s. One run under `eval`, on four cores, stopped at 50 s.
The link's switch was on after 2.2 s. At 50 s there were 714 switches, 56 of them with a spell. These are CPU seconds for the ten seconds from about 23 s:

| The model | | The rest | |
|---|---|---|---|
| Filing checks, and traces | 9.8 and 2.6 | Choosing probes | 63 |
| Counting votes | 9.3 | The listing | 53 |
| Finding the paths that must vote again | 9.1 | States | 6.1 |
| The pool; applying its news | 4.7; 1.2 | Freshness | 5.6 |

That is 3.5 cores, against a target of 0.5. Its memory was not measured. The queue of paths to vote again was full from 10 s on, and the pool held 893,000 rows at 50 s.
During the prefix shift the run fell to a twentieth of real time, and a third of that was predicting detours for the listing and the ledger.

Four changes followed that profile, and have **not been measured**: a bit for each path that has checks (6 s of the 9.1 were lookups that the bit may spare), a table of the ways on from a hop
(41 of 148 s of predicting), books kept by flip and not by second (32 s of those), and sending a crowded link's sums in one report of four (each row was sent some ten times).

## Which switches exist

A network with no event: 300 vantage points, 30,000 destinations, 100 probes a second.

| | Switches with a spell at 15 s | At 50 s |
|---|---|---|
| An unattested import makes no suspect, but votes at one | 28 | |
| It casts no vote, and a kin needs one credible switch | 5 | 52 |
| Unattested moves count against a link; a quarter of a kin's moves must be credible; a balancer with a silent way is known by its churn | | 19 |
| A kin is credible too if twelve origins have moved, and one sample in 25. The rest of the planner had changed meanwhile | | 37 |

Without that last rule a true new peering lost all its switches (seed 2079, `e2` alone: recall 0.21, and 0.99 with it). The quiet network still shows one false event.

## What went wrong once the model chose the probes

| Seen | Cause | Remedy |
|---|---|---|
| Blame passed from link to link of one zone every 0.4 s | Checks counted for the rank of the hop that they asked, and the search chose that hop. Links were also ranked at different moments, and in coarse steps, so one crossed a step before its equal | Only moves that are known for a whole zone count. Links are ranked together and finely, near equals tie, and a spell keeps its best rank |
| A failed link went off four times, and 253 moved paths were read as staying | A hop that one move had shifted was taken to be shifted for all | Only some hops prove a stay |
| A failure was dated 34 s early, and merged with the event of that time | A check that agreed with a later trace voted for all of that trace's zones | A reply counts for its own zone. Our first two guesses, both about stray replies, were real faults but not this one |
| A new switch moved hundreds of paths for a second | Stays vote only once there is a switch | It stays off for four decisions, unless its link has been emptied |
| A black hole of one origin got no switch | The other origins' stays outvoted it | They weigh nothing until several origins have moved, and likewise for vantage points |
| A failed link was taken for a balancer, and its switch ended | It wavered as routers converged | Forty misses in a row settle that it is none |
| A black hole of half the paths went off 45 s early | A stay is answered at once and a silence in seconds, so the newest second holds only stays | Only paths that were away, or at a chance of 0.7, turn a switch off |
| A later detour passed for an undo | It answered checks as the old route did | Traces overrule checks, and an undo with no traced return waits 10 s |
| A second failure took over the first one's moves | Its rank counted for the whole spell | The spell is divided where the link was deserted |
| A failure took 70 s to reach | Its link had a small switch of an earlier cause | The switch starts anew |

## What failed

- **Dropping the first cause's moves** when a switch starts anew. Which replies vote depends on the moves, so the evidence for the renewal vanished with them, and order mattered. The board keeps them.
- **Ignoring an early stay of a path whose chance is high.** A path's own word then changed whenever its kin learnt, and the listing fell behind. The pool now moves the spell's steady time instead.
- **Pacing each suspect by itself.** The first to be ranked took the others' moves.
- **Letting every surprise through the sieve** was rejected on paper: one stay in a thousand would have looked like one in twelve.

## Left to do

- **Cost.** Most votes are stays at switches that have never been on, and are cast when the switch appears, which the sieve does not see. Traces are kept whole, and have no bound of their own but their age. Forgetting and the pool's decisions are not done in slices.
- **A link has one switch.** Two large causes at one link, or two within 40 s, share a spell.
- **Links with one or two paths** get no switch, though their moves are plainly a known kin's.
- **Two switches on one path** are applied with the better known first. If that is the farther one, the nearer may be left in doubt.
- **Blame still passes** between links of one zone in a change's first seconds, and when a second cause begins there.
- **A switch lasts 35 minutes and an event 30,** so an undo in between makes no event.
- **Predicted routes are worse than the earlier planner's.** On seeds 2015 and 2027, 14 occurrences, the mean `route_sets_120` is 0.81 against 0.89. We have not looked for the cause.
