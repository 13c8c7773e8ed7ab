# A planner's reports were dropped

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** By reading: the comment said that they were sent again, and they were not.

**Cause.** A queue of 32 dropped the next report, and a failed commit dropped all that it held.

**Fix.** One call is under way at a time, and its failure goes back to the planner. See [The catalog](../catalog.md).

**Test.** `TestOneCallToThePoolIsUnderWayAndAFailedOneGoesBackToThePlanner`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
