# What the model may claim

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

This is about the planner that was built on [switches](switches.md), and did not ship. On 84 tuning seeds of 30 vantage points it gave a wrong answer in 15 runs, 8 of them false proofs.

**The changes below were judged only on replays of about 35 recorded runs, and by stories. No whole run of `eval` was made with them.**
A [replay](events-from-switches.md#how-it-was-measured) has a rough copy of the ledger, and misses a path's later probes, so it overstates what a stricter proof costs.

## False proofs

We traced four runs. In each, an event was shown 23 to 98 s after its first sign, and took over proofs from before its own cause.
In three, its switch had been on for a lesser cause. In the fourth, the part that was over split off, and was credited to a later cause on the same paths.

| Rule | Reached, of 262 | Rounds with false proofs |
|---|---|---|
| Proofs pass on from when half of the round's switches were on | 160 | 5 |
| ... and had half their size ([code](claims/grown.patch); 256 occurrences) | 157 | 3 |
| ... and had a twelfth of it | 156 | 2 |
| No proof from before the round was shown | 152 | 0 |
| **That, and a switch that joins late proves nothing for 25 s** | about 158: only the seeds with losses were replayed | not counted |

The strict rule loses reach because proven paths cannot leave the first event. So the last row keeps them from being proven there.
It has two exceptions, which were not replayed: links emptied within 5 s of the showing, and black holes within 15 s. Without the first, a new leader would have to repeat its forerunner's probes.

## The other kinds

| Wrong answer | Cause | Change | Shown by |
|---|---|---|---|
| False events | A few witnesses inferred hundreds of paths, and noise joined such events | No inference below 32 witnesses, less a quarter of the stays, nor for background change. Noise joins no such event | 3 to 1 on 31 runs, with 127 of 206 reached both times. 3 to 1 on five runs of stale imports |
| Two failures of a small network were one event | The checks that dated the second were forgotten within seconds | A piece remembers when its link was last in use | A story |
| False undo | What was over got the new id in a split | The id goes by sizes at the showing | One replay |
| False undo | A switch went off in hindsight, for 3 s | Such an undo must stand for 7 s | One replay |
| False undo | Paths took a third way, through the first hop that they had left | The next emptied link continues the event | A story |
| `wrong_current` | An event closed before its switches went off, or before a busy leader had questioned their detours | The shard itself doubts a closed round's detours | A unit test |

Reading every changed route, in place of a sample, found one wrong one in 14 runs.

## What is left

- **Events shown after their cause has ended** gave 5 false undos in 31 replays, on two seeds, where the start had 3 and one wrong `unobservable`. They are what an undo seems to leave behind, on a few stray checks.
  We would have such a remnant need a trace of its own, and count only the witnesses since the undo.
- **One switch that serves two causes** is behind nearly every case above. Rules about proofs only limit the harm. A switch for each link and detour would end it.
- Of [the eased tests](changed-tests.md#new-tests-that-were-eased), none was restored.
