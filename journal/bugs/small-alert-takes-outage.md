# A few dead hosts' alert takes a later outage elsewhere

**Found by.** The [judge of pages](../judge-of-pages.md), on seed 1221 of 300 fresh ones. It showed in five plays of five.

**How it showed.** Three hosts flapped, and paged with no event. A filter then cut off another customer behind their border router, and 11 s later a different border router failed. Its 216 paths came only as an update of the hosts' alert.

**Cause,** by reading. The event reported 220 paths, so it probably had four of the hosts' too. `State.adopt` asks only whether the event's cuts *under the hosts' rule* meet their claim, and they do. `raise` then finds that alert by `following`, and does not ask where the new outage breaks.

**Not fixed.** Two alerts would have to follow one event, which `State.following` does not allow for.

**Test.** `TestASmallOutagesAlertTakesNoLaterOutageElsewhere`, which is expected to fail.
