# Where a path was, after its event has gone

A path's former routes were known only while the event that moved it was open, and only to the leader that saw it move.
Five known issues were put down to that. Tracing them gave three causes, and one that is not about homes.

## A new leader rebuilt another past than the old one had

**How it showed.** A link and its detour failed and were mended. The link failed again, and an election followed within a second. The new round lacked paths in 20 of 40 seeds.

**Cause.** A leader pushes a former route at each move, and pops it at each return. `Displaced` read the same course backwards, by other rules.
It stopped at an open event, so an undone one below it was lost. And the planner refused an undone event's former route if the path had a live one.

| Change | Seeds of 40 that fail |
|---|---|
| Before | 20 |
| The course is replayed forwards, as the leader saw it | 8 |
| Moves below an open event are kept too | 0 |

**Wrong guess.** That a return in a course names its event. It names none, so the first replay took a return for a move, which `TestALinkAndItsDetourKeepTheirEvents…` caught.

## Settling forgot the paths that were yet to be traced

They are stored on routes that they have left. Their traces looked like a fresh failure, and a roll call drew more of them. That was known of outages, and was as true of reroutes.

| Option | Verdict |
|---|---|
| Settle only when all are traced | A prober that is off, or a path that never answers, would hold the event open for good |
| The pool drops sightings at a settled event's leads | It would hide a true failure of a hop that the event had only taken some paths from |
| The planner keeps them in mind, as after an undo | Lost at the next election. Tracing a million paths takes hours |
| **The shard's suspicion on each names the event** | Chosen. It is stored already, and ends with the path's first trace |

Such a path is drawn for no roll call. Its first change is the settled event's, unless a live site takes it, or it breaks where that event cut nothing.
The first version marked only inferred paths. One that a check has proved is as untraced, and three of those were enough for a second event.

## The way back from a settled event was taken for home

After a day on a detour, the repair is an event, and the next failure was its undo: an all-clear in place of a page.
A planned move that lasts a day, followed by the new link's failure and repair, gives the very same traces.

| Option | Verdict |
|---|---|
| Take such events for failure and repair in turn | It only moves the missed page to the planned move |
| Settle the way back at once | Its untraced paths would be missing from the next failure |
| Page when it is undone | It would still say "undone", and have old and new routes the wrong way round |
| **It has no home: nothing is a return from it** | Chosen. The next failure is then a failure of its routes, which the planner knew how to find. It settles once that has its paths |

The pool finds such events from the catalog, and tells the shards with each answer. All that is logged is whether a settled event emptied a link.
Its sites would have said, but the archive drops them. If the way back left the detour's own paths in place, or ended a cut, it was plainly a repair, and the next failure is an ordinary one.

**Cost.** Where neither link has other paths, every flip between them is an event for a week, with no all-clear. Before, one that came within 30 minutes was an undo, rightly or not.
The repair of a settled failure still pages.

## An import of a detour was believed because the detour had answered

A site found from imports needs a hop that has answered and stopped. A failure's detour does just that, so its repair made an event of old imports that lay on it.
Replies from after a link was emptied no longer vouch for an import. Each shard keeps when a hop first answered, for four bytes a hop.
One rule, `MayHaveLent`, now speaks for all first routes, found or imported, where there were three.

Distrusting every import on a detour was weighed again. If a link is drained and its detour then fails, all paths fall back, and the detour's own would go unreported. A test guards that.

A new leader has no such times. So the roll call that founds a site also asks which hops of the detour were spare, and the site keeps those.

**Left.** After an election that covers only each site's first detour. Of the others, a leader knows only which imports arrived during the event.

## The repair of a first route was taken for a move

A path that was first found in a loop or a cut has no detour to leave, so its repair was no return. If the link failed again within seconds, the next round took the change, with the loop as its old route.
`MayHaveLent` now speaks for open events too, and for broken routes. In a story of that, 3 plays of 16 had such an old route, and now none.

## A first route that was no detour

`cold-start-wrong-current` was said to be of detours. Both seeds that still showed it were a first trace of 3 to 8 s, under which a router began to refuse the path.
The trace then has that router twice. A second look at the end cannot show that, since a refusing router answers for every TTL beyond it. The hop before is now asked too, at one probe for each refused first route.

## A cut as an old route

On drawn seed 61015, a path was cut off 100 s before the round that reported it, with no event of its own. The cut was served as its measured old route.
A cut at a round's own sites is now the move if that round cuts paths off, and is otherwise a prediction.

## Inferred to have moved, and current

The audit's check 5g allowed no path to be both. With seed 90419 it failed in 219 of 19,181 cases. In each, the route had been traced during the round, crossed none of its leads, and came of a change with a fate.
In the two that were read in full, the path had been on a flap's detour when that failed, and had been traced since. The event rightly goes on listing it, and the route is true.
Keeping such routes from being current [was a bug once](bugs/n-double-undo-suspected.md), and taking back the report would lose a true one. So the check now allows just that case, and asks for all three conditions.

The record did show a fault. Once such a path was home, its old route in the detour's event became its home too, unless the flap had lasted 30 s more. The route that was at the round's sites now stays.

## A repair's third ways: not mended

`repair-shown-as-event` stays. Its story has paths leave a detour for 12 s before they go home, and wants no event. `TestTheFailureOfADetourEndsWithTheFirst…` has them leave it in just the same way, and wants an event within 10 s. No planner passes both.

| `n-healed-black-hole.yaml`, seeds 200000 to 200023 | Runs with a repair event | Mean `detect_s` | |
|---|---|---|---|
| As it is | 3 | 11.1 | |
| [Every reroute of an open event's paths waits 12 s](homes/wait-always.patch) | 1 | 11.4 | The story passes, and the other test fails |
| [Only if that event came slowly, or they loop](homes/wait-gradual.patch) | 3 | 11.2 | On a later planner, so the seeds differ. Seed 200020, which it was made for, still had one |

Whether a detour's failure may be shown 12 s later is a choice between two promises, and was not made.
One story also showed an event of loops whose hosts had not been polled yet, since it got its paths only as it was shown.

## Old routes that are still wrong

On 29 small drawn seeds from 61003, two runs had four wrong old routes. One was the cut above. In the other three, part of an earlier failure was found 44 s late, and 12 s after the round whose paths it had already moved.
Doubting old routes at the hops of events that begin up to 30 s later should mend those. It was not built, since every failure of a detour would then make the first event's old routes predictions.

The one `wrong_current`, on seed 61079, was first put down to the scorer. That was wrong: it came again on another path, in the same shape.
A check at TTL 13 draws a rationed refusal. The trace that follows ends with that refusal at TTL 12, and so lacks the true hop there, and the route is current at once.
By reading, the prober puts a remembered refusal straight after the last hop that answered. It is not mended.

| 21 of those seeds, 140 events | `wrong_old_routes` | `wrong_current` | `repair_events` | `false_events` | `false_changed` | Reached |
|---|---|---|---|---|---|---|
| d2581d1a | 4 | 1 | 2 | 0 | 0 | 97 |
| 503e7273 | 0 | 1 | 0 | 1 | 2 | 103 |

The second row has every change of that time, and any change redraws the runs. The three old routes and the repair events may have gone by chance.

## At full size

`bad-day.yaml` with seed 62002 scored the same in every figure with the changes to former routes, settling, imports and first refusals as without.
With the rest, seed 65001 reached two events of five, where an earlier planner had reached four: a part of the peering was merged into the shift. The same commit without them does the same, path for path, in the 66 s that it was run.
That run also had three repair events, against one. They come after those 66 s, so their cause is not known.
