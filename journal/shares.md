# A share for every kind of work

## The problem

Tests of a balancer's ways were urgent and had no limit. In 12 missed events they took 26 to 78% of the budget of the vantage point that mattered.
A trial called `focus` had gained 7 points by doing four things at once while samples pressed: no way tests, a watch of 6%, and less for panels, roll calls and triage.
It also broke the watch's bound, and gave 15 `false_verified`.

## Each part alone

32 pairs of runs of 30 vantage points, 228 occurrences. [trials.patch](shares/trials.patch) has all of them.

| Change | Against | Reached | Points (95%) | Kept |
|---|---|---|---|---|
| Way tests get 10%, or 2% while samples press | `1fb2b1e`, 127 | 138 | +4.8 (+0.9, +9.1) | Yes |
| The watch lends all but its turns, for two minutes | that | 133 | −2.2 (−7.6, +3.2) | No |
| Urgent checks go first with 40%, and then take turns | way tests | 137 | −0.4 (−3.2, +2.3) | Yes: it costs nothing, and bounds the worst case |
| Panels and triage get less while samples press | both kept | 135 | −0.9 (−5.4, +3.7) | No |

The first row's build also had a change to how a trace finds its end, which was not measured apart.

**Lending was a wrong guess.** It kept the bound, since a prober spent the watch's credit on turns only. But reach at 95% fell by 5.7 points (−10.6, −1.3). The likely reason is that the watch
finds an event's other sites and the next event, and most missed paths are at no site. More samples of the known sites cannot find those.

## `false_verified`

Seeds 2038 and 2219 had one cause, which the network's log showed. A router with no route had run out of replies, so every probe of a trace went unanswered. The trace was stored as
dark, and taken as proof. The path had moved, but nothing had shown it. Such a path is now `inferred_changed` until some probe of it is answered. On `1fb2b1e` with that change alone, seed 2219 goes from 3 to 1.
The last one, `vp25` to `3fff:0:5ad1:ce11:5cfc:943:88e9:11a0`, is rightly held back at 37.7 s, and is `changed` at 47.5 s by some other way that has not been found.
Seed 2038 was not run again, and the 15 of `focus` were not looked at.
