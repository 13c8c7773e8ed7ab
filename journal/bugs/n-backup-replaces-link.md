# A backup to a symbolic link replaced the link

**Found by** an independent model testing the operator's tools.

**How it showed.** `backup LINK` exited 0, and the file on the other disk was still last week's. `backup /dev/stdout > FILE` as root left FILE empty. `salvage`, `export` and `tokens create` did the same.

**Cause.** The new file was renamed over the name as given, while the test for a pipe or device followed links.

**Fix.** Every file that is replaced whole is first followed to its real name. A link that leads nowhere is an error, since its disk may not be mounted.

**Test.** `TestALinkIsFollowedAndNeverReplaced`.

**Cost.** None.

**Attempts that failed.** None.
