# An import during an event crashed the leader

**Found by.** An independent model stressing the servers.

**How it showed.** `index out of range` after 13 to 33 files, and then the next leader died too.

**Cause.** The first planner sized its table of origins once, and then paused. An import in that pause brought destinations beyond it.

**Fix.** That planner has been replaced, and a panic now restarts only the planner. The finder's script passes, and a test imports in every pause of the new one.

**Test.** `TestImportsWhileAPlannerPausesCrashNothing`, `TestAPanicCostsOnlyItsPlannerOrPool`.

**Cost.** Nothing more.

**Attempts that failed.** None is on record.
