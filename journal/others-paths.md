# Sites that take another event's paths

## The problem, and how we knew

At full size, seed 66002 of `bad-day.yaml` found over 99.5% of every event, and reached one of five. The other four failed on precision.
We noted how each path came to be reported: by which site, by inference, check or trace, and which other events had it then. The scorer printed that for the wrong ones.

Nearly all that a site got wrong were paths which another event had moved. Traces that were given to the wrong event are triage's, and not in this entry.

| Cause | Sign | Change |
|---|---|---|
| When a link is mended, the paths that its detour had brought to a later site all leave that. Its samples took this for more of its own | The shift's precision fell from 0.98 to 0.79 within 8 s of the link's repair. Of the paths that one site gained then, over 99% were such guests | A guest's reply shows no move if it is that of its way home. That does not hold while an event may be a settled failure's repair, whose way back is news |
| A hop near a vantage point is left by every cause's paths, for the same next hop. So a check of another event's path looked typical | 1,008 of a peering's 1,124 wrong paths, with 50 vantage points | At a site on the way, only a trace can show that another event's path has moved |
| A path was left to another event only if that had lost a border, and the site was known to be on the way | 2,093 of a de-peering's 2,316 | At any site that is still in use, it is left to an event that is sure of it, if most of that one's traces through the hop have left it |

## What it gains

One run each, of seed 66002. Cells give recall and precision at 120 s, and are bold if the event was reached. Runs of one build with other random numbers differ by a point of precision.

| 50 vantage points | `link` | `depeer` | `shift` | `peering` | `hole` |
|---|---|---|---|---|---|
| Before | 1.000, 0.988 | 0.976, 0.998 | **0.999, 0.997** | 0.998, 0.953 | **1.000, 1.000** |
| [A cheaper search](search-cost.md), and the second change | 1.000, 0.987 | 0.973, 0.975 | **1.000, 0.997** | **0.998, 0.995** | **1.000, 1.000** |
| Triage's changes to claims, without these | 1.000, 0.988 | 0.965, 1.000 | **1.000, 0.998** | 0.980, 0.974 | **1.000, 1.000** |
| Those, and all three | **1.000, 0.992** | 0.989, 0.999 | **1.000, 0.998** | **0.999, 0.998** | **1.000, 1.000** |

| Full size | `link` | `depeer` | `shift` | `peering` | `hole` |
|---|---|---|---|---|---|
| Before | **1.000, 1.000** | 0.987, 0.991 | 0.996, 0.984 | 0.997, 0.969 | 1.000, 0.988 |
| A cheaper search, and the second change | **1.000, 1.000** | 0.988, 1.000 | 0.996, 0.989 | 0.998, 0.986 | **1.000, 1.000** |
| Triage's changes, and all three | 1.000, 0.986 | **0.993, 1.000** | 0.954, 0.986 | 0.990, 0.957 | **1.000, 0.996** |

**The last row is no better than the one before.** The shift's precision now held through the link's repair. But the link was given some of the shift's sites, which cost both, and the peering some narrow sites of others.

`false_changed` was 3, 11 and 2 in those rows, and `false_stays` 17, 6 and 0. The first 14 of the former lead to one origin that a background change had moved, and their cause is not known.
The one of the last two that was read was taken for its likeness, after a burst at its changed hop.

The first change has a story that fails without it. The second and third have none, and the third was not measured alone.

## What is left

- **Narrow sites that the wrong event has.** Their paths are then proved by its checks, and stay in it. That is most of what the link and the shift still report wrongly.
- **Narrow events on real servers.** On seed 66001 a shift at two vantage points proved 15 paths a second at each, while 15 probes a second met a router's ration, and ended at 0.84. On 62001 a peering at one had 1.5% of its paths after 45 s, and ended at 0.69. Neither was traced to a cause.
- **Paths that two events move between them.** The de-peering lacks 838 whose stored routes never crossed its border, and would have since the peering.
- **A path that was traced for a later event before the earlier one's site was found** is at no site. It cost a shift 1.1% in a small network.
