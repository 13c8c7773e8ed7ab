# One customer's repair paged another

**Found by** an independent model, testing the running cluster.

**How it showed.** A link failed. One customer had a detour at once, and another was dropped on it for 25 s. At that repair the first had a critical page, and 142 dark path-minutes.

**Cause.** A path that was first traced after a wave was taken to have come with it, though others had been on the detour all along.

**Fix.** Where three paths had the new lot before the wave, a path began as the early-traced one with the nearest destination did. Under a filter only its own paths count as those.

**Option not taken.** Beginning none of them as dark would lose the untraced part of the real outage.

**Test.** `TestHarmHasACourseInTime`, "others had a detour all along".

**Cost.** One sort of the sample.
