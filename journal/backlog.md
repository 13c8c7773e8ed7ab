# A backlog of samples

## The problem

A narrow event at full size leaves one vantage point with 30,000 to 55,000 groups, and 240 probes a second beside the watch. Counting its orders by the code that made them showed that under half were samples.
These are probes a second at the busiest vantage point of `bad-day.yaml --only`, 40 to 100 s into the event.

| Work | `peering`, 62001 | `shift`, 62006 | `depeer`, 62001 |
|---|---|---|---|
| Samples | 70–85 | 90–105 | 15–35 |
| Bursts that test a swap | 2–3 | 15–20 | 5–70 |
| Stays asked again | 20–40 | 25 | 15–40 |
| Verifying, since impure classes looked like a hash | 40–50 | 1–2 | 20–50 |
| Surveys, of background changes too | 15–20 | 15–20 | 5–30 |

## What was done

One notion covers it. A vantage point has a backlog while a pressing site has more groups there than 10 s of its budget. The watch keeps its fifth.

- **Swaps.** A check that shows another hop proves nothing until a burst of ten has ruled out a balancer. Where samples must be aimed beyond the branch, nearly each shows a swap of its own. Those tests now wait for the backlog's end. A site's first 16 do not, nor one that 32 paths wait for, since a balancer shows few swaps and each often.
- **Trickles.** Rechecks, calm looks, surveys and routine work get 3% each. An incident's first 20 s are spared.
- **Worth.** Lanes had equal weights, so a site with a tenth of the errors took as many samples as the worst. A lane's weight now falls with the cube of its samples' worth beside the best.
- **Blocked picks** go to the back, and a sample whose deepest site's router is busy is asked at its own.
- **A starved site** is assessed when its picks run out, even if younger events have taken the planner's slice.
- **A second TTL.** Where the new route begins with a silent hop, a check's second try was the site's own TTL, which cannot answer a moved path. 15% of samples told nothing.
- **Stray sites.** A core hop that only one source's paths leave gathered 45,000 stays from all other vantage points, and one stale import made each count as a witness against its destination. A stay now speaks only where more than one in fifty move.

## What it gains

One run each of `bad-day.yaml --only` at full size, with [pooled classes](pooled-classes.md). Cells give `reach_s`, or else recall and precision at 120 s.

| Event | Seed | Before | After |
|---|---|---|---|
| `peering` | 62001 | 0.889, 0.972 | 75.5 s |
| `peering` | 62002 | 0.799, 0.975 | 52.5 s |
| `peering` | 62006 | 0.650, 0.933 | 0.985, 0.996 |
| `shift` | 62006 | 0.965, 0.998 | 0.984, 0.970 |
