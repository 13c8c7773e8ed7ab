# A hole on the detour of an earlier hole got two events

**Found by** an independent model, on FRR routers, in 6 runs of 8.

**How it showed.** A third event began 35 s into the second hole, and could page. Most of the second hole's changes were ruled `not_spreading`, and only a fifth of its paths were verified.

**Cause.** `cutBefore` denies a broken trace to a later event if an earlier outage reports the path. An outage goes on reporting the paths that have been routed round it.

**Fix.** That no longer holds once the path has been traced past the outage, and the change starts from there.

**What failed.** The first version did not ask which came first. A loose change from before the path was taken then passed for one from a detour, and 5 more stories of 40 had two events.

**Test.** `TestAHoleOnTheDetourOfAnEarlierHoleIsOneEventWithItsOwnChanges`. Of 36 such stories 30 failed before. None does now, but in some the second hole is the first one's next round, which is `other-cause-next-round`.
On FRR, 2 runs of 3 had the third event before, and none of 2 after. The second hole was 95% verified, and paged after 21 s, from up to 35.

**Cost.** One comparison of routes for a broken trace that two outages report.
