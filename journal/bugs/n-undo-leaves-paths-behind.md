# Paths that were still away when an event closed as undone were in no open event, for good

**Found by** two independent models, testing the core and the clients at `28db620`.

**How it showed.** A black hole healed for four fifths of its paths, and the other 36 stayed dark in no event. A prober was down for 40 s while an outage ended
for the others, and its 60 paths were never reported again. A repair left one customer's 40 paths refused, and the customer's alert was resolved.

**Cause.** An event closes when most of the paths that can be asked are back. The rest had true stored routes, so no change ever showed them.
They were traced a few more times, and then their earlier routes were forgotten.

**Fix.** In `plan/leftovers.go`, a path that is traced twice on the detour, well after the closing, is sighted as if it had just left its earlier route.
The roll call decides as for any change, and the new round or event takes the paths as they are traced again. Four things were needed besides.

- Paths that are cut off may be too scattered for a roll call, so the shards count them, and eight make a site.
- A reported path whose first trace comes after the closing is given to the undone round (`LateMove`), where it had passed for a correction.
- A roll call draws such paths even if the tree was rebuilt while they were away.
- The end of one path's cut no longer counts as an echo against an event that cuts others off. That had dropped the new event unshown.

**Tests.** `TestPathsThatAnUndoLeavesBehindAreReported`, `TestPathsOfAProberThatMissedAnUndoAreReportedIfTheyAreStillAway` and
`TestALinkThatFailsWholeAgainBesideItsLeftoversIsReported`.

**Cost.** Closing is as prompt as before. A path that stays away is traced for up to 40 s longer. A shard's decisions have one new field, within format 2.

**Attempts that failed.** One trace was enough at first. But a path that has come back unseen goes dark for a moment when another link fails, and that failure
then opened a round of the old black hole: in three of twenty seeds of [n-healed-black-hole.yaml](n-healed-black-hole.yaml).
Keeping the event open was not tried: thirty looks cannot see a few paths in a thousand, nor any at a prober that is down.

**What is left.** The paths are in no open event for 15 s or more, or 40 s if they get through. Until one has been traced in an event with a new id,
its old route there is the detour. Scattered paths that get through make no event, as they would not by themselves.
