# Admin calls past 60 a minute were not logged

**Found by.** An independent model testing alerts and access.

**How it showed.** After a script's 70 calls, another token made an admin token and took a backup, and no line named it.

**Cause.** The line was rationed like any other.

**Fix.** It is exempt. Only a caller with an admin token can cause it.

**Test.** `TestEveryAdminCallIsLogged`.

**Cost.** An admin can fill the log.

**Attempts that failed.** None is on record.
