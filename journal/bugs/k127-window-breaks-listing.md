# One far window broke the list of windows

**Found by.** An independent model testing the clients.

**How it showed.** A window that ended in the year 10000 made `ListWindows` fail for everyone.

**Cause.** Such a time has no JSON form, and nothing checked it.

**Fix.** It is refused. One that 0.1.0 stored is cut to the end of 9999.

**Test.** `TestEveryWindowCanBeListed`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
