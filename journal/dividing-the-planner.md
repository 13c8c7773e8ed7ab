# Dividing the planner

**Problem.** `internal/plan` was 70 files round one type of 200 methods. Five types (`vantage`, `dossier`, `account`, `inquiry`, `part`) all pointed at each other, and any file could write any field. A rule for each case had stalled, and [a whole new planner](going-on.md) had failed to land because nothing in it could merge alone.

**Decision.** Cut today's code into parts with private state, and change no decision while doing so. Parts can then be replaced one at a time. [The planner's notes](../internal/plan/README.md#where-things-are) list them.

## Evidence that nothing changed

| Check | Result |
|---|---|
| [The gate](decision-gate.md), all 64 cases | Every order, decision and report equal |
| `bad-day.yaml` at full size, seed 62001 | Every score equal, and the same hash of every event's paths |
| CPU of that run, both builds side by side on a crowded machine, once | 4,021 s before, 4,029 s after |

Neither check covers `Config.Pause`, or stored data of format 1. No pause was moved. It was not run on real servers.

It cost 2,213 lines, from 18,469 to 20,682 with the libraries: 590 of imports, 728 of comments and blank lines, and 895 of constructors, accessors and the like. The replacements have to earn those back.

## Where the cuts went, and why

The proposal had eight packages. Three more were needed to keep the imports from forming a ring.

- **`scene`.** Of the 20 or so files that read a former route, nearly all wanted only facts about its event: when it began, whether it is over, which hops it left. Those facts are now a `Footprint`, below everything that acts. An undone event keeps only that.
- **`undo`.** The panel and the ruling on returns share their questions, and are what one closing rule replaces.
- **`term`.** The shard, the atlas and the outputs, which all parts share. It is the one part whose fields are open.

`position` is generic over "something that can be over". That keeps events out of it with no type assertion, and a site can take the event's place as the mover.

`report` sits below `site`, and not above. A site writes an `Estimate` of four bitmaps for each vantage point, and the account reads it. The other way round, the writer of the ledger would have had to reach into ten of the account's bitmaps from outside.

Calls that go upwards are few, and all are connected in `plan.New` or `open`. [The notes](../internal/plan/README.md#where-things-are) list them.

## How

It was first rearranged inside the one package, with each declaration in a file named for its future package, and gated. A throw-away `go/types` program then cut one layer at a time from the bottom. It refused a cut while the layer named anything above it, or anything above wrote one of its fields, and it made an accessor for each field that was only read. So each write became a method by hand, and the rest was mechanical. The gate was equal at the first try.

**Wrong guess:** that the parts should come out one by one. The vantage point's state belongs to seven of them, so each step would have needed a temporary home for the rest. One landing was less work, and held others up for less time.

## A random stream for each part: not landed

All parts but the audit still share one stream, and the division kept the order of its draws. [The patch](dividing-the-planner/streams.patch) gives each its own. It changes no rule, but three story tests then fail on their two seeds. All three fail on other seeds without it:

| Test | Fails without, and with | Cause |
|---|---|---|
| `TestAFewSamplesDoNotSpeakForALargeSiteThatIsStillInUse` | 5 and 10 of 40 seeds | A real fault, not traced to its end. A hop that a quarter of the paths still cross can pass for failed after a handful of moves, and `tooSoon` then lets inference through |
| `TestPathsOfAProberThatMissedAnUndo…`, imported, a refusal | 1 and 2 of 30 | A real fault. A path that was last traced cut off between two events gets the cut as its old route |
| `TestRequestedTraceGoesAheadOfAnEvent` | 1 and 2 of 40 | It seems to be the test's: the one trace of the path is dated in the very millisecond of the request, and the test wants a later one |

Another constant in the patch would probably pass, which would only hide them. Mend the first two, and then apply it. It is needed before a neutral change can reorder the draws of two parts.

## What is still tangled

- `scene.Footprint` has some 80 methods, most of them questions that one rule asks. It should shrink as those rules go.
- `scene.Change` and `report.Estimate` are open records. `undo` rewrites a change's old route, and `triage` its flags.
- "Where was this path?" still has several answers: `position`, `report/homes.go`, `site/onset.go`, `Part.before` and the shard's `Before`. Only the storage has one owner.
- A reply is still read in five places: `evidence.Differs`, `site/ask.go`, `triage/roll.go`, `search/auditor.go` and `search/sweep.go`.
- Proofs are still kept by event, in `report.Account`. `site` reaches them through its methods alone.
- `spend` still draws lanes by fixed weights. They and the shares are all in that package, behind `Lane` and `Task`.
- The tests are all stories in `plan_test`. No part has tests of its own yet.
