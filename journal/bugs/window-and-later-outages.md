# A window excused the wrong outage

**Found by** an independent model, testing the running cluster.

**How it showed.** With `--allow-unreachable` on one router, another dropped the detour's 285 paths for 100 s, with no notice. And the excused outage paged when the window ended, though it had healed.

**Cause.** A window excused all of a round or none of it.

**Fix.** An outage that begins after a reroute, and breaks off the usual route, is not excused. One that ended within the window stays excused.

**Test.** `TestAWindowExcusesTheOutageAtItsPlaceForGoodAndNoneOnTheDetour`.

**Cost, and what failed.** See [paging by outage](../paging-by-outage.md).
