# What makes sites one cause

At full size, five events within 12 s swallowed each other, and large events reported up to 1.3 million paths that never moved.

## Why a busy hop reported paths that never moved

The guess was that a wide site just before a border is at fault, and should be dropped. It is only where the fault showed.
A build that printed every sample beside the simulator's truth found three biases, all in what counts as a fair sample.

| Bias | Seen in `bad-day.yaml` | Mended by |
|---|---|---|
| A sample was passed to every site on its path, and counted as fair in each | Seed 62005: a hop of 7.7 million paths, of which 0.3% had moved, had a record of 1,343 moves to 576 stays. Its own samples had about 50 moves. The rest were drawn at small emptied sites beyond it. It reported 981,000 paths | A sample is fair only where it was drawn |
| Away from the site's own TTL, a path with a chance over 0.8 is not taken to have stayed. Its move is counted | Seed 62001: among such paths 70% had moved, and the record said 97% | Such a check is not fair |
| A restart forgets the stays, and keeps the moves | Seed 62001: 139,742 paths just after a restart | The site waits for 32 samples again before it reports more |

**What failed.** Taking an unchanged reply at a far TTL for a stay, however likely the move was. At one link 1,408 of 1,820 such stays were false, since a detour of the same length rejoins the route.
The core link's `reach_s` went from 7 s to 22 s.

## Why events swallowed each other

Each join was logged with the rule that made it, and labelled by the true events of the two sides. In 24 runs of `crowded.yaml`, lying in one AS at one time made 36 of the 68 wrong joins, and 39,000 of their 69,000 paths.
In drawn runs it made 115 right joins and 2 wrong ones, so it could not simply go: a link's two directions and families have nothing else in common.

- **One AS ties only what one fault can explain.** That is a link which was dead at the first look, or a hop whose paths keep their ASes. A site whose paths leave a border is tied by that border.
- **A third of the smaller event must be tied.** One site can hold two events' paths, and used to carry all the rest with it.
- **A border on the way is no key.** With probers in one provider, nearly every change also leaves that provider's border. Traces alone cannot tell it from the cause, but the number of routes that cross it can. Roll calls bring that back at no probe.
