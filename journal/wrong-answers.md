# Scoring wrong answers against the truth

## The problem

`bench` compared what was served with what was acknowledged, and never with the network. So an undone detour that was
served as current for 20 s broke no check. On its first run, `wrong_current` found 4 such paths in an event of 1,030, and in `flaps.yaml` 8
paths on which the destination had answered at a TTL where the stored route had a router.

## Sample now, judge at the end

Reading every route every second is out of the question, and whether the product had reason to doubt a route depends on the
network's log, which `bench` has only at the end. So a poll reads a rotating sample, keeps only the answers that were current and untrue, and
those are judged at the end. The count is therefore a least figure. `not_current_but_true` stands beside it, since a
product that doubts everything is never wrong.

## Where the definition needed a reading

| Case | Reading | Why |
|---|---|---|
| A reported path is checked, found in place, and then moves as routers converge | excused | the route was true when the doubt was lifted, and nothing has spoken against it since |
| A stale import that an event reports, wrong at hops which the event does not touch | only a contradicting probe counts | the event gave no reason to doubt those hops |
| A detour of the closed event on a path that it never reported | counts | the operator was told that it is over. The store now doubts such paths. A rival that never saw the link's other direction fails here |
| `unchanged` after the undo, before the product has noticed | not counted | the path is truly in place |
| A closed round, read while a shard says that it is behind | not taken as the first read | the answer says that it is not final |

## Hand-overs

A round is credited by all the paths that it ever reported, so that taking a claim back does not hide it. With
hand-overs that would credit an event to the cause whose paths it held for a moment. Paths that another event takes within 10 s
now count for that one alone, but still count when asking whether the giver was false. A merged event still counts as a duplicate,
because someone was shown it. The summary gives the share without those too.

## Intervals

Six events of one run share a network, and one false event can spoil them all. Wilson's interval alone would be too narrow, and
resampling runs alone gives no width when every event was reached. The summary takes the wider at each end.
