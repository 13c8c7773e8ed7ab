# A black hole for one site at a shared router pages late, or never

**Found by.** An independent model that tried to break the fixes of alerts. Release 0.3.0 has it too.

**How it showed.** A router dropped 150 of one site's 180 paths for 120 s, and passed the other site's. At a budget of 100 the page came after 65 s, after 68 s, and not at all. At 300 it took 25 s.

**Cause.** Not traced. The first dark changes are ruled `not_spreading`, probably because the other site's paths still cross the link.

**Fix.** None yet. It is the known issue `one-site-hole-late`.

**Test.** `TestAHoleForOneSiteAtASharedRouterIsShownWithinAMinute`.

**Attempts that failed.** Two first stories did not show it. A sweep then did. These plays had no event within 60 s, of 24 each:

| Budget | Two sites: imported; discovered | Three sites: imported; discovered |
|---|---|---|
| 25 | 24; 24 | 24; 24 |
| 40 | 24; 22 | 15; 13 |
| 100 | 11; 0 | 0; 0 |
